package client

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// A Stage is how far a write has got.
type Stage uint8

const (
	// Connecting means that too few seats have been reached. The record has not left this process.
	Connecting Stage = iota
	// Noticed means that seats have a claim's notice, which gives nothing away. The claim is held back until that is old enough.
	Noticed
	// Sent means that the record has left, and its certificate is awaited.
	Sent
)

// Progress is how a write stands while it waits. See Config.Progress.
type Progress struct {
	Record  *record.Record
	Stage   Stage
	Seats   int       // that hold the notice, or the record
	Until   time.Time // when a Noticed claim will be sent, unless a seat fails meanwhile
	Retries int       // how often a Sent record has been overdue, and gone to more seats
}

// Prepare readies a signed claim that is to be submitted at a set time, such as the opening of a registry. The claim's notice
// goes out a few seconds before then, so that Submit, Save or Claim, given the same record at that time or within two
// seconds of it, sends it at once. Prepare does not wait, and neither reveals the name nor claims it.
//
// A time that is too near for the notice to ripen shortens the wait by as much as it can. Any other record needs no notice,
// and only has its connections opened. An error is a *RefusedError, and leaves the claim to wait as if unprepared.
func (c *Client) Prepare(r *record.Record, at time.Time) error {
	if now := time.Now(); at.Before(now) {
		at = now
	}
	return c.shardOf(r.Slot().Name).writes.admit(&write{record: r, preparedFor: at, done: func(*cert.Certified, error) {}})
}
