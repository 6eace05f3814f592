package transport

import (
	"crypto/ed25519"
	"crypto/tls"

	"github.com/ark-registry/ark/record"
)

// confide has a client prove a key to the server that holds pin, and stay anonymous to any other. In TLS 1.3 the client's certificate
// leaves only after the server has proved its own, so an impostor does not even learn whose connection it has taken.
func confide(cfg *tls.Config, key *record.PrivateKey, pin record.PublicKey) {
	shown := new(tls.Certificate)
	cfg.VerifyConnection = func(state tls.ConnectionState) error {
		if ed25519.PublicKey(pin[:]).Equal(state.PeerCertificates[0].PublicKey) {
			shown = &config(key, nil).Certificates[0]
		}
		return nil
	}
	cfg.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return shown, nil }
}
