package fitness

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A trial measures one direction of the link between two operators, on a connection of its own. One end sends padding,
// and the other says how much has arrived. A trial only asks whether the link carries what the rules need, so the
// padding comes just a little faster than that.
const (
	margin = 1.25
	// warmUp is the time that TCP is given to reach that rate, which takes eight round trips to the farthest peer. The
	// rate is then measured for span.
	warmUp, span = 3 * time.Second, 3 * time.Second
	// trialLife is when the host hangs up, whatever the other end does.
	trialLife = warmUp + span + time.Second

	portion = 32 << 10
	// maxUnconfirmed bounds the padding that is queued or on its way, which is otherwise one second's worth.
	maxUnconfirmed = 32 << 20

	// A seat may have trialBurst trials, which is two or three checks, and then one each trialEvery.
	trialBurst, trialEvery = 8, 2 * time.Minute
	// busyShare is the fraction of the rules' rate of writes above which a registry is too busy for a trial.
	busyShare = 0.1
	// watchEvery is how often the host checks whether the registry has become too busy.
	watchEvery = 250 * time.Millisecond
)

var errConduct = errors.New("it has sent what has no place in a trial")

// pour sends padding at a rate until the connection ends. It keeps arrived at the number of bytes that the other end has confirmed.
func pour(conn transport.Conn, perSecond float64, arrived *atomic.Int64) error {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	unconfirmed := make(chan struct{}, int(min(perSecond, maxUnconfirmed))/portion+1)
	go func() {
		// The burst makes up for a timer that fires late.
		pace := rate.NewLimiter(rate.Limit(perSecond/portion), 1+cap(unconfirmed)/20)
		for pace.Wait(ctx) == nil {
			select {
			case unconfirmed <- struct{}{}:
				conn.Send(&wire.Padding{Size: portion})
			case <-ctx.Done():
			}
		}
	}()
	for {
		if _, err := next[*wire.Arrived](conn); err != nil {
			return err
		}
		select {
		case <-unconfirmed:
			arrived.Add(portion)
		default:
			return errConduct
		}
	}
}

// drain confirms padding until the connection ends, and counts its bytes in arrived.
func drain(conn transport.Conn, arrived *atomic.Int64) error {
	for {
		m, err := next[*wire.Padding](conn)
		if err != nil {
			return err
		}
		if m.Size != portion { // With small messages, the confirmations would cost as much as the padding.
			return errConduct
		}
		arrived.Add(portion)
		conn.Send(&wire.Arrived{})
	}
}

// next returns the next message, which must be of one type. A Refusal is returned as the error.
func next[Wanted wire.Message](conn transport.Conn) (none Wanted, _ error) {
	m, err := conn.Recv()
	switch m := m.(type) {
	case nil:
		return none, err
	case Wanted:
		return m, nil
	case *wire.Refusal:
		return none, refusedError{m.Reason}
	}
	return none, errConduct
}

// Activity is an operator's count of what it has seen since it started.
type Activity struct{ Writes, Complaints uint64 }

// A Host answers its peers' trials of their links to a running operator. A lying peer could use trials to fill that
// operator's link. So the Host sets the rate and the length, takes one trial at a time, rations each seat, and gives
// way to the registry's own work.
type Host struct {
	Roster   func() *roster.Roster
	Activity func() Activity

	turn    sync.Mutex // is held throughout a trial
	rations [roster.MaxSeats]*rate.Limiter
}

// ErrTrialOver is what Serve returns when its connection is spent.
var ErrTrialOver = errors.New("the trial of the link is over")

// Serve answers a Trial from the holder of a seat, or from a stranger if the seat is -1. It returns nil if it has refused. Otherwise
// it reads the connection for as long as the trial lasts, and closes it.
func (h *Host) Serve(conn transport.Conn, seat int, m *wire.Trial) error {
	if seat < 0 {
		conn.Send(&wire.Refusal{Reason: wire.BadRoster})
		return nil
	}
	// A peer that asks just after its own last trial may find that one still ending, so wait a moment before refusing.
	if !h.turn.TryLock() {
		time.Sleep(2 * watchEvery)
		if !h.turn.TryLock() {
			conn.Send(&wire.Refusal{Reason: wire.NotReady})
			return nil
		}
	}
	defer h.turn.Unlock()
	if h.rations[seat] == nil {
		h.rations[seat] = rate.NewLimiter(rate.Every(trialEvery), trialBurst)
	}
	if !h.rations[seat].Allow() {
		conn.Send(&wire.Refusal{Reason: wire.NotReady})
		return nil
	}
	ctx, stop := context.WithTimeout(context.Background(), trialLife+watchEvery)
	defer stop()
	needs := NeedsOf(h.Roster(), Ledger{})
	if !h.staysCalm(ctx, needs) {
		conn.Send(&wire.Refusal{Reason: wire.Overloaded})
		return nil
	}
	go func() {
		defer conn.Close() // which also drops the padding that has yet to leave
		for h.staysCalm(ctx, needs) {
		}
	}()
	conn.Send(m)
	if m.Download {
		pour(conn, margin*needs.PeerBytes, new(atomic.Int64))
	} else {
		drain(conn, new(atomic.Int64))
	}
	return ErrTrialOver
}

// staysCalm waits for watchEvery, and reports whether the registry had few writes meanwhile, and its log kept up.
func (h *Host) staysCalm(ctx context.Context, needs Needs) bool {
	before, began := h.Activity(), time.Now()
	select {
	case <-ctx.Done():
		return false
	case <-time.After(watchEvery):
	}
	after := h.Activity()
	return after.Complaints == before.Complaints && float64(after.Writes-before.Writes) <= busyShare*needs.Writes()*time.Since(began).Seconds()
}
