package executor

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/budget"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/internal/core/order"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A State is all that the executor carries from one block to the next, besides the names. It is computed from the
// blocks alone, and needs no bundle. Each checkpoint holds the hash of its State, so an operator can verify a peer's
// copy and resume from there.
type State struct {
	Epoch  epoch.Epoch
	Log    order.Position
	Ended  uint64 // the number of the last checkpoint that the log has ended
	Clocks Clocks
	Gate   Gate
	// These two fields alone depend on who wins. So a running Executor keeps them apart, and puts them back into the
	// state of each checkpoint.
	Bills bills.Sheet
	Debts budget.Debts

	ticks   roster.Set // the seats that have asked for the next checkpoint
	tallies []*tally   // oldest first
	byKey   map[wire.BundleKey]*tally
	cast    [roster.MaxSeats][roster.MaxSeats][]*tally // by voter and lane: the tallies that count its receipts, oldest first
}

// A tally counts the receipts for one bundle.
type tally struct {
	key   wire.BundleKey
	began uint64 // the last checkpoint that had ended when it began

	// A tally is finished once no receipt could change anything. It is kept for a little while longer. Otherwise the
	// last receipts would begin a new tally, and their givers would have to keep the bundle until that had lapsed.
	finished bool
	voters   []int
	goods    []wire.Selection // in the same order
	due      wire.Selection
}

// finishedLife is how many checkpoints a finished tally is kept for, counted from when the tally began.
const finishedLife = 3

func (t *tally) finish() { *t = tally{key: t.key, began: t.began, finished: true} }

func (t *tally) holders() (holders roster.Set) {
	for _, voter := range t.voters {
		holders = holders.With(voter)
	}
	return holders
}

func (t *tally) code(c *codec.Codec) {
	t.key.Code(c)
	c.Uint64(&t.began)
	if c.Bool(&t.finished); t.finished {
		return
	}
	codec.List(c, &t.voters, roster.MaxSeats, func(seat *int, c *codec.Codec) { codec.Uint(c, seat, roster.MaxSeats-1) })
	codec.List(c, &t.goods, roster.MaxSeats, func(s *wire.Selection, c *codec.Codec) { s.CodeFor(c, t.key.Count) })
	t.due.CodeFor(c, t.key.Count)
}

// Code reads or writes a State, as it is at a checkpoint.
func (s *State) Code(c *codec.Codec) {
	s.Epoch.Code(c)
	s.Log.Code(c)
	c.Uint64(&s.Ended)
	codec.List(c, &s.tallies, math.MaxInt32, func(t **tally, c *codec.Codec) {
		if c.Reading() {
			*t = new(tally)
		}
		(*t).code(c)
	})
	hasBills := !s.Bills.IsEmpty() || !s.Debts.IsZero() || s.Epoch.HasLives         // or a part that follows them
	if s.Clocks.started() || s.Gate.used() || hasBills || c.Reading() && c.More() { // A state of protocol 3 ends here.
		s.Clocks.code(c)
		s.Epoch.CodeRations(c)
		s.Gate.code(c)
	}
	if s.Clocks.standstill != (standstill{}) || hasBills || c.Reading() && c.More() {
		s.Clocks.standstill.code(c)
	}
	if hasBills || c.Reading() && c.More() {
		s.Bills.Code(c)
		s.Debts.Code(c)
	}
	if s.Epoch.HasLives || c.Reading() && c.More() {
		s.Epoch.CodeLives(c)
	}
}

// Hash returns the hash of an encoded State, which a checkpoint carries in its field Fold. No bytes stand for the empty
// state of a shard that has just been started or rescued, and have the zero hash.
func Hash(encoded []byte) (hash record.Digest) {
	if len(encoded) > 0 {
		h := sha256.New()
		h.Write([]byte("ark/fold\x00"))
		h.Write(encoded)
		h.Sum(hash[:0])
	}
	return hash
}

// Bind sets a checkpoint's Fold and Time from an encoded State.
func Bind(k *cert.Checkpoint, encoded []byte) {
	k.Fold, k.Time = Hash(encoded), TimeOf(encoded)
}

// HoldersOf returns the holders of the seats in an encoded State.
func HoldersOf(encoded []byte) cert.Holders { return peek(encoded).Epoch.Holders() }

// TimeOf returns the agreed time in an encoded State, or 0 if it has none.
func TimeOf(encoded []byte) uint64 { return peek(encoded).Clocks.Time }

// RosterOf returns the roster that is in force in an encoded State, or 0 if there are no bytes.
func RosterOf(encoded []byte) uint64 { return peekEpoch(encoded).Roster }

// EpochOf returns the epoch that an encoded State is in, or 0 if there are no bytes.
func EpochOf(encoded []byte) uint64 { return peekEpoch(encoded).Number }

// NumberOf returns the checkpoint that an encoded State is at, or 0 if there are no bytes.
func NumberOf(encoded []byte) uint64 { return peek(encoded).Ended }

// peekEpoch reads only the start of a state. The tallies that follow can take megabytes.
func peekEpoch(encoded []byte) (e epoch.Epoch) {
	if _, err := codec.DecodePrefix(encoded, &e); err != nil {
		return epoch.Epoch{}
	}
	return e
}

func peek(encoded []byte) *State {
	s := new(State)
	if len(encoded) == 0 || codec.Decode(encoded, s) != nil {
		return new(State)
	}
	return s
}

// Restore returns the state at a verified checkpoint.
func Restore(k *cert.Checkpoint, encoded []byte, v *cert.Verifier) (*State, error) {
	if Hash(encoded) != k.Fold {
		return nil, fmt.Errorf("%w: that is not the executor's state at checkpoint %d", cert.ErrInvalid, k.Number)
	}
	s := &State{Epoch: epoch.Epoch{Number: k.Number, Roster: 1}, Ended: k.Number}
	if len(encoded) > 0 {
		if err := codec.Decode(encoded, s); err != nil {
			return nil, err
		}
	} else if k.Number > 0 {
		at := slices.IndexFunc(v.Rescues(), func(c *cert.Certified) bool { return c.Rescue.Restarts[k.Shard].Checkpoint == *k })
		if at < 0 {
			return nil, fmt.Errorf("%w: checkpoint %d is in no rescue known", cert.ErrUnknownRoster, k.Number)
		}
		s.Epoch.Roster = v.Rescues()[at].Record.Version
	}
	if s.Clocks.Time != k.Time {
		return nil, fmt.Errorf("%w: checkpoint %d has the time %d, and its state has %d", cert.ErrInvalid, k.Number, k.Time, s.Clocks.Time)
	}
	s.index()
	return s, nil
}

// index rebuilds the parts of the State that its encoding leaves out. Every operator does so at every checkpoint, so
// that one which resumes from a checkpoint goes on exactly as the others do.
func (s *State) index() {
	s.ticks, s.Epoch.Forgers = 0, 0
	s.Epoch.Held = s.Gate.Phase == Drawing
	s.Gate.index()
	s.byKey, s.cast = make(map[wire.BundleKey]*tally, len(s.tallies)), [roster.MaxSeats][roster.MaxSeats][]*tally{}
	for _, t := range s.tallies {
		s.byKey[t.key] = t
		for _, voter := range t.voters {
			s.cast[voter][t.key.Seat] = append(s.cast[voter][t.key.Seat], t)
		}
	}
}

// A Due is some items of one bundle that nine receipts have marked good. So five honest operators among the holders
// have stored the bundle, and have good shares of those items or have found them valid.
type Due struct {
	Key     wire.BundleKey
	Items   wire.Selection
	Holders roster.Set
	// Waits is set if the items stay sealed until the end of a window. At that point they are due a second time, with
	// Waited set.
	Waits, Waited bool
}

// Apply takes the next block, and returns what becomes due in it. If the block ends a checkpoint, Apply returns true, and leaves
// the state as it is at that checkpoint. That is the first state of the next epoch, if the block was the last of its own.
func (s *State) Apply(b *wire.Block, v *cert.Verifier, shard int, limits *limits.Limits) (due []Due, ends bool) {
	size, current := v.Size(), v.RosterAt(s.Epoch.Roster)
	for _, r := range b.Reports {
		if cert.BeginsLife(r.Number) {
			s.withdrawAll(r.Seat())
		}
		wereDue := len(due)
		for i := range r.Receipts {
			if d, some := s.pass(r.Seat(), &r.Receipts[i], current, limits.OpenReceipts); some {
				due = append(due, d)
			}
		}
		if r.Tick == s.Ended+1 {
			s.ticks = s.ticks.With(r.Seat())
		}
		if s.Clocks.hear(r); len(due) > wereDue || len(s.Gate.Waiting) > 0 { // What waits may win at any later checkpoint.
			s.Clocks.noteDue(size)
		}
		s.Gate.hear(r)
		s.Epoch.Apply(r, s.moment(), v, shard)
	}
	s.Log = order.At(b)
	s.Epoch.Grant(&b.Next, s.Ended, size)
	switch {
	case s.Epoch.Over(size):
		leader := order.LeaderOf(b.View, s.Epoch.FirstLeader, size)
		if s.Gate.adjourned() { // What waits is sealed for this roster. The operators report the change again in the next epoch.
			s.Epoch.Changing = 0
		}
		s.Ended++
		next := s.Epoch.Next(s.moment(), leader, size)
		s.Clocks.strike(current, s.Epoch.Changing, next.Roster != s.Epoch.Roster)
		*s = State{Epoch: next, Ended: s.Ended, Clocks: s.Clocks, Gate: s.Gate}
	case s.ticks.Len() >= size.OneHonest():
		s.Ended++
		if s.Clocks.strike(current, s.Epoch.Changing, false); current.Rules.Revised() {
			s.Clocks.countStandstill(size)
		}
		for _, d := range s.turnGate(current) {
			d.Waited = true
			due = append(due, d)
		}
		s.tallies = slices.DeleteFunc(s.tallies, func(t *tally) bool {
			return s.byKey[t.key] != t || s.Ended-t.began >= limits.TallyLife || t.finished && s.Ended-t.began >= finishedLife
		})
	default:
		return due, false
	}
	s.index()
	return due, true
}

func (s *State) moment() epoch.Moment {
	idle := len(s.tallies) == 0 && s.Ended >= s.Epoch.Number+finishedLife // Even a busy epoch begins with no tally.
	return epoch.Moment{Checkpoints: s.Ended, Time: s.Clocks.Time, Idle: idle, Timed: s.Clocks.started()}
}

// count adds a receipt to its tally, and returns the items that it makes due, if there are any.
func (s *State) count(voter int, r *wire.Receipt, size roster.Size, most int) (_ Due, some bool) {
	t := s.byKey[r.Bundle]
	if r.Bundle.Seat >= int(size) || t != nil && (t.finished || slices.Contains(t.voters, voter)) {
		return Due{}, false
	}
	if t == nil {
		t = &tally{key: r.Bundle, began: s.Ended}
		s.byKey[t.key], s.tallies = t, append(s.tallies, t)
	}
	t.voters, t.goods = append(t.voters, voter), append(t.goods, r.Good)

	// A liar could fill the state with receipts for bundles that do not exist. So a voter may have only so many open
	// receipts in each lane, and beyond that loses its own oldest. Nobody else's are affected.
	cast := &s.cast[voter][t.key.Seat]
	if *cast = append(*cast, t); len(*cast) > most {
		if oldest := (*cast)[0]; oldest.withdraw(voter) && len(oldest.voters) == 0 {
			delete(s.byKey, oldest.key)
		}
		*cast = (*cast)[1:]
	}
	if len(t.voters) < size.Quorum() {
		return Due{}, false
	}
	d := Due{Key: t.key, Items: wire.Common(t.goods, size.Quorum()).Without(t.due), Holders: t.holders()}
	if t.due = t.due.With(d.Items); t.due == wire.All(t.key.Count) || len(t.voters) == int(size) {
		t.finish()
	}
	return d, d.Items != wire.Selection{}
}

// withdraw takes a voter's receipt out of a tally, and reports whether it was there.
func (t *tally) withdraw(voter int) bool {
	at := slices.Index(t.voters, voter)
	if at >= 0 {
		t.voters, t.goods = slices.Delete(t.voters, at, at+1), slices.Delete(t.goods, at, at+1)
	}
	return at >= 0
}

// withdrawAll takes a voter's receipts out of all open tallies when it begins a new life, since it may have lost the
// shares and the marks that they stood for. A tally stays even if it is left empty, since it shows what has been due
// and paid for.
func (s *State) withdrawAll(voter int) {
	for _, tallies := range s.cast[voter] {
		for _, t := range tallies {
			t.withdraw(voter)
		}
	}
	clear(s.cast[voter][:])
}

// Counts reports whether a voter's receipt for a bundle is in a tally that is still open, or has made envelopes due that wait for a draw.
func (s *State) Counts(voter int, key wire.BundleKey) bool {
	t := s.byKey[key]
	return t != nil && slices.Contains(t.voters, voter) || s.Gate.holders[key].Has(voter)
}
