package slots

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// HearBatch counts what a verified batch says about names. It may be this operator's own, once that is durable.
func (t *Table) HearBatch(b *cert.Batch) {
	for i := range b.Runs {
		if held := t.bundles.byRoot[b.Runs[i].Bundle]; held != nil {
			t.hearRun(b, i, held)
		} else {
			t.await(b, i)
		}
	}
	// A plain entry opens no slot. If its voter is honest and the slot stalls, the voter will bundle the record.
	from := agree.FromBatch(b)
	for i := range b.Entries {
		e := &b.Entries[i]
		if s := t.slots.Get(e.Slot); s != nil && s.winner == nil {
			s.rouse()
			news, clash := s.Hear(e, from, i)
			t.Members.Accuse(clash)
			if news {
				t.heard(s, s.find(e.Digest), roster.Set(0).With(b.Header.Seat))
			}
		}
	}
}

func (t *Table) hearRun(batch *cert.Batch, index int, b *bundle) {
	run, voter := &batch.Runs[index], batch.Header.Seat
	if run.Count != len(b.spots) {
		return // it is about no bundle that can exist
	}
	if run.Selected.Len() == 0 {
		b.mentionedBy(voter)
		return
	}
	from := agree.FromRun(batch, index, b.Bundle)
	urgent := t.setAside(b, asideRun{run, voter, from})
	b.warm(&urgent, run.Kind, voter)
	moved := make([]*offer, 0, 64)
	for i := range urgent.All() {
		at := &b.spots[i]
		s := at.slot
		if s.winner != nil || s.gone {
			continue
		}
		s.rouse()
		e := cert.Entry{Kind: run.Kind, Round: run.Round, Slot: s.ID, Digest: b.digest(i)}
		news, clash := s.Hear(&e, from, i)
		t.Members.Accuse(clash)
		if !news && at.offer != nil {
			continue
		}
		if at.offer == nil {
			at.offer = s.offer(b.Records[i], voter)
		}
		if at.offer == nil || at.offer.state != valid {
			t.heard(s, at.offer, roster.Set(0).With(voter))
		} else if s.restless() {
			moved = append(moved, at.offer)
		} else {
			s.lullIfQuiet()
		}
	}
	warmWhole(moved)
	for _, o := range moved {
		t.step(o.slot)
	}
}

// digest returns that of the record at an index, from wherever is likelier to be in the processor's cache.
func (b *bundle) digest(index int) record.Digest {
	if o := b.spots[index].offer; o != nil {
		return o.digest
	}
	return b.Records[index].Digest()
}

// mentionedBy notes that an operator holds a bundle, and may be waiting for its claims to ripen.
func (b *bundle) mentionedBy(seat int) {
	if b.holders.Has(seat) {
		return
	}
	b.holders = b.holders.With(seat)
	for _, at := range b.spots {
		if at.slot != nil && at.slot.ID.Version == 1 {
			at.slot.holders = at.slot.holders.With(seat)
		}
	}
}

// heard follows the counting of entries by which some operators have named a record. Its offer may be nil.
func (t *Table) heard(s *slot, o *offer, namers roster.Set) {
	if o != nil && o.state != valid {
		o.namers, o.backers = o.namers|namers, o.backers|namers
		switch {
		case o.namers.Len() >= t.Size.OneHonest():
			o.wanted = o.wanted.With(t.Self) // it must not wait behind whatever else a liar has queued
		case o.wanted == 0:
			o.wanted = namers
		}
		t.advance(o)
	}
	if s.restless() {
		t.step(s)
	}
}

// restless reports whether the entries just heard may move the slot on. Any vote may be the one that makes it yield to a junior claim.
func (s *slot) restless() bool {
	return !s.Quiet() || s.outranked || s.Contested() && s.askAt == 0 && s.endorsedByFive()
}

// HearDossier takes a verified dossier about a name.
func (t *Table) HearDossier(seat int, d *wire.Dossier) {
	q := d.Quorum
	if q != nil && !t.Members.Honours(q) {
		q = nil
	}
	s := t.slots.Get(d.Slot)
	if q != nil && q.Kind == cert.Endorsement {
		s = t.open(d.Slot, seat)
	}
	if s == nil || s.winner != nil {
		return
	}
	s.rouse()
	if q != nil {
		s.HearQuorum(q)
	}
	if c := d.Credential; c != nil && !t.Verifier.Retired(c.Header) {
		t.Members.Accuse(s.HearSigned(c))
		if !s.Holds(c.Digest) && !t.view.Convicted.Has(c.Header.Seat) {
			s.Need(c.Digest)
		}
	}
	for _, r := range d.Records {
		vouched := s.Backers(r.Digest()).Len() >= t.Size.OneHonest()
		if !vouched && !t.Lanes[seat].TakeBody(t.Now, r) {
			continue
		}
		if o := s.offer(r, seat); o != nil {
			o.backers = o.backers.With(seat)
			t.pursue(o, seat)
		}
	}
	if q != nil {
		t.heard(s, s.find(q.Digest), q.Signers())
	}
	t.step(s)
}
