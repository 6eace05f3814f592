package node

import (
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// An opener lasts as long as its roster does, so that the end of an epoch does not cost a key exchange for each claimant.
type opener struct {
	*seal.Opener
	roster *roster.Roster
}

func (n *Node) openerFor(current *roster.Roster) *seal.Opener {
	if o := n.opener.Load(); o == nil || o.roster != current {
		w := n.world
		fresh := seal.NewOpener(w.Verifier.ID(), current, w.Shard, w.Self, n.cfg.Key)
		fresh.ExchangeBy(w.Curves.Exchange)
		n.opener.Store(&opener{fresh, current})
	}
	return n.opener.Load().Opener
}

// IsSpoilt reports whether the operator knows its own share of an envelope to be bad. Such an envelope costs its sender nothing, and a bundle
// would have every operator make a key exchange for it. The exchange for a good one is remembered for its receipt. It is safe for concurrent use.
func (n *Node) IsSpoilt(e *seal.Hashed) bool {
	o := n.opener.Load()
	if o == nil || e.Roster() != o.roster.Version() || o.roster.Version() != n.world.Verifier.Roster().Version() {
		return false // The desk has a better answer.
	}
	_, good := o.ShareByIdentity(e.Envelope, e.Identity())
	return !good
}
