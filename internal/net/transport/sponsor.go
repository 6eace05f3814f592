package transport

import (
	"crypto/ed25519"
	"crypto/tls"

	"github.com/ark-registry/ark/record"
)

// confide configures a sponsor's client to show its key only to a server that holds the key pin. To any other it stays
// anonymous. In TLS 1.3 the client's certificate is sent after the server has proved its own, so an impostor does not
// even learn who has called.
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
