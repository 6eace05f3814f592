package operator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

// dial connects to whoever holds a seat now, and proves this operator's key.
func (o *Operator) dial(ctx context.Context, seat int) (transport.Conn, error) {
	return o.dialWith(ctx, seat, transport.Generous)
}

func (o *Operator) dialWith(ctx context.Context, seat int, limits transport.Limits) (transport.Conn, error) {
	peer := o.verifier.Roster().Operators[seat]
	dialer := transport.Dialer{Limits: limits, Registry: o.verifier.ID(), Key: &o.cfg.Key, TCP: o.cfg.Dial, Log: o.cfg.Log}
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

// linkQueues bounds what waits to be sent to a peer that does not read. The link is then dropped, and what still matters is said
// again on the next.
var linkQueues = [wire.Channels]int{wire.Votes: 8 << 20, wire.Records: 8 << 20, wire.Errands: 8 << 20, wire.Drafts: 4 << 20}

// linkRates are the bytes a second that each link is kept ready for, which is about what it carries at 20,000 writes a second.
var linkRates = [wire.Channels]int{wire.Votes: 250_000, wire.Records: 750_000, wire.Errands: 250_000, wire.Drafts: 750_000}

// newsRate bounds the bytes read each second from a connection on which an honest peer sends only changes to the roster.
const newsRate = 1 << 20

// keepLink keeps up one of the connections on which this operator speaks to a peer. The peer speaks on its own.
func (o *Operator) keepLink(seat int, channel wire.Channel) {
	limits := transport.Limits{Message: peerMessageBytes, Queue: linkQueues[channel], Rate: newsRate, Warm: linkRates[channel]}
	health := &o.health[seat]
	dial := func(ctx context.Context) (transport.Conn, error) {
		conn, err := o.dialWith(ctx, seat, limits)
		if err != nil {
			health.down(channel, err)
		}
		return conn, err
	}
	down := func() {
		o.links[seat][channel] = nil
		o.node.Disconnected(seat, channel)
	}
	o.post(down)
	transport.Redial(o.ctx, dial, func(conn transport.Conn) {
		o.post(func() {
			o.links[seat][channel] = conn
			o.node.Connected(seat, channel)
		})
		health.up(time.Now(), channel, conn)
		err := o.listen(conn, health)
		health.down(channel, fmt.Errorf("the connection ended: %w", err))
		o.post(down)
	})
}

// listen takes the little that comes back on a link, and returns why the link has ended.
func (o *Operator) listen(conn transport.Conn, health *health) error {
	for {
		m, err := conn.Recv()
		switch m := m.(type) {
		case *wire.Status:
			health.answered(time.Now(), m)
		case *wire.Rosters: // The peer has taken this operator for a stranger, under a newer roster.
			err = o.verifier.Follow(m.Changes...)
		}
		if err != nil {
			return err
		}
	}
}

// rosterChanged tells everyone connected, and cuts the connections whose keys have come or gone.
func (o *Operator) rosterChanged(from uint64) {
	current, changes := o.verifier.Roster(), &wire.Rosters{Changes: o.verifier.Changes(from)}
	for seat := range o.links {
		for channel, link := range o.links[seat] {
			if link != nil && link.Remote().Key != current.Operators[seat].Key {
				time.AfterFunc(time.Second, func() { link.Close() }) // once the news has gone out
				o.links[seat][channel] = nil
			}
		}
	}
	o.accepted.Range(func(key, _ any) bool {
		s := key.(*session)
		s.Send(changes)
		if s.outdated(current) {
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
