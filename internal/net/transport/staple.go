package transport

import (
	"crypto/tls"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
)

// A new client needs a recent checkpoint before it can seal a claim, and asking for one would take a round trip after
// the handshake. So the server staples a checkpoint to its certificate, in the field that TLS has for an OCSP response.
// That field travels in the server's first flight.

// wantsCheckpoint is the ALPN name by which a client asks for a stapled checkpoint. The server never chooses it as the
// protocol. Readers and peers leave it out, since the checkpoint takes two more packets.
const wantsCheckpoint = "ark/checkpoint"

// Staple has the Acceptor show a shard's checkpoint to each client that asks for one, unless newest returns nil. It must be called
// before Accept.
func (a *Acceptor) Staple(newest func(shard int) *cert.CertifiedCheckpoint) { a.newest = newest }

// configure makes a TLS configuration the Acceptor's, with its certificate chosen for each client.
func (a *Acceptor) configure(cfg *tls.Config) {
	a.shown.Store(&cfg.Certificates[0])
	cfg.Certificates, a.config = nil, cfg
	cfg.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		offered := func(protocol string) bool { return slices.Contains(hello.SupportedProtos, protocol) }
		shown := *a.shown.Load()
		if at := slices.IndexFunc(cfg.NextProtos, offered); at >= 0 && a.newest != nil && offered(wantsCheckpoint) {
			_, shard := parseProtocol(cfg.NextProtos[at])
			if k := a.newest(shard); k != nil {
				shown.OCSPStaple = codec.Append(nil, k)
			}
		}
		return &shown, nil
	}
}

// stapledIn returns the checkpoint that a server has shown, or nil if there is none that decodes.
func stapledIn(state tls.ConnectionState) *cert.CertifiedCheckpoint {
	k := new(cert.CertifiedCheckpoint)
	if codec.Decode(state.OCSPResponse, k) != nil {
		return nil
	}
	return k
}
