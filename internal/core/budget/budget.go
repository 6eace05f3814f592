// Package budget bounds how fast the ledger grows. The ledger is kept for ever, and nobody can tell junk from a real
// write.
//
// Each seat may add so many bytes a day, and its lanes can save some of that up for a rush. The executor charges each
// winner to the lane that brought it, and operators take nothing from a lane that is overdrawn. That bounds liars.
//
// An honest seat must not let a mob spend its whole day's budget. So once a lane has used half of its savings, the seat
// rations the rest by one rule, in which to "rest" is to be refused further writes:
//
//	After a write, its name and its source rest until the ledger has grown by k times its size.
//
// So no name or source gets more than a k-th of the growth. The scarcity k rises steeply as the budget runs out, and
// settles where all that a mob may add is what the seat earns. That is no higher than the number of the mob's names or
// addresses, and nothing that a mob does can restart the rest of another's name.
//
// A mistake here costs time or disk space, and never a right answer. See journal/junk.md.
package budget

import (
	"math"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Kind is one of a seat's two lanes.
type Kind int

const (
	Claims Kind = iota
	Updates
	Kinds // how many there are
)

func (k Kind) String() string { return [Kinds]string{"claim", "update"}[k] }

func kindOf(b *wire.Bundle) Kind {
	if len(b.Updates) > 0 {
		return Updates
	}
	return Claims
}

const (
	secondsInADay = 86_400
	// rowBytes is the most that a page takes for a record, besides the record itself.
	rowBytes = 13
	// mostForSources caps k, the factor by which a source's rest grows while a budget is scarce. Without the cap, a
	// moment of great scarcity could shut an address out for months. A mob with too many addresses to be held by this
	// is held by its names' rests, or by HoldsClaims.
	mostForSources = 1 << 20
	// longRest lets an owner update a name from a source that is resting, if the name itself has rested for this many
	// times as long as it must. Owners may share their address with a mob.
	longRest = 1 << 12
	// partForFirsts limits the updates that each lane may have marked first to this fraction of what the seat has left,
	// so four liars can leave repairs for a quarter of it. Repairs get a quarter of the lane, so they are bundled
	// before a mob can have spent the rest.
	partForFirsts = 16
)

// savedPart says what fraction of a day's bytes a lane can save up: a quarter for claims, and a fortieth for updates.
// The first is enough for nine seats to take 40 million claims at once.
var savedPart = [Kinds]uint64{Claims: 4, Updates: 40}

// A Budget is one operator's view of all lanes' daily budgets during a session, and of the rests by which it rations
// its own. The zero Budget bounds nothing.
type Budget struct {
	debts Debts
	daily uint64
	self  int

	// sent is what this seat has bundled since the last checkpoint, and between the two before that. The executor may
	// not have charged it yet, and a seat that left it out would overdraw its lane.
	sent [2][Kinds]uint64

	// sources holds the rests of each lane apart, or a claimant in a landrush would use up its own chance to update.
	sources [Kinds]rests
}

// New returns the Budget of an operator in some seat, as of a checkpoint.
func New(rules roster.Rules, self int, debts Debts) Budget {
	return Budget{debts: debts, daily: rules.DailyBytes(), self: self}
}

// Debts returns what the executor's state must hold.
func (b *Budget) Debts() Debts { return b.debts }

// Charge charges a winner to the lane of the bundle that has brought it. Losers and repeats add nothing to the ledger,
// and so are free.
func (b *Budget) Charge(via *wire.Bundle, winner *record.Record) {
	if b.daily > 0 {
		b.debts.owed[via.Seat][kindOf(via)] += uint64(len(winner.Bytes()) + rowBytes)
	}
}

// Checkpoint repays the lanes' debts up to the time of the next checkpoint, in seconds. It is called after all that
// checkpoint's winners have been charged. Claims that wait for a draw have not been charged yet, so while there are
// any, the seat keeps counting all the claims that it has sent.
func (b *Budget) Checkpoint(now uint64, claimsWait bool) {
	if b.daily > 0 {
		if b.debts.repay(now, b.daily); claimsWait {
			b.sent[0][Claims] += b.sent[1][Claims]
		}
		b.sent = [2][Kinds]uint64{1: b.sent[0]}
	}
}

// Most returns what a lane can save up, or 0 if nothing is bounded.
func (b *Budget) Most(kind Kind) int64 { return int64(b.daily / savedPart[kind]) }

// Left returns how many bytes a lane may add to the ledger now. It is below 0 if the lane is overdrawn.
func (b *Budget) Left(seat int, kind Kind) int64 {
	return b.Most(kind) - int64(b.debts.owed[seat][kind])
}

// Overdrawn reports whether a bundle's lane has added more than its budget.
func (b *Budget) Overdrawn(m *wire.Bundle) bool { return b.Left(m.Seat, kindOf(m)) < 0 }

// unspent returns the budget that one of this seat's lanes will have left, once the executor has charged it for the
// bundles already sent.
func (b *Budget) unspent(kind Kind) int64 {
	return b.Left(b.self, kind) - int64(b.sent[0][kind]+b.sent[1][kind])
}

// scarcity returns k, the factor by which rests grow, for one of this seat's lanes. That is 0 while half of the budget
// is left, and infinite when nothing is. A little is kept back for repairs, which cannot be refused.
func (b *Budget) scarcity(kind Kind) float64 {
	most := float64(b.Most(kind))
	left := float64(b.unspent(kind)) - float64(b.daily/512)
	switch {
	case b.daily == 0 || left >= most/2:
		return 0
	case left <= 0:
		return math.Inf(1)
	}
	return math.Pow(most/2/left, 6)
}

// IsScarce reports whether one of this seat's lanes is being rationed.
func (b *Budget) IsScarce(kind Kind) bool { return b.scarcity(kind) > 0 }

// HoldsClaims reports whether the public's claims must wait for the seat to earn more budget. Rests alone cannot slow
// claims down: each has a new, sealed name, so a mob with enough addresses never has to rest. The admission
// controller's fair queue then shares out what is earned, and sponsors have what is left.
func (b *Budget) HoldsClaims() bool { return b.scarcity(Claims) > mostForSources }

// grace is how many bytes of growth a rest is shortened by. The ledger grows in steps of one checkpoint, and a busy
// source could otherwise write only once in each.
func (b *Budget) grace() float64 { return float64(b.daily / 400) }

// sourcesClock returns the count of bytes by which sources' rests are measured: the ledger's length, plus what the seat
// has earned. By the length alone, a source that is the only writer would wait for growth that only it could make.
func (b *Budget) sourcesClock(ledger int64) float64 {
	return float64(ledger) + float64(b.debts.repaidAt)*float64(b.daily/secondsInADay)
}

// A Write is one that this seat is about to bundle.
type Write struct {
	Kind   Kind
	Size   int // of its record, as far as the seat can tell
	Source any // whom it counts against, or nil for a sponsor, whom the seat knows and can drop

	// These two are needed only while the lane IsScarce.
	Ledger int64 // the ledger's length
	Rested int64 // how much it has grown since the version that an update follows
}

// Admits reports whether the rule lets this seat bundle a write.
func (b *Budget) Admits(w Write) bool {
	k := b.scarcity(w.Kind)
	if k == 0 || math.IsInf(k, 1) {
		return k == 0
	}
	resting := b.sources[w.Kind].holds(w.Source, b.sourcesClock(w.Ledger))
	if w.Kind == Claims {
		return !resting
	}
	if resting {
		return float64(w.Rested) >= longRest*k*float64(w.Size)
	}
	return float64(w.Rested) >= k*float64(w.Size)-b.grace()
}

// Spend counts a write that this seat has bundled against its lane, and starts its source's rest.
func (b *Budget) Spend(w Write) {
	if k := min(b.scarcity(w.Kind), mostForSources); k > 0 && w.Source != nil {
		b.sources[w.Kind].prolong(w.Source, b.sourcesClock(w.Ledger)-b.grace(), k*float64(w.Size))
	}
	b.sent[0][w.Kind] += uint64(w.Size + rowBytes)
}

// A Lane stands for a seat as the source of repairs. An update that this seat must repair is charged to the seat whose
// bundle first brought it.
type Lane int

// RoomForFirsts returns how much of the usual room a lane has for updates that this operator marks first, and so may have to repair.
//
// A liar can show its updates to so few that none ever counts against its own lane, and have honest seats carry them as repairs. So it
// gets no room while it rests as their source. A repair cannot be refused later, so no lane ever has room for more than a small part of
// what this seat has left, however small the budget is beside the lanes' rate.
func (b *Budget) RoomForFirsts(lane Lane, usual int, ledger interface{ Length() int64 }) int {
	if b.daily == 0 {
		return usual
	}
	affordable := int(max(b.unspent(Updates), 0) / partForFirsts)
	switch {
	case !b.IsScarce(Updates):
		return min(usual, affordable)
	case b.sources[Updates].holds(lane, b.sourcesClock(ledger.Length())):
		return 0
	}
	return min(usual/8, affordable)
}
