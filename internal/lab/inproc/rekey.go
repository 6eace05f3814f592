package inproc

import (
	"context"
	"slices"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/rig"
	"github.com/ark-registry/ark/record"
)

// Rekey gives a seat a new key, and restarts its operator with that. The client must know the newest roster.
func (c *Cluster) Rekey(ctx context.Context, submitter *client.Client, seat int) {
	const settle = 3 * time.Second // for the old key to end its epoch, and then for the new one to begin the next
	present, key := submitter.Verifier().Roster(), record.GenerateKey()
	successor := rig.WithKey(present.Operators[seat], key)
	must(submitter.HandOverSeat(ctx, must(must(present.Replace(seat, successor)).Sign(c.Genesis.ID(), present.Record, c.OfflineKeys...))))
	time.Sleep(settle)
	c.Keys[seat] = key
	c.Restart(seat)
	time.Sleep(settle)
}

// Replace gives a seat to a newcomer at new addresses, and waits until that takes part. The client must know the newest roster.
func (c *Cluster) Replace(ctx context.Context, submitter *client.Client, seat int) {
	present, signers := submitter.Verifier().Roster(), slices.Clone(c.OfflineKeys)
	// The outgoing operator runs on until its epoch has ended, since there may be no quorum without it.
	stopOutgoing := c.stops[seat]
	c.stops[seat] = nil
	defer stopOutgoing()
	change := must(must(present.Replace(seat, c.Newcomer(seat))).Sign(c.Genesis.ID(), present.Record, signers...))
	must(submitter.HandOverSeat(ctx, change))
	c.Restart(seat)
	starting := func(s client.Status) bool {
		return s.Seat == seat && (s.State != "live" || s.Checkpoint == nil || s.Unproven)
	}
	for slices.ContainsFunc(submitter.Status(ctx), starting) {
		check(ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
}
