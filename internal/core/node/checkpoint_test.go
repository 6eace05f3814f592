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
	r.batch(nine, []cert.Entry{{Round: ownRound(), Slot: firstCheckpoint}})
	r.pass(2 * time.Second)
	r.expect(slices.ContainsFunc(r.checkpointEntries(), func(e cert.Entry) bool { return e.Kind == cert.Proposal && !e.Digest.IsZero() }), "it made no draft")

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
	r.pass(200 * ms)
	r.expect(asked() == 0, "it has asked for what may be about to be decided")
	r.pass(time.Second)
	r.expect(len(sentTo[*wire.Want](r, 1<<coordinator)) < 300, "it has not waited for the others to do without it")
	r.pass(4 * time.Second)
	r.expect(asked() == 1, "it has asked %d times for a certificate that may still be on its way", asked())
	r.pass(3 * time.Second)
	r.expect(asked() == 2, "it has asked %d times, and should have tried again once", asked())
}

// decideBundles has nine peers certify so many full bundles of claims.
func (r *rig) decideBundles(count int) (claims []*record.Record) {
	for i := range count {
		some := r.claims(i*cert.MaxBundle, cert.MaxBundle)
		endorsements := voteOn(r.bundle(1+i%12, some...))
		endorsements.Kind = cert.Endorsement
		r.batch(nine, nil, endorsements)
		r.pass(20 * ms)
		claims = append(claims, some...)
	}
	return claims
}

func TestABacklogIsTakenUpWithoutAPause(t *testing.T) {
	r := newRig(t)
	r.settle(r.decideBundles(1 + wire.MaxListed/8/cert.MaxBundle)[0])
	r.pass(pulseEvery)
	r.expect(r.checkpoints.Len() == 1, "it has not begun the next checkpoint")
}

// Each slot takes the loop a microsecond to look up and another to forget, and a draft may list 65,536.
func TestALongListIsSpreadOverTurns(t *testing.T) {
	r := newRig(t)
	claims := r.decideBundles(10)
	_, digest := r.propose(claims...)
	r.finishWork()
	r.expect(!r.stoodFor(digest), "it checked the draft at one go")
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
		r.hear(9, &wire.Dossier{Slot: firstCheckpoint, Draft: emptyDraft(i)})
		r.pass(300 * ms)
	}
	want := wire.Want{Slot: firstCheckpoint, Digest: vote.Digest}
	r.expect(r.askedFor(1<<5, want) > 0 && r.askedFor(liars, want) == 0, "it has not asked the honest one, or has asked a convicted one")
}

func TestADraftThatFiveBackIsNotPushedOutByItsSendersNext(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	coordinator, digest := r.propose(claim)
	r.batch(0b1111_1000, []cert.Entry{{Round: agree.FirstCoordinated, Slot: firstCheckpoint, Digest: digest}})
	r.hear(coordinator, &wire.Dossier{Slot: firstCheckpoint, Draft: emptyDraft(0)})
	r.decide(claim)
	r.pass(200 * ms)
	r.expect(r.stoodFor(digest), "it has lost the draft")
}

func emptyDraft(variant uint64) *wire.Draft {
	return &wire.Draft{Checkpoint: cert.Checkpoint{Number: 1, Pages: variant, Listed: cert.ListDigest(nil)}}
}

// stoodFor reports whether the node has named a draft of the first checkpoint.
func (r *rig) stoodFor(digest record.Digest) bool {
	return slices.ContainsFunc(r.checkpointEntries(), func(e cert.Entry) bool { return e.Digest == digest })
}

// ownRound returns the first round of the first checkpoint that the node coordinates.
func ownRound() uint32 {
	ranking := agree.Ranking(firstCheckpoint, thirteen)
	return uint32(agree.FirstCoordinated + slices.Index(ranking[:], 0))
}

// The others have most likely checked it too, if only too late for its round.
func TestACoordinatorProposesTheDraftThatItHasChecked(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.decide(claim)
	_, digest := r.propose(claim)
	r.decide(r.claim(2))
	r.pass(200 * ms)
	r.batch(nine, []cert.Entry{{Round: ownRound(), Slot: firstCheckpoint}})
	r.pass(2 * time.Second)
	proposal := cert.Entry{Kind: cert.Proposal, Round: ownRound(), Slot: firstCheckpoint, Digest: digest}
	r.expect(slices.Contains(r.checkpointEntries(), proposal), "it has said %v", r.checkpointEntries())
}

// Only that proof can free a peer that is locked from an earlier round.
func TestADraftsProofOutlivesARestartAndIsPassedOn(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.decide(claim)
	_, digest := r.propose(claim)
	r.batch(nine, []cert.Entry{{Round: agree.FirstCoordinated, Slot: firstCheckpoint, Digest: digest}})
	r.pass(200 * ms)
	r.restart()
	r.decide(claim)
	proven := func(d *wire.Dossier) bool { return d.Slot == firstCheckpoint && d.Quorum != nil }
	r.batch(nine, []cert.Entry{{Round: agree.FirstCoordinated + 1, Slot: firstCheckpoint}})
	next := agree.Ranking(firstCheckpoint, thirteen)[1]
	r.expect(slices.ContainsFunc(sentTo[*wire.Dossier](r, 1<<next), proven), "it has not shown the proof to the next coordinator")
	r.batch(nine, []cert.Entry{{Round: ownRound(), Slot: firstCheckpoint}})
	r.pass(2 * time.Second)
	r.expect(slices.ContainsFunc(sentTo[*wire.Dossier](r, 1<<12), proven), "it has proposed the draft without its proof")
}

func TestAnOpenCheckpointsCertificateIsServed(t *testing.T) {
	r := newRig(t)
	r.hear(1, &wire.Dossier{Slot: firstCheckpoint, Quorum: r.certify(firstCheckpoint, record.Digest{1})})
	r.hear(12, &wire.Want{Slot: firstCheckpoint})
	r.expect(len(sentTo[*wire.Dossier](r, 1<<12)) == 1, "it did not")
}

// passed reports whether the node has passed in a checkpoint's first round.
func (r *rig) passed(number uint64) bool {
	pass := cert.Entry{Kind: cert.Proposal, Round: agree.FirstCoordinated, Slot: record.Slot{Name: cert.CheckpointName, Version: number}}
	return slices.ContainsFunc(sentTo[*wire.Batch](r, 1<<12), func(b *wire.Batch) bool { return slices.Contains(b.Entries, pass) })
}

func TestNobodyWaitsForADraftFromAnOperatorThatIsFarBehind(t *testing.T) {
	r := newRig(t)
	for _, claim := range r.claims(1, 2) {
		r.decide(claim)
		r.settle(claim)
	}
	r.decide(r.claim(3))
	r.pass(600 * ms)
	r.expect(r.passed(3), "it waits for a coordinator that is still at checkpoint 0")
}

func TestACoordinatorIsGivenLongerAfterADraftThatTookLong(t *testing.T) {
	r := newRig(t)
	claim := r.claim(1)
	r.decide(claim)
	_, digest := r.propose(claim)
	r.hear(1, &wire.Dossier{Slot: firstCheckpoint, Quorum: r.certify(firstCheckpoint, digest)})
	r.idle(600 * ms)
	r.decide(r.claim(2))
	r.pass(3 * time.Second)
	r.expect(!r.passed(2), "it has given up as soon as after a small draft")
	r.pass(time.Second)
	r.expect(r.passed(2), "it still waits")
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

// The peer that shows a certified checkpoint may be a liar, and no honest one may have its pages yet.
func TestACertificateFinishesTheOperatorsOwnCheckpoint(t *testing.T) {
	for name, early := range map[string]bool{"after the draft": false, "before it": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			claim := r.claim(1)
			k := &cert.CertifiedCheckpoint{Checkpoint: must(r.cfg.Ledger.Prepare([]*record.Record{claim})).Checkpoint}
			k.Certificate = r.certify(k.Slot(), k.Digest())
			if early {
				r.hear(9, &wire.Checkpoint{Certified: k})
			}
			r.decide(claim)
			r.propose(claim)
			if !early {
				r.hear(9, &wire.Checkpoint{Certified: k})
			}
			r.pass(300 * ms)
			r.expect(r.world.Settled(claim.Slot()), "it waits for pages")
		})
	}
}

func TestAStartDoesNotWaitForPagesThatNobodyHas(t *testing.T) {
	r := newRig(t)
	r.Node = must(Open(r.cfg, r))
	r.hear(9, r.checkpoint(6))
	r.pass(400 * ms)
	r.expect(r.live(), "it waits, although the peers may need it to get there")
}

func TestAPeerThatHasGoneSilentIsNotAskedForItsCheckpoint(t *testing.T) {
	r := newRig(t)
	r.pulses[9].Checkpoint = 100
	r.pass(100 * ms)
	r.pulses[9] = nil
	r.pass(time.Second)
	r.sent[9] = nil
	r.pass(time.Second)
	r.expect(len(sentTo[*wire.Want](r, 1<<9)) == 0, "it goes on asking")
}
