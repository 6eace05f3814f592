package wire

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// bundleOf returns a bundle of so many updates, whose signatures are not good.
func bundleOf(t *testing.T, count int) *Bundle {
	b, owner := new(Bundle), record.Sole(record.KeyFromSeed([32]byte{}).Public())
	for i := range count {
		r, err := record.Content{Name: fmt.Sprint(i, "-", count, ".ark"), Version: 2, Prev: record.Digest{1}, Owner: owner}.With([]record.OwnerSignature{{}})
		if err != nil {
			t.Fatal(err)
		}
		b.Updates = append(b.Updates, r)
	}
	return b
}

// Verifiers know nothing of endorsements by bundle. So a batch must have the very header and paths of one that lists all its entries.
func TestABatchSignsWhatAListOfAllItsEntriesWould(t *testing.T) {
	dice, key := rand.New(rand.NewPCG(1, 2)), record.KeyFromSeed([32]byte{1})
	bundles := []*Subtrees{{Bundle: bundleOf(t, 1)}, {Bundle: bundleOf(t, 4)}, {Bundle: bundleOf(t, 13)}, {Bundle: bundleOf(t, MaxBundle)}}
	for range 200 {
		var fastPath []Endorsement
		var of []*Subtrees
		for range dice.IntN(5) {
			s := bundles[dice.IntN(len(bundles))]
			items := All(s.Bundle.Len())
			if dice.IntN(2) == 0 {
				items = items.Without(Selection{dice.Uint64() &^ 1, dice.Uint64(), dice.Uint64(), dice.Uint64()})
			}
			fastPath, of = append(fastPath, s.Endorsement(items)), append(of, s)
		}
		entries := make([]cert.Entry, dice.IntN(7))
		for i := range entries {
			entries[i] = cert.Entry{Kind: cert.KindCommit, Number: uint64(i)}
		}
		m, err := Decode(encode(NewBatch(record.Digest{}, key, cert.Header{}, entries, fastPath...)))
		if err != nil {
			t.Fatal(err)
		}
		b := m.(*Batch)

		var said []cert.Signed
		for i := range b.Entries {
			said = append(said, b.Signed(i))
		}
		for i, s := range of {
			for _, run := range b.Runs(i) {
				for item := range run.Items.Indexes() {
					said = append(said, cert.Signed{Entry: cert.FastPathEntry(s.Bundle.Updates[item]), Member: s.Member(run, item)})
				}
			}
		}
		all := make([]cert.Entry, len(said))
		for _, s := range said {
			all[s.Index] = s.Entry
		}
		whole := cert.NewBatch(record.Digest{}, key, cert.Header{}, all)
		if *whole.Header != *b.Header {
			t.Fatalf("%d entries and %d endorsements have another header than their list", len(entries), len(fastPath))
		}
		for _, s := range said {
			if !slices.Equal(s.Path, whole.Signed(s.Index).Path) {
				t.Fatalf("entry %d of %d has another path than in the list", s.Index, len(all))
			}
		}
	}
}
