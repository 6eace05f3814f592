package node

import (
	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/record"
)

// Restore takes a record that was saved before a rescue. If the rescue has frozen it, the operator treats it as an owner's update for the
// rest of the term, even if it is a claim: its name has long been out.
func (n *Node) Restore(c desk.Client, p frozen.Proof) {
	if !n.world.Begin() {
		return
	}
	if t := n.term; t != nil && !t.fold.Settled(p.Record.Slot()) {
		if !t.fold.Frozen.Thaws(p) {
			c.Send(&wire.Refusal{Record: p.Record.Digest(), Reason: wire.NotFrozen})
			return
		}
		t.marks.Thaw(p.Record)
	}
	n.desk.Submit(c, nil, []*record.Record{p.Record}, n.quorate())
}
