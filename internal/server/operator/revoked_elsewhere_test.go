package operator_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/operator"
)

// Seat 1 revokes a relay. Seat 0 has no room for more strangers from the thief's address, so it lets the thief in only as seat 1's mirror.
func TestARevokedRelayIsAStrangerAtOtherSeatsToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits, network := admit.Default(), new(wan.Memory)
		limits.ConnectionsPerSource = 64
		c := inproc.StartSimulated(t, inproc.Options{Limits: &limits, Network: network})
		c.Stop(1)
		o := must(operator.New(operator.Config{Genesis: c.Genesis, Key: c.Keys[1], FS: c.Disks[1][0], Listener: network.Listen(), Dial: c.Dial}))
		stolen := certified(c, c.Keys[1])
		o.RevokeRelays(stolen.Key.Public())
		ctx, stop := context.WithCancel(t.Context())
		stopped := make(chan error)
		go func() { stopped <- o.Run(ctx) }()
		defer func() { stop(); <-stopped }()
		time.Sleep(5 * time.Second) // for it to call its peers

		for n, full := 0, false; !full; n++ {
			if n > limits.ConnectionsPerSource {
				t.Fatal("nobody is turned away")
			}
			_, full = knock(t, c, 1, transport.Dialer{}, &wire.GetStatus{}).(*wire.Full)
		}
		if _, served := knock(t, c, 1, certified(c, c.Keys[1]), &wire.GetStatus{}).(*wire.Status); !served {
			t.Fatal("a sound relay is turned away")
		}
		if _, served := knock(t, c, 1, stolen, &wire.GetStatus{}).(*wire.Status); served {
			t.Error("a revoked relay is served where a stranger is not")
		}
	})
}
