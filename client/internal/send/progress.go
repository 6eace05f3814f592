package send

import (
	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/record"
)

// A Stage is how far a write has got.
type Stage uint8

const (
	// Connecting means that no seat has been reached, or that a claim waits for proof that the roster is current. The write has not left this process.
	Connecting Stage = iota
	// Sent means that the write has left, and its certificate is awaited.
	Sent
)

// Progress is how a write stands while it waits. See Config.Progress.
type Progress struct {
	Record  *record.Record
	Stage   Stage
	Seats   int // that hold the write, and have not refused it
	Retries int // how many tries have ended without an outcome
}

// report tells Config.Progress of a change in how a write stands.
func (ws *writes) report(w *write, then *async.Callbacks) {
	if ws.sender.progress == nil {
		return
	}
	p := Progress{Record: w.record, Stage: Connecting, Seats: w.holders.Len(), Retries: w.tries}
	if w.hasLeft() {
		p.Stage = Sent
	}
	if p != w.reported {
		w.reported = p
		then.Add(func() { ws.sender.progress(p) })
	}
}
