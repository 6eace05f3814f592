package operator

import (
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/net/wire"
)

// warrantsFor answers a GetWarrants. A warrant is renewed only for the caller that has shown its key in the handshake, and never
// for one that has been revoked, whose file the administrator may have forgotten.
func (o *Operator) warrantsFor(s *session, m *wire.GetWarrants) []*warrant.Warrant {
	if !m.Renew {
		return o.mirrors.warrants()
	}
	if o.cfg.Renew == nil {
		return nil
	}
	if w := o.cfg.Renew(s.Remote().Key); w != nil && !o.mirrors.hasRevoked(w) {
		return []*warrant.Warrant{w}
	}
	return nil
}
