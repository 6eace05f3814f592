package client_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Each seat refuses the first update that it is sent, as one does that has just restarted and has not executed the version before again.
func TestAnEditOutlastsSeatsThatAreBehindOneAfterAnother(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap {
			var caughtUp atomic.Bool
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				if submit, ok := m.(*wire.Submit); ok && len(submit.Updates) > 0 && !caughtUp.Swap(true) {
					conn.Send(&wire.Refusal{Record: must(record.Parse(submit.Updates[0])).Digest(), Reason: wire.FutureVersion})
					return nil
				}
				return m
			}}
		})})
		first := must(c.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified.Record
		outcome, err := c.Set(ctx, first, []byte("b"), alice)
		if err != nil {
			t.Fatal(err)
		}

		// The seats are right about an edit of a version that was never sent, and its caller must not wait for ever.
		second := outcome.Certified.Record
		unsent := must(must(client.DraftSet(second, []byte("c"))).Sign(cluster.Genesis.ID(), second, alice))
		_, err = c.Set(ctx, unsent, []byte("d"), alice)
		if _, refused := errors.AsType[*client.RefusedError](err); refused || !errors.Is(err, client.ErrFutureVersion) || ctx.Err() != nil {
			t.Error(err)
		}
	})
}
