package lanes

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// A liar keeps back the copy that the executor needs next, and promptly delivers all that it is asked for afterwards.
func TestLaterCopiesDoNotExcuseOneThatIsKeptBack(t *testing.T) {
	const liar, honest = 1, 2
	r, withheld := newRig(t), wire.BundleKey{Seat: liar, Count: 1}
	r.Need(withheld, wire.All(1), world.One(liar))
	r.Tick(0)
	r.Need(withheld, wire.All(1), world.One(honest))
	for began, number := r.Now, uint64(0); r.Now <= began+2*r.FetchAfter; number++ {
		b := &wire.Bundle{Seat: liar, Number: number, Envelopes: slices.Repeat([]seal.Envelope{r.envelope}, wire.MaxBundle)}
		r.Need(b.Key(), wire.All(b.Len()), world.One(liar))
		r.Tick(0)
		r.Copy(liar, &wire.Copy{Key: b.Key(), Bundle: b})
		r.Pass(world.TimeFor(b.Cost(), r.HelpBytes))
	}
	if r.Tick(0); !slices.Contains(r.owed[honest], withheld) {
		t.Fatal("no other holder has been asked")
	}
}
