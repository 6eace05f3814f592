package operator

import (
	"errors"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/frozen"
)

// restore checks the certificate of a record that a rescue may have frozen, and has the loop offer the record to the desk.
func (o *Operator) restore(s *session, m *wire.Restore) {
	c := m.Certified
	refuse := func(reason wire.Reason) { s.Send(&wire.Refusal{Record: c.Record.Digest(), Reason: reason}) }
	if !s.Updates.Take(1) {
		refuse(wire.Overloaded)
		return
	}
	s.Updates.Charge(o.verifier.Size().Quorum() + len(c.Later))
	proof, err := frozen.Prove(o.verifier, c)
	switch {
	case err == nil:
		o.request(s, s.party, 1, func() { o.node.Restore(viaOutbox{s, o}, proof) })
	case errors.Is(err, frozen.ErrNoProof):
		refuse(wire.NotFrozen)
	default: // The operator may have yet to hear of the rescue, and a final refusal would have the owner give the write up.
		refuse(wire.NotReady)
	}
}
