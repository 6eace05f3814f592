package export

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

func (r registry) shardOf(name string) *memoryShard { return r[record.HashName(name).Shard(len(r))] }

func (r registry) newest(name string) (*record.Record, error) {
	return r.shardOf(name).Record(record.HashName(name))
}

// writePinned adds a page with one version of format 2, as a writer makes it, unless that refers to a free name. No text releases it.
func (r registry) writePinned(name, text string) {
	prev := must(r.newest(name))
	next := record.After(name, prev, record.Format2)
	if next.Owner, next.Data = someOwner, []byte(text); text == "" && prev.Held() {
		next.Give(record.Owner{})
	}
	if zonetext.Pin(&next, prev, r.newest) != nil {
		return
	}
	s, saved := r.shardOf(name), must(next.With(nil))
	s.pages, s.versions[saved.Slot().Name] = append(s.pages, []*record.Record{saved}), append(s.versions[saved.Slot().Name], saved)
}

// wholeZone is what a new primary would send.
func (r registry) wholeZone(t *testing.T, pages []uint64) map[string]bool {
	x := NewIndex(r)
	must(0, x.Extend(t.Context(), pages))
	lines, _ := transfer(t, x, nil, x.Start(), Snapshot{Pages: pages})
	return lines
}

func TestAReleaseTakesItsServersOutOfTheZoneForGood(t *testing.T) {
	for _, isStored := range []bool{true, false} {
		r := newRegistry(2)
		write := r.writePinned
		if isStored {
			write = func(name, text string) { r.write(name, text) }
		}
		const delegation = "sub NS ns.host.ark.\nsub DS 1 13 2 " + "abababababababababababababababababababababababababababababababab"
		write("host.ark", "ns A 192.0.2.1")
		write("shop.ark", delegation)
		write("blog.ark", "@ NS ns.host.ark.\n@ NS ns.example.")
		write("plan.ark", "@ NS ns.host.ark.")
		write("customer.ark", "$INCLUDE plan.ark 1")
		expect := func(when string, want int) {
			t.Helper()
			lines := slices.DeleteFunc(slices.Collect(maps.Keys(r.wholeZone(t, r.pages()))), func(line string) bool {
				return !strings.Contains(line, "\tNS\t") && !strings.Contains(line, "\tDS\t")
			})
			if len(lines) != want {
				t.Errorf("stored %v, %s: the zone has %q, want %d records", isStored, when, lines, want)
			}
		}
		r.writePinned("host.ark", "ns A 192.0.2.2")
		expect("after an update", 6)
		r.writePinned("host.ark", "")
		expect("after the release", 1)
		r.writePinned("host.ark", "ns A 203.0.113.66")
		r.writePinned("shop.ark", "; edited\n"+delegation)
		expect("after a stranger's claim", 1)
	}
}

func TestIncrementsFollowTheTenuresOfNameServers(t *testing.T) {
	for seed := range uint64(20) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newRegistry(3)
		x, name := NewIndex(r), func() string { return fmt.Sprintf("n%d.ark", random.IntN(4+int(seed)/4)) }
		moments := [][]uint64{r.pages()}
		for range 15 {
			for range 4 {
				servers := fmt.Sprintf("a NS ns.%s.\nb NS ns.%s.\n", name(), name())
				texts := []string{"", "@ TXT plain", servers, servers, fmt.Sprintln("$INCLUDE", name(), 1+random.IntN(4))}
				r.writePinned(name(), texts[random.IntN(len(texts))])
				moments = append(moments, r.pages())
			}
			must(0, x.Extend(t.Context(), r.pages()))
			for range 3 {
				from, to := Snapshot{Pages: moments[random.IntN(len(moments))]}, Snapshot{Pages: r.pages()}
				if got, _ := transfer(t, x, r.wholeZone(t, from.Pages), from, to); !maps.Equal(got, r.wholeZone(t, to.Pages)) {
					t.Fatalf("seed %d, from %v to %v: got %v, want %v", seed, from, to, got, r.wholeZone(t, to.Pages))
				}
			}
		}
	}
}
