package checkpoint

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// fetchAfter is how long a draft that is needed is given to come by itself, and then to come from whoever was asked.
const fetchAfter = 500 * time.Millisecond

// A slot is one checkpoint while it is being agreed on. It is its own agree.Host.
type slot struct {
	agree.Slot
	keeper *Keeper
	drafts []*draft
	winner *draft
	gone   bool
	since  uint64 // the first frame of the log that holds something of it; 0 for none

	missing    record.Digest // the draft that was last needed and not there
	fetchAt    time.Duration // when to ask for that
	wake       time.Duration
	idle       bool // no timer will move it on
	restatedAt time.Duration
}

func (s *slot) wakeBy(at time.Duration) { s.wake = min(s.wake, max(at, s.keeper.Now+1)) }

func (s *slot) find(digest record.Digest) *draft {
	if i := slices.IndexFunc(s.drafts, func(d *draft) bool { return d.digest == digest }); i >= 0 {
		return s.drafts[i]
	}
	return nil
}

// offer adds a draft, and returns the slot's draft with that digest. A peer's new draft takes the place of its last, unless that
// is in use. One that was voted for before a restart is unchecked again, and may be the last copy of a draft that has a proof.
func (s *slot) offer(d *draft) *draft {
	if known := s.find(d.digest); known != nil {
		return known
	}
	s.drafts = slices.DeleteFunc(s.drafts, func(old *draft) bool {
		inUse := old.stored || old.state == checking || old.state == valid || s.Backers(old.digest).Len() >= s.keeper.Size.OneHonest()
		return old.seat == d.seat && !inUse
	})
	s.drafts = append(s.drafts, d)
	return d
}

// Say implements agree.Host.
func (s *slot) Say(e cert.Entry) {
	k, d := s.keeper, s.find(e.Digest)
	if s.since == 0 {
		s.since = k.Signer.NextFrame()
	}
	if d != nil && !d.stored {
		d.stored = true
		k.Signer.KeepDraft(d.Draft)
	}
	k.Signer.Say(e)
	switch {
	case e.Kind == cert.Endorsement:
		k.Signer.KeepProof(s.ProofMaker(e.Digest)) // only this proof can free an operator that is locked from an earlier round
	case e.Kind == cert.Proposal && d != nil:
		k.SendTo(k.Peers(), &wire.Dossier{Slot: s.ID, Draft: d.Draft, Quorum: s.ProofOf(e.Digest)})
	}
}

// restate says again what the operator has said in the slot's current round.
func (s *slot) restate() {
	s.restatedAt = s.keeper.Now
	for _, e := range s.Said() {
		s.keeper.Signer.Say(e)
	}
}

// Need implements agree.Host.
func (s *slot) Need(digest record.Digest) {
	k := s.keeper
	if d := s.find(digest); d != nil {
		k.check(s, d)
		return
	}
	if s.missing != digest {
		s.missing, s.fetchAt = digest, k.Now+fetchAfter
	}
	if k.Now >= s.fetchAt {
		s.askOne(s.Backers(digest), &wire.Want{Slot: s.ID, Digest: digest})
		s.fetchAt = k.Now + fetchAfter
	}
	s.wakeBy(s.fetchAt)
}

// askOne sends a request to one of some peers, but to none that is known to lie.
func (s *slot) askOne(peers roster.Set, w *wire.Want) {
	s.keeper.SendTo(s.keeper.Draw(1, peers&^s.keeper.view.Convicted), w)
}

// Show implements agree.Host.
func (s *slot) Show(to roster.Set, proof *cert.Quorum, _ *cert.Signed) {
	s.keeper.SendTo(to, &wire.Dossier{Slot: s.ID, Quorum: proof})
}
