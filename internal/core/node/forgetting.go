package node

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/trust"
)

// This file has the ways in which a running operator finds out that it has forgotten something that it signed.
// memory.go has how it then gets to vote again.

// loseMemory stops the operator from voting, because it has found out that its key has signed more than its disk holds.
// It must then rejoin.
func (n *Node) loseMemory(why string) {
	n.world.Log.Warn(why + "; it will rejoin once it has caught up")
	if n.session != nil { // The state at its checkpoint has been used up, and its executor may be about to change the ledger.
		n.snapshot = nil
	}
	n.end()
	n.signer.Forget()
	if n.frames = nil; n.trust == proven || n.hasVoted { // It may have spoken in the life that its request has been given.
		n.distrustMemory()
	} else { // Its request is as good as a new one, and the log may have it already.
		n.become(asking)
	}
}

// isOwn reports whether a verified header is of this operator's key, and of an epoch that may still matter to it.
func (n *Node) isOwn(h *cert.Header) bool {
	w := n.world
	return h.Shard == w.Shard && h.Seat == w.Self && !n.signer.Lost && w.Verifier.Key(h) == n.cfg.Key.Public() && !trust.RosterIsOutdated(w.Verifier, h.Roster)
}

// hasForgotten reports whether a header, if it is genuine, shows that the operator has signed something which it does not remember.
func (n *Node) hasForgotten(h *cert.Header) bool {
	return n.isOwn(h) && n.signer.Forgot(h) && !n.heedless()
}

// hearOwnHeader takes a verified header of this seat's from a peer, and checks that the operator remembers signing it.
func (n *Node) hearOwnHeader(h *cert.Header) {
	if n.hasForgotten(h) {
		n.loseMemory("the peers hold a batch of this operator's that its disk does not")
	}
}

// hearOwnCase checks whether verified evidence against this operator shows that it has lost its memory. It does if it
// is of the present life, unless the operator remembers both batches: a retired key has then shown it two logs.
// Evidence from an earlier life must not count, or liars could use it again and again.
func (n *Node) hearOwnCase(e *cert.Evidence) {
	if e.Entries && !n.signer.Forgot(e.A.Header) && !n.signer.Forgot(e.B.Header) {
		return
	}
	h, s := e.A.Header, n.signer
	isPresent := s.StandsIn(h.Roster, h.Epoch) && max(h.Life(), e.B.Header.Life()) >= s.Life()
	if n.isOwn(h) && isPresent && !n.heedless() {
		n.loseMemory("there is evidence that this operator has contradicted itself")
	}
}

func (n *Node) heedless() bool { return n.cfg.Heedless != nil && n.cfg.Heedless() }
