package frozen

import (
	"bytes"
	"encoding/json"

	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Debts say how far each seat's allowance is from full. A restart has no state of the fold, so a marker carries them over.
type Debts [roster.MaxSeats]uint64

const debtsKey Key = "debts"

// comment keeps a marker's data from being taken for DNS records.
const comment = "; "

// DebtsMarker returns the record by which a rescue carries debts over.
func (r Rescue) DebtsMarker(registry record.Digest, debts Debts) (*record.Record, error) {
	list, err := json.Marshal(debts)
	if err != nil {
		return nil, err
	}
	return r.markerWith(registry, debtsKey, append([]byte(comment), list...))
}

// DebtsIn returns those that the rescue has carried over into a ledger.
func (r Rescue) DebtsIn(l *ledger.Ledger) (debts Debts, _ error) {
	marker, err := l.History(record.Slot{Name: record.HashName(r.Name(debtsKey)), Version: 1}, 1)
	if len(marker) == 0 {
		return debts, err
	}
	err = json.Unmarshal(bytes.TrimPrefix(marker[0].Data, []byte(comment)), &debts)
	return debts, err
}
