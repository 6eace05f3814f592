package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// misshapen makes a record that its owner has signed and that follows prev, but in another format or under another tenure than it must have.
func (w *world) misshapen(prev *record.Record, format record.Format, tenure record.Tenure) *record.Record {
	content := w.content(prev.Name, prev)
	if content.Format, content.Tenure = format, tenure; format == record.Format1 {
		content.Since, content.Freed = 0, 0
	}
	return w.referee.meet(must(content.Sign(w.cast.id, prev, w.cast.owners...)), false)
}

// liarsPush has a liar bundle some claims and updates, and all the liars vouch for them. The referee objects if any is certified.
func (w *world) liarsPush(claims []*record.Record, updates ...*record.Record) {
	sealed := &wire.Bundle{Epoch: w.present().Epoch, Seat: 3, Envelopes: []seal.Envelope{}}
	for _, claim := range claims {
		sealed.Envelopes = append(sealed.Envelopes, w.seal(claim))
	}
	w.tell(w.honest(), 3, sealed)
	w.liarsReport(w.honest(), vouch(0, sealed, w.bundle(w.honest(), 6, updates...)))
	w.pass(3 * time.Second)
}

func TestAttackByPassingForTheTenureOfAReleasedName(t *testing.T) {
	s := usual(13, followers)
	s.rules.Revision = roster.Revision2
	play(t, s, func(w *world) {
		old, held, released := w.claimed("old.ark"), w.claimed("held.ark"), w.save(w.release(w.claimed("released.ark")))
		var none record.Tenure
		w.liarsPush([]*record.Record{w.misshapen(released, record.Format2, none)}, w.misshapen(old, record.Format2, old.HeldUnder()))

		amended := w.rules
		amended.Revision = roster.Revision3
		w.submitChange(must(w.referee.roster().Amend(amended)))
		w.await(w.unanswered)
		w.await(w.absent)
		held = w.save(w.sign(held.Name, held))
		fresh := w.save(w.sign(old.Name, w.save(w.release(old))))
		w.assume(held.Format == record.Format2 && held.HeldUnder() == record.Format1Tenure() && fresh.HeldUnder() != old.HeldUnder())

		// With no tenure, a thief's update is a well-signed claim in all but that the name has an owner.
		theft, thief := w.forge(held.Name, held).Content, w.cast.offline[0]
		theft.Tenure, theft.Since = none, 1<<40
		asClaim := w.referee.meet(must(theft.Sign(w.cast.id, nil, thief)), false)
		shared := record.Format1Tenure()
		w.liarsPush(
			[]*record.Record{
				asClaim, w.misshapen(released, record.Format1, none), w.misshapen(released, record.Format2, shared),
			},
			w.misshapen(fresh, record.Format1, none),
			w.misshapen(fresh, record.Format2, shared),
			w.misshapen(held, record.Format2, none),
		)
		for _, prev := range []*record.Record{released, fresh, held} {
			w.save(w.sign(prev.Name, prev))
		}
		w.settle()
	})
}
