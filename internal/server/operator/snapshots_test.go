package operator_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// Of four seats, two are one more than may fail, as five are of thirteen. Their machines go back to snapshots at once, and start beside
// the one that was down. To those three it looks just like a power cut before the write.
func TestASavedWriteOutlivesSnapshotsOfMoreMachinesThanMayFail(t *testing.T) {
	knownbug.Expect(t, "five-snapshots", "a fresh lookup denies the saved claim")
	synctest.Test(t, func(t *testing.T) {
		c, key := inproc.StartSimulated(t, inproc.Options{}), record.GenerateKey()
		c.Stop(3)
		snapshots := map[int]*faultfs.Memory{1: c.Disks[1][0].Clone(), 2: c.Disks[2][0].Clone()}
		must(c.Client().Claim(t.Context(), "a", record.Sole(key.Public()), nil, key))

		c.Stop(0, 1, 2)
		for seat, snapshot := range snapshots {
			c.Disks[seat][0] = snapshot
		}
		c.Restart(1, 2, 3)
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if found, err := c.Client().Lookup(ctx, "a"); err == nil && found.Record == nil {
			t.Error("a fresh lookup denies the saved claim")
		}
	})
}
