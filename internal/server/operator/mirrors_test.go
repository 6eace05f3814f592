package operator_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/operator"
	"github.com/ark-registry/ark/internal/server/relay"
	"github.com/ark-registry/ark/roster"
)

func TestARevokedRelayIsAStranger(t *testing.T) {
	c := inproc.Start(t, inproc.Options{})
	c.Stop(0)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	o := must(operator.New(operator.Config{Genesis: c.Genesis, Key: c.Keys[0], FS: c.Disks[0][0], Listener: listener, Dial: c.Dial}))
	stolen, sound := certified(c, c.Keys[0]), certified(c, c.Keys[0])
	o.RevokeRelays(stolen.Key.Public())
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- o.Run(ctx) }()
	defer func() { stop(); <-stopped }()

	stolen.Registry, sound.Registry = c.Genesis.ID(), c.Genesis.ID()
	for dialer, mayRelay := range map[*transport.Dialer]bool{&stolen: false, &sound: true} {
		conn := must(dialer.Dial(ctx, listener.Addr().String(), 0, c.Keys[0].Public()))
		defer conn.Close()
		conn.Send(&wire.Relay{Number: 7, Message: &wire.Submit{}})
		reply, _ := conn.Recv()
		if _, taken := reply.(*wire.Taken); taken != mayRelay {
			t.Errorf("a relay that is revoked (%t) got %T", !mayRelay, reply)
		}

		uplink := must(dialer.Dial(ctx, listener.Addr().String(), 0, c.Keys[0].Public()))
		r, disowned := relay.NewSeat(*dialer.Key, dialer.Warrant, 1, roster.Size(len(c.Keys))).Shards[0], make(chan bool, 1)
		go func() { disowned <- r.Serve(ctx, uplink) }()
		for len(disowned) == 0 && r.Operator() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if uplink.Close(); <-disowned == mayRelay {
			t.Errorf("a relay that is revoked (%t) believes the opposite", !mayRelay)
		}
	}
}
