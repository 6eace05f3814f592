package node

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A key that is being replaced votes until its roster's last checkpoint, and may leak right after it. With four liars and four
// operators that were cut off, it can then end the roster a second time, on a ledger without the last writes. Those eight seats stay,
// so a newcomer that joined them would give the next roster a quorum on that ledger. Two rules prevent it:
//
//	An operator that has signed an end of its roster endorses nothing else under that roster, and goes to no other end.
//	A newcomer joins only at an end where nine of the staying seats are, or that the outgoing party has given it by hand.
//
// Four honest staying operators have signed the true end, so at most eight staying seats are ever at another.

// A handover is the end of a roster that the operator has signed, with the seats that have shown its certificate.
type handover struct {
	trust.End
	holders roster.Set
}

// An arrival is a newcomer's wait at the end of the roster before its own.
type arrival struct {
	shortSince time.Duration // since when it has had eight peers there and no ninth, or 0
	told       bool          // its log has asked for the true end
}

// noteHandover takes a frame that is durable.
func (n *Node) noteHandover(f *signer.Frame) {
	h := &n.handover
	if f.Snapshot != nil && !f.Lost && executor.RosterOf(f.Snapshot) == f.Roster+1 && executor.Hash(f.Snapshot) != h.State {
		*h = handover{End: trust.End{Roster: f.Roster, Scope: f.Scope, Number: executor.NumberOf(f.Snapshot), State: executor.Hash(f.Snapshot)}}
	}
	if f.Batch == nil || !h.IsOf(f.Roster, f.Scope) {
		return
	}
	for _, e := range f.Batch.Entries {
		if e.Kind != cert.KindCheckpoint || e.Number != h.Number {
			continue
		}
		if h.Digest = e.Digest; n.signer.StandsIn(f.Roster, f.Epoch) {
			n.signer.Conclude(e)
		}
		if end := n.TrueEnd(); !end.IsZero() {
			n.world.Log.Info("this operator has signed its roster's last checkpoint. If it is your seat that changes hands, and the new "+
				"operator asks for the true end, give it this one for its --true-end", "end", end, "shard", n.world.Shard, "checkpoint", e.Number)
		}
	}
}

// handsOver reports whether the operator's state is where a roster takes over, so that only the one before vouches for it.
func (n *Node) handsOver() bool {
	k := n.snapshot.Checkpoint
	return k.Certificate != nil && trust.SignedUnder(k) < n.state.Epoch.Roster
}

// forgetOutgoingPeer is for a state that the operator has just reached. If a roster takes over there, its last heartbeats may be the outgoing key's.
func (n *Node) forgetOutgoingPeer() {
	if n.handsOver() {
		n.peers.ForgetHeartbeats()
	}
}

// peersHaveGathered reports whether the operator may say its first word under a roster. It could not take back what it said on the ledger
// of a second end. But only seven peers can stand at such an end, and a true epoch gets nowhere with fewer than eight. Once a peer is two
// checkpoints further, five honest operators have one from which this operator can begin without asking.
func (n *Node) peersHaveGathered() bool {
	if !n.handsOver() || n.signer.Batches > 0 {
		return true
	}
	w := n.world
	if n.peersAtOwnOutset() < w.Size.Quorum()-1 {
		n.arrival = arrival{}
		return false
	}
	if n.isSureOfOutset() {
		n.arrival = arrival{}
		return true
	}
	if n.arrival.shortSince == 0 {
		n.arrival.shortSince = w.Now
	}
	// The digest stays out of the log, so that nobody answers the question with this operator's own guess.
	if w.Now >= n.arrival.shortSince+w.ResumeAfter && !n.arrival.told {
		n.arrival.told = true
		w.Log.Warn("this new operator cannot begin, since too few of the others have reached the handover to show that it is the true one. "+
			"Wait for one more, or ask the outgoing party for the end that its log gives for this shard, and start again with "+
			"\"ark operator run --true-end DIGEST\". If you have done so, the digest is not that of the end which the others show",
			"shard", w.Shard, "checkpoint", n.state.Ended)
	}
	return false
}

// awaitsTrueEnd reports whether the operator is a newcomer for whom the shard has been waiting for some seconds, and which a person
// can let in with the outgoing party's digest. Until a ninth peer comes, nothing else can.
func (n *Node) awaitsTrueEnd() bool { return n.gathering && n.arrival.told }

func (n *Node) peersAtOwnOutset() int {
	outset := n.outset()
	return n.peers.Where(func(p *wire.Heartbeat) bool { return p.Outset == outset }).Len()
}

// isSureOfOutset reports whether an operator that has no session may tell its peers that it stands where its epoch begins. They count on
// that, so it must have been admitted there: one whose disk is empty or old may have signed another end, and not know it.
func (n *Node) isSureOfOutset() bool {
	if n.state == nil || n.snapshot == nil || !n.handsOver() {
		return true
	}
	e := &n.state.Epoch
	return n.signer.StandsIn(e.Roster, e.Number) && (n.seatedIn(e.Roster-1) || n.signer.Batches > 0 || n.knowsTrueEnd())
}

// mayTakeGrant reports whether an unproven operator may rely on the grant in its state. One whose disk may be old may have signed the true
// end, and a second end could let it in as the ninth. So at a change of key it waits for a checkpoint of the new roster, which has the grant too.
func (n *Node) mayTakeGrant() bool {
	return !n.handsOver() || !n.world.Verifier.Retired(n.snapshot.Checkpoint.Certificate) || !n.signer.Lost && n.mayTrustDisk()
}

// knowsTrueEnd reports whether a newcomer has proof that its checkpoint is the one end of the roster before. A certificate without the
// outgoing key is nine staying seats' word as well. So a person is needed only if that key has signed, and its party then has the digest.
func (n *Node) knowsTrueEnd() bool {
	w, k := n.world, n.snapshot.Checkpoint
	byOutgoingKey := func(m cert.Member) bool { return m.Header.Seat == w.Self }
	return n.peersAtOwnOutset() >= w.Size.Quorum() || !slices.ContainsFunc(k.Certificate.Members, byOutgoingKey) ||
		n.cfg.IsTrueEnd != nil && n.cfg.IsTrueEnd(k.Digest())
}

// TrueEnd returns what an outgoing operator can give its successor: the digest of its roster's last checkpoint, as it has signed it.
// That is zero if it has signed none, or is known to keep its seat.
func (n *Node) TrueEnd() (digest record.Digest) {
	if h := &n.handover; n.seatedIn(h.Roster) && !n.seatedIn(h.Roster+1) {
		return h.Digest
	}
	return digest
}
