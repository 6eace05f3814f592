package tree

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/simd"
)

// The planner lays a leaf out by itself, so it is given versions of every length, and names that share up to 31 bytes.
func TestThePlannerAgreesWithTheDefinitionWithAndWithoutVectors(t *testing.T) {
	defer func(was simd.Features) { simd.Has = was }(simd.Has)
	for _, simd.Has = range []simd.Features{simd.Has, {}} {
		source := rand.NewChaCha8([32]byte{})
		for _, count := range []int{1, 2, 5, 17, 300, 3000} {
			entries := make([]Entry, count)
			for i := range entries {
				e := &entries[i]
				source.Read(e.Slot.Name[1+i%31:])
				source.Read(e.Digest[:])
				e.Slot.Version, e.Place = 1<<(i%54)-uint64(i%2), 1
			}
			entries = newest(entries)
			change := must(new(Tree).Prepare(slices.Clone(entries)))
			if root, _ := change.Root(); root != naiveRoot(entries, 0) {
				t.Errorf("the root of %d entries is wrong, with %+v", count, simd.Has)
			}
		}
	}
}
