package fitness

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/core/world"
)

// guidesCore is one core of the machine that docs/sizing.md describes, and vectorCore the same with vector_curves.
var guidesCore, vectorCore = coreThatTakes(18, 6.7, 81, 59, 62, 37), coreThatTakes(7, 6.7, 32, 38, 31, 11)

// coreThatTakes is given microseconds.
func coreThatTakes(signature, opening, stranger, misdealt, largest, rival float64) Processor {
	return Processor{1, Work{
		Yardstick: 1e6 / 20, Signatures: 1e6 / signature, Openings: 1e6 / opening,
		Strangers: 1e6 / stranger, Misdealt: 1e6 / misdealt, Largest: 1e6 / largest, Rivals: 1e6 / rival,
	}}
}

func TestTheSizingGuideAgreesWithTheCheck(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/sizing.md")
	if err != nil {
		t.Fatal(err)
	}
	s, err := newSample(13, world.Curves{})
	if err != nil {
		t.Fatal(err)
	}
	for _, lanes := range [][2]float64{{2, 1.5}, {5, 1.5}, {8, 4}, {10, 4}, {12, 4}} {
		s.roster.Rules.ClaimBytes, s.roster.Rules.UpdateBytes = int(1e6*lanes[0]), int(1e6*lanes[1])
		n := NeedsOf(s.roster, Ledger{})
		row := fmt.Sprintf("| %v and %v | %v | %v | %.0f | %.0f | %.0f | %.0f | %.0f%% | %.1f | %.1f | %.0f | %.0f |\n",
			lanes[0], lanes[1], n.Claims/1e3, n.Updates/1e3, math.Ceil(guidesCore.ordinaryCoresFor(n)), math.Ceil(guidesCore.coresFor(n)),
			math.Ceil(guidesCore.advisedCoresFor(n)), math.Ceil(vectorCore.advisedCoresFor(n)),
			100*guidesCore.loopShareFor(n), 12*n.PeerBytes*8/1e9, float64(n.Memory)/(1<<30), n.DiskBytes/1e6, float64(n.FreeDisk)/1e9)
		if !strings.Contains(string(guide), row) {
			t.Errorf("the guide lacks the row\n%s", row)
		}
	}
}
