package operator

import (
	"context"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// dial connects to whoever holds a seat now, and proves this operator's key.
func (o *Operator) dial(ctx context.Context, seat int) (transport.Conn, error) {
	peer := o.verifier.Roster().Operators[seat]
	dialer := transport.Dialer{Registry: o.verifier.ID(), Key: &o.cfg.Key, TCP: o.cfg.Dial, Log: o.cfg.Log}
	conn, err := dialer.Dial(ctx, peer.Addrs[o.cfg.Shard], o.cfg.Shard, peer.Key)
	if err != nil {
		return nil, err
	}
	return o.cfg.Wrap(conn), nil
}

// redial hands use one connection to a seat after another, until ctx ends.
func (o *Operator) redial(ctx context.Context, seat int, use func(transport.Conn)) {
	transport.Redial(ctx, func(ctx context.Context) (transport.Conn, error) { return o.dial(ctx, seat) }, use)
}

// keepLink keeps up the connection on which this operator speaks to a peer. The peer speaks on one of its own.
func (o *Operator) keepLink(seat int) {
	o.redial(o.ctx, seat, func(conn transport.Conn) {
		o.post(o.urgent, func() {
			o.links[seat] = conn
			o.node.Connected(seat)
		})
		// A peer that has taken this operator for a stranger, under a newer roster, sends that.
		for m, err := conn.Recv(); err == nil; m, err = conn.Recv() {
			if rosters, ok := m.(*wire.Rosters); ok && o.verifier.Follow(rosters.Changes...) != nil {
				break
			}
		}
		o.post(o.urgent, func() { o.links[seat] = nil })
	})
}

// rosterChanged tells everyone connected, and cuts the connections whose keys have come or gone.
func (o *Operator) rosterChanged(from uint64) {
	current, changes := o.verifier.Roster(), &wire.Rosters{Changes: o.verifier.Changes(from)}
	for seat, link := range o.links {
		if link != nil && link.Remote().Key != current.Operators[seat].Key {
			time.AfterFunc(time.Second, func() { link.Close() }) // once the news has gone out
			o.links[seat] = nil
		}
	}
	o.accepted.Range(func(key, _ any) bool {
		s := key.(*session)
		s.Send(changes)
		if seat, _ := current.Seat(s.Remote().Key); seat != s.seat {
			time.AfterFunc(time.Second, func() { s.Close() })
		}
		return true
	})
}

// awaitRoster asks the operators until one shows a newer roster.
func (o *Operator) awaitRoster() {
	ctx, stop := context.WithCancel(o.ctx)
	defer stop()
	known := o.verifier.Roster().Version()
	var askers sync.WaitGroup
	for seat := range int(o.verifier.Size()) {
		askers.Go(func() {
			o.redial(ctx, seat, func(conn transport.Conn) {
				o.askRosters(conn, func() {
					if o.verifier.Roster().Version() > known {
						stop()
					}
				})
			})
		})
	}
	askers.Wait()
}
