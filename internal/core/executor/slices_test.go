package executor

import (
	"fmt"
	"testing"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// The disk is slow, so the executor has many turns for each frame. The operator has stored none of the bundles before.
func TestAWindowIsStoredInSlices(t *testing.T) {
	const claims, mostInAFrame = 10_000, 12 << 20
	l := newLog(t)
	ex, j := New(l.Session, l.Signer, nil, l.State), &job{height: 1, items: claims, waited: true, opening: opening{stage: opened}}
	j.envelopes, j.dockets = []lanes.Item{{Bundle: &lanes.Bundle{Bundle: new(wire.Bundle)}}}, make([]docket, 1)
	content := l.Claim("example").Content
	content.Data = make([]byte, record.MaxData)
	for i := range claims {
		content.Name = fmt.Sprintf("name%d.ark", i)
		claim, _ := content.With(nil)
		j.candidates = append(j.candidates, candidate{winner: newWinner(claim)})
	}
	envelope := seal.NewSealer(l.Verifier.ID(), l.Roster).Seal(j.candidates[0].Record)
	for number := range uint64(claims / 100) {
		b := &wire.Bundle{Number: number}
		for range 100 {
			b.Envelopes = append(b.Envelopes, envelope)
		}
		j.due = append(j.due, due{&lanes.Bundle{Bundle: b}, wire.All(100)})
	}
	ex.jobs = []*job{j}
	proven, endorsed := 0, 0
	for len(ex.jobs) > 0 {
		for range 100 {
			ex.Tick()
		}
		if !l.Signer.Pending() {
			t.Fatal("the executor waits for a frame that will not be written")
		}
		f := l.Flush()
		if size := len(codec.Append(nil, f)); size > mostInAFrame {
			t.Fatalf("a frame has %d MiB", size>>20)
		}
		if f.Proofs != nil {
			proven += len(f.Proofs.Bundles)
		}
		for _, list := range f.Winners {
			if endorsed += len(list); proven < len(j.due) {
				t.Fatal("a winner is endorsed before all of its proof is stored")
			}
		}
	}
	if endorsed != claims {
		t.Errorf("%d of %d winners are stored", endorsed, claims)
	}
}
