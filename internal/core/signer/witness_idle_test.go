package signer

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

func TestIdleCheckpointsDoNotLeaveAMirrorBehind(t *testing.T) {
	const remembered = 2
	claim := func(name string) *record.Record {
		key := record.GenerateKey()
		r, err := record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(record.Digest{}, nil, key)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	var w Witness
	var newest uint64
	land := func(records ...*record.Record) {
		newest++
		w.Note(records...)
		var slots []record.Slot
		for _, r := range records {
			slots = append(slots, r.Slot())
		}
		w.Land(newest, slots, remembered)
	}
	want := func(mirror, checkpoint uint64, exceptions int) {
		t.Helper()
		var s cert.Statement
		w.fill(&s, &cert.Question{Checkpoint: mirror, Asks: []cert.ShortAsk{{Names: []cert.Prefix{cert.PrefixOf(record.HashName("a.ark"))}}}}, false)
		if s.Checkpoint != checkpoint || len(s.Exceptions) != exceptions {
			t.Errorf("a mirror at %d is told of checkpoint %d, with %v", mirror, s.Checkpoint, s.Exceptions)
		}
	}
	w.Reset(0)
	land(claim("a.ark"))
	for range 100 {
		land()
	}
	want(0, 0, 1)
	want(newest, newest, 0)
	land(claim("b.ark"))
	land(claim("c.ark"))
	want(0, 1, 0)
}

// The operator's signature on the checkpoint that replaces it may be the only honest one that a reader's nine have.
func TestAProcessThatHasSignedItsOwnReplacementAnswersNoReader(t *testing.T) {
	w := new(Witness)
	w.Reset(0)
	w.HoldSince(3)
	w.Open(1)
	for _, c := range []struct {
		holders cert.Holders
		answers bool
	}{{cert.Holders{2: 3, 5: 9}, true}, {cert.Holders{2: 4}, false}, {cert.Holders{2: 3}, false}} {
		w.KnowHolders(c.holders)
		if _, open := w.fill(&cert.Statement{Seat: 2, Roster: 1}, new(cert.Question), true); open != c.answers {
			t.Errorf("after %v it answers: %v", c.holders, open)
		}
	}
}
