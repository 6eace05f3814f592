package node

import (
	"fmt"
	"slices"
)

// A step says what the node is doing to its ledger and frames between sessions. Together with diskTrust, it is the
// state of a recovery.
type step uint8

const (
	// In resting, the node's view of the ledger and of the frames matches the disk. A session can run only in this
	// step.
	resting step = iota
	// The ledger is being brought to the checkpoint of an offer.
	leaping
	// A session has been given up, so the frames must be read again before another begins.
	stale
	// The frames are being read.
	rereading
)

func (s step) String() string { return [...]string{"resting", "leaping", "stale", "rereading"}[s] }

// nextSteps lists, for each step, the steps that may follow it.
var nextSteps = [...][]step{
	resting:   {leaping, stale},
	leaping:   {resting, stale},
	stale:     {rereading},
	rereading: {resting},
}

// stepTo is the one way to change the step.
func (n *Node) stepTo(next step) {
	if !slices.Contains(nextSteps[n.step], next) {
		n.world.Fail(fmt.Errorf("%w: a resumption that is %v cannot become %v", ErrInvariant, n.step, next))
		return
	}
	// Write out what the last session has noted, before the frames are read again. Otherwise the next session would not
	// know of such a mark, and could store a rival's first mark beside it.
	if n.step = next; next == stale {
		n.signer.Sync(func() {})
	}
}

// checkStep stops the operator if it would vote without having read all that it has stored. That would be a bug: no
// input should be able to cause it.
func (n *Node) checkStep() {
	if n.session != nil && n.step != resting {
		n.world.Fail(fmt.Errorf("%w: an operator takes part in an epoch while its resumption is %v", ErrInvariant, n.step))
	}
}
