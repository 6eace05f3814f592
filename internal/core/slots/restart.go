package slots

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/core/signer"
)

// Replay opens again the slots that frames tell of, with all that the operator had said in them.
func (t *Table) Replay(frames []*signer.Frame) {
	for _, f := range frames {
		t.replayFrame(f)
	}
	for _, b := range t.bundles.all {
		if !t.retired(b.Bundle) {
			t.bring(b, b.Seat)
		}
	}
	for _, s := range t.all {
		t.step(s)
	}
}

func (t *Table) replayFrame(f *signer.Frame) {
	for _, b := range f.Bundles {
		if held := t.hold(b); held != nil {
			held.storedIn = f.Number
		}
	}
	for _, r := range f.Records {
		if s := t.open(r.Slot(), t.Self); s != nil {
			t.restoreBody(s.admit(r), f.Number)
		}
	}
	for _, proof := range f.Proofs {
		if s := t.slots.Get(proof.Slot); s != nil {
			s.HearQuorum(proof)
		}
	}
	if f.Batch == nil {
		return
	}
	for i := range f.Batch.Runs {
		t.replayRun(f.Batch, i)
	}
	from := agree.FromBatch(f.Batch)
	for i := range f.Batch.Entries {
		// The slot's first vote came with its record, so the slot is open by now unless it is settled.
		if s := t.slots.Get(f.Batch.Entries[i].Slot); s != nil {
			t.restoreEntry(s, &f.Batch.Entries[i], from, i)
		}
	}
}

func (t *Table) replayRun(batch *cert.Batch, index int) {
	run := &batch.Runs[index]
	b := t.bundles.byRoot[run.Bundle]
	if b == nil {
		return // the log keeps a bundle until every slot in which it was used is settled
	}
	from := agree.FromRun(batch, index, b.Bundle)
	for i := range run.Selected.All() {
		if s := b.spots[i].slot; s != nil {
			e := run.Entry(b.Records[i])
			t.restoreBody(s.admit(b.Records[i]), b.storedIn)
			t.restoreEntry(s, &e, from, i)
		}
	}
}

// restoreBody takes a record that the operator had found valid, from a frame that must therefore be kept.
func (t *Table) restoreBody(o *offer, frame uint64) {
	t.approve(o)
	o.ripening.Seen = longAgo
	o.storedIn = frame
	o.slot.needFrame(frame)
}

func (t *Table) restoreEntry(s *slot, e *cert.Entry, from *agree.Source, index int) {
	s.Restore(e)
	s.Hear(e, from, index)
	t.Signer.Recall(*e)
}
