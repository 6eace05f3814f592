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

// These test what one operator does about a change of roster.

// changeRoster gives a seat to a new key, and tells the node.
func (r *rig) changeRoster(seat int) {
	key := record.KeyFromSeed([32]byte{3})
	newcomer := roster.Operator{Key: key.Public(), OfflineKey: record.KeyFromSeed([32]byte{4}).Public(), Addrs: []string{""}}
	r.enact(must(r.cfg.Verifier.Roster().Replace(seat, newcomer)))
}

// enact certifies the next roster, and tells the node.
func (r *rig) enact(next record.Content) {
	v := r.cfg.Verifier
	var offline []record.PrivateKey
	for seat := range byte(thirteen) {
		offline = append(offline, record.KeyFromSeed([32]byte{2, seat}))
	}
	change := must(next.Sign(v.ID(), v.Roster().Record, offline...))
	r.hear(1, &wire.Rosters{Changes: []*cert.Certified{{Record: change, Certificate: r.certify(change.Slot(), change.Digest())}}})
}

func TestNewRulesTakeEffectWithoutARestart(t *testing.T) {
	r, rules := newRig(t), tight
	before, after := r.claim(1), r.claim(2)
	r.bundle(1, r.claims(100, 100)...)
	r.bundle(1, before)
	r.pass(100 * ms)
	r.expect(r.votedFor(before), "under the first rules a claim needs no notice, and a seat has room for it")

	rules.NoticeMS = 1000
	r.enact(must(r.cfg.Verifier.Roster().Amend(rules)))
	r.bundle(2, after)
	r.pass(900 * ms)
	r.expect(!r.votedFor(after), "the claim has not waited for the new notice")
	r.pass(200 * ms)
	r.expect(r.votedFor(after), "the claim has waited for longer than that")
	r.bundle(3, r.claims(200, 100)...)
	r.bundle(3, r.claim(3))
	r.expect(r.Stats().Slots.Bundles[lanes.OverBudget] == 1, "the seat is not held to the new budget")
}

func TestVotesAreSaidAgainUnderANewRoster(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.bundle(1, claim)
	r.pass(20 * ms)
	r.changeRoster(9)
	r.pass(40 * ms)
	r.expect(len(r.said(cert.Vote, claim)) == 2, "its vote can stand in no quorum of the new roster")
}

func TestANewcomerIsNotBarredForItsSeatsLastHolder(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	r.batch(1<<9, nil, voteOn(r.bundle(9, forge(claimOf(1), 0))))
	r.changeRoster(9)
	r.pass(2 * r.world.Rules().Notice())
	r.expect(r.Stats().Slots.Checked == 1 && r.Stats().Barred == 0, "the lanes of %b are shut", r.Stats().Barred)
}

func TestANewcomerIsNotBarredForAForgeryThatWasBeingChecked(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.bundle(9, forge(claimOf(1), 0))
	r.idle(20 * ms)
	r.bundle(1, claim)
	r.say(nine, cert.Endorsement, 0, claim)
	r.changeRoster(9)
	r.pass(20 * ms)
	r.expect(r.Stats().Barred == 0, "the lanes of %b are shut", r.Stats().Barred)
}

// The simulator's attacks by an ousted liar show the same for names.
func TestAnOustedLiarDoesNotHelpDragACheckpointIntoAFarRound(t *testing.T) {
	r := newRig(t)
	r.decide(r.claim(1))
	r.pass(time.Second)
	farAhead := []cert.Entry{{Kind: cert.Vote, Round: 20, Slot: firstCheckpoint}}
	followed := func() bool {
		r.pass(time.Minute) // It says nothing in so late a round until a long timer has run out.
		return slices.ContainsFunc(r.checkpointEntries(), func(e cert.Entry) bool { return e.Round >= farAhead[0].Round })
	}
	r.batch(1<<9, farAhead)
	r.changeRoster(9)
	r.batch(1<<1|1<<10|1<<11|1<<12, farAhead)
	r.expect(!followed(), "it has followed four operators and one that has left")
	r.batch(1<<2, farAhead)
	r.expect(followed(), "it has not followed five")
}

func TestARosterIsClosedOnlyOnceNineHaveSettledIt(t *testing.T) {
	r := newRig(t)
	r.changeRoster(9)
	for seat := 1; seat < thirteen.Quorum(); seat++ {
		r.pass(300 * ms)
		r.expect(r.Stats().OpenRoster == 1, "it closed the roster when %d had settled it", seat)
		r.pulses[seat].Roster, r.pulses[seat].Unsettled = 2, 2
	}
	r.pass(300 * ms)
	r.expect(r.Stats().OpenRoster == 2, "it has not closed the roster")
}

func TestAnOperatorThatOnlyHearsOfARescueStopsAndTrustsNothingOlder(t *testing.T) {
	r := newRig(t)
	v := r.cfg.Verifier
	next, rescue := must(v.Roster().Rescue(v.Roster().Operators)).Record, &cert.Rescue{Restarts: make([]cert.Restart, 1)}
	for seat := range byte(thirteen.Quorum()) {
		signature := record.KeyFromSeed([32]byte{2, seat}).Sign(rescue.Message(v.ID(), next))
		rescue.Shares = append(rescue.Shares, record.Share{Key: int(seat), Signature: signature})
	}
	r.bundle(1, r.claim(1))
	r.pass(20 * ms)
	r.hear(1, &wire.Rosters{Changes: []*cert.Certified{{Record: next, Rescue: rescue}}})
	r.pass(300 * ms)
	r.expect(!r.live() && r.Stats().InMemory == 0, "it carries on with what it knew before")
	r.expect(r.Statement(&cert.Question{}) == nil, "it vouches for a ledger that may have been given up")
	r.expect(r.Stats().OpenRoster == 2, "it would still honour a quorum from before")
}

func TestAChangeOfRosterIsPassedOnUntilEveryPeerHasIt(t *testing.T) {
	r := newRig(t)
	told := func() int { return len(sentTo[*wire.Rosters](r, 1<<12)) }
	r.changeRoster(9)
	r.Tick()
	r.expect(told() == 1, "it did not pass the change on")
	r.pass(20 * ms)
	r.expect(told() == 2, "it did not answer a pulse under the old roster")
	r.Connected(12, wire.Votes)
	r.expect(told() == 3, "it did not begin a new link with the change")
}

// Any of them may be the only one that holds a batch which the disk has lost.
func TestAStartGivesTheLastPeersASecond(t *testing.T) {
	r := newRig(t)
	r.pulses[12] = nil
	r.Node = must(Open(r.cfg, r))
	r.pass(800 * ms)
	r.expect(!r.live(), "it did not wait")
	r.pass(600 * ms)
	r.expect(r.live(), "it still waits")
}

// A peer that restarts needs its newest header, to tell whether its disk is current.
func TestAnIdleOperatorStoresItsPeersHeaders(t *testing.T) {
	r := newRig(t)
	r.batch(1<<5, nil)
	r.pass(time.Second)
	r.restart()
	r.expect(r.members.Newest(5) != nil, "it has forgotten the header")
}

func TestEvidenceIsPassedOn(t *testing.T) {
	r := newRig(t)
	r.convict(1 << 9)
	r.expect(len(sentTo[*wire.Evidence](r, 1<<1)) == 1, "it has kept the evidence to itself")
}
