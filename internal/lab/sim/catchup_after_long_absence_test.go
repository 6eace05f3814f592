package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// An operator is away while eight of its peers are replaced, one at a time and by the runbook. The four who still have their
// seats then fall silent. The operator is needed for every quorum, and all that it needs is at the eight newcomers.
func TestAnOperatorReturnsAfterEightReplacements(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(w *world, m *machine) (comeBack func()){
		"switched off": func(_ *world, m *machine) func() {
			m.switchOff()
			return func() { m.off = false; m.crash(0) }
		},
		"cut off": func(w *world, m *machine) func() {
			m.off = true // so that nobody waits for it
			for seat := range w.size.All().Without(m.seat).Seats() {
				w.network.blocked[seat] = setOf(m.seat)
			}
			w.network.blocked[m.seat] = w.size.All()
			return func() { m.off = false; w.network.heal() }
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, followers), func(w *world) {
				keys := *w.cast.keyring // The usual cast has one newcomer too few.
				key := record.KeyFromSeed([32]byte{3})
				keys.keys, keys.sealing = append(slices.Clip(keys.keys), key), append(slices.Clip(keys.sealing), roster.SealingKeyOf(key))
				keys.offline, keys.private = append(slices.Clip(keys.offline), record.KeyFromSeed([32]byte{4})), maps.Clone(keys.private)
				keys.private[key.Public()], w.cast.keyring = key, &keys

				w.await(w.absent)
				sleeper := w.at(1)
				comeBack := leave(w, sleeper)
				for seat := range w.honest(sleeper.seat).Seats() {
					old := w.at(seat)
					w.changeRoster(seat, true)
					w.await(w.unanswered)
					w.await(w.absent)
					old.switchOff()
				}
				w.adversary.silence()
				comeBack()
				w.inTime(30*time.Second, "the return", func() { w.await(w.absent) })
				w.settle()
			})
		})
	}
}
