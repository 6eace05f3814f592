// Package world is all that the parts of the core know of the outside: the time, the peers, the ledger, and a way to have
// slow work done beside them. Production and the simulator each supply an Env, and the rest of the core is the same in both.
package world

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Never is a time that does not come.
const Never = time.Duration(1<<63 - 1)

// CatchUpPatience is how long Env.CatchUp waits for a page.
const CatchUpPatience = 10 * time.Second

// An Env runs the core. The core's methods, and the functions that it hands over as "then", run one at a time. Each such
// run is a turn, and is followed by a call of the node's Tick.
type Env interface {
	// Now is the time since some moment before the core was opened. It is above 0, and serves progress only.
	Now() time.Duration
	// Send passes m to a peer, unless the link is down. Messages of one wire.Channel keep their order.
	Send(seat int, m wire.Message)
	// Go runs slow work beside the core, and then, in a turn of its own, the function that the work returned.
	Go(work func() (then func()))
	// CatchUp brings the ledger to target, or beyond, from the peers. It gives up, with no error, after CatchUpPatience
	// without a page.
	CatchUp(target *cert.CertifiedCheckpoint, then func(error))
}

// A World is shared by the parts of one operator's core.
type World struct {
	Self     int // the operator's seat
	Shard    int
	Size     roster.Size
	Verifier *cert.Verifier
	Ledger   *ledger.Ledger
	Log      *slog.Logger

	// Now is when the current turn began.
	Now time.Duration
	// Present is the operator and the live peers that it has heard from lately. It serves progress only.
	Present roster.Set
	// Pressed is set while what honest peers have said is waiting to be heard, so that new work had better wait too.
	Pressed bool

	env    Env
	dice   *rand.Rand
	err    error
	onFail func()
}

// Attach connects a World to its Env. The seed should be secret. The function is called once if storage fails.
func (w *World) Attach(env Env, seed [32]byte, onFail func()) {
	w.env, w.dice, w.onFail = env, rand.New(rand.NewChaCha8(seed)), onFail
	w.Begin()
}

// Begin starts a turn, and reports whether the core may act in it.
func (w *World) Begin() bool {
	w.Now = w.env.Now()
	return w.err == nil
}

// Err returns the failure of storage that stopped the core, if any.
func (w *World) Err() error { return w.err }

// Rules returns those of the newest roster.
func (w *World) Rules() roster.Rules { return w.Verifier.Roster().Rules }

// Peers returns every seat but the operator's own.
func (w *World) Peers() roster.Set { return w.Size.All().Without(w.Self) }

// Quorate reports whether enough operators are present to decide anything.
func (w *World) Quorate() bool { return w.Present.Len() >= w.Size.Quorum() }

// Send passes m to a peer. It does nothing for the operator's own seat, or after a failure of storage.
func (w *World) Send(seat int, m wire.Message) {
	if seat != w.Self && w.err == nil {
		w.env.Send(seat, m)
	}
}

// SendTo passes m to each peer of a set.
func (w *World) SendTo(seats roster.Set, m wire.Message) {
	for seat := range seats.Seats() {
		w.Send(seat, m)
	}
}

// Draw picks so many peers out of a set, at random. If they took turns, liars could see to it that whoever needs help
// always asks one of them.
func (w *World) Draw(count int, among roster.Set) (drawn roster.Set) {
	among = among.Without(w.Self)
	left := among.Len()
	for seat := range among.Seats() {
		if w.dice.IntN(left) < count-drawn.Len() {
			drawn = drawn.With(seat)
		}
		left--
	}
	return drawn
}

// Jitter returns a random time from d to twice d.
func (w *World) Jitter(d time.Duration) time.Duration {
	return d + time.Duration(w.dice.Int64N(int64(d)))
}

// Background runs work beside the core, and then, unless it is nil, the other function in a turn. An error from the work is
// a failure of storage.
func (w *World) Background(work func() error, then func()) {
	w.env.Go(func() func() {
		err := work()
		return func() { w.resume(err, then) }
	})
}

// CatchUp is Env.CatchUp, with its error taken as Background takes one.
func (w *World) CatchUp(target *cert.CertifiedCheckpoint, then func()) {
	w.env.CatchUp(target, func(err error) { w.resume(err, then) })
}

func (w *World) resume(err error, then func()) {
	switch {
	case !w.Begin():
	case err != nil:
		w.err = fmt.Errorf("storage failed, so this operator signs nothing more: %w", err)
		w.onFail()
	case then != nil:
		then()
	}
}

// Checkpoint returns the number of the ledger's checkpoint, which is 0 while it has none.
func (w *World) Checkpoint() uint64 {
	if k := w.Ledger.Checkpoint(); k != nil {
		return k.Number
	}
	return 0
}

// RosterName is the hash of the name whose records are the rosters.
var RosterName = record.HashName(record.RosterName)

// Settled reports whether a name's slot is in the ledger. The first roster counts, though it is in the genesis file.
func (w *World) Settled(id record.Slot) bool {
	return id.Version <= w.Ledger.Newest(id.Name).Slot.Version || id.Name == RosterName && id.Version == 1
}

// UnlessBusy drops the errors of a ledger that has moved on or is catching up, and leaves those of the disk.
func UnlessBusy(err error) error {
	if errors.Is(err, ledger.ErrStale) || errors.Is(err, ledger.ErrNotReady) {
		return nil
	}
	return err
}
