package client

import "github.com/ark-registry/ark/record"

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
