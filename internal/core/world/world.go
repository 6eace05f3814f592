// Package world is all that the parts of the core know of the outside: the time, the peers, the ledger, and a way to
// have slow work done off the loop. Production and the simulator each supply an Env, and the rest of the core is the
// same in both.
package world

import (
	"cmp"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/budget"
	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/roster"
)

// Never is a time that does not come.
const Never = time.Duration(math.MaxInt64)

// An Env runs the core. The core's methods, and the functions that it hands over as "then", run one at a time. Each such
// run is a turn. The node's Tick must be called soon after a turn, though several turns may share one call.
type Env interface {
	// Now is the time since some moment before the core was opened. It is above 0. No rule of safety depends on it.
	Now() time.Duration
	// Send passes m to some peers, except those whose link is down.
	Send(to roster.Set, m wire.Message)
	// Go runs slow work off the loop, and then, in a turn of its own, the function that the work returned.
	Go(work func() (then func()))
	// FetchPages adds to the ledger the pages of target that it lacks, and leaves its checkpoint as it is. It gives up, with no
	// error, if no page has come for a while.
	FetchPages(target *cert.Checkpoint, then func(error))
	// CatchUp brings the ledger to target, and fetches again any of its pages that turn out to be wrong. It gives up likewise.
	CatchUp(target *cert.CertifiedCheckpoint, then func(error))
}

// A World is shared by the parts of one operator's core.
type World struct {
	limits.Limits
	Self     int // the operator's seat
	Shard    int
	Size     roster.Size
	Verifier *cert.Verifier
	Ledger   *ledger.Ledger
	Log      *slog.Logger
	Dice     *rand.Rand // secret, so that liars cannot tell whom the operator will ask for help
	Curves   Curves

	// Now is when the current turn began.
	Now      time.Duration
	Counters Counters
	// Cause is for the metrics of votes. It is when the message that the log is now handling was read from its socket,
	// or 0 if there has been a turn since. A vote that the log casts meanwhile is timed from then.
	Cause time.Duration
	// Read is when the message that is being received was read from its socket, or 0 if the Env has not said.
	Read time.Duration
	// Rushing is set while the registry finishes claims at a good part of the shared rate.
	Rushing bool
	// Missed gathers the peers whose messages had to be dropped, as when they came too early. They are asked for a
	// retransmission.
	Missed roster.Set
	// Gone holds the peers that have closed every connection to this operator, as a process does that is killed.
	Gone roster.Set
	// Accusations gathers the evidence that the parts have come across.
	Accusations []*cert.Evidence
	// Filing counts the pieces of work on the ledger that are running. No catch-up may start meanwhile.
	Filing int

	env     Env
	wake    time.Duration
	paused  time.Duration // when the last Tick was, if it left work for the next; otherwise 0
	help    [roster.MaxSeats]Pace
	proofs  [roster.MaxSeats]Pace
	rations [roster.MaxSeats]Pace
	err     error
}

// Counters say what an operator has done since it started.
type Counters struct {
	Batches, Complaints uint64
	Views, Epochs       uint64 // how many have begun while it took part
	Resumptions         uint64 // times that it has jumped to a checkpoint which it had to fetch
	Rejoinings          uint64 // times that it has rejoined after losing its memory
	Retransmissions     uint64 `json:"Recaps"` // in which it sent a peer again all that mattered

	// ComplaintsBy counts the complaints by their ground, and ViewsBy the views that ended by that of the operator's last complaint in each.
	ComplaintsBy, ViewsBy [Grounds]uint64
	OverloadsBy           [Shortages]uint64    // the clients' writes that were refused as overloaded
	RefusedBy             [wire.Reasons]uint64 // all that were refused, by the reason given

	Latency [2]Histogram // from taking a client's write to sending its outcome, by lanes.Class
	// These count the envelopes that the executor has opened, of every seat. A copy of a winner counts as lost.
	ClaimsWon, ClaimsLost, ClaimsInvalid uint64

	Stages  [Stages]Timing
	Storing time.Duration // the time spent writing frames, during which nothing else could be sent

	Bundled  uint64 // items that this seat sent in bundles
	Backups  uint64 // of those, clients' writes that a peer's bundle had failed to get through
	Repairs  uint64 // of those, updates that it had marked and that had not settled
	Refused  uint64 // clients' writes that it has refused
	Fetches  uint64 // requests for copies of bundles
	Overruns uint64 // bundles that were dropped because their lane's queue was full
	// LaneBytes is the cost of the bundles that it has given receipts for, by their seats.
	LaneBytes [roster.MaxSeats]uint64

	Due      uint64 // items that have become due, counted once for each bundle
	Doubts   uint64 // blocks in which the first shares of some envelope did not fit
	Won      uint64 // slots that the executor has settled
	FastPath uint64 `json:"Early"` // updates for which it has gathered a certificate ahead of the log
}

// Attach connects a World to its Env.
func (w *World) Attach(env Env) {
	w.env = env
	w.Begin()
}

// Widen adopts those limits of l that depend on the roster's rules. It leaves the others alone, since work in the
// background may be reading them.
func (w *World) Widen(l limits.Limits) {
	w.Behind, w.HelpBytes, w.AheadBytes = l.Behind, l.HelpBytes, l.AheadBytes
}

// Begin starts a turn, and reports whether the core may act in it.
func (w *World) Begin() bool {
	w.Now = w.env.Now()
	return w.err == nil
}

// Clock returns the time, which late in a long turn is well after Now.
func (w *World) Clock() time.Duration { return w.env.Now() }

// Came returns when the message of the present turn was read from its socket.
func (w *World) Came() time.Duration { return cmp.Or(w.Read, w.Now) }

// Fail stops the core for good, unless err is nil.
func (w *World) Fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

// Err returns what stopped the core, if anything has.
func (w *World) Err() error { return w.err }

// Reached reports whether a time has come. If it has not, the node will ask to be woken then.
func (w *World) Reached(at time.Duration) bool {
	if w.Now < at {
		w.wake = min(w.wake, at)
	}
	return w.Now >= at
}

// Wake returns the earliest time for which Reached has returned false since Wake was last called. The node calls it at
// the end of a Tick.
func (w *World) Wake() (at time.Duration) {
	at, w.wake, w.Cause, w.paused = w.wake, Never, 0, 0
	if at == w.Now+1 {
		w.paused = w.Now
	}
	return at
}

// Stint returns how much of a backlog one turn may work off, given the amount that takes about a millisecond. It grows
// with the time since the last Tick. A busy loop ticks only every 30 to 100 ms, and with a fixed amount for each Tick
// it would finish least just when it has most to do.
func (w *World) Stint(amount int) int {
	const every, most = 5 * time.Millisecond, 16
	if w.paused == 0 {
		return amount
	}
	return amount * int(min(max((w.Now-w.paused)/every, 1), most))
}

// Send passes m to some peers, and never to the operator itself.
func (w *World) Send(to roster.Set, m wire.Message) {
	if to = to.Without(w.Self); to != 0 && w.err == nil {
		w.env.Send(to, m)
	}
}

// One returns the set of a single seat.
func One(seat int) roster.Set { return roster.Set(0).With(seat) }

// Draw picks count peers out of a set, at random. If peers were asked in a fixed order, liars could see to it that
// whoever needs help always asks one of them.
func (w *World) Draw(count int, among roster.Set) (drawn roster.Set) {
	among = among.Without(w.Self)
	left := among.Len()
	for seat := range among.Seats() {
		if w.Dice.IntN(left) < count-drawn.Len() {
			drawn = drawn.With(seat)
		}
		left--
	}
	return drawn
}

// Accuse notes evidence, unless it is nil or a case against that seat in that epoch is already waiting. One case is
// enough: each must be verified, and a liar's single batch can hold thousands of contradictions.
func (w *World) Accuse(e *cert.Evidence) {
	alike := func(waiting *cert.Evidence) bool {
		a, b := waiting.A.Header, e.A.Header
		return a.Seat == b.Seat && a.Roster == b.Roster && a.Epoch == b.Epoch
	}
	if e != nil && !slices.ContainsFunc(w.Accusations, alike) {
		w.Accusations = append(w.Accusations, e)
	}
}

// Background runs work off the loop, and afterwards the other function in a turn. An error from the work is a failure
// of storage, and stops the core.
func (w *World) Background(work func() error, then func()) {
	w.env.Go(func() func() {
		err := work()
		return func() { w.resume(err, then) }
	})
}

// FetchPages is Env.FetchPages, with its error taken as Background takes one. Pages that the ledger refuses have simply not come.
func (w *World) FetchPages(target *cert.Checkpoint, then func()) {
	w.env.FetchPages(target, func(err error) {
		if errors.Is(err, ledger.ErrExcluded) {
			err = nil
		}
		w.resume(err, then)
	})
}

// CatchUp calls Env.CatchUp, and stops the core on a failure of storage, as Background does. A target that contradicts
// the ledger, or its own pages, is no such failure, and has simply not been reached. Retired keys may have signed it,
// and an operator that stopped would never hear that they have retired.
func (w *World) CatchUp(target *cert.CertifiedCheckpoint, then func()) {
	w.env.CatchUp(target, func(err error) {
		if !ledger.Contradicts(err) {
			w.resume(err, then)
			return
		}
		w.Log.Error("a certified checkpoint contradicts the ledger; retired keys may have signed it", "err", err)
		w.Background(func() error {
			_, err := w.Ledger.Disown()
			return err
		}, then)
	})
}

func (w *World) resume(err error, then func()) {
	if w.Fail(err); w.Begin() {
		then()
	}
}

// A Session is one stretch of an operator's taking part in one epoch. It ends with the epoch, or when the operator has to resume
// from a checkpoint. The parts that are made for a session are thrown away with it.
type Session struct {
	*World
	Epoch  uint64
	Roster *roster.Roster
	// Live holds the peers that have said that they take part in the same epoch. No others are sent anything about it.
	Live roster.Set
	Over bool
	// Budget is the ledger's budget as of the last block that has been drawn. The executor updates it, and the
	// admission controller and the lanes read it.
	Budget budget.Budget
}

// Background is World.Background for work whose result is of no use once the session is over.
func (sess *Session) Background(work func() error, then func()) {
	sess.World.Background(work, func() {
		if !sess.Over {
			then()
		}
	})
}

// File is Background for work that builds on the ledger's checkpoint.
func (sess *Session) File(work func() error, then func()) {
	sess.Filing++
	sess.World.Background(work, func() {
		if sess.Filing--; !sess.Over {
			then()
		}
	})
}

// JudgesClaims reports whether this release has the Unicode tables and the revision of the rules that the roster names.
// If not, it could pick other winners than its peers do, so it takes no part in claims. All else goes on, and so the
// roster can still be changed.
func (sess *Session) JudgesClaims() bool { return sess.Roster.Rules.Known() }

// Owns reports whether a verified header was signed for this epoch.
func (sess *Session) Owns(h *cert.Header) bool {
	return h.Epoch == sess.Epoch && h.Roster == sess.Roster.Version() && h.Shard == sess.Shard
}

// OwnsQuorum reports whether a verified quorum is of this epoch, and of that kind.
func (sess *Session) OwnsQuorum(q *cert.Quorum, kind cert.Kind) bool {
	return q.Kind == kind && sess.Owns(q.Members[0].Header)
}

// Take returns a list and leaves it empty. The node uses it to collect one part's results for the next part.
func Take[T any](list *[]T) (taken []T) {
	taken, *list = *list, nil
	return taken
}
