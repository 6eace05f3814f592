package write

import (
	"fmt"
	"strings"
	"time"

	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/client/internal/survey"
	"github.com/ark-registry/ark/roster"
)

// canFollow checks that every seat but those excused states, in every shard, that it can run the next roster's revision of the rules.
//
// A quorum's word is not enough: four of those nine may lie, and the registry would then stop until honest laggards had upgraded. But a
// liar must not be able to put the switch off for good by saying nothing, so the submitter may excuse as many seats as can lie.
func canFollow(accounts []survey.Status, next *roster.Roster, excused roster.Set) error {
	if most := next.Size().Liars(); excused.Len() > most {
		return &fault.RefusedError{Reason: fmt.Errorf("%w: the registry can do without %d operators, and not %d", roster.ErrBadRoster, most, excused.Len())}
	}
	var reasons []string
	for _, a := range accounts {
		switch {
		case excused.Has(a.Seat) || a.Revision >= next.Rules.Revision:
			continue
		case a.Err != nil:
			reasons = append(reasons, fmt.Sprintf("%s does not answer in shard %d", a.Operator.Name, a.Shard))
		default:
			reasons = append(reasons, fmt.Sprintf("%s runs at most revision %d in shard %d", a.Operator.Name, a.Revision, a.Shard))
		}
		excused = excused.With(a.Seat) // One shard is enough to name.
	}
	if len(reasons) > 0 {
		return &fault.RefusedError{Reason: fmt.Errorf("%w: %s", fault.ErrLagging, strings.Join(reasons, "; ")), RetryAfter: time.Minute}
	}
	return nil
}
