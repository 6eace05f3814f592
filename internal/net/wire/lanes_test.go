package wire

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

func TestABundleHoldsOneKindOfItem(t *testing.T) {
	envelopes, updates := []seal.Envelope{{1}}, filled[History]().Records
	for _, b := range []*Bundle{{}, {Envelopes: envelopes, Updates: updates}} {
		if err := codec.Decode(codec.Append(nil, b), new(Bundle)); err == nil {
			t.Errorf("%d envelopes and %d updates decode", len(b.Envelopes), len(b.Updates))
		}
	}
}

// Receipts name a bundle by its key alone, so two bundles with one key would make operators execute different things.
func TestBundlesThatDifferHaveDifferentKeys(t *testing.T) {
	update := filled[History]().Records[0]
	seen := map[record.Digest]int{}
	for i, b := range []*Bundle{
		{Envelopes: []seal.Envelope{{1}, {2}}},
		{Envelopes: []seal.Envelope{{1}, {2}}, Epoch: 1},
		{Envelopes: []seal.Envelope{{1}, {2}}, Seat: 1},
		{Envelopes: []seal.Envelope{{1}, {2}}, Number: 1},
		{Envelopes: []seal.Envelope{{2}, {1}}},
		{Envelopes: []seal.Envelope{{1, 2}}},
		{Envelopes: []seal.Envelope{{1, 2}, {}}},
		{Envelopes: []seal.Envelope{update.Bytes()}},
		{Updates: []*record.Record{update}},
	} {
		if other, ok := seen[b.Key().ID]; ok {
			t.Errorf("bundles %d and %d have one id", other, i)
		}
		seen[b.Key().ID] = i
	}
}

func randomSelection(random *rand.Rand, count int) (s Selection, picked []int) {
	density := random.IntN(5) // none and all are common
	for i := range count {
		if random.IntN(4) < density {
			s.Add(i)
			picked = append(picked, i)
		}
	}
	return s, picked
}

func TestSelectionsOfEverySizeTravel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 8 * (MaxBundle + 1) {
		count := i / 8
		s, picked := randomSelection(random, count)
		if !slices.Equal(slices.Collect(s.Indexes()), picked) || s.Len() != len(picked) || All(count).Without(s).Len() != count-len(picked) {
			t.Fatalf("%x picks %v of %d", s, picked, count)
		}
		sent, got := Receipt{Bundle: BundleKey{Count: count}, Good: s}, Receipt{}
		if err := codec.Decode(codec.Append(nil, &sent), &got); err != nil || got != sent {
			t.Fatalf("%x of %d came back as %x: %v", s, count, got.Good, err)
		}
	}
}

func TestASelectionHasOneEncoding(t *testing.T) {
	for why, test := range map[string]struct {
		count int
		raw   []byte
	}{
		"none, spelt out":     {3, []byte{someItems, 0b000}},
		"all, spelt out":      {3, []byte{someItems, 0b111}},
		"beyond its bundle":   {3, []byte{someItems, 0b1001}},
		"all of no items":     {0, []byte{allItems}},
		"a form that is none": {3, []byte{someItems + 1}},
	} {
		var s Selection
		if codec.Decode(test.raw, codec.Func(func(c *codec.Codec) { s.CodeFor(c, test.count) })) == nil {
			t.Errorf("%s decodes", why)
		}
	}
}

// Common decides which items are due, so it is checked against counting one item at a time.
func TestCommonCounts(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 500 {
		selections, picks := make([]Selection, random.IntN(roster.MaxSeats+1)), [MaxBundle]int{}
		for i := range selections {
			var picked []int
			selections[i], picked = randomSelection(random, MaxBundle)
			for _, index := range picked {
				picks[index]++
			}
		}
		least := 1 + random.IntN(roster.MaxSeats)
		common := Common(selections, least)
		for index, n := range picks {
			if common.Has(index) != (n >= least) {
				t.Fatalf("item %d is picked by %d, and %d are needed", index, n, least)
			}
		}
	}
}

func TestAWriteCostsItsLengthOrItsSignatures(t *testing.T) {
	update := func(data, signatures int) *record.Record {
		content, shares := filled[History]().Records[0].Next(), make([]record.OwnerSignature, signatures)
		content.Data = make([]byte, data)
		for i := range shares {
			shares[i].Key = i
		}
		r, err := content.With(shares)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	long := update(4000, 1)
	if got := (&Bundle{Updates: []*record.Record{update(0, 0), update(0, 3), long}}).Cost(); got != 1000+3000+len(long.Bytes()) {
		t.Errorf("the updates cost %d", got)
	}
	if got := (&Bundle{Envelopes: []seal.Envelope{{1}, bytes.Repeat([]byte{1}, 2500)}}).Cost(); got != 1000+2500 {
		t.Errorf("the envelopes cost %d", got)
	}
}
