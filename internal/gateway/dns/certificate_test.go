package dns

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

type lineWriter chan string

func (w lineWriter) Write(line []byte) (int, error) {
	w <- string(line)
	return len(line), nil
}

func TestTroubleWithACertificateIsLoggedAndExported(t *testing.T) {
	const day = 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		certFile, keyFile := filepath.Join(t.TempDir(), "crt"), filepath.Join(t.TempDir(), "key")
		issue := func(life time.Duration) (writeKey func()) {
			public, private, _ := ed25519.GenerateKey(nil)
			form := &x509.Certificate{NotBefore: time.Now(), NotAfter: time.Now().Add(life)}
			write := func(path, kind string, der []byte) {
				must(0, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
			}
			write(certFile, "CERTIFICATE", must(x509.CreateCertificate(rand.Reader, form, form, public, private)))
			return func() { write(keyFile, "PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(private))) }
		}
		issue(90 * day)()
		c, log := must(LoadCertificate(certFile, keyFile)), make(lineWriter, 16)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go c.Tend(ctx, slog.New(slog.NewTextHandler(log, nil)))
		synctest.Wait() // Its first look must not meet a file that is half written.
		metrics := prometheus.NewRegistry()
		metrics.MustRegister(c.Metrics()...)
		gauge := func(i int) float64 { return must(metrics.Gather())[i].Metric[0].Gauge.GetValue() }
		after := func(wait time.Duration, want string) {
			t.Helper()
			time.Sleep(wait)
			synctest.Wait()
			isTroubled := gauge(1) == 1
			lines, said := len(log), ""
			for range lines {
				said += <-log
			}
			if !strings.Contains(said, want) || lines != min(len(want), 1) || isTroubled != (want != "") {
				t.Errorf("the log should have %q, and has %q; trouble: %t", want, said, isTroubled)
			}
		}

		writeKey := issue(90 * day)
		time.Sleep(3 * time.Second)
		writeKey()
		after(time.Minute, "")
		writeKey = issue(12 * time.Minute)
		after(time.Minute, "cannot be loaded")
		writeKey()
		after(time.Minute, "")
		if left := gauge(0) - float64(time.Now().Unix()); left != 600 {
			t.Errorf("the expiry is %v s away", left)
		}
		after(9*time.Minute, "expires soon")
		after(2*time.Minute, "has expired")
	})
}
