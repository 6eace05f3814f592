package executor

import (
	"math"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A Phase says what becomes of claims. It changes only at a checkpoint, in State.turnGate.
type Phase uint8

const (
	// Open has each envelope opened in the block in which it becomes due.
	Open Phase = iota
	// Closed is before the roster's opening time. Receipts for envelopes are ignored.
	Closed
	// Drawing is while a window is open: due envelopes wait, sealed, for its end. The epoch cannot close meanwhile,
	// since those envelopes are paid for and would be lost.
	Drawing
	// Paused is the time between two windows while the epoch closes. Receipts for envelopes are ignored.
	Paused
)

func (p Phase) String() string { return [...]string{"open", "closed", "drawing", "paused"}[p] }

// A Gate is the part of the executor's state that keeps the rules of a roster.Opening. All that it knows of a bundle of
// claims is the price in the bundle's key. Under a roster with no such rules nothing has a price, and the gate stays at
// its zero value.
type Gate struct {
	Phase   Phase
	Began   uint64 // the checkpoint at which the window began, moved on if it is extended
	Waiting []Due  // empty unless the window is open or adjourned

	// owed is how far each lane's allowance is from full. Its unit is one claim divided by the seconds of a day, so
	// that each second refills a whole number of units.
	owed   [roster.MaxSeats]uint64
	filled uint64 // when the allowances were last refilled, by Clocks.elapsed

	absences

	holders map[wire.BundleKey]roster.Set // the operators that have stored each waiting bundle
}

const (
	secondsInADay = 86_400
	// MostWaiting bounds the claims that all lanes together may enter in one window. They are all held in memory, and
	// then opened at once.
	MostWaiting = 400_000
)

func (g *Gate) code(c *codec.Codec) {
	codec.Uint(c, &g.Phase, Paused)
	c.Uint64(&g.Began)
	codec.List(c, &g.Waiting, math.MaxInt32, func(d *Due, c *codec.Codec) {
		d.Key.Code(c)
		d.Items.CodeFor(c, d.Key.Count)
		codec.Uint(c, &d.Holders, ^roster.Set(0))
	})
	c.Uint64(&g.filled)
	for seat := range g.owed {
		c.Uint64(&g.owed[seat])
	}
	g.absences.code(c)
}

// used reports whether the gate differs from its zero value, and so must be encoded in the state. It may do so even
// before any report has had a clock.
func (g *Gate) used() bool {
	return g.Phase != Open || g.owed != [roster.MaxSeats]uint64{} || g.absences != absences{}
}

func (g *Gate) index() {
	g.holders = make(map[wire.BundleKey]roster.Set, len(g.Waiting))
	for _, d := range g.Waiting {
		g.holders[d.Key] |= d.Holders
	}
}

// Allowance returns how many claims a seat's lane can pay for.
func (g *Gate) Allowance(seat int, current *roster.Roster) int {
	return max(g.burst(current)-int((g.owed[seat]+secondsInADay-1)/secondsInADay), 0)
}

func (g *Gate) burst(current *roster.Roster) int {
	if g.Phase == Open {
		return current.Rules.ClaimsBurst
	}
	return min(current.Rules.ClaimsBurst, MostWaiting/int(current.Size()))
}

// fill refills each allowance for the time that has passed since the last call. The time may go back, and is 0 until it
// is known.
func (g *Gate) fill(now uint64, rules roster.Opening) {
	if !rules.Rationed() {
		g.owed, g.filled = [roster.MaxSeats]uint64{}, 0
		return
	}
	if g.filled != 0 && now > g.filled {
		earned := min(now-g.filled, math.MaxInt32) * uint64(rules.ClaimsPerDay)
		for seat := range g.owed {
			g.owed[seat] = min(g.owed[seat], uint64(rules.ClaimsBurst)*secondsInADay) // An earlier roster may have had a larger burst.
			g.owed[seat] -= min(g.owed[seat], earned)
		}
	}
	g.filled = now
}

// hear records each seat's last tick, by which a window tells which seats are away.
func (g *Gate) hear(r *wire.Report) {
	if r.Tick != 0 && g.Phase != Open {
		g.ticked[r.Seat()] = r.Tick
	}
}

// pass counts a receipt in its bundle's tally, if the gate's phase lets it. A lane pays for a priced bundle when the
// first of its items would be due. If it cannot pay, no item of that bundle is ever due.
func (s *State) pass(voter int, r *wire.Receipt, current *roster.Roster, most int) (_ Due, some bool) {
	g, key := &s.Gate, r.Bundle
	if key.Price == 0 {
		return s.count(voter, r, current.Size(), most)
	}
	if g.Phase == Closed || g.Phase == Paused {
		return Due{}, false
	}
	paid := s.byKey[key] != nil && s.byKey[key].due != wire.Selection{}
	d, some := s.count(voter, r, current.Size(), most)
	switch {
	case !some:
		return Due{}, false
	case paid:
	case key.Price <= g.Allowance(key.Seat, current):
		g.owed[key.Seat] += uint64(key.Price) * secondsInADay
	default:
		s.byKey[key].finish()
		return Due{}, false
	}
	if g.Phase == Drawing {
		g.Waiting, g.holders[key] = append(g.Waiting, d), g.holders[key]|d.Holders
		d.Waits = true
	}
	return d, true
}

// turnGate sets the phase that follows a checkpoint. If a window ends there, it returns the envelopes that have waited
// for the draw.
func (s *State) turnGate(current *roster.Roster) (waited []Due) {
	g, rules, now := &s.Gate, current.Rules.Opening, int64(s.Clocks.Time/1000)
	if g.adjourned() {
		if !s.Epoch.Closing(current.Size()) {
			s.beginWindow()
		}
		return nil
	}
	if g.Phase == Drawing {
		if s.extendWindow(current); s.Ended < g.Began+uint64(rules.DrawCheckpoints) {
			return nil
		}
		g.endWindow()
	}
	g.fill(s.Clocks.elapsed(), rules)
	switch s.Epoch.Held = false; {
	case now < rules.OpensAt:
		g.Phase = Closed
	case rules.DrawUntil == 0 || now >= rules.DrawUntil && g.Phase != Closed: // No stall and no wrong clock can skip the first window.
		g.Phase = Open
	case !s.Epoch.Closing(current.Size()):
		s.beginWindow()
	case g.Phase != Closed:
		g.Phase = Paused
	}
	return world.Take(&g.Waiting)
}

func (s *State) beginWindow() { s.Gate.Phase, s.Gate.Began, s.Epoch.Held = Drawing, s.Ended, true }

// InWindow reports whether claims are being gathered for a draw, as of the last block that has been applied.
func (ex *Executor) InWindow() bool { return ex.Phase() == Drawing || ex.state.Gate.adjourned() }

// A change of roster is taken only while a window has this many checkpoints left. The least is the time that a change
// takes to be certified and reported. The span is long enough for a seat to bundle the change again within it.
const leastLeftForChange, mostLeftForChange = 3, 5

// PutsOffChanges reports whether a change of roster must wait until a draw's window is nearly over. Once a change is
// certified, no lookup or update is answered until the epoch has ended, and an epoch cannot end during a window. So a
// change that came early in a window would stop both for the rest of it. See journal/bugs/change-in-a-window.md.
func (ex *Executor) PutsOffChanges() bool {
	length := uint64(ex.session.Roster.Rules.DrawCheckpoints)
	left := ex.state.Gate.Began + length - ex.state.Ended
	return ex.state.Gate.adjourned() || ex.Phase() == Drawing && length > mostLeftForChange && (left < leastLeftForChange || left > mostLeftForChange)
}
