package fastpath

import (
	"testing"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A slow operator is sent the same updates in several bundles. If each cost it a check of its signatures, it would never catch up.
func TestOnlyAnUpdateThatNeedsACheckCostsOne(t *testing.T) {
	r := newRig(t)
	costs := func(what string, update *record.Record, prompt bool, want int) {
		t.Helper()
		b := bundle(update)
		if b.Prompt = prompt; r.Cost(b) != want {
			t.Errorf("%s costs %d, and should cost %d", what, r.Cost(b), want)
		}
	}
	costs("a new update", r.a, false, wire.UpdateCost(r.a))
	r.marks(r.a, "first")
	costs("a marked update", r.a, true, len(r.a.Bytes()))
	costs("its rival", r.b, false, wire.UpdateCost(r.b))
	r.executor.Record = r.a
	costs("a late update of a settled slot", r.b, false, len(r.b.Bytes()))
	costs("a prompt update of a settled slot", r.b, true, wire.UpdateCost(r.b))
}
