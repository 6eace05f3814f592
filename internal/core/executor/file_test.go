package executor

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

func TestAnOperatorSignsNoSecondEntryForACheckpoint(t *testing.T) {
	signsAfter := func(before ...cert.Entry) []cert.Entry {
		l := newLog(t)
		ex := New(l.Session, l.Signer, nil, l.State)
		for _, e := range before {
			ex.Vote(l.Vote(l.Self, e))
		}
		ex.filings = []*filing{{number: 1, roster: 1, state: codec.Append(nil, l.State)}}
		ex.Tick()
		l.Work()
		return l.Said()
	}
	first := signsAfter()
	if len(first) != 1 || len(signsAfter(first...)) != 1 {
		t.Fatal("the operator should sign its checkpoint, and the same after a restart")
	}
	if first[0].Digest = (record.Digest{1}); len(signsAfter(first...)) > 0 {
		t.Error("the operator has signed two checkpoints of one number")
	}
}
