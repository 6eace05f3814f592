package sim

import (
	"testing"

	"github.com/ark-registry/ark/internal/net/wire"
)

// Beside operators of 344c211f, a heartbeat without that flag would have them brake: see wire.Heartbeat.
func TestALiveOperatorSaysThatItIsHindered(t *testing.T) {
	play(t, usual(4, 0), func(w *world) {
		heard := 0
		w.adversary.eavesdrop = func(m wire.Message) {
			if p, ok := m.(*wire.Heartbeat); ok && p.Live {
				if heard++; !p.Hindered {
					w.violate("a live operator does not say that it is hindered")
				}
			}
		}
		w.claimed("a.ark")
		w.assume(heard > 0)
	})
}
