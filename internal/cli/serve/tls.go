package serve

import (
	"crypto/tls"

	"github.com/ark-registry/ark/internal/gateway/dns"
)

// tend has the service renew a certificate from its files, and tell of trouble with it. It returns the settings that serve the
// certificate, or nil if there is none.
func (s *service) tend(certificate *dns.Certificate) *tls.Config {
	if certificate == nil {
		return nil
	}
	s.metrics.MustRegister(certificate.Metrics()...)
	s.tasks.Go(func() error { certificate.Tend(s.ctx, s.log); return nil })
	return &tls.Config{GetCertificate: certificate.Current}
}
