package send

import (
	"context"
	"time"

	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/record"
)

// SeenCheckpoint returns the number of the checkpoint that proves the roster in a name's shard. A claim states that
// number, and could not be sent without the proof anyway, so waiting for it costs nothing.
//
// If there is no proof yet, it runs a blank write, which takes the steps that bring one and sends nothing.
func (sn *Sender) SeenCheckpoint(ctx context.Context, name string) (uint64, error) {
	ws := sn.writesOf(record.HashName(name))
	for {
		if p := ws.Proof(); p.LifeLeft(ws.Verifier.Roster(), time.Now()) > 0 {
			return p.Checkpoint.Number, nil
		}
		blank, err := record.Content{Name: name, Version: 1, Owner: record.Sole(nobodysKey)}.With(nil)
		if err != nil {
			return 0, &fault.RefusedError{Reason: err}
		}
		if _, err := ws.await(ctx, write{record: blank, delivery: delivery{isClaim: true}, patient: true, isBlank: true}); err != nil {
			return 0, err
		}
	}
}

var nobodysKey = record.KeyFromSeed([32]byte{}).Public()
