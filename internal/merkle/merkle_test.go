package merkle

import (
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ark-registry/ark/record"
)

func leaves(n int) (list []record.Digest) {
	for i := range n {
		list = append(list, record.Digest(tlog.RecordHash([]byte{byte(i)})))
	}
	return list
}

// Go's checksum database is an independent implementation of RFC 6962.
func TestAgreesWithRFC6962(t *testing.T) {
	for n := 1; n <= 70; n++ {
		tree := New(leaves(n))
		if Root(leaves(n)) != tree.Root() {
			t.Fatalf("%d leaves have two roots", n)
		}
		for i, leaf := range leaves(n) {
			var proof tlog.RecordProof
			for _, sibling := range tree.Path(i) {
				proof = append(proof, tlog.Hash(sibling))
			}
			if err := tlog.CheckRecord(proof, int64(n), tlog.Hash(tree.Root()), int64(i), tlog.Hash(leaf)); err != nil {
				t.Fatalf("leaf %d of %d: %v", i, n, err)
			}
		}
	}
	if !Root(nil).IsZero() || !New(nil).Root().IsZero() {
		t.Fatal("the empty list has a root")
	}
}

func TestCheckNeedsEveryElement(t *testing.T) {
	for n := 1; n <= 20; n++ {
		tree := New(leaves(n))
		for i, leaf := range leaves(n) {
			root, path := tree.Root(), tree.Path(i)
			for index := -1; index <= n; index++ {
				if Check(root, leaf, index, n, path) != (index == i) {
					t.Fatalf("leaf %d of %d, checked at %d", i, n, index)
				}
			}
			wrong := [][]record.Digest{append(slices.Clone(path), leaf)}
			for at := range path {
				changed := slices.Clone(path)
				changed[at][0]++
				wrong = append(wrong, changed, slices.Delete(slices.Clone(path), at, at+1))
			}
			if Check(root, record.Digest{}, i, n, path) || slices.ContainsFunc(wrong, func(p []record.Digest) bool { return Check(root, leaf, i, n, p) }) {
				t.Fatalf("leaf %d of %d passes with a wrong element", i, n)
			}
		}
	}
}
