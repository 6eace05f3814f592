package slots

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Say implements agree.Host.
func (s *slot) Say(e cert.Entry) {
	t := s.table
	s.utter(e)
	switch {
	case e.Kind == cert.Endorsement && e.Round > 0:
		// Only this proof can free an operator that is locked from an earlier round. Round 0 has none before it.
		t.Signer.KeepProof(s.ProofMaker(e.Digest))
	case e.Kind == cert.Proposal && !e.Digest.IsZero():
		d := &wire.Dossier{Slot: s.ID, Records: []*record.Record{s.find(e.Digest).record}, Quorum: s.ProofOf(e.Digest)}
		t.SendTo(t.Peers(), d)
	}
}

// utter puts an entry in the next batch: as runs on every bundle that spells its record, or else plain. A liar can spell a
// record in a bundle that it shows to few, so the coordinators' rounds, which must succeed, use plain entries only.
func (s *slot) utter(e cert.Entry) {
	o, spelt := s.find(e.Digest), false
	if o != nil && e.Round < agree.FirstCoordinated {
		for _, at := range o.spellings {
			if !at.bundle.released {
				s.sayIn(at, e)
				spelt = true
			}
		}
	}
	if spelt {
		return
	}
	s.needFrame(s.table.Signer.NextFrame())
	if o != nil {
		s.keep(o)
	}
	s.table.Signer.Say(e)
}

// sayIn says an entry by a run. The bundle goes into the log first, and stays there for as long as the slot is open: without
// it, a restarted operator could not tell what it had voted for.
func (s *slot) sayIn(at spelling, e cert.Entry) {
	signer, b := s.table.Signer, at.bundle
	if !signer.Keeps(b.storedIn) {
		b.storedIn = signer.NextFrame()
		signer.KeepBundle(b.Bundle)
	}
	s.needFrame(b.storedIn)
	at.spot().offer.storedIn = b.storedIn
	signer.SayIn(b.Bundle, at.index, e)
}

// keep sees to it that the log holds a valid record.
func (s *slot) keep(o *offer) {
	if o.storedIn == 0 {
		o.storedIn = s.table.Signer.NextFrame()
		s.table.Signer.KeepRecord(o.record)
		s.needFrame(o.storedIn)
	}
}

// needFrame keeps the log from being trimmed beyond a frame while the slot is open.
func (s *slot) needFrame(frame uint64) {
	if s.since == 0 || frame < s.since {
		s.since = frame
	}
}

// restate says again what the operator has said in the slot's current round.
func (s *slot) restate() {
	for _, e := range s.Said() {
		s.utter(e)
	}
}

// Restate says again what the operator has said in every slot, after a change of roster. A quorum is all of one roster, and a
// slot with one valid record has no later round in which to try again.
func (t *Table) Restate() {
	for _, s := range t.all {
		s.restate()
	}
}

// Show implements agree.Host.
func (s *slot) Show(to roster.Set, proof *cert.Quorum, credential *cert.Signed) {
	t, d := s.table, &wire.Dossier{Slot: s.ID, Quorum: proof, Credential: credential}
	for seat := range (to & t.Present).Seats() {
		if t.Lanes[seat].TakeShowing(t.Now, d.Size()) {
			t.Send(seat, d)
		}
	}
}

// Draft implements agree.Host. A name's coordinator always has a vote of its own to stand by.
func (s *slot) Draft() record.Digest { return record.Digest{} }
