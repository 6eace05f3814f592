package signer

import (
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
		w.fill(&s, &cert.Question{Checkpoint: checkpoint, Asks: []cert.ShortAsk{{Names: []cert.Prefix{cert.PrefixOf(name)}}}})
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
