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

// tellRevoked begins a link with this seat's revoked mirrors, so that the peer need store nothing. A stolen one could otherwise spend
// there the budget that the sound ones share. Of too long a list it sends the end, whose warrants are the likeliest to hold still.
func (o *Operator) tellRevoked(link transport.Conn) {
	if keys := o.mirrors.revoked; len(keys) > 0 {
		link.Send(&wire.GetStatus{Ping: true, Revoked: keys[max(0, len(keys)-wire.MaxWarrants):]})
	}
}

// revoke takes another seat's list of its revoked mirrors, and closes their sessions.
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
