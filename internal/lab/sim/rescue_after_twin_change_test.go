package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/record"
)

// A liar puts its own share in the place of another in the first change of roster, and bundles that twin. Honest operators mark both good.
// The disks are lost in the handover.
func TestARescueIsPlannedThoughTheFirstChangeHadATwin(t *testing.T) {
	t.Parallel()
	for name, twinned := range map[string]bool{"a twin": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			s := usual(13, followers)
			s.segment = 0
			play(t, s, func(w *world) {
				w.adversary.silence()
				w.await(w.absent)
				w.claimed("a.ark")
				first := w.referee.roster()
				content := must(first.Replace(11, w.cast.operator(13)))
				w.submitChange(content) // The newcomer has yet to start.
				if twinned {
					twin := must(content.Sign(w.cast.id, first.Record, append(slices.Clone(w.cast.offline[:8]), w.cast.offline[12])...))
					w.assume(twin.Digest() != w.changes[0].Digest())
					w.bundle(setOf(0, 1, 2, 4), 12, w.referee.meet(twin, true))
				}
				w.pass(10 * time.Second)
				w.assume(w.at(0).ledger.Newest(record.HashName(record.RosterName)).Slot.Version == 2)

				// Seats 5, 7, 8, 10 and 11 lose their disks. Only honest parties give anything but an empty survey.
				from := rescue.Sources{Operators: w.referee.roster().Operators, Lost: w.size.All()}
				for _, m := range w.machines {
					disk := faultfs.NewMemory()
					if setOf(0, 1, 2, 4).Has(m.seat) {
						disk = m.disk.Clone()
						from.Ledgers = append(from.Ledgers, disk)
					}
					from.Surveys = append(from.Surveys, must(rescue.Halt(disk, w.cast.genesis, 0, m.key)))
				}
				from.Despite.FewLogs, from.Despite.NewerCheckpoint, from.Despite.OutgoingOperator = true, true, true
				v := cert.NewVerifier(w.cast.genesis)
				must(rescue.Learn(v, from))
				if givenUp := must(rescue.NewPlan(v, from)).Accounts[0].GivenUp; len(givenUp) > 0 {
					t.Errorf("the twin has not won, and the plan lists %+v", givenUp)
				}
			})
		})
	}
}
