package budget

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	seats, honestSeats = 13, 9
	// The brief's load has 60 to 200 bytes of data in a record.
	usualData, steadyRate, rushRate, rushNames = 130, 2000, 20_000, 40_000_000
)

// usualSizes returns those of a claim and an update of the brief's load, as they are stored.
func usualSizes(t *testing.T) (claim, update int) {
	key := record.GenerateKey()
	sign := func(prev *record.Record) *record.Record {
		c := record.After("a-usual-name.ark", prev, record.Format2)
		c.Owner, c.Data = record.Sole(key.Public()), make([]byte, usualData)
		r, err := c.Sign(record.Digest{}, prev, key)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	first := sign(nil)
	return len(first.Bytes()), len(sign(first).Bytes())
}

// A registry is the admission controllers of nine honest seats, and an executor that files what they bundle once a second.
type registry struct {
	controllers [honestSeats]Budget
	now         uint64
	ledger      int64
	bundled     []write
	written     map[any]int64 // by name: where its newest version is, or -1 while that is on its way. Others are at the ledger's start.
}

type write struct {
	seat int
	name any
	Write
}

func newRegistry(dailyMB int) *registry {
	r, rules := &registry{written: map[any]int64{}, now: 1}, roster.DefaultRules()
	rules.DailyMB = dailyMB
	for seat := range r.controllers {
		r.controllers[seat] = New(rules, seat, Debts{})
	}
	return r
}

// offer reports whether a seat bundles a write. A claim has no name.
func (r *registry) offer(seat int, source, name any, size int) bool {
	w := Write{Kind: Claims, Size: size, Source: source, Ledger: r.ledger}
	if name != nil {
		if w.Kind = Updates; r.written[name] >= 0 {
			w.Rested = r.ledger - r.written[name]
		}
	}
	if name == nil && r.controllers[seat].HoldsClaims() || !r.controllers[seat].Admits(w) {
		return false
	}
	r.controllers[seat].Spend(w)
	if r.bundled = append(r.bundled, write{seat, name, w}); name != nil {
		r.written[name] = -1
	}
	return true
}

// offerAround tries each seat in turn, as a client does.
func (r *registry) offerAround(source, name any, size int) bool {
	for seat := range honestSeats {
		if r.offer(seat, source, name, size) {
			return true
		}
	}
	return false
}

func (r *registry) tick(t *testing.T) {
	for _, w := range r.bundled {
		if w.name != nil {
			r.written[w.name] = r.ledger
		}
		r.ledger += int64(w.Size + rowBytes)
		r.controllers[w.seat].debts.owed[w.seat][w.Kind] += uint64(w.Size + rowBytes)
	}
	r.bundled, r.now = r.bundled[:0], r.now+1
	for seat := range r.controllers {
		if r.controllers[seat].Checkpoint(r.now, false); min(r.controllers[seat].Left(seat, Claims), r.controllers[seat].Left(seat, Updates)) < 0 {
			t.Fatalf("honest seat %d has overdrawn a lane after %d s", seat, r.now)
		}
	}
}

// docs/sizing.md states these figures.
func TestTheWorstDayAddsUnderFiftyGigabytesBeyondTheBriefsLoad(t *testing.T) {
	_, size := usualSizes(t)
	b := New(roster.DefaultRules(), 0, Debts{})
	needed, earned := int64(steadyRate*secondsInADay*(size+rowBytes)), int64(b.daily)
	worst := seats * (earned + b.Most(Claims) + b.Most(Updates))
	t.Logf("an update takes %d bytes, the load needs %d MB a day, and all seats can add %d MB in one and %d MB in each further day",
		size+rowBytes, needed/1e6, worst/1e6, seats*earned/1e6)
	if worst-needed >= 50e9 || honestSeats*earned < needed {
		t.Error("the default budget allows too much, or too little for nine seats")
	}
}

// Each write stands for a hundred here, which is harder on its source than a hundred small ones would be.
func TestNineSeatsCarryTheBriefsLoadAndALandrushWithNoRefusal(t *testing.T) {
	const clients, scale, padding = 200, 100, 80
	claim, update := usualSizes(t)
	r, serial := newRegistry(0), 0
	offer := func(perSecond, size int, isUpdate bool) {
		for range perSecond / scale {
			var name any
			if serial++; isUpdate {
				name = serial % (rushNames / scale)
			}
			source := serial / honestSeats % (clients / honestSeats) * honestSeats
			if !r.offer(serial%honestSeats, source+serial%honestSeats, name, scale*(size+rowBytes)-rowBytes) {
				t.Fatalf("a write is refused after %d s", r.now)
			}
			if w := r.bundled[len(r.bundled)-1]; !isUpdate && r.controllers[w.seat].IsScarce(Claims) { // The seat sees only the padded size.
				r.controllers[w.seat].sources[Claims].prolong(w.Source, 0, r.controllers[w.seat].scarcity(Claims)*scale*padding)
			}
		}
	}
	for range rushNames / rushRate {
		offer(rushRate, claim, false)
		offer(steadyRate/2, update, true)
		r.tick(t)
	}
	t.Logf("the rush has left %d%% of what a lane of claims can save", 100*r.controllers[0].Left(0, Claims)/r.controllers[0].Most(Claims))
	for _, updates := range []int{steadyRate / 2, 0, steadyRate} {
		for range secondsInADay / 2 {
			offer(steadyRate-updates, claim, false)
			offer(updates, update, true)
			r.tick(t)
		}
	}
}

// A mob offers nine seats many times what they earn, from a ledger that is old. Every ten minutes an owner updates a name, and a newcomer
// claims one. The budget is a sixty-fourth of the default, so a mob has the effect of one that is 64 times as large.
func TestAMobSpendsNoOwnersChance(t *testing.T) {
	const dailyMB, size, offered, length, endless = 100, 330, 20, time.Hour, 1 << 40
	for _, mob := range []struct {
		addresses, names, size int // With no names, it claims.
		sharesAddress          bool
		outlasts               bool // Its old names are enough for the whole hour.
	}{
		{addresses: 1, names: 10, size: 6000},
		{addresses: 1, names: 800, size: 4300},
		{addresses: 1, names: 100_000, size: size},
		{addresses: 1, names: 800, size: 4300, sharesAddress: true},
		{addresses: 1, names: 100_000, size: size, sharesAddress: true},
		{addresses: 100, names: 100_000, size: size},
		{addresses: endless, names: 20, size: 6000},
		{addresses: endless, names: 800, size: 4300},
		{addresses: endless, names: 10_000, size: size},
		{addresses: endless, names: 100_000, size: 6000, outlasts: true},
		{addresses: endless, names: 10_000_000, size: 400, outlasts: true},
		{addresses: 1, size: 3300},
		{addresses: 1000, size: 3300},
		{addresses: endless, size: 3300},
	} {
		t.Run(fmt.Sprintf("%+v", mob), func(t *testing.T) {
			t.Parallel()
			r, dice, began := newRegistry(dailyMB), rand.New(rand.NewPCG(1, 2)), int64(1e9)
			r.ledger = began
			var address any = "the owner's"
			if mob.sharesAddress {
				address = 0
			}
			wasScarce, claimedAt := false, 0
			for second := range int(length / time.Second) {
				isTime := second%600 == 599
				if isTime && (mob.names > 0 || mob.addresses < endless) {
					claimedAt = second
				}
				// The admission controller's fair queue puts a newcomer first, and keeps it while claims are held.
				if claimedAt != 0 && r.offerAround(second+endless, nil, size) {
					claimedAt = 0
				} else if claimedAt != 0 && second > claimedAt+3 {
					t.Fatalf("the newcomer is still waiting after %d s", second)
				}
				for seat := range honestSeats * offered {
					var name any
					if mob.names > 0 {
						name = dice.IntN(mob.names)
					}
					r.offer(seat%honestSeats, dice.IntN(mob.addresses), name, mob.size)
				}
				wasScarce = wasScarce || r.controllers[0].IsScarce(Claims) || r.controllers[0].IsScarce(Updates)
				name := "the owner's"
				if mob.sharesAddress || mob.outlasts { // Then only a name that is as old as the mob's is sure to pass.
					name += fmt.Sprint(second)
				}
				if isTime && !r.offerAround(address, name, size) {
					t.Errorf("the owner is refused after %d s, at a scarcity of %.0f", second, r.controllers[0].scarcity(Updates))
				}
				r.tick(t)
			}
			b := &r.controllers[0]
			most := honestSeats * (int64(b.daily)*int64(length/time.Second)/secondsInADay + b.Most(Claims) + b.Most(Updates))
			t.Logf("the ledger grew by %d of at most %d kB; the scarcities are %.0f and %.0f", (r.ledger-began)/1000, most/1000, b.scarcity(Claims), b.scarcity(Updates))
			if !wasScarce || r.ledger-began > most {
				t.Error("the mob was too weak to test anything, or has added too much")
			}
		})
	}
}

// The brief's load is all of one kind, and one address floods the other lane of every seat.
func TestOneAddressTakesNothingFromACrowdInTheOtherLane(t *testing.T) {
	const dailyMB, size, perSecond = 100, 313, steadyRate / 64
	for _, crowdUpdates := range []bool{false, true} {
		r, serial := newRegistry(dailyMB), 0
		r.ledger = 1e9
		nameIf := func(isUpdate bool) any {
			if serial++; isUpdate {
				return serial
			}
			return nil
		}
		for range secondsInADay / 8 {
			for seat := range honestSeats {
				r.offer(seat, "the mob", nameIf(!crowdUpdates), 6000)
			}
			for range perSecond {
				if name := nameIf(crowdUpdates); !r.offer(serial%honestSeats, serial%100_000, name, size) {
					t.Fatalf("the crowd is refused after %d s; it updates: %t", r.now, crowdUpdates)
				}
			}
			r.tick(t)
		}
	}
}

// A bulk job from one address is slowed to what the seats earn, but its writes do not stop for so long that they would time out.
func TestALoneWriterIsSlowedAndNotStopped(t *testing.T) {
	r, saved, longest := newRegistry(0), uint64(0), uint64(0)
	for range 2 * 3600 {
		for offered := range 50 * honestSeats {
			if r.offer(offered%honestSeats, "the job", nil, 6000) {
				saved = r.now
			}
		}
		longest = max(longest, r.now-saved)
		r.tick(t)
	}
	if !r.controllers[0].IsScarce(Claims) || longest > 10 {
		t.Errorf("it has waited for %d s, and the scarcity is %.1f", longest, r.controllers[0].scarcity(Claims))
	}
}

func TestASeatsLanesShareWhatItEarns(t *testing.T) {
	for _, c := range []struct{ before, after [Kinds]uint64 }{
		{[Kinds]uint64{200_000, 5000}, [Kinds]uint64{199_900, 5000}},
		{[Kinds]uint64{5000, 20_000}, [Kinds]uint64{5000, 19_900}},
		{[Kinds]uint64{216_000, 20_000}, [Kinds]uint64{215_950, 19_950}},
		{[Kinds]uint64{200, 30}, [Kinds]uint64{130, 0}},
		{[Kinds]uint64{10, 20}, [Kinds]uint64{}},
	} {
		const daily = 10 * secondsInADay // of which the lanes save 216,000 and 21,600
		d := Debts{repaidAt: 100}
		d.owed[5] = c.before
		d.repay(90, daily) // Time that goes back earns nothing.
		if d.repay(100, daily); d.owed[5] != c.after {
			t.Errorf("%v became %v, want %v", c.before, d.owed[5], c.after)
		}
	}
}

func TestRestsTakeBoundedMemory(t *testing.T) {
	var r rests
	for source := range 3 * mostSources {
		if r.prolong(source, 0, 1e9); len(r.until) > mostSources || !r.holds(source, 0) {
			t.Fatalf("%d sources are held after %d", len(r.until), source)
		}
	}
}
