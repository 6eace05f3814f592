package read

import (
	"fmt"
	"strings"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/roster"
)

// describeUpgrade lists the operators that have yet to state, in every shard, that they can run the revision of the
// rules that is due: this release's newest, or else the one after it. It returns "" if no operator can. Higher revisions
// are ignored, since a liar may state any number.
func describeUpgrade(r *roster.Roster, all []client.Status) string {
	next := max(r.Rules.Revision+1, roster.NewestRevision) // Each switch needs the offline keys, so none is spent on a step between.
	var able, lagging roster.Set
	for _, s := range all {
		if s.Revision >= next {
			able = able.With(s.Seat)
		} else {
			lagging = lagging.With(s.Seat)
		}
	}
	switch {
	case able == 0:
		return ""
	case lagging == 0:
		return fmt.Sprintf("every operator can run revision %d, so the parties can switch: ark roster amend --revision %[1]d", next)
	}
	return fmt.Sprintf("%d of %d operators can run revision %d, which waits for %s",
		int(r.Size())-lagging.Len(), r.Size(), next, shell.OneLine(strings.Join(shell.OperatorNames(r, lagging), ", ")))
}
