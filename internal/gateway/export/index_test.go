package export

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A memoryShard is a log whose records are not signed.
type memoryShard struct {
	pages    [][]*record.Record
	versions map[record.NameHash][]*record.Record
}

func (s *memoryShard) Page(page uint64) ([]*record.Record, error) {
	return slices.Clone(s.pages[page]), nil
}

func (s *memoryShard) Select(page uint64, test func([]byte) bool) ([]*record.Record, error) {
	return slices.DeleteFunc(slices.Clone(s.pages[page]), func(r *record.Record) bool { return !test(r.Bytes()) }), nil
}

func (s *memoryShard) Pages() uint64 { return uint64(len(s.pages)) }

func (s *memoryShard) History(from record.Slot, limit int) ([]*record.Record, error) {
	history := slices.Clone(s.versions[from.Name][max(0, int(from.Version)-limit):from.Version])
	slices.Reverse(history)
	return history, nil
}

func (s *memoryShard) Record(name record.NameHash) (*record.Record, error) {
	if versions := s.versions[name]; len(versions) > 0 {
		return versions[len(versions)-1], nil
	}
	return nil, nil
}

type registry []*memoryShard

func newRegistry(shards int) (r registry) {
	for range shards {
		r = append(r, &memoryShard{versions: map[record.NameHash][]*record.Record{}})
	}
	return r
}

var someOwner = record.Sole(record.GenerateKey().Public())

// write adds a page with a version for each text. An empty one releases a name that has an owner.
func (r registry) write(name string, texts ...string) {
	hash := record.HashName(name)
	s, page := r[hash.Shard(len(r))], []*record.Record(nil)
	for _, text := range texts {
		next := record.Content{Name: name, Version: 1, Owner: someOwner, Data: []byte(text)}
		if prev := must(s.Record(hash)); prev != nil {
			if next.Version, next.Prev = prev.Version+1, prev.Digest(); text == "" && prev.Held() {
				next.Owner = record.Owner{}
			}
		}
		page = append(page, must(next.With(nil)))
		s.versions[hash] = append(s.versions[hash], page[len(page)-1])
	}
	s.pages = append(s.pages, page)
}

func (r registry) pages() (pages []uint64) {
	for _, s := range r {
		pages = append(pages, s.Pages())
	}
	return pages
}

// zoneAt works the zone out with no index.
func (r registry) zoneAt(pages []uint64) map[string]bool {
	histories, lines := map[string][]*record.Record{}, map[string]bool{}
	for shard, s := range r {
		for _, version := range slices.Concat(s.pages[:pages[shard]]...) {
			histories[version.Name] = append(histories[version.Name], version)
		}
	}
	for name, history := range histories {
		data, included := history[len(history)-1].Data, []byte(nil)
		include, _ := zone.IncludeOf(name, data)
		if h := histories[include.Name]; h != nil && len(h) >= int(include.Since) && !slices.ContainsFunc(h[include.Since-1:], (*record.Record).Released) {
			included = h[len(h)-1].Data
		}
		for _, rr := range Records([]Name{{Name: name, Data: data, Included: included}}) {
			lines[rr.String()] = true
		}
	}
	return lines
}

// transfer applies an increment as strictly as a secondary does, and returns the new zone and the size of the increment.
func transfer(t *testing.T, x *Index, lines map[string]bool, from, to Snapshot) (_ map[string]bool, size int) {
	t.Helper()
	lines = maps.Collect(maps.All(lines))
	apply := func(adding bool) func(zone.Records) error {
		return func(records zone.Records) error {
			for _, rr := range records {
				if size++; lines[rr.String()] == adding {
					return fmt.Errorf("%v is added twice, or deleted though absent", rr)
				} else if delete(lines, rr.String()); adding {
					lines[rr.String()] = true
				}
			}
			return nil
		}
	}
	must(0, Deleted(t.Context(), x, from, to, apply(false)))
	must(0, Added(t.Context(), x, from, to, apply(true)))
	return lines, size
}

// Secondaries also hold zones of other primaries, which lie between this one's. And a copy may be ahead of what has been audited.
func TestEveryIncrementLeadsToTheTrueZone(t *testing.T) {
	for seed := range uint64(30) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newRegistry(3)
		x, name := NewIndex(r), func() string { return fmt.Sprintf("n%d.ark", random.IntN(4+int(seed))) }
		text := func() string {
			own := fmt.Sprintf("h%d %d A 192.0.2.%d\n", random.IntN(3), random.IntN(2), random.IntN(2))
			return []string{"", own, own, own, own + fmt.Sprintln("$INCLUDE", name(), 1+random.IntN(3)), fmt.Sprintln("$INCLUDE", name(), 1)}[random.IntN(6)]
		}
		moments := [][]uint64{r.pages()}
		for range 15 {
			for range 4 {
				r.write(name(), []string{text(), text()}[random.IntN(2):]...)
				moments = append(moments, r.pages())
			}
			audited := moments[:len(moments)-random.IntN(3)]
			must(0, x.Extend(t.Context(), audited[len(audited)-1]))
			for range 4 {
				end := len(audited) - 1 - random.IntN(min(len(audited), 6))
				from, to := audited[random.IntN(end+1)], audited[end]
				if got, _ := transfer(t, x, r.zoneAt(from), Snapshot{Pages: from}, Snapshot{Pages: to}); !maps.Equal(got, r.zoneAt(to)) {
					t.Fatalf("seed %d, from %v to %v: got %v, want %v", seed, from, to, got, r.zoneAt(to))
				}
			}
		}
	}
}

func TestAWidelyIncludedNameWaitsAndOthersDoNot(t *testing.T) {
	const customers, plansOwn = 500, 4
	r, now := newRegistry(2), time.Now()
	plan := func(n int) { r.write("plan.ark", fmt.Sprint("@ MX 1 mail\nwww A 192.0.2.", n)) }
	plan(1)
	for i := range customers {
		r.write(fmt.Sprintf("c%d.ark", i), "$INCLUDE plan.ark 1")
	}
	x, pacer, last, lines := NewIndex(r), new(Pacer), Snapshot{Pages: r.pages()}, r.zoneAt(r.pages())
	expect := func(after time.Duration, want int) {
		t.Helper()
		now = now.Add(after)
		must(0, x.Extend(t.Context(), r.pages()))
		next, size := pacer.Next(x, last, r.pages(), now), 0
		must(0, pacer.Sent(t.Context(), x, last, next, now))
		if lines, size = transfer(t, x, lines, last, next); size != want {
			t.Errorf("the increment has %d records, want %d", size, want)
		}
		if whole, _ := transfer(t, x, nil, x.Start(), next); !maps.Equal(lines, whole) {
			t.Error("a full transfer gives another zone")
		}
		last = next
	}
	plan(2)
	expect(0, plansOwn+2*customers)
	plan(3)
	r.write("other.ark", "@ A 192.0.2.1")
	expect(0, plansOwn+1)
	r.write("c0.ark", "; dismissed")
	r.write("new.ark", "$INCLUDE plan.ark 3")
	plan(4)
	expect(3*customers*timePerRecord-1, plansOwn+4)
	expect(1, 2*customers)
	if !maps.Equal(lines, r.zoneAt(r.pages())) {
		t.Error("the zone is not the newest")
	}
}
