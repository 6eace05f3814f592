package sim

import (
	"fmt"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
)

// The operator is started again with no boot, votes on, and only then loses its power. Beside a silent liar it cannot be spared.
func TestWhatIsSignedAfterAFailedSyncOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	for step := 1; step <= 8; step++ {
		t.Run(fmt.Sprint("step ", step), func(t *testing.T) {
			play(t, usual(4, setOf(3)), func(w *world) {
				w.adversary.silence()
				w.await(w.absent)
				m := w.at(1)
				m.staysUp = true
				m.disk.FailStep(step, faultfs.Lost)
				w.mustWin(w.insist(w.sign("a.ark", nil)))
				m.crash(0)
				w.mustWin(w.insist(w.sign("b.ark", nil)))
				w.settle()
			})
		})
	}
}
