package export

import (
	"fmt"
	"testing"
	"time"
)

// A pacedZone is a registry whose snapshots a Pacer chooses.
type pacedZone struct {
	registry
	index *Index
	pacer Pacer
	last  Snapshot
	now   time.Time
}

// newPacedZone has some managers, from plan0.ark up, with so many customers each.
func newPacedZone(managers, customers int) *pacedZone {
	r := newRegistry(1)
	for m := range managers {
		r.write(fmt.Sprintf("plan%d.ark", m), "@ TXT first")
		for c := range customers {
			r.write(fmt.Sprintf("c%d-%d.ark", m, c), fmt.Sprintf("$INCLUDE plan%d.ark 1", m))
		}
	}
	return &pacedZone{registry: r, index: NewIndex(r), last: Snapshot{Pages: r.pages()}, now: time.Now()}
}

// publish makes the next snapshot, and returns how many customers it changes.
func (z *pacedZone) publish(t *testing.T) (changed int) {
	must(0, z.index.Extend(t.Context(), z.pages()))
	next := z.pacer.Next(z.index, z.last, z.pages(), z.now)
	must(0, z.pacer.Sent(t.Context(), z.index, z.last, next, z.now))
	for _, r := range z.index.ripples(z.last, next) {
		changed += len(r.reaches)
	}
	z.last = next
	return changed
}

func TestManyManagersGetNoMoreOfTheIncrementsThanOne(t *testing.T) {
	const customers = 200
	changedBy := func(managers int) (changed int) {
		z := newPacedZone(managers, customers/managers)
		for step := range 12 {
			for m := range managers {
				z.write(fmt.Sprintf("plan%d.ark", m), fmt.Sprint("@ TXT ", step))
			}
			changed, z.now = changed+z.publish(t), z.now.Add(customers*timePerRecord)
		}
		return changed
	}
	if one, many := changedBy(1), changedBy(10); many > one {
		t.Errorf("one manager changes its customers %d times, and ten change as many customers %d times", one, many)
	}
}

// A snapshot with one more page, and a new hold, would have the serial of the last, and so would not be published.
func TestAnotherOwnersWriteIsNotHeldWithTheManagersInItsPage(t *testing.T) {
	for others, wantHeld := range []int{1, 0} {
		z := newPacedZone(1, 2*sampled)
		z.write("plan0.ark", "@ TXT second")
		z.publish(t)
		z.write("plan0.ark", "@ TXT third")
		if s := z.registry[0]; others > 0 {
			z.write("other.ark", "@ A 192.0.2.1")
			last := len(s.pages) - 1
			s.pages = append(s.pages[:last-1], append(s.pages[last-1], s.pages[last]...))
		}
		if z.publish(t); len(z.last.Held) != wantHeld {
			t.Errorf("beside %d other writes, %v is held", others, z.last.Held)
		}
	}
}

func TestAManagersReleaseIsNotHeldBack(t *testing.T) {
	const customers = 2 * sampled
	z := newPacedZone(1, customers)
	z.write("plan0.ark", "shop NS ns.plan0.ark.")
	z.publish(t)
	z.write("plan0.ark", "")
	z.write("plan0.ark", "ns A 203.0.113.66")
	if changed := z.publish(t); changed != customers || len(z.last.Held) > 0 {
		t.Fatalf("%d customers lose the manager's records, and %v is held", changed, z.last.Held)
	}
	z.write("plan0.ark", "")
	z.write("plan0.ark", "ns A 203.0.113.67")
	if changed := z.publish(t); changed > 0 {
		t.Errorf("a stranger's release has the records of %d customers worked out again", changed)
	}
}
