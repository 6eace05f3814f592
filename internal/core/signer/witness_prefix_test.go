package signer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// Nobody has two names whose hashes share a prefix, so the test tells the witness of a hash that it has made up.
func TestAnExceptionCoversEveryNameWithThePrefix(t *testing.T) {
	version := func(name string, version uint64) *record.Record {
		key := record.GenerateKey()
		content := record.Content{Name: name, Version: version, Owner: record.Sole(key.Public())}
		content.Prev[0] = 1
		r, err := content.Sign(record.Digest{}, &record.Record{Content: content}, key)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	name := record.HashName("a.ark")
	twin := name
	twin[len(cert.Prefix{})]++
	var w Witness
	want := func(when string, checkpoint, version uint64) {
		t.Helper()
		var s cert.Statement
		w.fill(&s, &cert.Question{Checkpoint: checkpoint, Asks: []cert.ShortAsk{{Names: []cert.Prefix{cert.PrefixOf(name)}}}}, false)
		if got := s.Exception(0, 0); got != version {
			t.Errorf("%s, version %d is demanded beyond checkpoint %d, and not %d", when, got, checkpoint, version)
		}
	}
	w.Reset(0)
	fifth := version("a.ark", 5)
	w.Note(fifth)
	w.note(record.Slot{Name: twin, Version: 2})
	want("with both endorsed", 0, 5)
	w.Land(1, []record.Slot{fifth.Slot()}, 1)
	want("once the higher has landed", 0, 5)
	want("once the higher has landed", 1, 2)
	w.Land(2, []record.Slot{version("b.ark", 2).Slot()}, 1)
	want("once the higher is forgotten", 2, 2)
	w.Note(version("a.ark", 6))
	want("when the later name is the higher", 2, 6)
	w.note(record.Slot{Name: twin, Version: 7})
	want("when the earlier name is the higher", 2, 7)
}

// Names that share a prefix come and go in every order, beside a plain list that forgets nothing.
func TestAWitnessForgetsOnlyWhatItsStatedCheckpointHas(t *testing.T) {
	const prefixes, sharers, remembered = 3, 4, 2
	type history struct {
		slot   record.Slot // the highest that is endorsed
		landed uint64      // the checkpoint that has it, or 0
	}
	var names [prefixes * sharers]history
	for i := range names {
		names[i].slot.Name[0], names[i].slot.Name[len(cert.Prefix{})] = byte(1+i/sharers), byte(i)
	}
	var w Witness
	w.Reset(0)
	dice := rand.New(rand.NewPCG(1, 2))
	for newest := uint64(1); newest < 2000; newest++ {
		var slots []record.Slot
		for i := range names {
			h := &names[i]
			if dice.IntN(8) == 0 {
				h.slot.Version, h.landed = h.slot.Version+1, 0
				w.note(h.slot)
			}
			if h.slot.Version > 0 && h.landed == 0 && dice.IntN(2) == 0 {
				h.landed, slots = newest, append(slots, h.slot)
			}
		}
		w.Land(newest, slots, remembered)
		for group := range slices.Chunk(names[:], sharers) {
			var s cert.Statement
			asks := []cert.ShortAsk{{Names: []cert.Prefix{cert.PrefixOf(group[0].slot.Name)}}}
			w.fill(&s, &cert.Question{Checkpoint: newest - min(newest, dice.Uint64N(5)), Asks: asks}, false)
			var want uint64
			for _, h := range group {
				if h.landed == 0 || h.landed > s.Checkpoint {
					want = max(want, h.slot.Version)
				}
			}
			if got := s.Exception(0, 0); got != want {
				t.Fatalf("at checkpoint %d, version %d is demanded beyond %d, and not %d", newest, got, s.Checkpoint, want)
			}
		}
	}
}
