package node

import (
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// An opener holds the secrets that this operator shares with claimants. It is kept for as long as the roster is, so
// that a new session does not cost a key exchange for each claimant.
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

// Spoilt reports, for each envelope, whether this operator's own share of it is bad. Such an envelope costs its sender
// nothing, and if it were bundled every operator would make a key exchange for it. The exchange for a good envelope is
// remembered for its receipt. It is safe for concurrent use.
func (n *Node) Spoilt(all []*seal.Hashed) []bool {
	o, spoilt := n.opener.Load(), make([]bool, len(all))
	if o == nil || o.roster.Version() != n.world.Verifier.Roster().Version() {
		return spoilt // The admission controller has a better answer, as it has for an envelope of another roster.
	}
	envelopes, identities := make([]seal.Envelope, len(all)), make([]record.Digest, len(all))
	for i, e := range all {
		envelopes[i], identities[i] = e.Envelope, e.Identity()
	}
	for i, share := range o.Shares(envelopes, identities) {
		spoilt[i] = share == seal.Share{} && all[i].Roster() == o.roster.Version()
	}
	return spoilt
}

// Expect prefetches what SubmitHashed will look up for some envelopes. It changes nothing.
func (n *Node) Expect(envelopes []*seal.Hashed) { n.admission.Expect(envelopes) }
