package admission

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/seal"
)

// The seat has bundled a liar's spoilt copy, and has begun another session since. So no item tells it that the claimant's envelope differs.
func TestASeatDoesNotRelyOnItsOwnBundleOfASpoiltCopy(t *testing.T) {
	for name, spoilt := range map[string]byte{"spoilt": 1, "true": 0} {
		r := newRig(t)
		e := r.sealer.Seal(r.Claim("example"))
		stored := slices.Clone(e)
		for seat := range int(r.Size) {
			stored[8+32+32*int(r.Size)+seal.ShareSize*seat] ^= spoilt
		}
		parts, frame := *r.controller.parts, &signer.Frame{Bundles: []*wire.Bundle{{Seat: r.Self, Envelopes: []seal.Envelope{stored}}}}
		opener := seal.NewOpener(r.Verifier.ID(), r.Roster, 0, r.Self, r.Keys[r.Self])
		r.lanes = lanes.New(r.Session, r.Signer, opener, parts.Marks, 0, 0, []*signer.Frame{frame})
		parts.Lanes = r.lanes
		r.controller.Begin(&parts)

		r.submit(new(client), e)
		r.bundled()
		if r.Pass(r.BackupAfter); r.bundled() != uint64(spoilt) {
			t.Errorf("beside a %s copy, the seat has bundled the envelope %d times", name, r.Counters.Bundled)
		}
	}
}
