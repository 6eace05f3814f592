package executor

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/record"
)

// BillsOf returns the sheet of bills that is still open in an encoded State.
func BillsOf(encoded []byte) bills.Sheet { return peek(encoded).Bills }

func (s *State) takeBills() (open bills.Sheet) {
	open, s.Bills = s.Bills, open
	return open
}

// completedState returns the encoded state at a checkpoint, with its bills and debts. Those depend on the winners,
// which were not known when the checkpoint's last block was decided and the rest was encoded.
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

// dateSheet gives the open sheet of bills its hour, if it has none. It reports whether a checkpoint with this agreed
// time falls in another hour, so that the sheet must be closed.
func (ex *Executor) dateSheet(agreedMS uint64) (isOver bool) {
	if ex.bills.IsEmpty() {
		return false
	}
	hour := ex.hourOf(agreedMS)
	ex.bills.Begins = cmp.Or(ex.bills.Begins, hour)
	return ex.bills.Begins != hour
}

// turnSheet closes the open sheet of bills if a checkpoint falls in another hour, and returns the records that put it
// into the ledger.
func (ex *Executor) turnSheet(agreedMS uint64) (filed []*winner) {
	if !ex.dateSheet(agreedMS) {
		return nil
	}
	for records := range slices.Chunk(ex.closeSheet(), cert.MaxWinners) {
		for _, r := range records {
			filed = append(filed, ex.award(newWinner(r)))
		}
		ex.signer.NoteWinners(ex.certified+uint64(len(ex.filings))+1, records)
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

// forgetFiledSheet empties a replay's open sheet of bills if the ledger has it already. That happens when the recount
// has stopped short of the ledger, and the hour has turned since.
func (ex *Executor) forgetFiledSheet() {
	if k := ex.session.Ledger.Checkpoint(); k.Number > ex.state.Ended && ex.hourOf(k.Time) != ex.bills.Begins {
		ex.bills = bills.Sheet{}
	}
}

// lastSheets returns, as records, all the bills that a replay has counted and the ledger lacks. A rescue starts from an
// empty state, so they would otherwise be lost.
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
