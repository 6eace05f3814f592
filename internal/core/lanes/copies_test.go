package lanes

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// The liars seem the best holders to ask, however often they fail. Each has the operator forget that it has been asked.
func TestAnHonestHolderIsAskedAfterFourLiarsWhateverTheyDo(t *testing.T) {
	const liars = roster.Set(0b11110)
	key := wire.BundleKey{Seat: 1, Count: 2}
	for name, trick := range map[string]func(r *rig, liar int){
		"reconnecting": func(r *rig, liar int) { r.Reconnected(liar) },
		"making more of it due": func(r *rig, liar int) {
			r.Copy(liar, &wire.Copy{Key: key})
			r.Need(key, wire.All(2), r.Size.All())
		},
	} {
		r := newRig(t)
		r.HearHeartbeat(key.Seat, &wire.Heartbeat{Jammed: world.One(r.Self)})
		for peer := range (r.Size.All() &^ liars).Seats() {
			r.failed[peer] = 100
		}
		r.Need(key, wire.All(1), r.Size.All())
		var asked roster.Set
		for range liars.Len() + 1 {
			r.Tick(0)
			for _, sent := range world.Take(&r.Sent) {
				asked |= sent.To
				for liar := range (sent.To & liars).Seats() {
					trick(r, liar)
				}
			}
			r.Pass(r.FetchAfter)
		}
		if asked&^liars == 0 {
			t.Errorf("by %s, the liars %013b have kept the operator from asking anybody else", name, asked)
		}
		if r.failed[key.Seat] == 0 {
			t.Errorf("by %s, a liar has kept its failure from being counted", name)
		}
	}
}
