package epp_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/epptest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A slowLookups delays each lookup of shop.ark.
type slowLookups struct{ transport.Conn }

func (c slowLookups) Recv() (wire.Message, error) {
	m, err := c.Conn.Recv()
	if ask, ok := m.(*wire.Ask); ok && slices.Contains(ask.Names, record.HashName("shop.ark")) {
		time.Sleep(300 * time.Millisecond)
	}
	return m, err
}

// One lookup after another would take twice the timeout.
func TestManyQueriesOfOneNameAreAllAnswered(t *testing.T) {
	t.Parallel()
	r := join(t, inproc.Start(t, inproc.Options{Wrap: func(*inproc.Cluster, inproc.Server) func(transport.Conn) transport.Conn {
		return func(conn transport.Conn) transport.Conn { return slowLookups{conn} }
	}}), "acme", func(r *registrar) { r.cfg.Timeout = 15 * time.Second })
	r.want(1000, domain("create", "shop.ark", ""))
	sessions := make([]epptest.Session, 100)
	for i := range sessions {
		sessions[i] = must(r.LogIn())
	}
	for _, session := range sessions {
		must(0, epp.WriteFrame(session, []byte(domain("info", "shop.ark", ""))))
	}
	for _, session := range sessions {
		if reply := must(session.Receive()); reply.Code != 1000 {
			t.Fatalf("a query is told: %s", reply.Get("msg"))
		}
	}
}
