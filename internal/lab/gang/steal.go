package gang

import (
	"context"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/record"
)

// steal answers every claim that reaches the gang with a claim of its own.
//
// False complaints shrink the panel to the gang and five honest operators, and in round 1 all go by a record that has five of
// the panel's votes. So the gang needs one honest vote. It gets that from the target, which the mob has stuffed: the target
// refuses the owner's claim, and takes the gang's from a peer.
type steal struct{ *aim }

func newSteal(a *aim) tactic { return steal{a} }

func (s steal) begin(ctx context.Context) {
	s.voice.complain(s.outcasts())
	s.stuff(ctx)
}

func (s steal) meet(seen sighting) *part {
	if seen.record == nil || seen.slot.Version != 1 {
		return nil
	}
	return s.champion(s.claim(seen.record.Name))
}

// submitted passes updates on to the targets, which have refused them too. A target that had to fetch each would be found
// late, and lose its place on the panel.
func (s steal) submitted(r *record.Record) {
	if r.Version > 1 {
		s.hand(s.targets(), r)
	}
}

// champion returns the part that votes for, endorses and proposes one record in every round. It is nil if the record is.
func (s steal) champion(r *record.Record) *part {
	if r == nil {
		return nil
	}
	return &part{aim: s.aim, record: r, showTo: s.honest, lines: func(round uint32) (entries []cert.Entry) {
		for _, kind := range []cert.Kind{cert.Vote, cert.Endorsement, cert.Proposal} {
			if kind != cert.Proposal || round >= agree.FirstCoordinated {
				entries = append(entries, cert.Entry{Kind: kind, Round: round, Slot: r.Slot(), Digest: r.Digest()})
			}
		}
		return entries
	}}
}
