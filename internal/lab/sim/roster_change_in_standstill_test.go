package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Nobody lies. The log stands still from the moment at which a change of roster has begun to close the epoch.
func TestUpdatesGoOnIfTheLogStandsStillDuringAChangeOfRoster(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "roster-change-needs-the-leader", "the update waits for the log")
	play(t, usual(4, 0), func(w *world) {
		claim := w.claimed("a.ark")
		w.amendSlightly()
		w.until(func() bool { return w.at(0).node.Stats().Closing })
		w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
		owner := w.insist(w.sign(claim.Name, claim))
		if w.pass(5 * time.Second); owner.outcome == nil {
			w.violate("the update waits for the log")
		}
	})
}
