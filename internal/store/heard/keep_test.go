package heard_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/store/heard"
)

func TestAChangeOfRosterIsFollowedWhileTheDiskHangsAndStoredAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := inproc.StartSimulated(t, inproc.Options{})
		informed, v := cluster.Client(), cluster.Client().Verifier()
		cluster.Rekey(t.Context(), informed, 1)
		var stored, warnings atomic.Int64
		mended := make(chan struct{})
		defer heard.Keep(v, func(changes []*cert.Certified) error {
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
