package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// The first seat carries the claim, and keeps its certificate back. Shares are slow, so the second is asked meanwhile.
func TestASeatThatHasNotCarriedAWriteSendsANoticeAndThenTheCertificateOnDemand(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var notices, certificates atomic.Int64
		out := func(conn transport.Conn, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Shares:
				time.AfterFunc(200*ms, func() { conn.Send(m) })
				return nil
			case *wire.Refusal:
				if m.Reason == wire.Elsewhere {
					notices.Add(1)
				}
			case *wire.Outcome:
				if m.Bundled {
					return nil
				}
				certificates.Add(1)
			}
			return m
		}
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap { return tap{out: out} })})
		must(c.Save(ctx, claim(cluster, "a.ark", alice)))
		if notices.Load() != 1 || certificates.Load() != 1 {
			t.Errorf("the second seat sent %d notices and %d certificates", notices.Load(), certificates.Load())
		}
	})
}
