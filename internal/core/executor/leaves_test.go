package executor

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/record"
)

// A checkpoint may land before a leaf is read, between that and the turn which takes it, or afterwards.
func TestAFetchedLeafIsNeverOlderThanTheLedger(t *testing.T) {
	for _, lands := range []string{"before", "meanwhile", "afterwards"} {
		l := newLog(t)
		ex, claim := New(l.Session, l.Signer, nil, l.State), l.Claim("example")
		land := func(when string) {
			if when != lands {
				return
			}
			update, err := l.Ledger.Prepare([]*record.Record{claim})
			if err == nil {
				err = l.Ledger.Commit(update, l.Quorum(update.Checkpoint.Entry()))
			}
			if err != nil {
				t.Fatal(err)
			}
			ex.filings = []*filing{{number: 1, winners: []*winner{ex.award(newWinner(claim))}}}
			ex.land(ex.filings[0])
			ex.forgetLanded()
		}
		ex.Prefetch([]*record.Record{claim}, func() {})
		land("before")
		finish := l.StartWork()
		land("meanwhile")
		finish()
		if land("afterwards"); ex.Newest(claim.Slot().Name).Digest != claim.Digest() {
			t.Errorf("the executor has lost a record that landed %s", lands)
		}
		ex.filings = []*filing{{number: 1 + fetchedLife}}
		if ex.land(ex.filings[0]); ex.fetched.Len() > 0 {
			t.Error("a leaf is remembered for too long")
		}
	}
}

func TestAClaimLosesToOneThatHasLandedSinceItWasLookedUp(t *testing.T) {
	l := newLog(t)
	ex, first := New(l.Session, l.Signer, nil, l.State), l.Claim("example")
	name, late := first.Slot().Name, &job{height: 1, items: 1, opening: opening{stage: opened, claims: []*record.Record{first}, envelopes: []lanes.Item{inLane(0)}}}
	if err := ex.nominate(late); err != nil || !ex.isStillNext(late, late.candidates[0]) {
		t.Fatalf("a claim of a free name must be looked up again; the error is %v", err)
	}
	ex.fetched.Set(name, fetched{}) // It stands in for the ledger.
	ex.filings = []*filing{{number: 1, winners: []*winner{ex.award(newWinner(first))}}}
	if ex.isStillNext(late, late.candidates[0]) {
		t.Error("a recent winner is overlooked")
	}
	ex.land(ex.filings[0])
	ex.forgetLanded()
	late.claims = nil
	if ex.draw(late); len(late.winners) > 0 {
		t.Error("the slot has a second winner")
	}
}

func TestWinnersThatHaveLandedAreKeptForABlockThatWasOpenedBefore(t *testing.T) {
	l := newLog(t)
	ex, landed, fresh := New(l.Session, l.Signer, nil, l.State), l.Claim("landed"), l.Claim("fresh")
	late := &job{height: 1, items: 2, opening: opening{stage: opened, tried: 5, claims: []*record.Record{landed, fresh}, envelopes: []lanes.Item{inLane(0), inLane(0)}}}
	if err := ex.nominate(late); err != nil {
		t.Fatal(err)
	}
	ex.jobs, ex.filings = []*job{late}, []*filing{{number: 1, winners: []*winner{ex.award(newWinner(landed))}}}
	ex.land(ex.filings[0])
	if ex.forgetLanded(); ex.isStillNext(late, late.candidates[0]) || !ex.isStillNext(late, late.candidates[1]) {
		t.Error("the winner is overlooked, or a claim of a free name must be looked up again")
	}
	if ex.Stored(landed.Slot().Name).Digest != landed.Digest() || len(slices.Collect(ex.Unfiled(landed.Slot().Name))) > 0 {
		t.Error("the winner does not count as being in the ledger")
	}
	ex.jobs = nil
	if ex.forgetLanded(); ex.newest.Len() > 0 {
		t.Error("the winner is kept for no block")
	}
}
