package executor

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Operators open a block at different moments, and must all give the same verdicts.
func TestAForgeryLosesToAWinnerWheneverThatHasLanded(t *testing.T) {
	for _, rival := range []string{"none", "recent", "landed before the lookup", "landed after the lookup"} {
		l := newLog(t)
		ex, good := New(l.Session, l.Signer, nil, l.State), l.Claim("example")
		forged, err := good.Sign(record.Digest{1}, nil, l.Owner)
		if err != nil {
			t.Fatal(err)
		}
		land := func(when string) {
			if when != rival {
				return
			}
			update, err := l.Ledger.Prepare([]*record.Record{good})
			if err != nil || l.Ledger.Commit(update, l.Quorum(update.Checkpoint.Entry())) != nil {
				t.Fatal("the ledger does not take the record")
			}
			ex.land(ex.filings[0])
			ex.forgetLanded()
		}
		want := record.ErrBadSignature
		if rival != "none" {
			want, ex.filings = nil, []*filing{{number: 1, winners: []*winner{ex.award(newWinner(good))}}}
		}
		via := lanes.Item{Bundle: &lanes.Bundle{Bundle: &wire.Bundle{Updates: []*record.Record{forged}}}}
		j := &job{height: 1, items: 1, opening: opening{claims: []*record.Record{forged}, envelopes: []lanes.Item{via}}}
		land("landed before the lookup")
		if err := ex.nominate(j); err != nil {
			t.Fatal(err)
		}
		land("landed after the lookup")
		if ex.draw(j); len(ex.Verdicts) != 1 || !errors.Is(ex.Verdicts[0].Err, want) || ex.Verdicts[0].Slot != good.Slot() {
			t.Errorf("with the rival %q the verdicts are %v, want %v", rival, ex.Verdicts, want)
		}
	}
}

func TestTheLaterClaimsOfADecidedRaceAreNotVerified(t *testing.T) {
	l := newLog(t)
	ex := New(l.Session, l.Signer, nil, l.State)
	for height, wantCandidates := range []int{1, 0} {
		claims := []*record.Record{l.Claim("example"), l.Claim("example")}
		via := lanes.Item{Bundle: &lanes.Bundle{Bundle: &wire.Bundle{Updates: claims}}}
		j := &job{height: uint64(1 + height), items: 2, opening: opening{claims: claims, envelopes: []lanes.Item{via, via}}}
		if err := ex.nominate(j); err != nil || len(j.candidates) != wantCandidates {
			t.Fatalf("block %d has %d candidates, and the error %v", j.height, len(j.candidates), err)
		}
		ex.draw(j)
		next := record.Slot{Name: claims[0].Slot().Name, Version: 2}
		if v := ex.Verdicts[2*height+1]; v.Err != nil || v.Slot != claims[0].Slot() || ex.decidedRaces.has(next) {
			t.Errorf("in block %d a loser's verdict is %v, or the name's next slot passes for decided", j.height, v)
		}
	}
}
