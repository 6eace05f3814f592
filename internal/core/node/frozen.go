package node

import (
	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/record"
)

// Thaw takes the certificate of a record that was saved before a rescue. If the rescue has frozen that record, the
// operator submits it again, as if it were an owner's update. Even a claim goes unsealed, since its name has long been
// public.
func (n *Node) Thaw(p frozen.Proof) {
	if sess := n.session; n.world.Begin() && sess != nil && !sess.executor.Settled(p.Record.Slot()) && sess.executor.Frozen.Thaws(p) {
		sess.marks.Thaw(p.Record)
		n.admission.Submit(nobody{}, nil, []*record.Record{p.Record}, n.quorate())
	}
}

// nobody is a client that waits for no outcome.
type nobody struct{}

func (nobody) Send(wire.Message)        {}
func (nobody) Source() admission.Source { return nobody{} }
