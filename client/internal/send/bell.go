package send

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/survey"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// This file keeps claims back until the registry's opening time, "the bell".
//
// A seat that has refused an envelope can still use it later, so a claim that had left before the opening could never
// be called refused. A claim therefore stays here until a certified checkpoint shows that the opening time has come.
// One seat can prove that. That it has not come takes the word of five, since a liar can show an old checkpoint. See
// journal/waiting-for-the-bell.md.

const (
	// bellGrace is how near the opening time must be for a claim to wait for it, although its caller has not asked to.
	// The agreed time lags the true one, so a claim that is made on the stroke would otherwise be refused.
	bellGrace = 3 * time.Second
	// bellPoll is the least pause between two questions about the time. It is also how long a seat has to answer, before another is asked too.
	bellPoll = 300 * time.Millisecond
)

// askTheTime asks seats for their checkpoints, the connected first. It reports whether it has found out if the shard is open. If this
// machine's clock says that it should be, the one honest seat among five may be lagging, so a quorum is asked.
func (ws *writes) askTheTime(ctx context.Context) (known bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	needed := ws.Verifier.Size().OneHonest()
	if time.Since(ws.OpensAt()) > bellGrace {
		needed = ws.Verifier.Size().Quorum()
	}
	unasked, replies, awaited := ws.connectedFirst(), make(chan bool, len(ws.Operators)), 0
	askNext := func() {
		if len(unasked) == 0 {
			return
		}
		s := unasked[0]
		unasked = unasked[1:]
		started := ws.Spawn(func() {
			status := survey.StatusOf(ctx, s)
			ws.NoteTime(status.Checkpoint)
			replies <- status.Checkpoint != nil && status.State == wire.Live.String()
		})
		if started {
			awaited++
		}
	}
	for range needed {
		askNext()
	}
	for needed > 0 && awaited > 0 && !ws.IsOpen() {
		select {
		case counts := <-replies:
			if awaited--; counts {
				needed--
			} else {
				askNext()
			}
		case <-time.After(bellPoll):
			askNext()
		}
	}
	return needed == 0 || ws.IsOpen()
}

func (ws *writes) connectedFirst() []*conn.Server {
	var connected, others []*conn.Server
	for _, seat := range rand.Perm(len(ws.Operators)) {
		s := ws.Operators[seat]
		if _, up := s.Distance(); up {
			connected = append(connected, s)
		} else {
			others = append(others, s)
		}
	}
	return append(connected, others...)
}

// hasRung reports whether the shard's opening time has come, as far as a write needs that. If it is not known, the
// seats are asked, once for all the claims that wait.
func (ws *writes) hasRung(w *write) bool {
	if !w.isClaim || ws.IsOpen() {
		return true
	}
	ws.askingTime = ws.askingTime || ws.Spawn(ws.listenForBell)
	return false
}

func (ws *writes) listenForBell() {
	known := ws.askTheTime(ws.Ctx)
	if left := ws.UntilBell(); known && left > bellGrace {
		ws.refuseClaims(&fault.RefusedError{Reason: &fault.NotOpenError{OpensAt: ws.OpensAt()}, RetryAfter: left.Round(time.Second)})
	}
	ws.Stir()
	ws.Sleep(ws.Ctx, bellPoll+rand.N(bellPoll))
	ws.locked(func(*async.Callbacks) { ws.askingTime = false })
}

// refuseClaims ends every claim under way with a refusal, because the registry is closed. None has left this process,
// unless a change of roster has closed the registry since.
func (ws *writes) refuseClaims(refusal *fault.RefusedError) {
	ws.locked(func(then *async.Callbacks) {
		for _, w := range slices.Clone(ws.schedule) {
			if w.isClaim && w.hasLeft() {
				ws.giveUp(w, refusal.Reason, then)
			} else if w.isClaim {
				ws.end(w, nil, refusal, then)
			}
		}
	})
}

// AwaitOpening returns once the registry takes claims for a name, and otherwise only when ctx ends or the Client is closed.
func (sn *Sender) AwaitOpening(ctx context.Context, name string) error {
	name, err := record.Canonical(name)
	if err != nil {
		return &fault.RefusedError{Reason: err}
	}
	if _, err := sn.reader.LookupPatiently(ctx, record.RosterName); err != nil { // The genesis file may have another time, or none.
		return err
	}
	for ws := sn.writesOf(record.HashName(name)); !ws.IsOpen(); {
		if ws.askTheTime(ctx); ws.IsOpen() {
			break
		}
		// A timer stands still while the machine is suspended, and the wall clock may be set back. Whichever runs out first ends the pause.
		until := time.Now().Add(ws.pauseBeforeBell())
		for left := time.Until(until); left > 0; left = min(time.Until(until), time.Until(until.Round(0))) {
			if err := sn.Sleep(ctx, min(left, time.Second)); err != nil {
				return &fault.RefusedError{Reason: err}
			}
		}
	}
	return nil
}

// pauseBeforeBell returns how long to wait before asking the time again. The agreed time stands still while the registry is down, so this
// machine's clock may shorten the pause. It never lengthens it.
func (ws *writes) pauseBeforeBell() time.Duration {
	if !ws.KnowsTime() {
		return time.Second
	}
	spread := min(ws.Verifier.Roster().Rules.LongestWindow()/16, 2*time.Second)
	byOwnClock := max(approach(time.Until(ws.OpensAt())), bellGrace)
	return min(approach(ws.UntilBell()), byOwnClock) + rand.N(spread+1)
}

// approach returns how much of the time until the opening can be slept without missing it. An idle registry's newest
// checkpoint may be 10 s old, but checkpoints are frequent in the last seconds. The opening time may also be brought
// forward, so no pause is very long.
func approach(left time.Duration) time.Duration {
	const restless, longest = 8 * time.Second, 10 * time.Minute
	if left <= restless {
		return max(left, bellPoll)
	}
	most := min(left/2, longest)
	return most - rand.N(most/4)
}
