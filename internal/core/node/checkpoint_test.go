package node

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// These test package checkpoint.

func TestLiarsCannotSteerWhomALaggardAsks(t *testing.T) {
	r := newRig(t)
	for _, pulse := range r.pulses {
		pulse.Checkpoint = 100
	}
	for i := range 100 {
		r.batch(1<<9, nil, voteOn(r.pack(9, r.claim(i)))) // so that the last peer asked for anything is always this one
		r.pass(40 * ms)
	}
	asked := r.askedFor(thirteen.All()&^liars, wire.Want{Slot: record.Slot{Name: cert.CheckpointName}})
	r.expect(asked > 0, "in four seconds it asked only liars for the checkpoint")
}

func TestACheckpointThatNobodyServesDoesNotHideAnOlderOne(t *testing.T) {
	r := newRig(t)
	r.hear(9, r.checkpoint(6))
	r.pass(world.CatchUpPatience)
	r.expect(len(sentTo[*wire.Checkpoint](r, nine)) > 0, "it did not show the certificate to its peers, who may be waiting for it")
	r.caughtUp(nil)
	r.hear(9, r.checkpoint(6))
	r.hear(1, r.checkpoint(5))
	r.expect(r.target == 5, "it is still fetching checkpoint %d", r.target)
}

var firstCheckpoint = record.Slot{Name: cert.CheckpointName, Version: 1}

// checkpointEntries returns what the node has said about the first checkpoint.
func (r *rig) checkpointEntries() (entries []cert.Entry) {
	for _, b := range sentTo[*wire.Batch](r, 1<<12) {
		entries = append(entries, b.Entries...)
	}
	return slices.DeleteFunc(entries, func(e cert.Entry) bool { return e.Slot != firstCheckpoint })
}

// propose has the first checkpoint's first coordinator propose to add some records, which it sorts.
func (r *rig) propose(winners ...*record.Record) (coordinator int, digest record.Digest) {
	slices.SortFunc(winners, func(a, b *record.Record) int { return a.Slot().Compare(b.Slot()) })
	draft := &wire.Draft{Checkpoint: must(r.cfg.Ledger.Prepare(winners)).Checkpoint}
	for _, winner := range winners {
		draft.Slots = append(draft.Slots, winner.Slot())
	}
	coordinator, digest = agree.Ranking(firstCheckpoint, thirteen)[0], draft.Checkpoint.Digest()
	r.hear(coordinator, &wire.Dossier{Slot: firstCheckpoint, Draft: draft})
	r.batch(1<<coordinator, []cert.Entry{{Kind: cert.Proposal, Round: agree.FirstCoordinated, Slot: firstCheckpoint, Digest: digest}})
	return coordinator, digest
}

// The simulator took a million seeds to find this.
func TestARestoredDraftOutlivesTheOperatorsNext(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.decide(claim)
	_, old := r.propose(claim)
	r.pass(200 * ms)
	r.restart()

	// It coordinates, and so drafts anew, before it has decided again the slot that the old draft lists.
	r.decide(r.claim(2))
	ranking := agree.Ranking(firstCheckpoint, thirteen)
	own := uint32(agree.FirstCoordinated + slices.Index(ranking[:], 0))
	r.batch(nine, []cert.Entry{{Round: own, Slot: firstCheckpoint}})
	r.pass(2 * time.Second)
	r.expect(slices.ContainsFunc(r.checkpointEntries(), func(e cert.Entry) bool { return e.Kind == cert.Proposal }), "it made no draft")

	r.decide(claim)
	r.hear(1, &wire.Dossier{Slot: firstCheckpoint, Quorum: r.certify(firstCheckpoint, old)})
	r.pass(100 * ms)
	r.expect(r.world.Settled(claim.Slot()), "it has lost the old draft")
}

func TestNobodyWaitsForADraftFromAnOperatorThatIsRecovering(t *testing.T) {
	r := newRig(t)
	r.pulses[agree.Ranking(firstCheckpoint, thirteen)[0]].Live = false
	r.decide(r.claim(1))
	r.pass(300 * ms)
	entries := r.checkpointEntries()
	r.expect(len(entries) == 1 && entries[0].Digest.IsZero(), "it has said %v, and should have passed", entries)
}

func TestAPassIsSaidAgain(t *testing.T) {
	r := newRig(t)
	r.decide(r.claim(1))
	r.pass(3 * time.Second)
	entries := r.checkpointEntries()
	r.expect(len(entries) > 1 && entries[0] == entries[1], "it has said %v", entries)
}

func TestTheSlotsThatADraftListsAreAskedFor(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	coordinator, _ := r.propose(claim)
	r.pass(400 * ms)
	r.expect(r.askedFor(1<<coordinator, wire.Want{Slot: claim.Slot(), OnlyOutcome: true}) == 1, "it did not ask")
}

func TestManyListedSlotsAreGivenTimeToCome(t *testing.T) {
	r := newRig(t)
	claims := r.claims(0, 1000)
	coordinator, _ := r.propose(claims...)
	asked := func() int { return r.askedFor(1<<coordinator, wire.Want{Slot: claims[0].Slot(), OnlyOutcome: true}) }
	r.pass(5 * time.Second)
	r.expect(asked() == 1, "it has asked %d times for a certificate that may still be on its way", asked())
	r.pass(3 * time.Second)
	r.expect(asked() == 2, "it has asked %d times, and should have tried again once", asked())
}

// Each slot takes the loop a microsecond to look up and another to forget, and a draft may list 65,536.
func TestALongListIsSpreadOverTurns(t *testing.T) {
	r := newRig(t)
	claims := r.claims(0, 10*cert.MaxBundle)
	for i, some := range slices.Collect(slices.Chunk(claims, cert.MaxBundle)) {
		endorsements := voteOn(r.bundle(1+i, some...))
		endorsements.Kind = cert.Endorsement
		r.batch(nine, nil, endorsements)
		r.pass(20 * ms)
	}
	_, digest := r.propose(claims...)
	r.finishWork()
	r.expect(!slices.ContainsFunc(r.checkpointEntries(), func(e cert.Entry) bool { return e.Digest == digest }), "it checked the draft at one go")
	r.pass(40 * ms)

	r.hear(1, &wire.Dossier{Slot: firstCheckpoint, Quorum: r.certify(firstCheckpoint, digest)})
	commit := r.work[len(r.work)-1]
	r.work = r.work[:len(r.work)-1]
	commit()()
	r.expect(r.checkpoints.Reached() == 1 && r.slots.Len() > 0, "it forgot all the slots at one go")
	r.expect(len(r.slots.Winners(len(claims))) == r.slots.Len(), "it would list slots that it has forgotten")
	r.pass(time.Second)
	r.expect(r.Stats().InMemory == 0 && r.Stats().Held == [roster.MaxSeats]int{}, "it still holds %+v", r.Stats())
}

func TestAStalledCheckpointIsSaidAgain(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.decide(claim)
	r.propose(claim)
	r.pass(2 * time.Second)
	entries := r.checkpointEntries()
	r.expect(len(entries) == 2 && entries[0] == entries[1], "it has said %v", entries)
}

// The peer may have the certificate, and so take no further part, while all who hold the draft have restarted.
func TestADraftIsServedAfterARestart(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.decide(claim)
	_, digest := r.propose(claim)
	r.pass(200 * ms)
	r.restart()
	r.hear(12, &wire.Want{Slot: firstCheckpoint, Digest: digest})
	replies := sentTo[*wire.Dossier](r, 1<<12)
	r.expect(len(replies) == 1 && replies[0].Draft != nil, "it did not serve the draft that it voted for")
}

func TestTheLastCheckpointsDraftIsStillServed(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.decide(claim)
	r.settle(claim)
	r.hear(12, &wire.Want{Slot: firstCheckpoint, Digest: r.cfg.Ledger.Checkpoint().Digest()})
	replies := sentTo[*wire.Dossier](r, 1<<12)
	r.expect(len(replies) == 1 && replies[0].Draft != nil && replies[0].Quorum != nil, "it has left the peer to fetch pages")
}

// The coordinator has shown its draft to five, and keeps sending this operator others.
func TestADraftThatFiveBackIsFetchedFromTheHonest(t *testing.T) {
	r := newRig(t)
	r.convict(liars)
	vote := cert.Entry{Round: agree.FirstCoordinated, Slot: firstCheckpoint, Digest: record.Digest{1}}
	r.batch(liars|1<<5, []cert.Entry{vote})
	for i := range uint64(10) {
		r.hear(9, &wire.Dossier{Slot: firstCheckpoint, Draft: &wire.Draft{Checkpoint: cert.Checkpoint{Number: 1, Pages: i, Listed: cert.ListDigest(nil)}}})
		r.pass(300 * ms)
	}
	want := wire.Want{Slot: firstCheckpoint, Digest: vote.Digest}
	r.expect(r.askedFor(1<<5, want) > 0 && r.askedFor(liars, want) == 0, "it has not asked the honest one, or has asked a convicted one")
}

// convict has some peers sign two batches under one number.
func (r *rig) convict(seats roster.Set) {
	r.batch(seats, nil)
	for seat := range seats.Seats() {
		r.last[seat].Number--
	}
	r.batch(seats, []cert.Entry{{}})
}

func TestARestartRemembersAVoteOnACheckpointFarBeyondItsLedger(t *testing.T) {
	r := newRig(t)
	vote := cert.Entry{Round: agree.FirstCoordinated, Slot: record.Slot{Name: cert.CheckpointName, Version: 100}}
	r.checkpoints.Replay([]*signer.Frame{{Number: 1, Batch: cert.NewBatch(r.cfg.Verifier.ID(), r.keys[0], r.last[0], []cert.Entry{vote})}})
	r.expect(r.checkpoints.Len() == 1, "it has forgotten the vote")
}

// The log may be of an older roster, or of the seat's last key, and then nothing in it can stand in a quorum.
func TestARestartSaysAVoteAgainAtOnce(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.decide(claim)
	r.propose(claim)
	r.pass(200 * ms)
	last := r.members.Newest(0).Number
	r.restart()
	again := slices.ContainsFunc(sentTo[*wire.Batch](r, 1<<1), func(b *wire.Batch) bool { return b.Header.Number > last && len(b.Entries) > 0 })
	r.expect(again, "it has only sent its old batches")
}
