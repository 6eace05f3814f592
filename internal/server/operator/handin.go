package operator

import (
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/frozen"
)

// handIn takes certificates that an owner has handed in. It gives the node those from before a rescue, since that may
// have frozen their records, and ignores the others.
func (o *Operator) handIn(s *session, m *wire.HandIn) {
	for _, c := range m.Certificates {
		if o.verifier.LastRescue() == 0 || !s.Updates.Take(1) {
			break
		}
		s.Updates.Charge(o.verifier.Size().Quorum() + len(c.Later))
		if proof, ok := frozen.Prove(o.verifier, c); ok {
			o.request(s, s.party, 1, func() { o.node.Thaw(proof) })
		}
	}
	s.Send(&wire.HandedIn{})
}
