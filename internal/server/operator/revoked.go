package operator

import (
	"slices"

	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/warrant"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// RevokeRelays has this operator and its peers serve some of its mirrors as strangers, whatever warrants they show. It must come before Run.
func (o *Operator) RevokeRelays(keys ...record.PublicKey) { o.mirrors.revoked = keys }

// tellRevoked sends a peer the keys of this seat's revoked mirrors, at the start of each link, so that the peer need
// store nothing. A stolen mirror could otherwise spend the budget that this seat's sound ones share at that peer. If
// the list is too long it sends the end, whose warrants are the likeliest to be still valid.
func (o *Operator) tellRevoked(link transport.Conn) {
	if keys := o.mirrors.revoked; len(keys) > 0 {
		link.Send(&wire.GetStatus{Ping: true, Revoked: keys[max(0, len(keys)-wire.MaxWarrants):]})
	}
}

// revoke takes another seat's list of its revoked mirrors, and closes their connections.
func (f *fleet) revoke(keys []record.PublicKey) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.revoked = keys
	for s, w := range f.sessions {
		if slices.Contains(keys, w.Mirror) {
			s.Close()
		}
	}
}

func (f *fleet) hasRevoked(w *warrant.Warrant) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Contains(f.revoked, w.Mirror)
}
