package node

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Each of these is an attack that the lab's gang once won with: journal/lanes.md.

func (r *rig) notice(seat int, claim *record.Record) {
	r.hear(seat, &wire.Notices{Notices: []wire.ShortNotice{wire.Shorten(claim.Notice())}})
}

// lateTheft has the node vote for a claim, and then be shown a rival that was noticed only when the name was out.
func lateTheft(t *testing.T) (r *rig, claim, theft *record.Record) {
	r = newRigUnder(t, roster.DefaultRules())
	claim, theft = r.claim(1), r.rival(1, 1)
	r.notice(1, claim)
	r.pass(r.world.Rules().Wait())
	r.bundle(1, claim)
	r.notice(9, theft)
	r.bundle(9, theft)
	r.pass(2 * r.world.Rules().Notice())
	r.expect(r.votedFor(claim), "it did not vote for the claim")
	return r, claim, theft
}

func TestTimeAloneDoesNotLetAThiefsClaimIn(t *testing.T) {
	r, claim, theft := lateTheft(t)
	r.say(0b1111_1110, cert.Vote, 0, claim) // one honest operator is late
	r.say(liars, cert.Vote, 0, theft)
	r.say(liars, cert.Vote, 1, theft)
	r.pass(time.Second)
	r.expect(r.Stats().Slots.Checked == 1 && !r.votedFor(theft), "it has taken the thief's claim up")
}

func TestAJuniorClaimIsLetInOnceTheHonestAreDivided(t *testing.T) {
	r, _, theft := lateTheft(t)
	r.say(0b0000_1110, cert.Vote, 0, theft)
	r.say(0b1111_0000, cert.Vote, 0, r.rival(1, 2))
	r.say(1<<8, cert.Vote, 0, r.rival(1, 3))
	r.pass(100 * ms)
	r.expect(r.Stats().Slots.Checked == 2, "with five votes against every record, the junior claim must become valid")
}

// The votes that would show the division may have been lost with their voters.
func TestAJuniorClaimIsLetInOnceARepairHasNotHelped(t *testing.T) {
	r, _, _ := lateTheft(t)
	r.pass(10 * time.Second)
	r.expect(r.Stats().Slots.Checked == 2, "the slot is frozen")
}

func TestAProposalOfAJuniorClaimDoesNotSpinTheLoop(t *testing.T) {
	r, claim, theft := lateTheft(t)
	coordinator := agree.Ranking(claim.Slot(), thirteen)[1]
	r.batch(nine, []cert.Entry{{Round: agree.FirstCoordinated + 1, Slot: claim.Slot()}})
	r.say(1<<coordinator, cert.Proposal, agree.FirstCoordinated+1, theft)
	r.pass(40 * ms)
	r.expect(r.Tick() > r.clock+1, "it asks to be woken at once, again and again")
}

func TestRevealingEarlyGainsNothing(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	claim, rules := r.claim(1), r.world.Rules()
	r.notice(9, claim)
	r.pass(rules.Lead() + 20*ms)
	r.bundle(9, claim)
	r.pass(rules.Wait() - rules.Lead() - 80*ms)
	r.expect(!r.votedFor(claim), "it voted before the others' wait was over")
	r.pass(120 * ms)
	r.expect(r.votedFor(claim), "it never voted")
}

func TestALaneWhoseSlotsNobodyElseVotesInIsShut(t *testing.T) {
	r := newRig(t)
	r.bundle(9, r.claims(0, 200)...)
	r.bundle(9, r.claims(200, 200)...)
	r.pass(1200 * ms)
	more, honest := r.claim(500), r.claim(501)
	r.bundle(9, more)
	r.bundle(1, honest)
	r.pass(100 * ms)
	r.expect(!r.votedFor(more) && r.Stats().Slots.Bundles[lanes.Full] == 1, "it goes on taking the liar's private claims")
	r.expect(r.votedFor(honest), "another lane has paid for it")

	r.batch(1<<2, nil, voteOn(r.pack(9, r.claim(502))))
	r.pass(100 * ms)
	wants := sentTo[*wire.WantBundle](r, 1<<2)
	r.expect(len(wants) == 1 && wants[0].Unless == 1<<9, "it asks for bundles that it would drop")
}

func TestUnreadableRunsDoNotCrowdOutAVotersNext(t *testing.T) {
	r := newRig(t)
	for i := range 100 {
		runs := make([]cert.Run, 50)
		for j := range runs {
			runs[j] = cert.Run{Bundle: record.Digest{1, byte(i), byte(j)}, Count: 1, Selected: cert.Selection{1}}
		}
		r.batch(thirteen.All()&^liars, nil, runs...)
	}
	claim := r.claim(1)
	b := r.pack(1, claim)
	r.batch(thirteen.All()&^liars, nil, voteOn(b)) // the votes overtake the bundle
	r.hear(1, &wire.Bundle{Bundle: b})
	r.pass(100 * ms)
	r.expect(len(r.said(cert.Endorsement, claim)) > 0, "the votes were dropped")
}

func TestOneLateOperatorAndTheLiarsDoNotLetAThiefsClaimIn(t *testing.T) {
	r, claim, theft := lateTheft(t)
	r.say(0b1111_1110, cert.Vote, 0, claim)
	for round := range uint32(2) {
		r.say(liars.With(8), cert.Vote, round, theft)
	}
	r.pass(time.Second)
	r.expect(r.Stats().Slots.Checked == 1 && !r.votedFor(theft), "it has taken the thief's claim up")
	r.say(0b1111_1110, cert.Vote, 1, theft)
	r.pass(time.Second)
	r.expect(r.votedFor(theft), "with a proof, even a copycat must be followed")
}

func TestTheWordOfFiveDoesNotPutAThiefFirst(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	claim, theft, rules := r.claim(1), r.rival(1, 1), r.world.Rules()
	r.notice(1, claim)
	r.pass(rules.Wait())
	r.hear(1, &wire.Notices{Flags: []wire.Flag{wire.FlagOf(claim)}})
	r.notice(9, theft)
	r.pass(rules.Wait())
	r.batch(liars.With(8), nil, voteOn(r.bundle(9, theft))) // seat 8 had the flag too late
	r.pass(100 * ms)
	r.bundle(1, claim)
	r.pass(100 * ms)
	r.expect(r.votedFor(claim) && !r.votedFor(theft), "it has followed the one operator that was fooled")
}

func TestAPeersNeedForCertificatesDoesNotCostItBundles(t *testing.T) {
	r := newRig(t)
	decided, b := r.claim(1), r.bundle(1, r.claim(2))
	r.decide(decided)
	for range 5000 {
		r.hear(2, &wire.Want{Slot: decided.Slot(), OnlyOutcome: true})
	}
	r.hear(2, &wire.WantBundle{Root: b.Root()})
	r.expect(len(sentTo[*wire.Dossier](r, 1<<2)) < 5000 && len(sentTo[*wire.Bundle](r, 1<<2)) == 1, "the two do not have budgets of their own")
}

func TestAnOperatorThatIsBehindWithEveryLaneShutsNone(t *testing.T) {
	r := newRig(t)
	for seat := 1; seat <= 5; seat++ {
		r.bundle(seat, r.claims(400*seat, 200)...)
		r.bundle(seat, r.claims(400*seat+200, 200)...)
	}
	r.pass(1200 * ms)
	claim := r.claim(1)
	r.bundle(1, claim)
	r.pass(100 * ms)
	r.expect(r.votedFor(claim), "it has shut an honest lane")
}

func TestACongestedSeatStillBacksUpAnUpdate(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.decide(claim)
	update := r.update(claim)
	r.congest()
	r.Desk().Submit(new(caller), update, false)
	r.pass(300 * ms)
	r.expect(r.bundled(update), "the update waits for the congestion to end")
}
