package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A seat that has refused an envelope can still use it later, so a claim that had left before the opening could never be called refused.
// A claim therefore stays here until a certified checkpoint shows that the opening time has come. One seat can prove that. That it has
// not come takes the word of five, since a liar can show an old checkpoint. See journal/waiting-for-the-bell.md.

const (
	// bellGrace is how near the opening must be for a claim to wait for it unasked. The agreed time lags the true one, so a claim that
	// is made on the stroke would otherwise be refused.
	bellGrace = 3 * time.Second
	// bellPoll is the least pause between two questions about the time. It is also how long a seat has to answer, before another is asked too.
	bellPoll = 300 * time.Millisecond
)

// A NotOpenError is the Reason for which a claim is refused before the roster's opening time. See AwaitOpening.
type NotOpenError struct{ OpensAt time.Time }

func (e *NotOpenError) Error() string {
	return fmt.Sprintf("the registry takes no claim before %s UTC", e.OpensAt.UTC().Format(time.DateTime))
}

// noteTime keeps the time of a verified checkpoint, which may be nil, if it is the latest.
func (sh *shard) noteTime(k *cert.CertifiedCheckpoint) {
	for k != nil {
		if known := sh.agreed.Load(); k.Time <= known || sh.agreed.CompareAndSwap(known, k.Time) {
			return
		}
	}
}

// agreedTime returns the latest time that the shard's operators are known to have certified, or else the start of 1970.
func (sh *shard) agreedTime() time.Time { return time.UnixMilli(int64(sh.agreed.Load())) }

func (c *Client) opensAt() time.Time { return time.Unix(c.verifier.Roster().Rules.OpensAt, 0) }

func (sh *shard) isOpen() bool { return !sh.agreedTime().Before(sh.opensAt()) }

// untilBell goes by this machine's clock only for a registry that is too new to have certified a time.
func (sh *shard) untilBell() time.Duration {
	if sh.agreed.Load() == 0 {
		return time.Until(sh.opensAt())
	}
	return sh.opensAt().Sub(sh.agreedTime())
}

// askTheTime asks seats for their checkpoints, the connected first. It reports whether it has found out if the shard is open. If this
// machine's clock says that it should be, the one honest seat among five may be lagging, so a quorum is asked.
func (sh *shard) askTheTime(ctx context.Context) (known bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	needed := sh.verifier.Size().OneHonest()
	if time.Since(sh.opensAt()) > bellGrace {
		needed = sh.verifier.Size().Quorum()
	}
	unasked, replies, awaited := sh.connectedFirst(), make(chan bool, len(sh.operators)), 0
	askNext := func() {
		if len(unasked) == 0 {
			return
		}
		s := unasked[0]
		unasked = unasked[1:]
		started := sh.spawn(func() {
			status := s.status(ctx)
			sh.noteTime(status.Checkpoint)
			replies <- status.Checkpoint != nil && status.State == wire.Live.String()
		})
		if started {
			awaited++
		}
	}
	for range needed {
		askNext()
	}
	for needed > 0 && awaited > 0 && !sh.isOpen() {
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
	return needed == 0 || sh.isOpen()
}

func (sh *shard) connectedFirst() []*server {
	var connected, others []*server
	for _, seat := range rand.Perm(len(sh.operators)) {
		s := sh.operators[seat]
		if _, up := s.distance(); up {
			connected = append(connected, s)
		} else {
			others = append(others, s)
		}
	}
	return append(connected, others...)
}

// hasRung reports whether the shard is open for a write. If that is not known, it has the seats asked, once for all the claims that wait.
func (ws *writes) hasRung(w *write) bool {
	if !w.isClaim || ws.isOpen() {
		return true
	}
	ws.askingTime = ws.askingTime || ws.spawn(ws.listenForBell)
	return false
}

func (ws *writes) listenForBell() {
	known := ws.askTheTime(ws.ctx)
	if left := ws.untilBell(); known && left > bellGrace {
		ws.refuseClaims(&RefusedError{&NotOpenError{ws.opensAt()}, left.Round(time.Second)})
	}
	ws.stir()
	ws.sleep(ws.ctx, bellPoll+rand.N(bellPoll))
	ws.locked(func(*callbacks) { ws.askingTime = false })
}

// refuseClaims ends all claims. One has left only if a change of roster has closed the registry since.
func (ws *writes) refuseClaims(refusal *RefusedError) {
	ws.locked(func(then *callbacks) {
		for _, w := range slices.Clone(ws.schedule) {
			if w.isClaim && w.hasLeft() {
				ws.giveUp(w, refusal.Reason, then)
			} else if w.isClaim {
				ws.end(w, nil, refusal, then)
			}
		}
	})
}

// AwaitOpening returns once the registry takes claims for a name, and otherwise only when ctx ends or the Client is closed. It goes by the time
// that the operators certify, and follows a change of the roster's opening time. The name only chooses the shard, and is shown to nobody.
//
// It returns a second or two after the opening, so that a crowd does not arrive all at once. That costs a claim nothing, since all the
// claims of the first window tie.
func (c *Client) AwaitOpening(ctx context.Context, name string) error {
	name, err := record.Canonical(name)
	if err != nil {
		return &RefusedError{Reason: err}
	}
	if _, err := c.lookupPatiently(ctx, record.RosterName); err != nil { // The genesis file may have another time, or none.
		return err
	}
	for sh := c.shardOf(record.HashName(name)); !sh.isOpen(); {
		if sh.askTheTime(ctx); sh.isOpen() {
			break
		}
		// A timer stands still while the machine is suspended, and the wall clock may be set back. Whichever runs out first ends the pause.
		until := time.Now().Add(sh.pauseBeforeBell())
		for left := time.Until(until); left > 0; left = min(time.Until(until), time.Until(until.Round(0))) {
			if err := c.sleep(ctx, min(left, time.Second)); err != nil {
				return &RefusedError{Reason: err}
			}
		}
	}
	return nil
}

// pauseBeforeBell returns how long to wait before asking the time again. The agreed time stands still while the registry is down, so this
// machine's clock may shorten the pause. It never lengthens it.
func (sh *shard) pauseBeforeBell() time.Duration {
	if sh.agreed.Load() == 0 {
		return time.Second
	}
	spread := min(sh.verifier.Roster().Rules.LongestWindow()/16, 2*time.Second)
	byOwnClock := max(approach(time.Until(sh.opensAt())), bellGrace)
	return min(approach(sh.untilBell()), byOwnClock) + rand.N(spread+1)
}

// approach returns how much of the time that is left can safely be slept. A resting registry's newest checkpoint may be 10 s old, but
// it does not rest in the last seconds. The opening time may be brought forward, so no pause is very long.
func approach(left time.Duration) time.Duration {
	const restless, longest = 8 * time.Second, 10 * time.Minute
	if left <= restless {
		return max(left, bellPoll)
	}
	most := min(left/2, longest)
	return most - rand.N(most/4)
}
