package node

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"os"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A quartet of protocol 3 wrote these disks, and was stopped with all of this beyond its ledgers:
//
//   - six races of eight claims each, under a checkpoint that all had signed and none had a certificate for;
//   - six more after that checkpoint, which were also decided and certified;
//   - a due bundle that seat 2 had only fetched, with a claim and an envelope for the highest version of the roster that could be named;
//   - six races whose bundles all had stored and reported, and which were in no block.
//
// Seat 3 stays down, so every certificate needs each of the others.
func TestLogsOfProtocol3GiveTheSameWinners(t *testing.T) {
	var old struct {
		Roster    []byte
		Disks     []map[string]string
		Certified [][]byte
		Undecided []string
	}
	stored := must(os.ReadFile("testdata/disks-of-protocol-3.gob.gz"))
	must(0, gob.NewDecoder(must(gzip.NewReader(bytes.NewReader(stored)))).Decode(&old))
	if len(old.Certified) != 13 || len(old.Undecided) != 6 {
		t.Fatalf("the file has %d winners and %d open races", len(old.Certified), len(old.Undecided))
	}
	q := &quartet{t: t, genesis: &roster.Genesis{Roster: must(roster.Parse(must(record.Parse(old.Roster))))}}
	for _, files := range old.Disks[:3] {
		fs := faultfs.NewMemory()
		for name, contents := range files {
			fs.Put(name, contents)
		}
		q.start(fs)
	}
	for _, n := range q.nodes {
		book := n.world.Ledger
		isFree := func(name string) bool { return book.Newest(record.HashName(name)).Slot.Version == 0 }
		q.until("the open races", func() bool { return !slices.ContainsFunc(old.Undecided, isFree) })
		for _, encoded := range old.Certified {
			if r := must(record.Parse(encoded)); book.Newest(r.Slot().Name).Digest != r.Digest() {
				t.Errorf("seat %d lacks the certified claim of %s", n.Seat(), r.Name)
			}
		}
		if len(n.Evidence()) > 0 {
			t.Errorf("seat %d has evidence that a peer has signed otherwise than before", n.Seat())
		}
	}
}
