package node

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Each of these failed once: journal/bugs.md.

func TestLiarsCannotSteerWhomALaggardAsks(t *testing.T) {
	r, askedHonest := newRig(t, 1024), false
	r.sent = func(seat int, m wire.Message) {
		if want, ok := m.(*wire.Want); ok && want.Slot.Name == cert.CheckpointName {
			askedHonest = askedHonest || !liars.Has(seat)
		}
	}
	for _, pulse := range r.pulses {
		pulse.Checkpoint = 100
	}
	for i := range 100 {
		r.batch(setOf(9), vote(forge(claimOf(i), 0))) // so that the last peer asked for anything is always this one
		r.pass(40 * ms)
	}
	if !askedHonest {
		t.Error("in four seconds it asked only liars for the checkpoint")
	}
}

func TestACheckpointThatNobodyServesDoesNotHideAnOlderOne(t *testing.T) {
	r := newRig(t, 64)
	r.hear(9, r.checkpoint(6))
	r.pass(CatchUpPatience)
	r.caughtUp(nil)
	r.hear(9, r.checkpoint(6))
	if r.hear(1, r.checkpoint(5)); r.target != 5 {
		t.Errorf("it is still fetching checkpoint %d", r.target)
	}
}

func TestForgeriesLeaveNothingInAnIdleOperator(t *testing.T) {
	r, c := newRig(t, 64), new(caller)
	for i := range 50 {
		r.Submit(c, forge(claimOf(i), 0))
	}
	if r.pass(3 * pulseEvery); c.refused[wire.BadSignature] != 50 || len(r.all) != 0 || r.load != (load{}) {
		t.Errorf("%d refused; %d slots and %+v left", c.refused[wire.BadSignature], len(r.all), r.load)
	}
}

func TestALiarCannotGrowAnIdleOperatorsLog(t *testing.T) {
	r := newRig(t, 64)
	for incarnation := range uint64(3 * signer.TrimEvery) {
		r.last[9].Incarnations = make([]uint64, thirteen)
		r.last[9].Incarnations[9] = incarnation
		r.batch(setOf(9))
		r.pass(20 * ms)
	}
	if signed, kept := r.counters.Batches, len(r.signer.Issued(0)); signed < 2*signer.TrimEvery || kept > signer.TrimEvery {
		t.Errorf("it keeps %d of the %d batches that it signed", kept, signed)
	}
}

func TestAForgeryCheckedAfterTheDecisionIsUncountedOnce(t *testing.T) {
	r := newRig(t, 64)
	claim := r.claim(1)
	r.Submit(&caller{suspect: true}, forge(claimOf(1), 0))
	r.Tick()
	slow := r.work
	r.work = nil
	r.Submit(new(caller), claim)
	r.batch(thirteen.All(), cert.Entry{Kind: cert.Endorsement, Slot: claim.Slot(), Digest: claim.Digest()})
	r.pass(pulseEvery)
	r.work = append(r.work, slow...)
	if r.pass(pulseEvery); r.counters.Decided[0] != 1 || r.load.offerBytes != 0 {
		t.Errorf("%d decided, and %d bytes of offers counted", r.counters.Decided[0], r.load.offerBytes)
	}
}

func TestFarVersionsOfTheRosterOpenNoSlot(t *testing.T) {
	r := newRig(t, 64)
	for version := range uint64(50) {
		r.hear(9, &wire.Dossier{Slot: record.Slot{Name: rosterName, Version: version}})
	}
	if r.Slots() != 2 {
		t.Errorf("%d slots are open", r.Slots())
	}
	if r.pass(rumourLife + time.Second); r.Slots() != 0 {
		t.Errorf("%d rumours are left", r.Slots())
	}
}
