package hashed

import (
	"math/rand/v2"
	"slices"
	"testing"
)

type number int

func (n *number) Key() number { return *n }

func TestAMapAgreesWithGos(t *testing.T) {
	for _, keys := range []int{10, 100, 5000} { // in a small table, runs of full places often wrap round its end
		var got Map[number, *number]
		want := map[number]*number{}
		for range 100_000 {
			key := number(rand.IntN(keys))
			switch held := want[key]; {
			case got.Get(key) != held || got.Len() != len(want):
				t.Fatalf("key %d of %d: got %v, want %v", key, keys, got.Get(key), held)
			case held == nil:
				want[key] = &key
				got.Add(&key)
			case got.Remove(key) == held:
				delete(want, key)
			default:
				t.Fatalf("removing key %d gave another value", key)
			}
		}
		if all := slices.Collect(got.All()); len(all) != len(want) {
			t.Fatalf("All yields %d of %d values", len(all), len(want))
		}
	}
}

func TestAMapTellsApartKeysThatShareATag(t *testing.T) {
	var m Map[number, *number]
	impostor, genuine := number(1), number(2)
	m.table.Add(TagOf(genuine), &impostor)
	if m.Get(genuine) != nil {
		t.Fatal("another key's value was returned")
	}
	m.Add(&genuine)
	if m.Remove(genuine) != &genuine || m.Len() != 1 {
		t.Fatal("the value behind the impostor was not found")
	}
}
