package report

import (
	"errors"
	"fmt"
	"slices"
)

const (
	// recoverySeconds is how long after an attack everything must be as it was before.
	recoverySeconds = 10
	// The operations of the last overtakenSeconds before an attack may still be under way when it begins.
	overtakenSeconds = 3
	// sameWait is the factor within which two waits count as the same. A wait that grew steadily would treble from the
	// first third of an attack to the last.
	sameWait = 1.5
)

// kinds are the groups of classes whose waits are compared.
var kinds = []struct {
	name    string
	classes []Class
}{{"claims", claimClasses[:]}, {"updates", []Class{Update}}, {"lookups", []Class{Lookup}}}

// Outlasted returns an error with every way in which the run fails to show that the registry outlasts its attack.
// cmd/arklab/README.md lists the demands.
func (r *Report) Outlasted() error {
	at := slices.IndexFunc(r.Marks, func(m Mark) bool { return m.What == Attack })
	if at < 0 || r.Marks[at].At <= overtakenSeconds || r.Marks[at].Until+recoverySeconds >= r.Seconds {
		return fmt.Errorf("the workload needs an attack that begins after more than %d s, and ends more than %d s before the load", overtakenSeconds, recoverySeconds)
	}
	var failures []error
	demand := func(holds bool, otherwise string, args ...any) {
		if !holds {
			failures = append(failures, fmt.Errorf(otherwise, args...))
		}
	}
	demand(r.lateShare() == 0 && r.Packets.Notes() == nil, "the load or the forwarder was late, so the run proves nothing")
	demand(r.Stolen == 0, "%d names were stolen", r.Stolen)

	from, until, end := int(r.Marks[at].At), int(r.Marks[at].Until), len(r.Series)
	whole := r.between(0, end)
	for _, c := range []Class{VictimUpdate, VictimLookup} {
		s := whole.Of(c)
		demand(s.Offered > 0 && s.Completed == s.Offered, "%v: %d of %d completed", c, s.Completed, s.Offered)
	}
	claims := whole.Sum(claimClasses[:]...)
	demand(claims.Unresolved == 0, "%d of %d claims got neither an outcome nor a refusal", claims.Unresolved, claims.Offered)

	third := (until - from) / 3
	early, late := r.between(from, from+third), r.between(until-third, until)
	before, after := r.between(0, from-overtakenSeconds), r.between(until+recoverySeconds, end)
	for _, kind := range kinds {
		first, last := early.Sum(kind.classes...), late.Sum(kind.classes...)
		demand(last.Completed > 0, "no %s of the attack's last third completed", kind.name)
		demand(last.P99 <= sameWait*first.P99, "the p99 of %s grew from %.0f ms in the attack's first third to %.0f ms in its last", kind.name, first.P99, last.P99)
		was, is := before.Sum(kind.classes...), after.Sum(kind.classes...)
		demand(is.Completed == is.Offered, "from %d s after the attack, only %d of %d %s completed", recoverySeconds, is.Completed, is.Offered, kind.name)
		demand(is.P99 <= sameWait*was.P99, "from %d s after the attack, the p99 of %s was %.0f ms, against %.0f ms before it", recoverySeconds, kind.name, is.P99, was.P99)
	}
	return errors.Join(failures...)
}

// between returns the operations that were scheduled from one second up to another.
func (r *Report) between(from, until int) *Period {
	all := new(Period)
	for second := from; second < min(until, len(r.Series)); second++ {
		all.merge(&r.Series[second].Period)
	}
	return all
}
