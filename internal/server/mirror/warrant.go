package mirror

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/net/wire"
)

// A relay asks its operator for a new warrant. The operator gives one only to a key that its administrator lists, so a
// thief of a relay's key gets no renewal once the key has been taken off the list.

// renewEvery is how often a relay asks while its warrant holds. Without one that holds, it asks every keepAlive.
const renewEvery = time.Hour

var errUnseated = errors.New("the key that signed the mirror's warrant has no seat")

// seatOf returns the seat that a warrant is for, or why it does not hold.
func (m *standalone) seatOf(w *warrant.Warrant) (seat int, _ error) {
	seat, seated := m.verifier.Roster().Seat(w.Operator)
	err := w.Verify(m.verifier.ID(), time.Now())
	if err == nil && !seated {
		err = errUnseated
	}
	return seat, err
}

// lastSeatOf returns the seat that a warrant's signer holds, or held last.
func (m *standalone) lastSeatOf(w *warrant.Warrant) (seat int, found bool) {
	for version := m.verifier.Roster().Version(); version > 0; version-- {
		if seat, found := m.verifier.RosterAt(version).Seat(w.Operator); found {
			return seat, true
		}
	}
	return 0, false
}

// recallWarrant loads the warrant that was last renewed, if the configured one no longer holds. A relay without a
// warrant counts as a stranger, and a mob could keep it from reaching its operator.
func (m *standalone) recallWarrant() {
	_, lapsed := m.seatOf(m.Seat.Warrant())
	if w := m.Renewed; w != nil && w.Mirror == m.Seat.Key.Public() && lapsed != nil && w.Verify(m.verifier.ID(), time.Now()) == nil {
		m.Seat.Renew(w)
	}
}

// keepWarrant renews the relay's warrant, and has the acceptor show each new one.
func (m *standalone) keepWarrant(ctx context.Context, acceptor *transport.Acceptor) {
	var asked time.Time
	for ; ctx.Err() == nil; pause(ctx, keepAlive) {
		present := m.Seat.Warrant()
		_, lapsed := m.seatOf(present)
		if lapsed == nil && time.Since(asked) < renewEvery {
			continue
		}
		offered, answered := m.askForWarrant(ctx, present)
		if answered {
			asked = time.Now()
		}
		if offered == nil || lapsed == nil && !improves(offered, present) {
			continue
		}
		m.Seat.Renew(offered)
		acceptor.Show(offered)
		m.Log.Info("the operator has renewed this mirror's warrant", "until", offered.Expiry())
		if err := m.KeepWarrant(offered); err != nil {
			m.Log.Warn("the new warrant cannot be stored, so it must be asked for again after a restart", "err", err)
		}
		if lapsed != nil {
			m.redialOperators(ctx)
		}
	}
}

// redialOperators ends the links on which operators know this relay as a stranger. It takes one seat at a time, so that lookups go on.
func (m *standalone) redialOperators(ctx context.Context) {
	for seat := range int(m.verifier.Size()) {
		for _, f := range m.followers {
			if conn := f.links[seat].current(); conn != nil {
				(*conn).Close()
			}
		}
		pause(ctx, time.Second)
	}
}

// improves reports whether a new warrant is worth taking. Servers end a connection when the warrant that it began with
// expires, so each new warrant costs a round of reconnections. A relay therefore takes one only when a third of the
// present one's time has run out, or if its addresses have changed.
func improves(offered, present *warrant.Warrant) bool {
	moved := offered.Addr != present.Addr || offered.URL != present.URL
	return moved || time.Until(present.Expiry()) < time.Until(offered.Expiry())/3*2
}

// askForWarrant asks the seat's shards in turn, since they may be on several machines, of which only one has the list of relays.
func (m *standalone) askForWarrant(ctx context.Context, present *warrant.Warrant) (offered *warrant.Warrant, answered bool) {
	seat, found := m.lastSeatOf(present)
	if !found {
		return nil, false
	}
	holds := func(w *warrant.Warrant) bool {
		signer, err := m.seatOf(w)
		return err == nil && signer == seat && w.Mirror == present.Mirror
	}
	for _, shard := range m.Shards {
		reply := m.askShardForWarrant(ctx, seat, shard)
		if reply == nil {
			continue
		}
		answered = true
		if i := slices.IndexFunc(reply.Warrants, holds); i >= 0 {
			return reply.Warrants[i], true
		}
	}
	return nil, answered
}

func (m *standalone) askShardForWarrant(ctx context.Context, seat, shard int) *wire.Warrants {
	ctx, cancel := context.WithTimeout(ctx, keepAlive)
	defer cancel()
	conn, err := m.dialer(shard, transport.Generous)(ctx, seat)
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.Send(&wire.GetWarrants{ID: 1, Renew: true})
	for {
		message, err := conn.Recv()
		if reply, isReply := message.(*wire.Warrants); isReply || err != nil {
			return reply
		}
	}
}
