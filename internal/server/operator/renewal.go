package operator

import (
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/net/wire"
)

// warrantsFor answers a GetWarrants. A warrant is renewed only for a caller that has shown the warrant's key in the
// handshake. It is never renewed for a revoked key, even if the administrator has forgotten to remove that key's file.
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
