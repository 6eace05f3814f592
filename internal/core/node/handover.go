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

// A handover is the last checkpoint of a roster, which the operator has signed, with the seats that have shown its
// certificate.
type handover struct {
	trust.End
	holders roster.Set
}

// An arrival is the state of a new key's wait to join, at the last checkpoint of the roster before its own.
type arrival struct {
	shortSince time.Duration // since when it has had eight peers there and no ninth, or 0
	told       bool          // its log has asked for the true end
}

// noteHandover checks whether a frame that has become durable signs the last checkpoint of a roster, and records that.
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

// handsOver reports whether the operator stands at the checkpoint where a new roster takes over. Only the old roster
// has signed that one.
func (n *Node) handsOver() bool {
	k := n.snapshot.Checkpoint
	return k.Certificate != nil && trust.SignedUnder(k) < n.state.Epoch.Roster
}

// forgetOutgoingPeer is called when the operator reaches a new state. If a roster takes over there, it forgets the
// peers' last heartbeats, since one of those may be the outgoing key's.
func (n *Node) forgetOutgoingPeer() {
	if n.handsOver() {
		n.peers.ForgetHeartbeats()
	}
}

// peersHaveGathered reports whether the operator may sign its first batch under a new roster. A retired key could have
// forged a second end of the old roster, and what the operator signed on that ledger could not be taken back. So it
// waits for eight peers at the same checkpoint: only seven can stand at a forged end, and a true epoch needs eight
// anyway. The wait ends too once a peer is two checkpoints further, since five honest operators then have a checkpoint
// from which this one can begin.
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
	// The digest is not logged, or an administrator might confirm this operator's own guess by copying it.
	if w.Now >= n.arrival.shortSince+w.ResumeAfter && !n.arrival.told {
		n.arrival.told = true
		w.Log.Warn("this new operator cannot begin, since too few of the others have reached the handover to show that it is the true one. "+
			"Wait for one more, or ask the outgoing party for the end that its log gives for this shard, and start again with "+
			"\"ark operator run --true-end DIGEST\". If you have done so, the digest is not that of the end which the others show",
			"shard", w.Shard, "checkpoint", n.state.Ended)
	}
	return false
}

// awaitsTrueEnd reports whether the operator is a newcomer that has been stuck for some seconds with eight peers and no
// ninth. A person can then let it in, with the digest that the outgoing party has logged.
func (n *Node) awaitsTrueEnd() bool { return n.gathering && n.arrival.told }

func (n *Node) peersAtOwnOutset() int {
	outset := n.outset()
	return n.peers.Where(func(p *wire.Heartbeat) bool { return p.Outset == outset }).Len()
}

// isSureOfOutset reports whether an operator with no session may tell its peers which checkpoint its epoch begins at. A
// newcomer relies on that word, so the operator must have been admitted to the epoch. One whose disk is empty or old
// may have signed another end of the roster, and not know it.
func (n *Node) isSureOfOutset() bool {
	if n.state == nil || n.snapshot == nil || !n.handsOver() {
		return true
	}
	e := &n.state.Epoch
	return n.signer.StandsIn(e.Roster, e.Number) && (n.seatedIn(e.Roster-1) || n.signer.Batches > 0 || n.knowsTrueEnd())
}

// mayTakeGrant reports whether an unproven operator may rely on the grant of its rejoin that its state shows. At a
// change of key it may not, if its disk may be old: it may have signed the true end of the roster, and a forged second
// end could let it in as the ninth. It then waits for a checkpoint of the new roster, which shows the grant too.
func (n *Node) mayTakeGrant() bool {
	return !n.handsOver() || !n.world.Verifier.Retired(n.snapshot.Checkpoint.Certificate) || !n.signer.Lost && n.mayTrustDisk()
}

// knowsTrueEnd reports whether a newcomer has proof that its checkpoint is the true end of the roster before. A
// certificate that the outgoing key has not signed is such proof, since nine staying seats have. So a person is needed
// only if that key has signed, and its party then has the digest to give.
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
