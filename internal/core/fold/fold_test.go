package fold

import (
	"testing"

	"github.com/ark-registry/ark/internal/core/world"
)

func TestABacklogIsDrawnOverSeveralTurnsWithNoPause(t *testing.T) {
	const blocks, perTurn = 12, 4
	l := newLog(t)
	f := New(l.Term, l.Signer, nil, l.State)
	for height := range uint64(blocks) {
		f.jobs = append(f.jobs, &job{height: 1 + height, items: drawnAtOnce / perTurn, opening: opening{stage: opened}})
	}
	l.Wake()
	for want := uint64(perTurn); want <= blocks; want += perTurn {
		f.Tick()
		wake := l.Wake()
		if f.drawn != want || want < blocks && wake != l.Now+1 || want == blocks && wake != world.Never {
			t.Fatalf("%d blocks are drawn, want %d, and the next turn is in %v", f.drawn, want, wake-l.Now)
		}
	}
}
