package send

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/roster"
)

// A bench is a Client's view of 13 connected seats, the nearest first.
type bench struct {
	seats
	now time.Time
}

// write goes to a seat, is hedged if it takes long enough, and has its outcome.
func (b *bench) write(seat int, took time.Duration) *delivery {
	d, sent := &delivery{size: 13}, b.now.Add(-took)
	if d.ask(seat, limits.ProvenHedgeAfter, sent); took > limits.ProvenHedgeAfter {
		d.ask(12, 0, sent.Add(limits.ProvenHedgeAfter))
	}
	d.cleared = b.judge(d, b.now)
	return d
}

func TestAClientThatSuspectsEverySeatAvoidsThoseThatDropItsWrites(t *testing.T) {
	b := bench{newSeats(13), time.Now()}
	b.write(4, 600*time.Millisecond)
	for seat := range 4 {
		for range 3 {
			b.write(seat, 2600*time.Millisecond)
		}
	}
	b.suspectAll(roster.Size(13).All(), b.now)
	b.rank(b.now, func(seat int) (time.Duration, bool) { return time.Duration(seat), true })
	if b.order[0] != 4 || b.failing != 0b1111 {
		t.Errorf("the order is %v, and the seats %b are failing", b.order, b.failing)
	}
	for range 8 {
		b.write(5, 2600*time.Millisecond)
	}
	if b.failing.Len() != 4 || !b.failing.Has(5) {
		t.Errorf("the seats %b are failing", b.failing)
	}
}

func TestAWriteThatIsNoLaterThanTheOthersBlamesNobody(t *testing.T) {
	b := bench{newSeats(13), time.Now()}
	b.write(0, 1900*time.Millisecond)
	if d := b.write(0, 2600*time.Millisecond); !d.cleared.Has(0) || b.misses[0] != 0 {
		t.Error("a stall was held against the seat")
	}
	b.now = b.now.Add(3 * time.Second)
	if d := b.write(0, 2600*time.Millisecond); d.cleared.Has(0) || b.misses[0] == 0 {
		t.Error("one slow write has excused the seat for good")
	}
}

func TestAFailingSeatIsGivenNoTime(t *testing.T) {
	d, now := &delivery{size: 13, failing: 0b1}, time.Now()
	if d.ask(0, limits.ProvenHedgeAfter, now); !d.due(now) {
		t.Fatal("the write waits for a seat that drops them")
	}
	if d.ask(1, limits.ProvenHedgeAfter, now); d.due(now.Add(limits.ProvenHedgeAfter - 1)) {
		t.Error("the next seat did not have its whole time")
	}
}
