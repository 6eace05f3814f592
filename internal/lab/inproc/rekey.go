package inproc

import (
	"context"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Rekey gives a seat a new key, and restarts its operator with that. The client must know the newest roster.
func (c *Cluster) Rekey(ctx context.Context, submitter *client.Client, seat int) {
	const settle = 3 * time.Second // for the old key to end its epoch, and then for the new one to begin the next
	present, key := submitter.Verifier().Roster(), record.GenerateKey()
	successor := present.Operators[seat]
	successor.Key, successor.SealingKey = key.Public(), roster.SealingKeyOf(key)
	must(submitter.HandOverSeat(ctx, must(must(present.Replace(seat, successor)).Sign(c.Genesis.ID(), present.Record, c.OfflineKeys...))))
	time.Sleep(settle)
	c.Keys[seat] = key
	c.Restart(seat)
	time.Sleep(settle)
}
