package mirror_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/wire"
)

// An overloaded relay's ledger falls behind, until the operators no longer remember its checkpoint. Their statements
// then satisfy no name, so each question that it takes only adds to its load.
func TestAMirrorThatTrailsTooFarRefusesLookupsAtOnce(t *testing.T) {
	knownbug.Expect(t, "relays-collapse-under-lookups", "before it refuses")
	simulate(t, func(t *testing.T) {
		var trails atomic.Bool
		r := start(t, inproc.Options{Wrap: filtered(func(_ *inproc.Cluster, s inproc.Server, m wire.Message) wire.Message {
			if _, ok := m.(*wire.GetPages); ok && s.Mirror == 0 && trails.Load() {
				return nil
			}
			return m
		})})
		r.claim("first.ark")
		awaitCheckpointed(r, "first.ark")
		trails.Store(true)
		for i := range 10 {
			r.claim(fmt.Sprintf("name%d.ark", i))
			time.Sleep(time.Second)
		}
		began := time.Now()
		if _, refusal := r.ask("first.ark"); refusal != nil && time.Since(began) > time.Second/2 {
			t.Errorf("the mirror works for %v before it refuses", time.Since(began))
		}
	})
}
