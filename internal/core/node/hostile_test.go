package node

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// These are attacks on one operator. Most once worked: see journal/bugs.md and journal/simulator.md.

func TestABadSignatureShutsOnlyItsOwnLane(t *testing.T) {
	r := newRig(t)
	refused, taken := r.claim(2), r.claim(3)
	r.bundle(9, forge(claimOf(1), 0))
	r.pass(20 * ms)
	r.bundle(9, refused)
	r.bundle(1, taken)
	r.pass(40 * ms)
	r.expect(r.Stats().Barred == 1<<9 && !r.votedFor(refused) && r.votedFor(taken), "the lanes of %b are shut", r.Stats().Barred)
}

// A liar overspends at this operator alone, so that it cannot read what the others say on the liar's next bundle.
func TestABundleThatFiveHaveRunOnIsTakenWhateverTheBudget(t *testing.T) {
	r := newRigUnder(t, tight)
	claim := r.claim(0)
	r.bundle(9, r.claims(1, 100)...)
	b := r.bundle(9, claim)
	r.batch(liars, nil, voteOn(b))
	r.hear(10, &wire.Bundle{Bundle: b})
	r.pass(40 * ms)
	r.expect(!r.votedFor(claim), "four runs were enough")
	r.batch(1<<1, nil, voteOn(b))
	r.hear(1, &wire.Bundle{Bundle: b})
	r.pass(40 * ms)
	r.expect(r.votedFor(claim), "five runs were not enough")
}

func TestALiarCannotSpendAnHonestSeatsBudgetByReplayingItsBundles(t *testing.T) {
	r := newRigUnder(t, tight)
	content := claimOf(1)
	content.Data = make([]byte, 4000)
	old, fresh := must(content.Sign(r.cfg.Verifier.ID(), nil, owner)), r.claim(2)
	r.decide(old)
	b := r.pack(2, old)
	for range 10 {
		r.batch(1<<9, nil, voteOn(b))
		r.hear(9, &wire.Bundle{Bundle: b})
	}
	r.settle(old)
	for range 10 {
		r.batch(1<<9, nil, voteOn(b))
		r.hear(9, &wire.Bundle{Bundle: b})
	}
	r.bundle(2, fresh)
	r.pass(40 * ms)
	r.expect(r.votedFor(fresh), "the honest seat's next bundle was dropped")
}

// Each costs the operator a look at the ledger for every record, and a root to remember.
func TestASeatPaysForItsOwnBundlesOfSettledSlots(t *testing.T) {
	r := newRigUnder(t, tight)
	claim := r.claim(1)
	r.decide(claim)
	r.settle(claim)
	for variant := range 200 {
		r.bundle(9, forge(claimOf(1), variant))
	}
	r.expect(r.Stats().Slots.Bundles[lanes.OverBudget] > 100, "they were free: %v", r.Stats().Slots.Bundles)
}

// One liar once froze any name, and filled the memory, with votes that were never counted and the bodies that they named.
func TestOneLiarCannotStuffASlot(t *testing.T) {
	r := newRigUnder(t, roster.DefaultRules())
	claim := r.claim(1)
	r.hear(1, &wire.Notices{Notices: []wire.ShortNotice{wire.Shorten(claim.Notice())}})
	r.bundle(9, r.rival(1, 0))
	for variant := 1; variant < 300; variant++ {
		rival := r.rival(1, variant)
		r.say(1<<9, cert.Vote, 1000, rival)
		r.hear(9, &wire.Dossier{Slot: claim.Slot(), Records: []*record.Record{rival}})
		r.batch(1<<9, nil, voteOn(r.bundle(9, rival)))
	}
	r.pass(r.world.Rules().Notice() + 100*ms)
	r.expect(r.Stats().Slots.Checked <= 4, "it kept and checked %d records of one seat", r.Stats().Slots.Checked)

	r.bundle(1, claim)
	r.say(nine.Without(9), cert.Endorsement, 0, claim)
	r.say(1<<10, cert.Endorsement, 0, claim)
	r.expect(r.slots.Winner(claim.Slot()) == claim, "the honest seat's record found no place")
}

func TestALiarsQueueOfChecksHoldsUpNobodyElse(t *testing.T) {
	r := newRig(t)
	claim := r.claim(0)
	for i := range 4 {
		r.bundle(9, r.claims(1+i*cert.MaxBundle, cert.MaxBundle)...)
	}
	r.bundle(1, claim)
	r.Tick()
	r.work[0]()()
	r.expect(r.slots.Standing(claim).Vote == claim, "the first job of checks was all the liar's")
}

func TestEntriesAndDossiersOpenNoSlot(t *testing.T) {
	r := newRig(t)
	for version := range uint64(50) {
		id := record.Slot{Name: world.RosterName, Version: version}
		r.hear(9, &wire.Dossier{Slot: id})
		r.batch(liars, []cert.Entry{{Slot: id, Digest: record.Digest{1}}})
	}
	r.expect(r.Stats().InMemory == 0, "%d slots are open", r.Stats().InMemory)
}

func TestRumoursAreForgotten(t *testing.T) {
	r := newRig(t)
	r.batch(liars, nil, voteOn(r.bundle(9, r.update(r.claim(1)))))
	r.expect(r.Stats().InMemory == 1, "the bundle opened no slot")
	r.pass(5 * time.Second)
	stats := r.Stats()
	r.expect(stats.InMemory == 0 && stats.Held[9] == 0, "%d slots and %d bytes are left", stats.InMemory, stats.Held[9])
}

func TestWhatAPeerCanDrawByAskingIsBounded(t *testing.T) {
	r := newRig(t)
	b := r.bundle(1, r.claims(0, cert.MaxBundle)...)
	for range 1000 {
		r.hear(9, &wire.WantBundle{Root: b.Root()})
	}
	r.hear(2, &wire.WantBundle{Root: b.Root()})
	drawn := len(sentTo[*wire.Bundle](r, liars))
	r.expect(drawn < 200 && len(sentTo[*wire.Bundle](r, 1<<2)) == 1, "the liar drew %d copies, or the other peer none", drawn)
}

func TestALiarsNoticesAreBounded(t *testing.T) {
	r := newRigUnder(t, tight)
	for i := range 1000 {
		r.hear(9, &wire.Notices{Notices: []wire.ShortNotice{{byte(i), byte(i >> 8)}}})
	}
	before := r.Stats().Notices
	r.hear(1, &wire.Notices{Notices: []wire.ShortNotice{{15: 1}}})
	burst := int(lanes.NoticeRate(tight).Burst)
	r.expect(before <= 2*burst+2 && r.Stats().Notices == before+1, "it keeps %d of the liar's, or not the other peer's", before)
}

func TestALiarCannotGrowAnIdleOperatorsLog(t *testing.T) {
	r := newRig(t)
	for incarnation := range uint64(3 * signer.TrimEvery) {
		r.last[9].Incarnations = make([]uint64, thirteen)
		r.last[9].Incarnations[9] = incarnation
		r.batch(1<<9, nil)
		r.pass(20 * ms)
	}
	signed, kept := r.batches, len(r.signer.Issued(0))
	r.expect(signed >= 2*signer.TrimEvery && kept <= signer.TrimEvery, "it keeps %d of the %d batches that it signed", kept, signed)
}

// The operator went back to an old disk unnoticed, and used a number again. It is now restored from a backup of the first
// past, which goes further than the second.
func TestADiskFromAnotherPastIsLostMemory(t *testing.T) {
	r := newRig(t)
	for i := range 3 {
		r.bundle(1, r.claim(i))
		r.pass(40 * ms)
	}
	second := r.last[0]
	second.Number = r.members.Newest(0).Number - 1
	r.pulses[1].Headers = []*cert.Header{cert.NewBatch(r.cfg.Verifier.ID(), r.keys[0], second, nil).Header}
	r.Node = must(Open(r.cfg, r))
	r.pass(400 * ms)
	r.expect(r.members.State() == wire.Recovering, "it is %v", r.members.State())
}

// A liar hides a two-faced batch among many honest ones, and it comes late, so that no pulse has it as the newest. Each peer
// must still be told enough to notice, and be shown the header once it tells of the other.
func TestOneTwoFacedBatchIsEnoughToConvict(t *testing.T) {
	r := newRig(t)
	sign := func(number uint64, entries ...cert.Entry) *cert.Batch {
		header := r.last[9]
		header.Number = number
		return cert.NewBatch(r.cfg.Verifier.ID(), r.keys[9], header, entries)
	}
	sighting := func(b *cert.Batch) wire.Sighting {
		mark := record.Sum(b.Header.Message(r.cfg.Verifier.ID()))
		return wire.Sighting{Seat: 9, Number: b.Header.Number, Mark: [16]byte(mark[:])}
	}
	ours, theirs := sign(1), sign(1, cert.Entry{})
	for range 2 * wire.MaxSightings {
		r.batch(1<<10, nil) // an accomplice's flood takes only its own places
	}
	for number := range uint64(100) {
		r.hear(9, &wire.Batch{Batch: sign(2 + number)})
	}
	r.hear(9, &wire.Batch{Batch: ours})
	r.pass(pulseEvery)
	for seat := range r.world.Peers().Seats() {
		told := r.pulsed[seat].Sightings
		r.expect(slices.Contains(told, sighting(ours)) && len(told) == 101+wire.MaxSightings, "peer %d was not told, or of %d", seat, len(told))
	}

	r.hear(1, &wire.Pulse{Live: true, Roster: 1, Sightings: []wire.Sighting{sighting(theirs)}})
	r.hear(2, &wire.Pulse{Live: true, Roster: 1, Sightings: []wire.Sighting{sighting(ours)}})
	r.pass(pulseEvery)
	shown := func(seat int) bool { return slices.Contains(r.pulsed[seat].Headers, ours.Header) }
	r.expect(shown(1) && !shown(2), "the header must go to the peer that saw another, and only to that one")
	r.pass(pulseEvery)
	r.expect(!shown(1) && len(r.pulsed[1].Sightings) == 0, "it repeats itself")

	r.hear(1, &wire.Pulse{Live: true, Roster: 1, Headers: []*cert.Header{theirs.Header}})
	r.expect(r.members.Convicted() == 1<<9, "%b are convicted", r.members.Convicted())
}
