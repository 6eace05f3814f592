package dns

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/internal/store/files"
)

const (
	// tendEvery is how often Tend checks the certificate. A renewal writes two files, which may not match for a moment,
	// so only a trouble that lasts until the next check is logged.
	tendEvery = 5 * time.Second
	// remindEvery is how often the log repeats a trouble.
	remindEvery = 24 * time.Hour
)

// A Certificate is a TLS key pair that is read again from its files once a second at most, so a renewal needs no restart.
type Certificate struct {
	certFile, keyFile string

	mu      sync.Mutex
	pair    *tls.Certificate
	read    time.Time
	failure error // of the last reading
}

// LoadCertificate reads two PEM files.
func LoadCertificate(certFile, keyFile string) (*Certificate, error) {
	pair, err := loadPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("the TLS certificate: %w", err)
	}
	return &Certificate{certFile: certFile, keyFile: keyFile, pair: &pair}, nil
}

// loadPair is tls.LoadX509KeyPair, which would read a file of any size.
func loadPair(certFile, keyFile string) (tls.Certificate, error) {
	chain, err := files.ReadText(certFile, files.MaxSmall)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := files.ReadText(keyFile, files.MaxSmall)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(chain, key)
}

// Current is a tls.Config.GetCertificate. It keeps the last good pair while the two files do not match, as happens in the
// middle of a renewal.
func (c *Certificate) Current(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	pair, _ := c.reload()
	return pair, nil
}

// reload returns the last good pair, and why the files do not give a newer one.
func (c *Certificate) reload() (_ *tls.Certificate, failure error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.read) > time.Second {
		pair, err := loadPair(c.certFile, c.keyFile)
		if c.read, c.failure = time.Now(), err; err == nil {
			c.pair = &pair
		}
	}
	return c.pair, c.failure
}

// trouble says what an administrator must mend, or returns "".
func (c *Certificate) trouble() string {
	pair, failure := c.reload()
	leaf := pair.Leaf
	switch left := time.Until(leaf.NotAfter); {
	case failure != nil:
		return "the renewed TLS certificate cannot be loaded, so the old one is still served: " + failure.Error()
	case left <= 0:
		return "the TLS certificate has expired"
	case time.Now().Before(leaf.NotBefore):
		return "the TLS certificate is not valid yet"
	case left < min(leaf.NotAfter.Sub(leaf.NotBefore)/6, 14*24*time.Hour): // Tools renew with a third of the time left.
		return "the TLS certificate expires soon"
	}
	return ""
}

// Tend logs a renewal that cannot be loaded, and an expiry that is near or past, until ctx ends.
func (c *Certificate) Tend(ctx context.Context, log *slog.Logger) {
	var logged string
	var loggedAt time.Time
	for before := c.trouble(); ; {
		trouble := c.trouble()
		if isNews := trouble != logged || time.Since(loggedAt) > remindEvery; trouble == before && isNews {
			if logged, loggedAt = trouble, time.Now(); trouble != "" {
				pair, _ := c.reload()
				log.Warn(trouble, "file", c.certFile, "expires", pair.Leaf.NotAfter)
			}
		}
		before = trouble
		select {
		case <-ctx.Done():
			return
		case <-time.After(tendEvery):
		}
	}
}

// Metrics returns the certificate's expiry, and whether it has a trouble that Tend logs.
func (c *Certificate) Metrics() []prometheus.Collector {
	gauge := func(name, help string, value func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	return []prometheus.Collector{
		gauge("ark_tls_certificate_expiry_timestamp_seconds", "When the TLS certificate that is served expires.", func() float64 {
			pair, _ := c.reload()
			return float64(pair.Leaf.NotAfter.Unix())
		}),
		gauge("ark_tls_certificate_trouble", "1 if a renewal cannot be loaded, or the certificate is near or past its expiry.", func() float64 {
			if c.trouble() == "" {
				return 0
			}
			return 1
		}),
	}
}
