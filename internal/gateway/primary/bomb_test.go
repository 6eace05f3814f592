package primary

import (
	"log/slog"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

func TestABombOfPointersIsNotUnpacked(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		verifier := cert.NewVerifier(inproc.Start(t, inproc.Options{}).Genesis)
		p := New(Config{Verifier: verifier, Addr: addr, Log: slog.New(slog.DiscardHandler)})
		listening, stopped := make(chan struct{}), make(chan error)
		go func() { stopped <- p.serve(t.Context(), func() { close(listening) }) }()
		select {
		case <-listening:
			t.Cleanup(func() { <-stopped })
		case err := <-stopped:
			t.Fatal(err)
		}
		dnstest.ExpectBombsGoUnread(t, addr)
	})
}
