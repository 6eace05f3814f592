package world

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ark-registry/ark/record"
)

// With few keys the parts stay small, so that runs of cells often wrap around their end.
func TestATableAgreesWithAMap(t *testing.T) {
	for _, keys := range []int{1, 60, 250, 5000} {
		var table Table[int, int]
		want, dice := map[int]int{}, rand.New(rand.NewPCG(1, uint64(keys)))
		for step := range 100_000 {
			switch key := dice.IntN(keys); dice.IntN(5) {
			case 0, 1:
				table.Set(key, step)
				want[key] = step
			case 2, 3:
				table.Delete(key)
				delete(want, key)
			default:
				table.Warm(step%70, func(i int) int { return key + i })
			}
			if step%1000 == 0 {
				table.DeleteFunc(func(value int) bool { return value%3 > 0 })
				maps.DeleteFunc(want, func(_, value int) bool { return value%3 > 0 })
			}
			key := dice.IntN(keys)
			value, has := want[key]
			if got, found := table.Lookup(key); got != value || found != has || table.Len() != len(want) {
				t.Fatalf("at step %d, key %d has %d (%t) among %d entries, want %d (%t) among %d", step, key, got, found, table.Len(), value, has, len(want))
			}
		}
		if !slices.Equal(slices.Sorted(table.Values()), slices.Sorted(maps.Values(want))) {
			t.Errorf("with %d keys, the values are not those that were set", keys)
		}
	}
}

// BenchmarkIndex looks up, adds and later removes each name, a bundle at a time, while 200,000 others are there.
func BenchmarkIndex(b *testing.B) {
	const bundle, held = 128, 200_000
	name := func(i int) (h record.NameHash) {
		binary.LittleEndian.PutUint64(h[:], uint64(i))
		return h
	}
	run := func(b *testing.B, warm func(first int), add, remove func(record.NameHash)) {
		first := 0
		for ; b.Loop(); first += bundle {
			warm(first)
			warm(first - held)
			for i := first; i < first+bundle; i++ {
				add(name(i))
				remove(name(i - held))
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(first), "ns/name")
	}
	b.Run("map", func(b *testing.B) {
		m := map[record.NameHash]*int{}
		run(b, func(int) {}, func(h record.NameHash) { before := m[h]; m[h] = before }, func(h record.NameHash) { delete(m, h) })
	})
	for title, warmed := range map[string]int{"table": 0, "warmed": bundle} {
		b.Run(title, func(b *testing.B) {
			var t Table[record.NameHash, *int]
			warm := func(first int) { t.Warm(warmed, func(i int) record.NameHash { return name(first + i) }) }
			run(b, warm, func(h record.NameHash) { t.Set(h, t.Get(h)) }, t.Delete)
		})
	}
}
