package frozen

import (
	"bytes"
	"encoding/json"

	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Debts say how far each seat's allowance is from full. A rescue restarts a shard with no state of the executor, so a
// marker carries them over.
type Debts [roster.MaxSeats]uint64

// Times are the agreed time, in milliseconds, and that at which the allowances were last filled, in seconds. A marker carries them over too, so
// that the rules of an opening take a rescue as they would a long stall.
type Times struct{ Agreed, Filled uint64 }

const debtsKey, timesKey Key = "debts", "times"

// comment keeps a marker's data from being taken for DNS records.
const comment = "; "

// DebtsMarker returns the record by which a rescue carries debts over.
func (r Rescue) DebtsMarker(registry record.Digest, debts Debts) (*record.Record, error) {
	return r.markerOf(registry, debtsKey, debts)
}

// TimesMarker returns the record by which a rescue carries Times over.
func (r Rescue) TimesMarker(registry record.Digest, times Times) (*record.Record, error) {
	return r.markerOf(registry, timesKey, times)
}

// DebtsIn returns the debts that the rescue has carried over into a ledger.
func (r Rescue) DebtsIn(l *ledger.Ledger) (Debts, error) { return valueIn[Debts](r, l, debtsKey) }

// TimesIn returns the Times that the rescue has carried over into a ledger.
func (r Rescue) TimesIn(l *ledger.Ledger) (Times, error) { return valueIn[Times](r, l, timesKey) }

func (r Rescue) markerOf(registry record.Digest, key Key, value any) (*record.Record, error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return r.markerWith(registry, key, append([]byte(comment), text...))
}

func valueIn[T any](r Rescue, l *ledger.Ledger, key Key) (value T, _ error) {
	marker, err := l.History(record.Slot{Name: record.HashName(r.Name(key)), Version: 1}, 1)
	if len(marker) == 0 {
		return value, err
	}
	err = json.Unmarshal(bytes.TrimPrefix(marker[0].Data, []byte(comment)), &value)
	return value, err
}
