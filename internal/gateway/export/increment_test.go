package export

import (
	"fmt"
	"maps"
	"testing"

	"github.com/ark-registry/ark/record"
)

// nameIn returns a name that belongs to one of two shards.
func nameIn(shard int, prefix string) string {
	for i := 0; ; i++ {
		if name := fmt.Sprintf("%s%d.ark", prefix, i); record.HashName(name).Shard(2) == shard {
			return name
		}
	}
}

// Another primary has seen the $INCLUDE line and not the manager's records, and this one saw them in the other order.
func TestNoIncrementStartsBeforeTheIndexKnowsAManager(t *testing.T) {
	r, manager := newRegistry(2), nameIn(0, "plan")
	x := NewIndex(r)
	r.write(manager, "www A 192.0.2.1")
	must(0, x.Extend(t.Context(), r.pages()))
	r.write(nameIn(1, "customer"), "$INCLUDE "+manager+" 1")
	must(0, x.Extend(t.Context(), r.pages()))
	for pages, isNeeded := range map[[2]uint64]bool{{0, 0}: true, {1, 0}: true, {0, 1}: false} {
		from, to := Snapshot{Pages: pages[:]}, Snapshot{Pages: r.pages()}
		if !must(x.HasIncrement(t.Context(), from, to)) {
			if isNeeded {
				t.Errorf("there is no increment from %v", pages)
			}
		} else if got, _ := transfer(t, x, r.zoneAt(from.Pages), from, to); !maps.Equal(got, r.zoneAt(to.Pages)) {
			t.Errorf("the increment from %v leads to %v", pages, got)
		}
	}
}

func TestOnlyADNAMEAboveARemovedHostTakesAFullTransfer(t *testing.T) {
	for _, c := range []struct {
		before, after string
		isIncrement   bool
	}{
		{"www A 192.0.2.1", "@ DNAME example.net.", false},
		{"a.b.c A 192.0.2.1", "c DNAME example.net.", false},
		{"www A 192.0.2.1", "www DNAME example.net.", true},
		{"www A 192.0.2.1", "old DNAME example.net.", true},
		{"@ DNAME example.org.", "@ DNAME example.net.", true},
		{"@ DNAME example.org.", "www A 192.0.2.1", true},
	} {
		r := newRegistry(1)
		r.write("a.ark", c.before)
		r.write("a.ark", c.after)
		x := NewIndex(r)
		must(0, x.Extend(t.Context(), r.pages()))
		if got := must(x.HasIncrement(t.Context(), Snapshot{Pages: []uint64{1}}, Snapshot{Pages: r.pages()})); got != c.isIncrement {
			t.Errorf("from %q to %q there is an increment: %v", c.before, c.after, got)
		}
	}
}
