package read

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/roster"
)

func TestStatusSuggestsTheNewestRevisionInOneStep(t *testing.T) {
	r := &roster.Roster{Operators: make([]roster.Operator, 4), Rules: roster.Rules{Revision: roster.Revision1}}
	all := make([]client.Status, len(r.Operators))
	for seat := range all {
		all[seat].Seat, all[seat].Revision = seat, roster.NewestRevision
	}
	all[0].Revision = 99 // a liar
	if said, want := describeUpgrade(r, all), fmt.Sprint("--revision ", roster.NewestRevision); !strings.HasSuffix(said, want) {
		t.Errorf("want %q in: %s", want, said)
	}
}
