package executor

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

func (ex *Executor) hourOf(agreedMS uint64) uint64 {
	span := uint64(ex.session.SheetSpan / time.Second)
	return agreedMS / 1000 / span * span
}

// dateSheet dates the open sheet by the agreed time of a checkpoint, and reports whether it is of another hour.
func (ex *Executor) dateSheet(agreedMS uint64) (isOver bool) {
	if ex.bills.IsEmpty() {
		return false
	}
	hour := ex.hourOf(agreedMS)
	ex.bills.Begins = cmp.Or(ex.bills.Begins, hour)
	return ex.bills.Begins != hour
}

// turnSheet returns the winners that put the open sheet into the ledger, if a checkpoint is in another hour.
func (ex *Executor) turnSheet(agreedMS uint64) (filed []*winner) {
	if ex.dateSheet(agreedMS) {
		for _, r := range ex.closeSheet() {
			filed = append(filed, ex.award(newWinner(r)))
		}
	}
	return filed
}

// closeSheet returns the records of the open sheet, and begins an empty one.
func (ex *Executor) closeSheet() []*record.Record {
	sess := ex.session
	name := bills.Name(sess.Shard, sess.Verifier.Shards())
	records, err := ex.bills.Records(sess.Verifier.ID(), name, ex.Newest(record.HashName(name)))
	sess.Fail(err)
	ex.bills = bills.Sheet{}
	return records
}

// forgetFiledSheet is for a replay whose recount may have stopped short of the ledger. If the hour has turned since,
// the ledger has the sheet already.
func (ex *Executor) forgetFiledSheet() {
	if k := ex.session.Ledger.Checkpoint(); k.Number > ex.state.Ended && ex.hourOf(k.Time) != ex.bills.Begins {
		ex.bills = bills.Sheet{}
	}
}

// lastSheets returns the records of all that a replay has counted and the ledger lacks. A restart has no state to hold
// it.
func (ex *Executor) lastSheets() (records []*record.Record) {
	for _, filing := range ex.filings {
		for _, w := range filing.winners {
			if bills.IsName(w.Name) {
				records = append(records, w.Record)
			}
		}
	}
	ex.bills.Begins = cmp.Or(ex.bills.Begins, ex.hourOf(ex.state.Clocks.Time))
	return append(records, ex.closeSheet()...)
}
