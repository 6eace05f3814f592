package node

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/epoch"
)

// An operator that has lost its disk knows only the first roster, so keys that have long been retired can forge the checkpoint
// which grants its request. It cannot tell until it hears of the changes, and then it must. Every true state from the grant on
// shows its nonce, so it is enough to judge the newest checkpoint again by the newest roster.

// doubtsGrant reports whether an operator that rests on a grant must not begin a term from the state at the ledger's checkpoint.
func (n *Node) doubtsGrant(e *epoch.Epoch) bool {
	if e.Grants(n.world.Self, n.nonce) {
		return n.verifyCheckpoint(n.snapshot.Checkpoint) != nil
	}
	if n.readmitted.Swap(false) && !n.signer.Lost {
		n.loseMemory("a later checkpoint knows nothing of the grant by which this operator rejoined")
	}
	return false
}

// attested reports whether five operators that are still seated have signed a checkpoint. This one does not count, since it signs
// whatever follows from a forged checkpoint. It is safe for concurrent use.
func (n *Node) attested(k *cert.CertifiedCheckpoint) bool {
	if k == nil || k.Certificate == nil {
		return false
	}
	others := 0
	for _, m := range k.Certificate.Members {
		if m.Header.Seat != n.world.Self && !n.world.Verifier.Unseated(m.Header) {
			others++
		}
	}
	return others >= n.world.Size.OneHonest()
}
