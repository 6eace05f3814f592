package mirror

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/follow"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// keepAlive is well within the time after which an operator closes an idle connection.
const keepAlive = 5 * time.Second

// An operator may lie, so the mirror reads no more than linkMessages a second from it, which is more than an honest one
// sends. A message that fails to verify counts as forgeryCost messages, which allows twenty a second. A checkpoint
// counts as checkpointCost, since it has nine signatures to look at, even if they have all passed before.
const linkMessages, forgeryCost, checkpointCost = 40_000, 2_000, 50

// Link holds the limits of a mirror's connection to an operator, for its questions.
var Link = transport.Limits{Message: wire.MaxMessage, Queue: transport.Generous.Queue, Rate: 32 << 20, Warm: 750_000}

// A link is the connection to one operator.
type link struct {
	service *Service
	seat    int
	conn    atomic.Pointer[transport.Conn] // a new pointer for each connection
	rosters atomic.Pointer[follow.Source]  // follows the changes of roster on that connection
	double  double
	budget  admit.Budget  // limits the messages that are read, on both connections
	newest  atomic.Uint64 // the last question that the operator has made a statement on
	// hasForged is set once the operator has sent a bad signature. Its statements are then verified one by one, since a
	// bad signature makes a whole batch fail.
	hasForged atomic.Bool
}

func newLink(s *Service, seat int) *link {
	l := &link{service: s, seat: seat, double: double{wanted: make(chan struct{})}, budget: admit.NewBudget(linkMessages)}
	l.rosters.Store(follow.Of(s.Verifier).Source(l.send))
	return l
}

func (l *link) current() *transport.Conn { return l.conn.Load() }

func (l *link) send(m wire.Message) {
	if conn := l.current(); conn != nil {
		(*conn).Send(m)
	}
}

func (l *link) watch(slots []record.Slot, hedge bool) {
	for part := range slices.Chunk(slots, wire.MaxSubmit) {
		l.send(&wire.Watch{Slots: part, Hedge: hedge})
	}
}

func (l *link) run(ctx context.Context) {
	s := l.service
	transport.Redial(ctx, func(ctx context.Context) (transport.Conn, error) { return s.Dial(ctx, l.seat) }, func(conn transport.Conn) {
		l.rosters.Store(follow.Of(s.Verifier).Source(conn.Send))
		l.conn.Store(&conn)
		defer l.conn.Store(nil)
		defer s.lookout.hear(l.seat, time.Time{})
		hungUp := make(chan struct{})
		defer close(hungUp)
		l.askRosters()
		conn.Send(&wire.Follow{})
		go l.keepUp(hungUp)
		for l.budget.Wait(ctx) == nil {
			m, err := conn.Recv()
			if err != nil {
				return
			}
			if full, ok := m.(*wire.Full); ok {
				l.conn.Store(nil)
				pause(ctx, full.RetryAfter()) // until it has a place
				return
			}
			if err := l.receive(m); err != nil {
				s.Log.Debug("an operator sent what does not verify", "seat", l.seat, "err", err)
				l.budget.Charge(forgeryCost)
			}
		}
	})
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

func (l *link) askRosters() { l.rosters.Load().Ask() }

func (l *link) keepUp(hungUp <-chan struct{}) {
	for {
		select {
		case <-hungUp:
			return
		case <-time.After(keepAlive):
			l.askRosters()
		}
	}
}

// checkSeat hangs up if the seat has gone to another key. The next dial then reaches the seat's new operator.
func (l *link) checkSeat() {
	if conn := l.current(); conn != nil && (*conn).Remote().Key != l.service.Verifier.Roster().Operators[l.seat].Key {
		(*conn).Close()
	}
}

func (l *link) receive(m wire.Message) (err error) {
	s := l.service
	switch m := m.(type) {
	case *wire.Statement:
		l.stated(m)
	case *wire.Refusal:
		l.forward(m.ID, reply{seat: l.seat, reason: m.Reason})
	case *wire.Outcome:
		err = s.recent.offer(s.Verifier, m)
	case *wire.Decided: // The operator that was asked first should have been quicker, and may never send it.
		l.watch(s.recent.demand(l.seat, m.Slot), false)
	case *wire.Checkpoint:
		l.budget.Charge(checkpointCost)
		s.followRoster()
		err = s.lookout.show(l.seat, m.Certified)
	case *wire.Rosters:
		if err = l.rosters.Load().Take(m); err == nil {
			s.followRoster()
			s.lookout.hear(l.seat, time.Now())
		}
		return err // An honest operator sends changes in order, and each bad list takes a millisecond to read.
	}
	if errors.Is(err, cert.ErrUnknownRoster) || errors.Is(err, cert.ErrRetired) { // an honest operator can send either
		return nil
	}
	return err
}

func (l *link) stated(m *wire.Statement) {
	if m.Roster > l.service.Verifier.Roster().Version() {
		l.askRosters()
	}
	l.newest.Store(m.ID)
	l.forward(m.ID, reply{seat: l.seat, statement: &m.Statement, behind: m.Behind})
}

// forward hands a reply to its question, if that is still open and this operator owes it one.
func (l *link) forward(id uint64, r reply) {
	l.service.mu.Lock()
	q := l.service.questions[id]
	l.service.mu.Unlock()
	if q == nil {
		return
	}
	owed := q.owed[l.seat].Swap(false)
	if owed {
		select {
		case q.replies <- r:
		default:
		}
	}
}
