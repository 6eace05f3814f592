package node

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/core/slots"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// These test package slots: how bundles and runs are heard, said, stored and repaired.

func TestAVoteIsRepeatedOnEachNewSpelling(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	private := r.bundle(9, claim, r.claim(2))
	r.pass(20 * ms)
	public := r.bundle(1, claim)
	r.bundle(9, claim, r.claim(3)) // one spelling is all that a seat may give
	r.pass(40 * ms)
	roots := r.said(cert.Vote, claim)
	r.expect(slices.Equal(roots, []record.Digest{private.Root(), public.Root()}), "it voted on %x", roots)
}

func TestOnlyASlotsOwnRulesSetABit(t *testing.T) {
	r := newRig(t)
	r.bundle(1, r.claim(1))
	r.pass(20 * ms)
	good, rival, early := r.claim(2), r.rival(1, 0), r.update(r.claim(3))
	r.bundle(2, rival, good, early)
	r.pass(40 * ms)
	r.expect(r.votedFor(good) && !r.votedFor(rival) && !r.votedFor(early), "it should have voted for one record of the three")
}

func TestARunWithAWrongCountSaysNothing(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	run := voteOn(r.bundle(1, claim))
	run.Count++
	r.batch(nine, nil, run)
	run.Selected.Add(1)
	r.batch(liars, nil, run)
	r.pass(40 * ms)
	r.expect(len(r.said(cert.Endorsement, claim)) == 0, "it counted the runs")
}

func TestARunOnAMissingBundleWaitsAlone(t *testing.T) {
	r := newRig(t)
	held, late := r.claim(1), r.claim(2)
	missing := r.pack(9, late)
	r.batch(nine, nil, voteOn(missing), voteOn(r.bundle(1, held)))
	r.pass(40 * ms)
	r.expect(len(r.said(cert.Endorsement, held)) == 1, "the run held up the rest of its batch")
	r.expect(len(sentTo[*wire.WantBundle](r, nine)) == 0, "it did not give the bundle time to come by itself")
	r.pass(40 * ms)
	r.expect(len(sentTo[*wire.WantBundle](r, nine)) == 2, "it did not ask two voters")
	r.pass(220 * ms)
	r.expect(len(sentTo[*wire.WantBundle](r, nine)) == 9, "it did not ask each of the others")
	r.hear(2, &wire.Bundle{Bundle: missing})
	r.pass(40 * ms)
	r.expect(len(r.said(cert.Endorsement, late)) == 1, "it did not count the runs that waited")
}

func TestAVotersWaitingRunsAreBoundedByTheMemoryThatTheyPin(t *testing.T) {
	r, padding := newRig(t), make([]cert.Entry, cert.MaxEntries/4)
	for i := range byte(100) {
		r.batch(1<<9, padding, cert.Run{Bundle: record.Digest{1, i}, Count: 1, Selected: cert.Selection{1}})
	}
	r.batch(1<<1, nil, voteOn(r.pack(1, r.claim(1))))
	r.pass(100 * ms)
	waiting := len(sentTo[*wire.WantBundle](r, liars))
	r.expect(waiting*len(padding) <= 16*cert.MaxEntries, "it holds %d batches of %d entries for one voter", waiting, len(padding))
	r.expect(len(sentTo[*wire.WantBundle](r, 1<<1)) == 1, "another voter's run found no room")
}

func TestABatchSaysNoMoreThanAPeerWillRead(t *testing.T) {
	r := newRig(t)
	claims := r.claims(0, 6*cert.MaxBundle)
	for list := range slices.Chunk(claims, cert.MaxBundle) {
		for seat := 1; seat < int(thirteen); seat++ {
			r.bundle(seat, slices.Concat(list[seat:], list[:seat])...)
		}
	}
	r.pass(100 * ms)
	r.sent[1] = nil
	r.slots.Restate()
	r.pass(100 * ms)
	said := 0
	for _, b := range sentTo[*wire.Batch](r, 1<<1) {
		r.expect(b.Said() <= cert.MaxEntries, "a batch says %d entries", b.Said())
		said += b.Said()
	}
	r.expect(said == 12*len(claims), "%d entries were said", said)
}

func TestARestartRemembersAVoteInARun(t *testing.T) {
	r := newRig(t)
	claim, rival := r.claim(1), r.rival(1, 0)
	r.bundle(9, claim)
	r.pass(20 * ms)
	r.restart()
	r.bundle(1, rival)
	r.pass(40 * ms)
	r.expect(!r.votedFor(rival), "it voted twice")
}

// The bundle is stored for the sake of one record. Another of it is voted for only later, and outlasts the first.
func TestABundleStaysInTheLogUntilAllItsSlotsAreSettled(t *testing.T) {
	for name, trimmedFirst := range map[string]bool{"it must be kept": false, "it must be stored again": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			first, before := r.claim(1), r.claim(2)
			update, rival := r.update(before), must(record.Content{Name: before.Name, Version: 2, Prev: before.Digest()}.Sign(r.cfg.Verifier.ID(), before, owner))
			r.bundle(9, first, update)
			r.decide(first)
			if trimmedFirst {
				r.settle(first)
			}
			r.decide(before)
			r.pass(40 * ms)
			r.expect(r.votedFor(update), "it has not voted for the update")
			if !trimmedFirst {
				r.settle(first)
			}
			r.settle(before)
			r.restart()
			r.bundle(2, rival)
			r.pass(40 * ms)
			r.expect(!r.votedFor(rival), "it voted twice")
		})
	}
}

func TestAProofThatCanFreeALockOutlastsARestart(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.bundle(1, claim)
	r.say(nine, cert.Vote, 1, claim)
	r.pass(40 * ms)
	r.restart()
	r.say(nine, cert.Vote, 9, claim)
	shown := slices.ContainsFunc(sentTo[*wire.Dossier](r, thirteen.All()), func(d *wire.Dossier) bool { return d.Quorum != nil })
	r.expect(shown, "it had no proof to show the coordinator")
}

func TestAClaimIsTakenOnTheWordOfFive(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	claim := forge(claimOf(1), 0) // a good one would not show whether it had been checked
	r.notice(1, claim)
	r.pass(r.world.Rules().Lead() + 20*ms) // so that it is no junior, and not yet ripe
	r.bundle(9, claim)
	for _, kind := range []cert.Kind{cert.Vote, cert.Endorsement, cert.Proposal} {
		for round := range uint32(3) {
			r.say(liars, kind, round, claim)
		}
	}
	r.pass(100 * ms)
	r.expect(!r.votedFor(claim), "it voted on the word of four")
	r.say(1<<1, cert.Vote, 0, claim)
	r.pass(20 * ms)
	r.expect(r.votedFor(claim), "it did not vote on the word of five")
}

func TestAClaimWithNoNoticeIsTakenOnTheWordOfFiveOnceItIsRipe(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	claim := forge(claimOf(1), 0) // a good one would not show whether it had been checked
	r.batch(liars.With(1), nil, voteOn(r.bundle(9, claim)))
	r.pass(r.world.Rules().Notice() - 100*ms)
	r.expect(!r.votedFor(claim), "the word of five has cut its wait short")
	r.pass(200 * ms)
	r.expect(r.votedFor(claim), "it did not vote on the word of five")
}

func TestAnUpdateIsTakenOnNobodysWord(t *testing.T) {
	r, c := newRig(t), new(caller)
	claim := r.claim(1)
	r.decide(claim)
	theft := forge(claim.Next(), 0)
	r.batch(thirteen.All(), nil, voteOn(r.bundle(9, theft)))
	r.Desk().Submit(c, theft, true)
	r.pass(time.Second)
	r.expect(!r.votedFor(theft) && c.refused[wire.BadSignature] == 1, "it voted for a forged update, or did not refuse it: %v", c.refused)
}

func TestAPeersClaimWaitsUnlessItsNoticeHadALead(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	senior, junior, sudden, rules := r.claim(1), r.claim(2), r.claim(3), r.world.Rules()
	r.hear(1, &wire.Notices{Flags: []wire.Flag{wire.FlagOf(junior)}})
	r.hear(9, &wire.Notices{Notices: []wire.ShortNotice{wire.Shorten(senior.Notice()), wire.Shorten(junior.Notice())}})
	began := r.clock
	r.pass(rules.Wait())
	r.bundle(9, senior, junior, sudden)
	r.pass(40 * ms)
	r.expect(r.votedFor(senior), "it did not vote for the claim whose notice had a lead")
	r.pass(began + rules.Notice() - 40*ms - r.clock)
	r.expect(!r.votedFor(junior), "it voted too soon for a claim whose name was out before its notice")
	r.pass(80 * ms)
	r.expect(r.votedFor(junior) && !r.votedFor(sudden), "it should have voted for the claim whose notice is old enough")
	r.pass(rules.Wait())
	r.expect(r.votedFor(sudden), "the last claim did not serve as its own notice")
}

func TestABundleIsAnsweredOnceItsRecordsAreChecked(t *testing.T) {
	r := newRig(t)
	r.hear(1, &wire.Bundle{Bundle: r.pack(1, r.claim(1)), Number: 7})
	r.idle(100 * ms)
	r.expect(r.pulse(1).Answered == 0, "it answered too soon")
	r.pass(20 * ms)
	r.expect(r.pulse(1).Answered == 7 && r.pulse(2).Answered == 0, "it did not answer that peer alone")
}

func TestAStalledSlotIsSaidAgainAndAdopted(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	private := r.bundle(9, claim, r.claim(2))
	r.pass(1900 * ms)
	r.expect(len(r.said(cert.Vote, claim)) == 1 && !r.bundled(claim), "it did not wait")
	r.pass(300 * ms)
	roots := r.said(cert.Vote, claim)
	r.expect(len(roots) > 1 && roots[1] == private.Root(), "it did not say its vote again")
	r.expect(r.bundled(claim), "it did not bundle the record")
	r.expect(r.askedFor(thirteen.All(), wire.Want{Slot: claim.Slot(), OnlyOutcome: true}) == 1, "it did not ask for the outcome")
}

func TestNothingIsRepairedWithoutAQuorum(t *testing.T) {
	r := newRig(t)
	r.bundle(9, r.claim(1))
	clear(r.pulses[8:])
	r.pass(10 * time.Second)
	r.expect(r.Stats().Slots.Stalls == 0, "it repaired the slot %d times", r.Stats().Slots.Stalls)
}

func TestTheCertificateOfARaceIsAskedForSoon(t *testing.T) {
	r := newRig(t)
	clear(r.pulses[2:6])
	r.pass(silentAfter + pulseEvery)
	for i := range 10 { // one draw could miss the silent by luck
		claim := r.claim(i)
		r.bundle(1, claim)
		r.bundle(2, r.rival(i, 0))
		r.pass(20 * ms)
		r.say(liars.With(1), cert.Endorsement, 0, claim)
		r.pass(340 * ms)
		want := wire.Want{Slot: claim.Slot(), OnlyOutcome: true}
		r.expect(r.askedFor(thirteen.All(), want) == 2 && r.askedFor(r.world.Present, want) == 2, "it did not ask two who are present, and no others")
	}
}

func TestASecondRecordIsAskedOfWhoeverHasLeftRoundZero(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.bundle(1, claim)
	r.say(1<<2, cert.Vote, 1, claim)
	r.pass(300 * ms)
	r.expect(r.askedFor(1<<2, wire.Want{Slot: claim.Slot()}) == 0, "it asked while most slots are still being decided")
	r.pass(160 * ms)
	r.expect(r.askedFor(1<<2, wire.Want{Slot: claim.Slot()}) == 1, "it did not ask")

	r.hear(2, &wire.Dossier{Slot: claim.Slot(), Records: []*record.Record{r.rival(1, 0)}})
	r.pass(20 * ms)
	r.hear(3, &wire.Want{Slot: claim.Slot()})
	replies := sentTo[*wire.Dossier](r, 1<<3)
	r.expect(len(replies) == 1 && len(replies[0].Records) == 2, "it does not pass both records on")
}

func TestTheBodyOfACredentialIsFetched(t *testing.T) {
	r := newRig(t)
	rival := r.rival(1, 0)
	r.bundle(1, r.claim(1))
	b := r.pack(2, rival)
	credential := cert.NewBatch(r.cfg.Verifier.ID(), r.keys[2], r.last[2], nil, voteOn(b)).Selected(0, b, 0)
	r.hear(3, &wire.Dossier{Slot: rival.Slot(), Credential: &credential})
	r.pass(100 * ms)
	r.expect(r.askedFor(1<<2, wire.Want{Slot: rival.Slot(), Digest: rival.Digest()}) == 1, "it did not ask the voter")
}

func TestTheVersionBeforeIsAskedOfWhoeverBroughtTheNext(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	update := r.update(claim)
	r.bundle(1, update)
	r.pass(400 * ms)
	r.expect(r.askedFor(1<<1, wire.Want{Slot: claim.Slot(), OnlyOutcome: true}) == 1, "it did not ask")
	r.hear(1, &wire.Dossier{Slot: claim.Slot(), Records: []*record.Record{claim}, Quorum: r.certify(claim.Slot(), claim.Digest())})
	r.pass(40 * ms)
	r.expect(r.votedFor(update), "it did not go on to the update")
}

func TestAPeerThatWasCutOffIsSentWhatItMissed(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.pass(resendEvery)
	r.Desk().Submit(new(caller), claim, true)
	r.pass(20 * ms)
	r.sent[1] = nil
	r.Connected(1, wire.Votes)
	r.pass(40 * ms)
	r.expect(r.bundled(claim), "the bundle was not sent again")
	r.expect(r.votedFor(claim), "the vote was not sent again")
}

func TestARaceWhoseRoundsGoOnIsAdoptedToo(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.bundle(9, claim)
	r.pass(20 * ms)
	r.say(liars, cert.Vote, 1000, claim)
	for round := range uint32(5) { // four honest peers keep up with it
		r.batch(0b11110, []cert.Entry{{Round: agree.FirstCoordinated + round, Slot: claim.Slot()}})
		r.pass(time.Second)
	}
	r.expect(r.bundled(claim), "a peer that has not heard of the slot never will")
}

// On a starved machine a survey can take longer than the time between two, and leave the loop none for the peers.
func TestASlowSurveyIsFollowedByARest(t *testing.T) {
	r := newRig(t)
	surveyed := func() bool { return r.Stats().Waiting[slots.ForVotes] > 0 }
	r.clock += pulseEvery
	r.drag = 200 * ms
	r.Tick()
	r.bundle(1, r.claim(1))
	r.pulsed[1] = nil
	r.pass(600 * ms)
	r.expect(!surveyed(), "it did not rest")
	r.expect(r.pulsed[1] != nil, "it sent no pulse while it rested")
	r.pass(400 * ms)
	r.expect(surveyed(), "it still rests")
}
