package ledger_test

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

func TestSubtreesCoverABranchAndCanHideNoName(t *testing.T) {
	for _, count := range []int{0, 1, 2, 3*crowd.MaxLeaves + 1} {
		g := ledgertest.New(t, 1)
		l, claims := g.Open(faultfs.NewMemory()), g.Claims(0, count, 1)
		g.Commit(l, claims...)
		sought := append(namesOf(claims), record.HashName("absent.ark"))
		for _, depth := range []int{0, 5, 40, 256} {
			whole, found, want := crowd.BranchOf(sought[0], depth), 0, 0
			for open := []crowd.Branch{whole}; len(open) > 0; {
				b := open[0]
				k, s, err := l.Subtree(b)
				g.Must(err)
				g.Must(s.Check(k.Root, b))
				open = append(open[1:], b.After(s.Depth())...)
				for _, name := range sought {
					if whole.Holds(name) && s.Has(name) {
						found++
					}
				}
				if len(s.Leaves) == 0 {
					continue
				}
				path := s.Path(s.Leaves[0].Slot.Name)
				if leaf, err := path.Check(k.Root, s.Leaves[0].Slot.Name); err != nil || leaf != s.Leaves[0] || len(s.Leaves) > crowd.MaxLeaves {
					t.Fatalf("%d leaves: %v", len(s.Leaves), err)
				}
				for _, leaves := range [][]cert.Leaf{s.Leaves[1:], nil, slices.Concat(s.Leaves[:1], s.Leaves)} {
					if lie := (crowd.Subtree{Siblings: s.Siblings, Leaves: leaves}); lie.Check(k.Root, b) == nil {
						t.Fatalf("%d leaves pass for %d", len(leaves), len(s.Leaves))
					}
				}
				if b.First[0] ^= 0x80; s.Depth() > 0 && s.Check(k.Root, b) == nil {
					t.Fatal("the leaves pass for those of another branch")
				}
			}
			for _, r := range claims {
				if whole.Holds(r.Slot().Name) {
					want++
				}
			}
			if found != want {
				t.Errorf("%d names, depth %d: found %d, want %d", count, depth, found, want)
			}
		}
	}
}
