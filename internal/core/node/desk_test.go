package node

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// These test package desk: what a seat does for its clients.

func TestTheFirstSeatBundlesAtOnceAndTellsTheOutcome(t *testing.T) {
	r, c := newRig(t), new(caller)
	claim := r.claim(1)
	r.Desk().Submit(c, claim, true)
	r.pass(20 * ms)
	r.expect(r.bundled(claim) && r.votedFor(claim), "it has not bundled the claim and voted for it")
	r.say(nine, cert.Endorsement, 0, claim)
	r.Tick()
	r.finishWork()
	r.expect(c.outcomes == 1 && r.Stats().Outbox.Waiting == 0, "%d outcomes were sent", c.outcomes)

	r.Desk().Submit(c, r.rival(1, 0), true)
	r.settle(claim)
	r.Desk().Submit(c, r.rival(1, 1), true)
	r.pass(20 * ms)
	r.expect(c.outcomes == 3, "of two who came late, %d were told", c.outcomes-1)
}

func TestABackupThatIsBehindWaitsALittleLonger(t *testing.T) {
	r := newRig(t)
	dropped, late := r.claim(1), r.claim(2)
	r.Desk().Submit(new(caller), dropped, false)
	r.Desk().Submit(new(caller), late, false)
	r.Press(true)
	r.pass(300 * ms)
	r.expect(!r.bundled(dropped) && !r.bundled(late), "it stepped in with the first seat's bundle still unheard")
	r.bundle(9, late)
	r.pass(140 * ms)
	r.expect(r.bundled(dropped) && !r.bundled(late), "however far behind, it should have bundled what no peer has, and only that")
}

func TestABackupStepsInUnlessAPeerHasBroughtTheRecord(t *testing.T) {
	r := newRig(t)
	dropped, brought, certified := r.claim(1), r.claim(2), r.claim(3)
	for _, claim := range []*record.Record{dropped, brought, certified} {
		r.Desk().Submit(new(caller), claim, false)
	}
	r.bundle(9, brought, certified)
	r.say(liars|0b1110, cert.Vote, 0, brought)
	r.pass(140 * ms)
	r.expect(!r.bundled(dropped), "it did not wait for the first seat")
	r.pass(40 * ms)
	r.expect(r.bundled(dropped) && !r.bundled(brought), "it should have bundled only what no peer has")
	r.say(nine, cert.Endorsement, 0, certified)
	r.pass(340 * ms)
	r.expect(r.bundled(brought) && !r.bundled(certified), "it should have bundled what is overdue, whatever the votes")
}

func TestHavingVotedASeatBundlesNoRival(t *testing.T) {
	r := newRig(t)
	first, rival := r.claim(1), r.rival(1, 0)
	r.bundle(9, first)
	r.pass(20 * ms)
	r.Desk().Submit(new(caller), rival, true)
	r.pass(time.Second)
	r.expect(r.bundled(first) && !r.bundled(rival), "it should have bundled the record that it voted for")
}

func TestForgeriesLeaveNothingInAnIdleOperator(t *testing.T) {
	r, c := newRig(t), new(caller)
	for i := range 50 {
		r.Desk().Submit(c, forge(claimOf(i), 0), true)
	}
	r.pass(100 * ms)
	stats := r.Stats()
	r.expect(c.refused[wire.BadSignature] == 50 && c.forged == 50, "%d were refused", c.refused[wire.BadSignature])
	r.expect(stats.InMemory == 0 && stats.Outbox.Waiting == 0 && len(sentTo[*wire.Bundle](r, nine)) == 0, "something is left: %+v", stats)
}

func TestAForgeryCheckedAfterTheDecisionLeavesNothing(t *testing.T) {
	r, forger := newRig(t), new(caller)
	claim := r.claim(1)
	r.Desk().Submit(forger, forge(claimOf(1), 0), true)
	r.idle(20 * ms)
	slow := r.work
	r.work = nil
	r.expect(len(slow) > 0, "the forgery is not being checked")
	r.decide(claim)
	r.expect(r.slots.Winner(claim.Slot()) == claim, "the slot is not decided")
	r.work = append(r.work, slow...)
	r.pass(100 * ms) // which recounts all that the desk and the slots count
	r.expect(forger.outcomes == 1 && forger.refused[wire.BadSignature] == 0, "it was told %+v", forger)
	r.expect(r.Stats().Outbox.Waiting == 0 && len(sentTo[*wire.Bundle](r, nine)) == 0, "something is left: %+v", r.Stats())
}

func TestForgersKeepNobodyFromASlotOrFromTheSeat(t *testing.T) {
	r, forger, honest := newRig(t), new(caller), new(caller)
	besieged, other := r.claim(1), r.claim(-1)
	for i := range 2048 {
		r.Desk().Submit(forger, forge(claimOf(1), i), true)
		r.Desk().Submit(forger, forge(claimOf(2+i), 0), true)
	}
	r.idle(time.Second) // they come faster than they can be checked
	r.Desk().Submit(honest, besieged, true)
	r.Desk().Submit(honest, other, true)
	r.pass(100 * ms)
	r.expect(r.votedFor(besieged) && r.votedFor(other) && *honest == caller{}, "it has not voted for both, and the owner was told %+v", honest)
}

func TestARecordWaitsAWhileForTheVersionBefore(t *testing.T) {
	r, c := newRig(t), new(caller)
	claim := r.claim(1)
	soon, never := r.update(claim), r.update(r.claim(2))
	r.Desk().Submit(c, soon, true)
	r.Desk().Submit(c, never, true)
	r.pass(200 * ms)
	r.decide(claim)
	r.pass(3 * time.Second)
	r.expect(r.bundled(soon) && !r.bundled(never) && c.refused[wire.FutureVersion] == 1, "refusals: %v", c.refused)
}

// Garbage from nine addresses once took every place, and so refused all other writes.
func TestAFloodIsRefusedAtItsOwnCost(t *testing.T) {
	r, flood, other := newRigUnder(t, tight), new(caller), new(caller)
	claim, claims := r.claim(0), r.claims(1, 100)
	for _, claim := range claims {
		r.Desk().Submit(flood, claim, true)
	}
	r.Desk().Submit(other, claim, true)
	r.pass(600 * ms)
	bundled := len(slices.DeleteFunc(claims, func(claim *record.Record) bool { return !r.bundled(claim) }))
	r.expect(r.bundled(claim) && other.refused[wire.Overloaded] == 0, "the other client was not served")
	r.expect(bundled+flood.refused[wire.Overloaded] == 100, "%d were bundled and %d refused", bundled, flood.refused[wire.Overloaded])
	r.expect(bundled*lanes.Cost(claim) < 2*tight.ClaimBytes, "the seat has overspent, with %d claims", bundled)
}

func TestClaimsDoNotCrowdOutUpdates(t *testing.T) {
	r, c := newRigUnder(t, tight), new(caller)
	claim := r.claim(0)
	r.decide(claim)
	for _, claim := range r.claims(1, 100) {
		r.Desk().Submit(c, claim, true)
	}
	r.pass(100 * ms)
	update := r.update(claim)
	r.Desk().Submit(c, update, true)
	r.pass(20 * ms)
	r.expect(r.bundled(update), "the update waits behind the claims")
}

// congest has the peers stop answering, and waits until the seat has noticed.
func (r *rig) congest() {
	r.deaf = true
	r.Desk().Submit(new(caller), r.claim(0), true)
	r.pass(time.Second)
	r.expect(r.Stats().Outbox.Congested, "the seat is not congested")
}

func TestLiarsCannotCongestASeat(t *testing.T) {
	r, c := newRig(t), new(caller)
	for _, claim := range r.claims(1, 100) {
		for seat := range liars.Seats() {
			r.pulses[seat].Answered = 0
		}
		r.Desk().Submit(c, claim, true)
		r.pass(20 * ms)
		r.expect(r.bundled(claim) && !r.Stats().Outbox.Congested, "four who answer no bundle hold the seat up")
		r.say(thirteen.All()&^liars, cert.Vote, 0, claim)
		r.say(thirteen.All()&^liars, cert.Endorsement, 0, claim)
	}
}

func TestACongestedSeatPutsOffOnlyWhatAPeerMayHaveInHand(t *testing.T) {
	r, c := newRig(t), new(caller)
	backup, first, brought := r.claim(1), r.claim(2), r.claim(3)
	r.congest()
	r.bundle(9, brought)
	r.Desk().Submit(c, backup, false)
	r.Desk().Submit(c, brought, false)
	r.Desk().Submit(c, first, true)
	r.pass(1500 * ms)
	r.expect(r.bundled(first) && r.bundled(backup), "a mob that congests the seat can stop a claim")
	r.expect(!r.bundled(brought), "it takes a claim for overdue that is only as late as everything else")
	r.pass(time.Second)
	r.expect(r.bundled(brought), "a mob that congests the seat can stop every repair")
}

func TestACongestedSeatBundlesUpdatesApart(t *testing.T) {
	r, c := newRig(t), new(caller)
	owned := r.claim(1)
	r.decide(owned)
	r.congest()
	update, claim := r.update(owned), r.claim(2)
	r.Desk().Submit(c, claim, true)
	r.Desk().Submit(c, update, true)
	r.pass(100 * ms)
	r.expect(r.bundled(update) && r.bundled(claim), "it has left one out")
	for _, b := range sentTo[*wire.Bundle](r, 1<<1) {
		r.expect(len(b.Records) == 1, "the update will wait with the claim")
	}
}

// stall has a client reveal some claims that had the lead, just as the peers stop answering.
func stall(t *testing.T) (r *rig, c *caller, claims []*record.Record) {
	r, c = newRigUnder(t, roster.DefaultRules()), new(caller)
	claims = r.claims(0, 1000)
	for _, claim := range claims {
		r.Desk().Notify(c, claim.Notice())
	}
	r.pass(r.world.Rules().Wait())
	r.deaf = true
	r.Desk().Submit(c, claims[0], true)
	r.pass(time.Second)
	for _, claim := range claims[1:] {
		r.Desk().Submit(c, claim, true)
	}
	r.pass(time.Second)
	return r, c, claims
}

func TestAClaimIsRefusedIfItsNoticeWouldBe(t *testing.T) {
	r, c, _ := stall(t)
	r.expect(c.refused[wire.Overloaded] == 0, "it refuses too soon")
	r.Desk().Submit(c, r.claim(2000), true)
	r.expect(c.refused[wire.Overloaded] == 1, "it will bundle a claim that its peers cannot vote on")
	r.pass(40 * ms)
	flagged := func(m *wire.Notices) bool { return slices.Contains(m.Flags, wire.FlagOf(r.claim(2000))) }
	r.expect(slices.ContainsFunc(sentTo[*wire.Notices](r, 1<<1), flagged), "a liar has seen the name too, and nobody is told")
}

func TestAnOutageDelaysThievesForAsLongAsItDoesClaimants(t *testing.T) {
	r, c, claims := stall(t)
	last, thief := claims[len(claims)-1], new(caller)
	theft := r.rival(len(claims)-1, 1)
	r.notice(9, theft)
	r.bundle(9, theft)
	r.Desk().Submit(thief, theft, true)
	r.pass(2500 * ms)
	r.expect(!r.bundled(last) && c.refused[wire.Overloaded] == 0, "the claim should still be waiting")
	r.deaf = false
	for _, pulse := range r.pulses {
		pulse.Answered = 2
	}
	r.pass(2 * time.Second)
	r.expect(r.votedFor(last) && !r.holds(theft), "the name has gone to the thief")
}

func TestARecordThatAnotherSeatHasBundledLeavesTheQueue(t *testing.T) {
	r, c := newRig(t), new(caller)
	r.congest()
	claims := r.claims(1, 100)
	for _, claim := range claims {
		r.Desk().Submit(c, claim, true)
	}
	r.pass(100 * ms)
	r.bundle(1, claims...)
	r.pass(500 * ms)
	r.expect(c.refused[wire.Overloaded] == 0, "it has refused a record that is on its way")
}

func TestACongestedSeatKeepsToItsWindow(t *testing.T) {
	r, c := newRig(t), new(caller)
	r.congest()
	early, late := new(caller), new(caller)
	r.Desk().Notify(early, r.claim(200).Notice())
	for _, claim := range r.claims(1, 100) {
		r.Desk().Submit(c, claim, true)
	}
	r.pass(600 * ms)
	r.expect(c.refused[wire.Overloaded] > 50, "it refused only %d", c.refused[wire.Overloaded])
	passedOn := func(m *wire.Notices) bool { return slices.Contains(m.Notices, wire.Shorten(r.claim(200).Notice())) }
	r.expect(slices.ContainsFunc(sentTo[*wire.Notices](r, 1<<1), passedOn), "it took a notice, and did not pass it on")
	r.Desk().Notify(early, r.claim(201).Notice())
	r.expect(early.refused[wire.Overloaded] == 0, "one source's excess has cost another its notice")
	r.Desk().Submit(new(caller), r.claim(202), true)
	r.pass(600 * ms)
	r.Desk().Notify(late, r.claim(203).Notice())
	r.expect(late.refused[wire.Overloaded] == 1, "it takes notices although it has no room for anyone's claim")
}

func TestASourceWithABacklogIsRefusedItsNotices(t *testing.T) {
	r, c, other := newRig(t), new(caller), new(caller)
	r.congest()
	for _, claim := range r.claims(1, 100) {
		r.Desk().Submit(c, claim, true)
	}
	r.pass(300 * ms)
	before := c.refused[wire.Overloaded]
	r.Desk().Notify(c, r.claim(200).Notice())
	r.Desk().Notify(other, r.claim(201).Notice())
	r.expect(c.refused[wire.Overloaded] == before+1, "it invites a claim for which it has no room")
	r.expect(other.refused[wire.Overloaded] == 0, "one source's backlog has cost another its notice")
}

// The copy that follows a lost bundle has no number, so nothing would ever answer it.
func TestABundleLostWithALinkIsNoCongestion(t *testing.T) {
	r := newRig(t)
	r.pass(resendEvery)
	r.congest()
	for seat := range nine.Seats() {
		r.Connected(seat, wire.Records)
	}
	r.pass(100 * ms)
	r.expect(!r.Stats().Outbox.Congested, "the seat still refuses notices")
}

func TestEveryNoticeIsPassedOnOrRefusedSoon(t *testing.T) {
	const count = 500
	r, c := newRigUnder(t, tight), new(caller)
	for i := range count {
		r.Desk().Notify(c, record.Digest{byte(i), byte(i >> 8)})
	}
	r.pass(220 * ms)
	for seat := range thirteen.All().Without(0).Seats() {
		passed, refused := 0, c.refused[wire.Overloaded]
		for _, m := range sentTo[*wire.Notices](r, 1<<seat) {
			passed += len(m.Notices)
		}
		r.expect(passed > 0 && refused > 0 && passed+refused == count, "%d went to seat %d, and %d were refused", passed, seat, refused)
	}
}

func TestWithoutAQuorumNoticesAreRefused(t *testing.T) {
	r, c := newRig(t), new(caller)
	for seat := range liars.With(1).Seats() {
		r.Disconnected(seat, wire.Records)
	}
	r.Desk().Notify(c, record.Digest{1})
	r.expect(c.refused[wire.NotReady] == 1, "it took a notice that it cannot pass on")
}

func TestAClaimWithoutANoticeServesAsItsOwn(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	prepared, sudden := r.claim(1), r.claim(2)
	r.Desk().Notify(new(caller), prepared.Notice())
	r.pass(r.world.Rules().Notice())
	r.Desk().Submit(new(caller), prepared, true)
	r.Desk().Submit(new(caller), sudden, true)
	r.pass(r.world.Rules().Notice() - 40*ms)
	r.expect(r.bundled(prepared) && !r.bundled(sudden), "it should have bundled only the claim whose notice is old enough")
	var notices, flags int
	for _, m := range sentTo[*wire.Notices](r, 1<<1) {
		notices, flags = notices+len(m.Notices), flags+len(m.Flags)
	}
	r.expect(notices == 2 && flags == 2, "the peers were given %d notices and %d flags", notices, flags)
	r.pass(60 * ms)
	r.expect(r.bundled(sudden), "it has not bundled the other")
}

func TestAClientIsWaitedWithForAsLongAsItsSlotIsSureToBeDecided(t *testing.T) {
	r, c := newRig(t), new(caller)
	claim := r.claim(1)
	r.Desk().Submit(c, claim, true)
	r.Desk().Watch(c, r.claim(2).Slot())
	r.pass(40 * time.Second)
	r.say(nine, cert.Endorsement, 0, claim)
	r.pass(20 * ms)
	r.expect(c.outcomes == 1 && r.Stats().Outbox.Waiting == 0, "%d outcomes, and %d still waiting", c.outcomes, r.Stats().Outbox.Waiting)
}

func TestAClientIsToldOfASlotThatTheLedgerGainsByCatchingUp(t *testing.T) {
	r, c := newRig(t), new(caller)
	claim := r.claim(1)
	r.Desk().Submit(c, claim, true)
	update := must(r.cfg.Ledger.Prepare([]*record.Record{claim}))
	k := &cert.CertifiedCheckpoint{Checkpoint: update.Checkpoint, Certificate: r.certify(update.Checkpoint.Slot(), update.Checkpoint.Digest())}
	r.hear(1, &wire.Checkpoint{Certified: k})
	r.caughtUp(r.cfg.Ledger.Commit(update, k.Certificate))
	r.pass(20 * ms)
	r.expect(c.outcomes == 1, "%d outcomes were sent", c.outcomes)
}

func TestAForgersOtherRecordsAreRefusedUnchecked(t *testing.T) {
	r, forger := newRig(t), new(caller)
	for i := range 3 * cert.MaxBundle {
		r.Desk().Submit(forger, forge(claimOf(i), 0), true)
	}
	r.pass(200 * ms)
	r.expect(forger.forged <= cert.MaxBundle && r.Stats().Outbox.Waiting == 0, "it has checked %d forgeries", forger.forged)
	claim := r.claim(1)
	r.Desk().Submit(forger, claim, true)
	r.pass(100 * ms)
	r.expect(r.bundled(claim), "one mistake has shut a source out")
}

func TestWhileClaimsQueueNoticesAreThrottledAndFlagsAreNot(t *testing.T) {
	r, _, _ := stall(t)
	r.deaf = false
	for _, pulse := range r.pulses {
		pulse.Answered = 2
	}
	for r.Stats().Outbox.Queued > 0 {
		r.pass(20 * ms)
	}
	r.pass(500 * ms)
	heavy, claim := new(caller), r.claim(2000)
	for i := range 2000 {
		r.Desk().Notify(heavy, record.Digest{1, byte(i), byte(i >> 8)})
	}
	r.Desk().Submit(heavy, claim, true)
	r.pass(40 * ms)
	flagged := func(m *wire.Notices) bool { return slices.Contains(m.Flags, wire.FlagOf(claim)) }
	r.expect(slices.ContainsFunc(sentTo[*wire.Notices](r, 1<<1), flagged), "a flag waits behind notices")
	r.pass(200 * ms)
	r.expect(heavy.refused[wire.Overloaded] > 1000, "it refused only %v", heavy.refused)
}

// Every bundle is answered, and nothing of the mob's is decided.
func TestASourceWhoseClaimsAreLateIsLimitedAndNoOther(t *testing.T) {
	r, mob, owner := newRig(t), new(caller), new(caller)
	stuck := r.claims(0, 100)
	for _, claim := range stuck {
		r.Desk().Submit(mob, claim, true)
	}
	r.pass(1200 * ms)
	more, wanted := r.claim(200), r.claim(201)
	r.Desk().Submit(mob, more, true)
	r.Desk().Notify(mob, more.Notice())
	r.Desk().Submit(owner, wanted, true)
	r.pass(40 * ms)
	r.expect(!r.bundled(more) && mob.refused[wire.Overloaded] == 2, "answers alone keep the seat bundling")
	r.expect(r.bundled(wanted), "another source has paid for it")

	for _, claim := range stuck {
		r.say(nine, cert.Endorsement, 0, claim)
	}
	r.pass(3 * time.Second)
	for _, claim := range r.claims(300, 100) {
		r.Desk().Submit(mob, claim, true)
	}
	r.pass(40 * ms)
	r.expect(mob.refused[wire.Overloaded] == 2, "the source is still limited")
}

func TestRacesThatLiarsDragOutDoNotLimitASource(t *testing.T) {
	r, c := newRig(t), new(caller)
	for i, claim := range r.claims(0, 50) {
		r.Desk().Submit(c, claim, true)
		r.pass(20 * ms)
		r.bundle(9, r.rival(i, 1))
	}
	r.pass(1200 * ms)
	claim := r.claim(100)
	r.Desk().Submit(c, claim, true)
	r.pass(40 * ms)
	r.expect(r.bundled(claim), "the liars have shut a source out")
}

func TestANameThatWasRevealedElsewhereIsFlaggedAndMakesAThiefJunior(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	claim, theft, rules := r.claim(1), r.rival(1, 1), r.world.Rules()
	r.Desk().Flag(new(caller), wire.FlagOf(claim))
	r.pass(40 * ms)
	flagged := func(m *wire.Notices) bool { return slices.Contains(m.Flags, wire.FlagOf(claim)) }
	r.expect(slices.ContainsFunc(sentTo[*wire.Notices](r, 1<<1), flagged), "the peers are not told")
	r.notice(9, theft)
	r.pass(rules.Wait())
	r.bundle(9, theft)
	r.pass(40 * ms)
	r.expect(!r.holds(theft), "the thief has had the lead")
}
