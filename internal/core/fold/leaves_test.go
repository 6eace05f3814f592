package fold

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
		f, claim := New(l.Term, l.Signer, nil, l.State), l.Claim("example")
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
			f.filings = []*filing{{number: 1, winners: []*winner{f.award(newWinner(claim))}}}
			f.land(f.filings[0])
			f.forgetLanded()
		}
		f.Prefetch([]*record.Record{claim}, func() {})
		land("before")
		finish := l.StartWork()
		land("meanwhile")
		finish()
		if land("afterwards"); f.Newest(claim.Slot().Name).Digest != claim.Digest() {
			t.Errorf("the fold has lost a record that landed %s", lands)
		}
		f.filings = []*filing{{number: 1 + fetchedLife}}
		if f.land(f.filings[0]); f.fetched.Len() > 0 {
			t.Error("a leaf is remembered for too long")
		}
	}
}

func TestAClaimLosesToOneThatHasLandedSinceItWasLookedUp(t *testing.T) {
	l := newLog(t)
	f, first := New(l.Term, l.Signer, nil, l.State), l.Claim("example")
	name, late := first.Slot().Name, &job{height: 1, items: 1, opening: opening{stage: opened, claims: []*record.Record{first}, envelopes: []lanes.Item{inLane(0)}}}
	if err := f.nominate(late); err != nil || !f.isStillNext(late, late.candidates[0]) {
		t.Fatalf("a claim of a free name must be looked up again; the error is %v", err)
	}
	f.fetched.Set(name, fetched{}) // It stands in for the ledger.
	f.filings = []*filing{{number: 1, winners: []*winner{f.award(newWinner(first))}}}
	if f.isStillNext(late, late.candidates[0]) {
		t.Error("a recent winner is overlooked")
	}
	f.land(f.filings[0])
	f.forgetLanded()
	late.claims = nil
	if f.draw(late); len(late.winners) > 0 {
		t.Error("the slot has a second winner")
	}
}

func TestWinnersThatHaveLandedAreKeptForABlockThatWasOpenedBefore(t *testing.T) {
	l := newLog(t)
	f, landed, fresh := New(l.Term, l.Signer, nil, l.State), l.Claim("landed"), l.Claim("fresh")
	late := &job{height: 1, items: 2, opening: opening{stage: opened, tried: 5, claims: []*record.Record{landed, fresh}, envelopes: []lanes.Item{inLane(0), inLane(0)}}}
	if err := f.nominate(late); err != nil {
		t.Fatal(err)
	}
	f.jobs, f.filings = []*job{late}, []*filing{{number: 1, winners: []*winner{f.award(newWinner(landed))}}}
	f.land(f.filings[0])
	if f.forgetLanded(); f.isStillNext(late, late.candidates[0]) || !f.isStillNext(late, late.candidates[1]) {
		t.Error("the winner is overlooked, or a claim of a free name must be looked up again")
	}
	if f.Stored(landed.Slot().Name).Digest != landed.Digest() || len(slices.Collect(f.Unfiled(landed.Slot().Name))) > 0 {
		t.Error("the winner does not count as being in the ledger")
	}
	f.jobs = nil
	if f.forgetLanded(); f.newest.Len() > 0 {
		t.Error("the winner is kept for no block")
	}
}
