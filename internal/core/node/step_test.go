package node

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/ark-registry/ark/internal/core/signer"
)

func TestARecoveryThatBreaksItsOwnRulesStopsTheOperator(t *testing.T) {
	for name, fault := range map[string]func(*Node){
		"stale frames are used without being read again": func(n *Node) { n.step = stale; n.stepTo(resting) },
		"it votes during a leap":                         func(n *Node) { n.step, n.session = leaping, new(session); n.checkStep() },
		"a proven disk goes straight to helping":         func(n *Node) { n.trust = proven; n.become(helping) },
		"it votes while it only asks to rejoin":          func(n *Node) { n.trust, n.session = asking, new(session); n.checkTrust() },
	} {
		n, _ := atAHandover(t, slog.New(slog.DiscardHandler))
		if fault(n); !errors.Is(n.world.Err(), ErrInvariant) {
			t.Errorf("%s, and its error is %v", name, n.world.Err())
		}
	}
}

func TestWhatASessionHasNotedIsAmongTheFramesOfTheNext(t *testing.T) {
	n, _ := atAHandover(t, slog.New(slog.DiscardHandler))
	n.signer.Note().Marks = []signer.Mark{{First: true}}
	if n.abandon(); n.signer.Reread(func([]*signer.Frame) {}) {
		t.Error("the frames are read again before the last has been written")
	}
}
