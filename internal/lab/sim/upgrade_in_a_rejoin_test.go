package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Release 95d457b7 has another name for the same boot, so its request to rejoin looks like a spare machine's to this one.
func TestAnOperatorThatIsUpgradedAsItRejoinsNeedsNobody(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "upgrade-in-a-rejoin", "8 of the 9 operators needed")
	attack(t, followers, func(w *world) {
		w.claimed("a.ark")
		m := w.at(1)
		m.unattended = true
		m.kill(time.Minute + time.Second)
		m.grant = nil
		w.pass(time.Minute)
		w.until(func() bool { return m.status().State == wire.Live })
		w.until(func() bool { return w.at(0).node.Stats().Lives[m.seat] == 1 })
		w.assume(m.stint().life == 0)
		m.kill(0)
		m.grant = nil
		m.boots++
		w.pass(ms)
		w.await(func() string { return w.unreadable("a.ark") })
	})
}
