package fold

import (
	"cmp"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/record"
)

// BillsOf returns the open sheet of an encoded State.
func BillsOf(encoded []byte) bills.Sheet { return peek(encoded).Bills }

func (s *State) takeBills() (open bills.Sheet) {
	open, s.Bills = s.Bills, open
	return open
}

// completedState returns the state at a checkpoint. That was encoded when its last block was decided, before any winner was known.
func (k *filing) completedState() []byte {
	if k.bills.IsEmpty() && k.debts.IsZero() {
		return k.state
	}
	s := peek(k.state)
	s.Bills, s.Debts = k.bills, k.debts
	return codec.Append(make([]byte, 0, len(k.state)+len(k.state)/4), s)
}

func (f *Fold) hourOf(agreedMS uint64) uint64 {
	span := uint64(f.term.SheetSpan / time.Second)
	return agreedMS / 1000 / span * span
}

// dateSheet dates the open sheet by the agreed time of a checkpoint, and reports whether it is of another hour.
func (f *Fold) dateSheet(agreedMS uint64) (isOver bool) {
	if f.bills.IsEmpty() {
		return false
	}
	hour := f.hourOf(agreedMS)
	f.bills.Begins = cmp.Or(f.bills.Begins, hour)
	return f.bills.Begins != hour
}

// turnSheet returns the winners that put the open sheet into the ledger, if a checkpoint is in another hour.
func (f *Fold) turnSheet(agreedMS uint64) (filed []*winner) {
	if f.dateSheet(agreedMS) {
		for _, r := range f.closeSheet() {
			filed = append(filed, f.award(newWinner(r)))
		}
	}
	return filed
}

// closeSheet returns the records of the open sheet, and begins an empty one.
func (f *Fold) closeSheet() []*record.Record {
	t := f.term
	name := bills.Name(t.Shard, t.Verifier.Shards())
	records, err := f.bills.Records(t.Verifier.ID(), name, f.Newest(record.HashName(name)))
	t.Fail(err)
	f.bills = bills.Sheet{}
	return records
}

// forgetFiledSheet is for a replay whose recount may have stopped short of the ledger. If the hour has turned since,
// the ledger has the sheet already.
func (f *Fold) forgetFiledSheet() {
	if k := f.term.Ledger.Checkpoint(); k.Number > f.state.Ended && f.hourOf(k.Time) != f.bills.Begins {
		f.bills = bills.Sheet{}
	}
}

// lastSheets returns the records of all that a replay has counted and the ledger lacks. A restart has no state to hold
// it.
func (f *Fold) lastSheets() (records []*record.Record) {
	for _, filing := range f.filings {
		for _, w := range filing.winners {
			if bills.IsName(w.Name) {
				records = append(records, w.Record)
			}
		}
	}
	f.bills.Begins = cmp.Or(f.bills.Begins, f.hourOf(f.state.Clocks.Time))
	return append(records, f.closeSheet()...)
}
