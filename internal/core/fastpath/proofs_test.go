package fastpath

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func promisesNothing(func(record.Digest) bool) {}

func TestTheProofOfAFastPathUpdateHasTheVersionBeforeThoughItsMarkHasLapsed(t *testing.T) {
	r := newRig(t)
	next := r.Update(r.a, "next")
	r.marks(r.b, "first")
	r.marks(r.a, "good")
	r.marks(next, "good")
	r.Land(slices.Values([]record.Digest{next.Digest()}))
	r.Endorse(bundle(next), wire.All(1))
	if before := r.Flush().Proofs.Before; r.Record(r.a.Digest()) != nil || !slices.Equal(before, []*record.Record{r.a}) {
		t.Errorf("the proof has %d versions before it", len(before))
	}
}

func TestAFastPathUpdateKeepsTheFrameOfItsBundle(t *testing.T) {
	r, b := newRig(t), bundle()
	b.Updates = []*record.Record{r.a}
	r.marks(r.a, "first")
	r.Signer.Note().Bundles = []*wire.Bundle{b.Bundle}
	promised := r.Flush()
	r.Endorse(b, wire.All(1))
	frames := []*signer.Frame{promised, r.Flush()}
	for when, marks := range map[string]*Marks{"before": r.Marks, "after": New(r.Session, r.Signer, r.executor, frames)} {
		if floor := marks.Land(promisesNothing); floor != promised.Serial {
			t.Errorf("%s a restart it keeps the frames from %d on, and needs %d", when, floor, promised.Serial)
		}
	}
}
