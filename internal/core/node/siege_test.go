package node

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/slots"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Each of these is an attack that the lab's gang once won with: journal/lanes.md.

func (r *rig) notice(seat int, claim *record.Record) {
	r.hear(seat, &wire.Notices{Notices: []wire.ShortNotice{wire.Shorten(claim.Notice())}})
}

// lateTheft has the node vote for a claim, and then be shown a rival that was noticed only when the name was out.
// The notice is long enough for a restart to fit in its lead, and for the slot's first repair to be over when this returns.
func lateTheft(t *testing.T) (r *rig, claim, theft *record.Record) {
	rules := roster.DefaultRules()
	rules.NoticeMS = 1300
	r = newRigUnder(t, rules)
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
	r.expect(!r.holds(theft) && !r.votedFor(theft), "it has taken the thief's claim up")
}

func TestAJuniorClaimIsLetInOnceTheHonestAreDivided(t *testing.T) {
	r, _, theft := lateTheft(t)
	r.say(0b0000_1110, cert.Vote, 0, theft)
	r.say(0b1111_0000, cert.Vote, 0, r.rival(1, 2))
	r.say(1<<8, cert.Vote, 0, r.rival(1, 3))
	r.pass(100 * ms)
	r.expect(r.Stats().Slots.Checked == 2, "with five votes against every record, the junior claim must become valid")
}

// An honest operator is down, and the liars keep the rounds turning.
func TestNoWaitLetsAThiefsClaimIn(t *testing.T) {
	r, claim, theft := lateTheft(t)
	for round := range uint32(20) {
		r.say(0b1111_1110, cert.Vote, round, claim)
		r.say(liars, cert.Vote, round, theft)
		r.pass(3 * time.Second)
	}
	r.expect(!r.holds(theft) && !r.votedFor(theft), "it has taken the thief's claim up")
}

// Five honest operators may have seen the notices in the other order, and they would hold out for as long.
func TestAJuniorClaimThatFiveStandForIsLetInOnceCoordinatorsHaveFailed(t *testing.T) {
	r, claim, other := lateTheft(t)
	for round := range uint32(agree.FirstCoordinated + 6) {
		r.expect(round > agree.FirstCoordinated+4 || !r.holds(other), "it gave way in round %d", round)
		r.say(0b0_0000_1110, cert.Vote, round, claim)
		r.say(0b1_1111_0000, cert.Vote, round, other)
		r.pass(100 * ms)
	}
	r.expect(r.holds(other), "the slot is frozen")
}

func TestAnOperatorThatKeepsAClaimOutLeavesRoundZeroOnceFiveAreAgainstIt(t *testing.T) {
	r, claim, other := lateTheft(t)
	r.say(0b0_0000_1110, cert.Vote, 0, claim)
	r.say(0b1_1111_0000, cert.Vote, 0, other)
	r.pass(400 * ms)
	r.expect(r.slots.Standing(claim).Contested && !r.holds(other), "each side waits for the other to move")
}

func TestAnOperatorThatMissedTheNoticesFollowsThoseWhoDidNot(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	claim, theft, mostOfAWait := r.claim(1), r.rival(1, 1), r.world.Rules().Notice()*4/5
	r.batch(liars, nil, voteOn(r.bundle(9, theft)))
	r.pass(mostOfAWait)
	r.batch(0b11_1110, nil, voteOn(r.bundle(1, claim)))
	r.pass(mostOfAWait)
	r.expect(!r.holds(theft), "it has put the thief first")
	r.batch(0b1100_0000, nil, voteOn(r.pack(1, claim)))
	r.pass(40 * ms)
	r.expect(r.votedFor(claim), "it waits although a majority has voted")
	r.pass(3 * time.Second)
	r.expect(!r.holds(theft), "it takes the thief for an equal")
}

func TestARestartDoesNotMakeAThiefAnEqual(t *testing.T) {
	r, _, theft := lateTheft(t)
	r.restart()
	r.batch(liars, nil, voteOn(r.bundle(9, theft)))
	r.pass(3 * time.Second)
	r.expect(!r.holds(theft), "it has taken the thief's claim up")
}

// holds reports whether the node would hand a record to a peer, as it does any that it has found valid.
func (r *rig) holds(body *record.Record) bool {
	r.sent[12] = nil
	r.hear(12, &wire.Want{Slot: body.Slot(), Digest: body.Digest()})
	return slices.ContainsFunc(sentTo[*wire.Dossier](r, 1<<12), func(d *wire.Dossier) bool { return slices.Contains(d.Records, body) })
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
	r.expect(!r.holds(theft) && !r.votedFor(theft), "it has taken the thief's claim up")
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

// Liars make races of their own, and complete each proof for this operator alone, which shows it to the peers that vote otherwise.
func TestPersuadingAPeerDoesNotCostItItsReplies(t *testing.T) {
	r := newRig(t)
	decided := r.claim(0)
	r.decide(decided)
	for i := range 12 {
		claims, rivals := r.claims(1+i*cert.MaxBundle, cert.MaxBundle), []*record.Record{}
		for j := range claims {
			rivals = append(rivals, r.rival(1+i*cert.MaxBundle+j, 1))
		}
		r.batch(liars|0b1_1110, nil, voteOn(r.bundle(9, claims...)))
		r.pass(20 * ms)
		dissent := voteOn(r.bundle(10, rivals...))
		dissent.Round = 1
		r.batch(0b11_1110_0000, nil, dissent)
		r.pass(20 * ms)
	}
	shown := len(sentTo[*wire.Dossier](r, 1<<5))
	for range 1000 {
		r.hear(5, &wire.Want{Slot: decided.Slot(), OnlyOutcome: true})
	}
	replies := len(sentTo[*wire.Dossier](r, 1<<5)) - shown
	r.expect(shown > 2000 && shown < 12*cert.MaxBundle && replies == 1000, "it has shown %d proofs, and then sent %d replies", shown, replies)
}

// The seat has taken the claim's notice, so the claimant counts on its flag. A flag of nothing costs a mob eight bytes.
func TestAMobsFlagsDoNotCrowdOutThatOfAClaimWithTheLead(t *testing.T) {
	rules := roster.DefaultRules()
	rules.ClaimBytes, rules.BurstSeconds = 30_000, 1
	r, claimant := newRigUnder(t, rules), new(caller)
	claim := r.claim(1)
	r.Desk().Notify(claimant, claim.Notice())
	r.pass(rules.Wait())
	for i := range 1000 {
		r.Desk().Flag(new(caller), wire.Flag{byte(i), byte(i >> 8)})
	}
	r.Desk().Submit(claimant, claim, false)
	r.pass(100 * ms)
	flagged := func(m *wire.Notices) bool { return slices.Contains(m.Flags, wire.FlagOf(claim)) }
	r.expect(slices.ContainsFunc(sentTo[*wire.Notices](r, 1<<1), flagged), "the peers are not told")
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

// backlog fills the intake with more claims than the next few Ticks will open.
func (r *rig) backlog() {
	for seat := 1; seat <= 4; seat++ {
		for i := range 2 {
			r.bundle(seat, r.claims(1000*seat+i*cert.MaxBundle, cert.MaxBundle)...)
		}
	}
}

func TestUpdatesPassTheClaimsThatWaitToBeOpened(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.decide(claim)
	r.backlog()
	update, later := r.update(claim), r.claim(2)
	r.bundle(1, later)
	r.bundle(1, update)
	r.expect(r.slots.Standing(update).Brought && !r.slots.Standing(later).Brought, "they should have changed places")
	r.pass(100 * ms)
	r.expect(r.votedFor(later), "the claim was never opened")
}

func TestABundleThatWaitsToBeOpenedIsNeitherFetchedNorBackedUp(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.Desk().Submit(new(caller), claim, false)
	r.backlog()
	r.batch(1<<2, nil, voteOn(r.bundle(1, claim)))
	for range 2 {
		r.clock += 100 * ms
		r.Tick()
	}
	r.expect(r.Stats().Desk.Bundled[desk.AsBackup] == 0, "the backup has stepped in")
	r.expect(len(sentTo[*wire.WantBundle](r, 1<<2)) == 0, "it asks for what it has")
}

func TestALiarCanLeaveAnOperatorWithOnlySoManyPrivateClaims(t *testing.T) {
	rules := roster.DefaultRules()
	rules.ClaimBytes, rules.BurstSeconds = 400_000, 10
	r := newRigUnder(t, rules)
	for i := range 16 {
		r.bundle(9, r.claims(i*cert.MaxBundle, cert.MaxBundle)...)
		r.pass(20 * ms)
	}
	r.pass(4 * time.Second)
	stats := r.Stats()
	r.expect(stats.InMemory <= lanes.MaxUnseconded(rules)+cert.MaxBundle, "it has voted in %d slots", stats.InMemory)
}

func TestClaimsThatHaveJustRipenedAreNotLonely(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	r.bundle(1, r.claims(0, 200)...)
	r.bundle(1, r.claims(200, 200)...)
	r.pass(r.world.Rules().Notice() + 200*ms)
	r.bundle(1, r.claim(500))
	r.expect(r.Stats().Slots.Bundles[lanes.Full] == 0, "it has shut an honest lane")
}

func TestAnHonestRecordIsNotRepairedBehindALiarsJunk(t *testing.T) {
	r := newRig(t)
	claim := r.claim(0)
	r.bundle(9, append(r.claims(1, cert.MaxBundle-1), claim)...)
	r.bundle(1, claim)
	r.pass(2200 * ms)
	r.expect(r.bundled(claim), "it waits for the liar's share of repairs")
}

// Liars can complete a proof for this seat alone. Only the certificate shows that the client has no more need of it.
func TestABackupStaysOutOnlyOnceItHasTheCertificate(t *testing.T) {
	r := newRig(t)
	proven, certified := r.claim(1), r.claim(2)
	r.Desk().Submit(new(caller), proven, false)
	r.Desk().Submit(new(caller), certified, false)
	r.batch(nine, nil, voteOn(r.bundle(1, proven, certified)))
	r.say(nine, cert.Endorsement, 0, certified)
	r.pass(time.Second)
	r.expect(r.bundled(proven), "it has left a record to a bundle that others may never take")
	r.expect(!r.bundled(certified), "it has bundled a record that is decided")
}

func TestASeatPledgesAClaimThatIsOverdue(t *testing.T) {
	r, c := newRigUnder(t, roster.DefaultRules()), new(caller)
	late, proven, certified := r.claim(1), r.claim(2), r.claim(3)
	claims := []*record.Record{late, proven, certified}
	for _, claim := range claims {
		r.Desk().Notify(c, claim.Notice())
	}
	r.pass(r.world.Rules().Wait())
	for _, claim := range claims {
		r.Desk().Submit(c, claim, false)
	}
	r.batch(nine, nil, voteOn(r.bundle(1, proven, certified)))
	r.say(nine, cert.Endorsement, 0, certified)
	r.pass(800 * ms)
	var pledged []*record.Record
	for _, m := range sentTo[*wire.Pledges](r, 1<<1) {
		pledged = append(pledged, m.Claims...)
	}
	r.expect(slices.Equal(pledged, []*record.Record{late, proven}), "it has pledged %d claims", len(pledged))
}

func TestASeatDoesNotPledgeAClaimInARace(t *testing.T) {
	r, c := newRigUnder(t, roster.DefaultRules()), new(caller)
	claim, rival := r.claim(1), r.rival(1, 1)
	r.Desk().Notify(c, claim.Notice())
	r.notice(1, rival)
	r.pass(r.world.Rules().Wait())
	r.bundle(1, rival)
	r.Desk().Submit(c, claim, false)
	r.pass(800 * ms)
	r.expect(r.votedFor(rival), "it did not vote for the rival")
	r.expect(len(sentTo[*wire.Pledges](r, 1<<1)) == 0, "it has pledged a claim that no thief threatens")
}

// No bundle has opened the slot and the flag is forgotten, so only the pledge shows that the name is out.
func TestAPledgeAloneMakesALaterClaimJunior(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	claim, theft, rules := r.claim(1), r.rival(1, 1), r.world.Rules()
	r.notice(1, claim)
	r.pass(rules.Wait())
	r.hear(1, &wire.Pledges{Claims: []*record.Record{claim}})
	r.pass(2 * rules.Notice())
	r.notice(9, theft)
	r.pass(rules.Wait())
	r.bundle(9, theft)
	r.pass(rules.Notice())
	r.expect(!r.holds(theft), "the name has gone to the thief")
}

// A thief that waits until the flag is forgotten gains nothing by that.
func TestAPledgeKeepsAThiefWaiting(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	claim, prompt, patient, rules := r.claim(1), r.rival(1, 1), r.rival(1, 2), r.world.Rules()
	r.notice(1, claim)
	r.pass(rules.Wait())
	r.notice(9, prompt)
	r.hear(1, &wire.Pledges{Claims: []*record.Record{claim}})
	r.bundle(9, prompt)
	r.pass(2 * rules.Notice())
	r.notice(9, patient)
	r.pass(rules.Wait())
	r.bundle(9, patient)
	r.pass(2 * rules.Notice())
	r.expect(!r.holds(prompt) && !r.holds(patient), "the name has gone to the thief")
	r.bundle(9, r.rival(1, 3))
	r.pass(rules.Notice())
	r.expect(r.holds(prompt), "a pledge of a claim that never comes has frozen the name")
}

func TestAThiefGainsNothingByWaitingUntilTheFlagIsForgotten(t *testing.T) {
	r, _, _ := lateTheft(t)
	r.pass(3 * r.world.Rules().Notice())
	patient := r.rival(1, 2)
	r.notice(9, patient)
	r.pass(r.world.Rules().Wait())
	r.bundle(9, patient)
	r.pass(2 * r.world.Rules().Notice())
	r.expect(!r.holds(patient), "it takes the thief for an equal")
}

// With the operator's own, the liars' votes are five.
func TestTheLiarsOwnVotesDoNotLiftTheBoundOnPrivateClaims(t *testing.T) {
	rules := roster.DefaultRules()
	rules.NoticeMS, rules.ClaimBytes, rules.BurstSeconds = 0, 400_000, 10
	r := newRigUnder(t, rules)
	for i := range 16 {
		r.batch(liars, nil, voteOn(r.bundle(9, r.claims(i*cert.MaxBundle, cert.MaxBundle)...)))
		r.pass(120 * ms)
	}
	stats := r.Stats()
	r.expect(stats.InMemory <= 2*lanes.MaxUnseconded(rules)+cert.MaxBundle, "it has voted in %d slots", stats.InMemory)
}

// mob returns so many addresses.
func mob(count int) (callers []*caller) {
	for range count {
		callers = append(callers, new(caller))
	}
	return callers
}

// modestNotices lets a mob act every 20 ms, while a new client gives one notice every 200 ms. It returns how many of those were refused.
func (r *rig) modestNotices(count int, act func()) (refused int) {
	for range count {
		modest := new(caller)
		for step := range 10 {
			act()
			if step == 0 {
				r.Desk().Notify(modest, record.Digest{2})
			}
			r.pass(20 * ms)
		}
		refused += modest.refused[wire.Overloaded]
	}
	return refused
}

// heralds ends an overload, and returns what a mob does to keep the throttle shut: it gives notices of nothing.
func heralds(t *testing.T, addresses int) (r *rig, act func()) {
	r, _, _ = stall(t)
	r.deaf = false
	for _, pulse := range r.pulses {
		pulse.Answered = 2
	}
	for r.Stats().Outbox.Queued > 0 {
		r.pass(20 * ms)
	}
	callers := mob(addresses)
	return r, func() {
		for _, c := range callers {
			for range 8 {
				r.Desk().Notify(c, record.Digest{1})
			}
		}
	}
}

func TestNoticesOfNothingDoNotKeepTheThrottleShut(t *testing.T) {
	r, act := heralds(t, 64)
	r.modestNotices(35, act)
	r.expect(r.modestNotices(10, act) == 0, "a mob that claims nothing keeps claimants out")
}

func TestAModestNoticePassesAMobsWhileTheThrottleIsShut(t *testing.T) {
	r, act := heralds(t, 6)
	r.modestNotices(3, act)
	r.expect(r.modestNotices(10, act) == 0, "it has waited behind many notices of each address")
}

func TestClaimsWithoutNoticesLeaveRoomForOthersNotices(t *testing.T) {
	rules := roster.DefaultRules()
	rules.ClaimBytes, rules.BurstSeconds = 30_000, 1
	r, next := newRigUnder(t, rules), 0
	act := func() {
		c := new(caller)
		for range 12 {
			next++
			r.Desk().Submit(c, forge(claimOf(next), 0), true)
		}
	}
	r.expect(r.modestNotices(6, act) == 0, "their flags and notices have taken the whole budget")
}

// The liars answer every bundle, so the claim's seat does not slow down for an operator that is behind.
func TestAThiefDoesNotOvertakeAClaimThatWaitsToBeOpened(t *testing.T) {
	rules := roster.DefaultRules()
	rules.NoticeMS = 400
	r := newRigUnder(t, rules)
	claim, theft := r.claim(0), r.rival(0, 1)
	r.notice(1, claim)
	r.pass(rules.Wait())
	r.Press(true)
	for seat := 1; seat <= 5; seat++ {
		for i := range 6 {
			r.batch(0b1_1111_1110, nil, voteOn(r.bundle(seat, r.claims(10_000*seat+i*cert.MaxBundle, cert.MaxBundle)...)))
		}
	}
	r.bundle(1, claim)
	r.hear(1, &wire.Pledges{Claims: []*record.Record{claim}})
	r.notice(9, theft)
	r.bundle(9, theft)
	r.pass(4 * time.Second)
	r.expect(r.votedFor(claim) && !r.votedFor(theft), "it has voted for the thief")
}

// A peer has passed the mob's notices on, so the seat cannot refuse those, and its queue never empties.
func TestOneLargeClaimDoesNotMakeASeatRefuseEveryonesNotices(t *testing.T) {
	rules := roster.DefaultRules()
	rules.ClaimBytes, rules.BurstSeconds = 50_000, 1
	r := newRigUnder(t, rules)
	callers, claims, large := mob(8), r.claims(0, 1500), claimOf(2000)
	for _, claim := range claims {
		r.notice(9, claim)
	}
	r.pass(rules.Wait())
	act := func() {
		for range 5 {
			r.Desk().Submit(callers[len(claims)%len(callers)], claims[0], true)
			claims = claims[1:]
		}
	}
	large.Data = make([]byte, 4000)
	r.Desk().Submit(new(caller), must(large.Sign(r.cfg.Verifier.ID(), nil, owner)), true)
	r.expect(r.modestNotices(20, act) == 0, "it takes a claim that needs fifty turns for a modest one")
}

func TestACongestedSeatRepairsOnlyAFewSlotsAtATime(t *testing.T) {
	r := newRig(t)
	r.congest()
	r.bundle(9, r.claims(1, 200)...)
	r.pass(2500 * ms)
	stalls := r.Stats().Slots.Stalls
	r.expect(stalls > 1 && stalls <= 30, "it has repaired %d slots in half a second", stalls)
}

// Stuck slots are what keeps the operator behind, so they must not have to wait for that to end.
func TestSlotsThatHaveLongBeenStuckAreBundledAgainSooner(t *testing.T) {
	r := newRig(t)
	claims := r.claims(0, 6*cert.MaxBundle)
	for some := range slices.Chunk(claims, cert.MaxBundle) {
		r.batch(liars, nil, voteOn(r.bundle(9, some...)))
	}
	r.pass(30 * time.Second)
	r.expect(r.bundled(claims[len(claims)-1]), "it has not come to the last of them")
}

// Liars pose as far ahead in every slot, while an honest operator is late for all of them.
func TestAnOperatorWithManySlotsOverdueNeitherConcedesNorAsksForRivals(t *testing.T) {
	r := newRig(t)
	bundles := []*cert.Bundle{r.bundle(1, r.claims(0, 200)...), r.bundle(2, r.claims(200, 200)...)}
	for _, b := range bundles {
		r.batch(0b1111_1110, nil, voteOn(b))
	}
	r.pass(1200 * ms)
	for _, b := range bundles {
		ahead := voteOn(b)
		ahead.Round = 1000
		r.batch(liars, nil, ahead)
	}
	r.pass(10 * time.Second)
	stats := r.Stats()
	r.expect(stats.Waiting[slots.ForRace] == 0 && stats.Slots.Fetches[slots.ForRival] == 0, "it has added to the load: %+v", stats.Slots)
	r.pass(20 * time.Second)
	r.expect(r.Stats().Waiting[slots.ForRace] == 400, "liars can keep it from conceding for good")
}

// A slot can be stepped after its timer is due, and before that has run. The timer then finds nothing to do, and must set the next.
func TestAClaimRipensAlthoughItsSlotWasSteppedJustBeforeItsTimer(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	first, second, wait := r.claim(1), r.rival(1, 1), r.world.Rules().Wait()
	r.notice(1, first)
	r.pass(100 * ms)
	r.notice(2, second)
	r.pass(wait - 160*ms)
	r.bundle(1, first)
	r.bundle(2, second)
	r.clock += 80 * ms // the first is ripe, and no tick has come
	r.Receive(3, &wire.Dossier{Slot: first.Slot()})
	r.pass(200 * ms)
	r.expect(r.holds(first) && r.holds(second), "the second claim's timer was lost")
}
