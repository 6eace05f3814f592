package follow_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/follow"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

func TestAChangeOfRosterIsFollowedWhileTheDiskHangsAndStoredAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{})
		informed, v := cluster.Client(), cluster.Client().Verifier()
		cluster.Rekey(t.Context(), informed, 1)
		var stored, warnings atomic.Int64
		mended := make(chan struct{})
		defer follow.Remember(v, func(changes []*cert.Certified) error {
			<-mended
			stored.Store(int64(len(changes)))
			return nil
		}, func(error) { warnings.Add(1) })()

		if err := v.Follow(informed.Verifier().Changes(0)...); err != nil || v.Roster().Version() != 2 || warnings.Load() != 1 {
			t.Errorf("it has roster %d, after %d warnings: %v", v.Roster().Version(), warnings.Load(), err)
		}
		close(mended)
		if synctest.Wait(); stored.Load() != 1 {
			t.Error("the change is not stored once the disk works")
		}
	})
}

func TestAServerThatCannotStoreAChangeStops(t *testing.T) {
	informed := amended(clitest.NewCeremony(), 1)
	v, full := cert.NewVerifier(informed.Genesis()), errors.New("the disk is full")
	err := follow.WhileKeeping(t.Context(), v, func([]*cert.Certified) error { return full }, func(ctx context.Context) error {
		if v.Follow(informed.Changes(0)...) == nil || ctx.Err() == nil {
			t.Error("it goes on")
		}
		return nil
	})
	if !errors.Is(err, full) {
		t.Error(err)
	}
}
