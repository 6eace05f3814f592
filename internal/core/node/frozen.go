package node

import (
	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/record"
)

// Thaw takes a record that was saved before a rescue. If that has frozen it, the operator submits it, and treats it as an owner's update
// for the rest of the term. It does so even with a claim, whose name has long been out.
func (n *Node) Thaw(p frozen.Proof) {
	if t := n.term; n.world.Begin() && t != nil && !t.fold.Settled(p.Record.Slot()) && t.fold.Frozen.Thaws(p) {
		t.marks.Thaw(p.Record)
		n.desk.Submit(nobody{}, nil, []*record.Record{p.Record}, n.quorate())
	}
}

// nobody is a client that waits for no outcome.
type nobody struct{}

func (nobody) Send(wire.Message)   {}
func (nobody) Source() desk.Source { return nobody{} }
