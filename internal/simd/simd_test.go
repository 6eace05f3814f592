package simd

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

// eachWay runs a test with each choice of the instructions that the processor has for hashing.
func eachWay(t *testing.T, test func(*testing.T, *rand.ChaCha8)) {
	defer func(was Features) { Has = was }(Has)
	for _, Has = range []Features{Has, {AVX512: Has.AVX512}, {SHA: Has.SHA}, {}} {
		t.Run(fmt.Sprintf("%+v", Has), func(t *testing.T) { test(t, rand.NewChaCha8([32]byte{})) })
	}
}

func TestDigestsAreTheLibrarys(t *testing.T) {
	eachWay(t, func(t *testing.T, source *rand.ChaCha8) {
		var h Hasher
		dice := rand.New(source)
		// Each round has lengths near one length, so that lanes are full, part full, and used again for the same length or another.
		for round := range 3 * 700 {
			count, spread := dice.IntN(70), []int{1, 3, 700}[round%3]
			got, want := make([]record.Digest, count), make([]record.Digest, count)
			for i := range got {
				message := make([]byte, (round/3+dice.IntN(spread))%700)
				source.Read(message)
				first := dice.IntN(len(message) + 1)
				second := first + dice.IntN(len(message)-first+1)
				h.Add(&got[i], string(message[:first]), message[first:second], message[second:])
				want[i] = sha256.Sum256(message)
			}
			if h.Flush(); !slices.Equal(got, want) {
				t.Fatalf("round %d: %d digests differ from the library's", round, count)
			}
		}
	})
}

func TestTreesAndRootsAreThoseOfPackageMerkle(t *testing.T) {
	eachWay(t, func(t *testing.T, source *rand.ChaCha8) {
		var h Hasher
		for count := range 40 {
			lists, want := make([][]record.Digest, count), make([]record.Digest, count)
			for i := range lists {
				leaves := 1 + int(source.Uint64()%70)
				lists[i] = make([]record.Digest, leaves, TreeSize(leaves))
				for at := range lists[i] {
					source.Read(lists[i][at][:])
				}
				want[i] = merkle.Root(slices.Clone(lists[i]))
			}
			for i, tree := range h.Trees(lists) {
				if !slices.EqualFunc(tree, merkle.New(lists[i]), slices.Equal) {
					t.Fatalf("the tree of %d leaves differs", len(lists[i]))
				}
			}
			if h.Roots(lists); !slices.Equal(slices.Concat(lists...), want) {
				t.Fatalf("the roots of %d lists differ", count)
			}
		}
	})
}

func TestClimbingReachesTheRoot(t *testing.T) {
	eachWay(t, func(t *testing.T, source *rand.ChaCha8) {
		var h Hasher
		for place := range 16 * 16 {
			count := 1 + place/16
			index := place % count
			var leaves, want [20]record.Digest
			var paths [len(leaves)][]byte
			for i := range leaves {
				all := make([]record.Digest, count)
				for at := range all {
					source.Read(all[at][:])
				}
				tree := merkle.New(all)
				leaves[i], want[i] = all[index], tree.Root()
				for _, sibling := range tree.Path(index) {
					paths[i] = append(paths[i], sibling[:]...)
				}
			}
			if h.Climb(leaves[:], index, count, func(i int) []byte { return paths[i] }); leaves != want {
				t.Fatalf("from %d among %d, the roots are wrong", index, count)
			}
		}
	})
}

func TestEveryProductInEveryPlace(t *testing.T) {
	if !Has.GFNI {
		t.Skip("the processor lacks the instructions")
	}
	times := func(a, b byte) (product byte) {
		for ; b != 0; a, b = a<<1^a>>7*0x1d, b>>1 {
			product ^= a * (b & 1)
		}
		return product
	}
	for pair := range 1 << 16 {
		var f Factors
		var sums, want [16][16]byte
		var term [16]byte
		for i := range 16 {
			factor := byte(pair>>8 + i)
			f.Set(i, factor)
			for at := range term {
				term[at], sums[i][at] = byte(pair+at), byte(i*at)
				want[i][at] = sums[i][at] ^ times(factor, term[at])
			}
		}
		if AddMultiples(&sums, &f, &term); sums != want {
			t.Fatalf("the products from %d and %d on are wrong", pair>>8, pair&255)
		}
	}
}

func BenchmarkParent(b *testing.B) {
	var h Hasher
	var d [64]record.Digest
	for i := 0; b.Loop(); i++ {
		h.Parent(&d[i%64], &d[(i+20)%64], &d[(i+40)%64])
	}
}
