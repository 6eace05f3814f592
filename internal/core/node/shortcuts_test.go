package node

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// The shortcuts that a busy operator takes must cost neither safety nor progress.

func TestAClaimIsTakenOnTheWordOfFive(t *testing.T) {
	r, claim := newRig(t, 64), forge(claimOf(1), 0) // a good one would not show whether it had been checked
	r.Submit(new(caller), claim)
	for _, kind := range []cert.Kind{cert.Vote, cert.Endorsement, cert.Proposal} {
		for round := range uint32(3) {
			r.batch(liars, cert.Entry{Kind: kind, Round: round, Slot: claim.Slot(), Digest: claim.Digest()})
		}
	}
	if r.idle(pulseEvery); r.load.undecided != 0 {
		t.Fatal("it voted on the word of four")
	}
	if r.batch(setOf(1), vote(claim)); r.load.undecided != 1 {
		t.Error("it did not vote on the word of five")
	}
}

func TestAnUpdateIsTakenOnNobodysWord(t *testing.T) {
	r, c := newRig(t, 64), new(caller)
	claim := r.claim(1)
	r.Submit(c, claim)
	r.batch(thirteen.All(), cert.Entry{Kind: cert.Endorsement, Slot: claim.Slot(), Digest: claim.Digest()})
	r.pass(pulseEvery)
	theft := forge(record.Content{Name: claim.Name, Version: 2, Prev: claim.Digest(), Owner: claim.Owner}, 0)
	r.Submit(c, theft)
	r.batch(thirteen.All(), vote(theft))
	if r.pass(pulseEvery); r.slots[theft.Slot()].Active() || c.refused[wire.BadSignature] != 1 {
		t.Errorf("it voted for a forged update, or did not refuse it: %v", c.refused)
	}
}

func TestTheWordOfFiveDoesNotPutARivalFirst(t *testing.T) {
	r := newRig(t, 64)
	claim, rival := r.claim(1), forge(claimOf(1), 0)
	r.Submit(new(caller), claim)
	r.Submit(new(caller), rival)
	r.batch(liars.With(1), vote(rival))
	r.pass(pulseEvery)
	if own, _ := r.slots[claim.Slot()].Own(cert.Vote, 0); own.Digest != claim.Digest() {
		t.Error("it did not vote for the first")
	}
}

// lagging has a peer echo the node's pulses so late, for a while, and returns how many entries it was sent meanwhile.
func (r *rig) lagging(seat int, lag, d time.Duration) (entries int) {
	r.sent = func(to int, m wire.Message) {
		if b, ok := m.(*wire.Batch); ok && to == seat {
			entries += len(b.Entries)
		}
	}
	r.pulses[seat].Stamps = make([]uint64, thirteen)
	for end := r.clock + d; r.clock < end; r.pass(20 * ms) {
		r.pulses[seat].Stamps[0] = uint64((r.clock - lag).Milliseconds())
	}
	return entries
}

func TestAPeerThatWasFarBehindIsSentWhatItMissed(t *testing.T) {
	r := newRig(t, 64)
	r.Submit(new(caller), r.claim(1))
	if sent := r.lagging(1, farBehind+100*ms, time.Second); sent != 0 {
		t.Errorf("it was sent %d entries while behind", sent)
	}
	if sent := r.lagging(1, 0, 2*time.Second); sent != 1 {
		t.Errorf("it was sent %d entries once it was back", sent)
	}
}

func TestAPeerThatStaysFarBehindIsSentWhatHasStalled(t *testing.T) {
	r := newRig(t, 64)
	r.Submit(new(caller), r.claim(1))
	if sent := r.lagging(1, farBehind+100*ms, 10*time.Second); sent != 1 {
		t.Errorf("the vote was sent %d times", sent)
	}
}

func TestAPeerCannotMakeAnotherLookBehind(t *testing.T) {
	r := newRig(t, 64)
	r.pulses[9].Stamps = []uint64{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}
	r.Submit(new(caller), r.claim(1))
	if sent := r.lagging(1, 0, time.Second); sent != 1 {
		t.Errorf("the vote was sent %d times", sent)
	}
}

func TestDeclinedRecordsAreKeptOnlyForAMoment(t *testing.T) {
	r, c := newRig(t, 64), new(caller)
	r.shedding(thirteen.All(), wire.ShedAll)
	r.Submit(c, r.claim(1))
	r.Submit(c, r.claim(2))
	r.pass(time.Second)
	r.batch(setOf(1), vote(r.claim(1)))
	if r.pass(pulseEvery); r.load.undecided != 1 {
		t.Error("it did not take on what a peer had")
	}
	if r.pass(10 * time.Second); len(r.admission.declined)+len(r.admission.declinedBefore) != 0 {
		t.Error("it still holds them, and their connections")
	}
}

func TestNobodyWaitsForADraftFromAnOperatorThatIsRecovering(t *testing.T) {
	r := newRig(t, 64)
	r.pulses[1].Live = false
	if r.pass(2 * pulseEvery); r.checkpointView.Awaited != thirteen.All().Without(1) {
		t.Errorf("it waits for %013b", r.checkpointView.Awaited)
	}
}
