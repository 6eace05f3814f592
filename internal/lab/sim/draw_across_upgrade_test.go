package sim

import (
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Five operators of release 95d457b7 have adjourned a window in which a claim waits, and are upgraded before the epoch has ended. The other two
// are silent. A copy may have spoilt shares, so none of the five may need one. testdata/adjourned.go.txt has made their disks.
func TestAWindowThatTheLastReleaseAdjournedIsDrawnInTheNextEpoch(t *testing.T) {
	t.Parallel()
	var disks map[int]map[string][]byte
	must(0, json.Unmarshal(must(zstd.DecodeTo(nil, must(os.ReadFile("testdata/adjourned.json.zst")))), &disks))
	s := usual(7, 0)
	s.rules.Revision, s.rules.Opening = roster.Revision2, draws
	s.rules.DrawCheckpoints = 10
	for name, isKilled := range map[string]bool{"if they stay up": false, "if all are killed in that epoch": true} {
		t.Run(name, func(t *testing.T) {
			play(t, s, func(w *world) {
				var upgraded []*machine
				for _, m := range w.machines {
					if m.off = disks[m.seat] == nil; !m.off {
						// The referee has not heard what they said before, and so must not judge them.
						m.disk, m.lies, m.heeds, upgraded = faultfs.NewMemory(), true, true, append(upgraded, m)
						for file, contents := range disks[m.seat] {
							m.disk.Put(file, string(contents))
						}
					}
				}
				first, claim := upgraded[0], record.Slot{Name: record.HashName("a.ark"), Version: 1}
				w.drop(func(from, _ *machine, m wire.Message) bool {
					if want, ok := m.(*wire.WantBundle); ok && want.Key.Seat == 0 {
						w.violate("%v has lost a bundle that it had promised to keep", from)
					}
					return false
				})
				w.until(func() bool { return first.node != nil && first.node.Stats().Phase == executor.Paused })
				w.assume(first.status().Epoch == 0)
				w.until(func() bool { return first.status().Epoch > 0 && first.checkpoint > first.status().Epoch+4 })
				w.assume(first.node.Stats().Phase == executor.Drawing && !first.holds(claim))
				for i := 0; isKilled && i < len(upgraded); i++ {
					upgraded[i].kill(0)
				}
				w.pass(20 * time.Second)
				if slices.ContainsFunc(upgraded, func(m *machine) bool { return !m.holds(claim) }) {
					w.violate("the claim that waited has not been drawn%s", w.standings())
				}
			})
		})
	}
}
