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
		w.fill(&s, &cert.Question{Checkpoint: mirror, Asks: []cert.ShortAsk{{Names: []cert.Prefix{cert.PrefixOf(record.HashName("a.ark"))}}}})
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
