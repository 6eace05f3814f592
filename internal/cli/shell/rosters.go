package shell

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// RosterWarnings says what makes a roster weaker than its number of operators suggests.
func RosterWarnings(r *roster.Roster) []string {
	warnings := []string{}
	size, liars := int(r.Size()), r.Size().Liars()
	if enough := 3*liars + 1; size > enough {
		warning := fmt.Sprintf("%d operators stand no more liars than %d would, so the seats beyond that add nothing but a larger quorum.", size, enough)
		if enough+3 <= roster.MaxSeats {
			warning += fmt.Sprintf(" A roster of %d would stand %d.", enough+3, liars+1)
		}
		warnings = append(warnings, warning)
	}
	seats := map[string]int{}
	for _, o := range r.Operators {
		seats[o.Country]++
	}
	for _, country := range slices.Sorted(maps.Keys(seats)) {
		if seats[country] > liars {
			warnings = append(warnings, fmt.Sprintf("%d operators are in %s, and the roster stands only %s. One government could compel enough of them to break the registry's promises.",
				seats[country], OneLine(country), Counted(liars, "liar")))
		}
	}
	return warnings
}

// KeptCheckpoints returns, for each shard, the number of the checkpoint from which a rescue restarts it.
func KeptCheckpoints(change *cert.Certified) (numbers []uint64) {
	for _, restart := range change.Rescue.Restarts {
		numbers = append(numbers, restart.From)
	}
	return numbers
}

type rescueView struct {
	Roster  uint64   `json:"roster"`
	From    []uint64 `json:"from_checkpoints"` // by shard
	Signers []string `json:"signers"`
}

func (r rescueView) String() string {
	return fmt.Sprintf("at roster %d, from checkpoint %s, by the offline keys of %s",
		r.Roster, strings.ReplaceAll(strings.Trim(fmt.Sprint(r.From), "[]"), " ", ", "), OneLine(strings.Join(r.Signers, ", ")))
}

// ViewRescues returns the rescues that v knows, oldest first.
func ViewRescues(v *cert.Verifier) []rescueView {
	views := []rescueView{}
	for _, change := range v.Rescues() {
		var signers roster.Set
		for _, share := range change.Rescue.Shares {
			signers = signers.With(share.Key)
		}
		version := change.Record.Version
		views = append(views, rescueView{version, KeptCheckpoints(change), OperatorNames(v.RosterAt(version-1), signers)})
	}
	return views
}

// PrintRosterChange shows all that differs: the rules, and names and addresses in several seats, may change along with a key.
func (sh *Shell) PrintRosterChange(before, after *roster.Roster) {
	if before.Rules != after.Rules {
		sh.Field("rules were", DescribeRules(before.Rules))
		sh.Field("become", DescribeRules(after.Rules))
	}
	for seat, was := range before.Operators {
		if now := after.Operators[seat]; fmt.Sprintf("%q", was) != fmt.Sprintf("%q", now) {
			sh.Field(fmt.Sprint("seat ", seat, " was"), DescribeOperator(was))
			sh.Field("becomes", DescribeOperator(now))
		}
	}
}

// CheckKnown refuses to put a version of Unicode or a revision in the roster unless this release has it. If no release
// had it, every operator would refuse claims, and a revision cannot be lowered again.
func CheckKnown(before, after roster.Rules) error {
	if after.Revision != before.Revision && (after.Revision < roster.Revision1 || after.Revision > roster.NewestRevision) {
		return exit.Errorf(exit.Usage, "this release knows revisions 1 to %d of the rules, and not %d.", roster.NewestRevision, after.Revision)
	}
	if after.Unicode != before.Unicode && after.Unicode != record.UnicodeVersion {
		return exit.Errorf(exit.Usage, "this release has Unicode %s, and every operator that runs it would refuse all claims under a roster that demands %q.\n"+
			"Use the release that the operators will run, and write its version exactly. A revision of the rules is set with --revision.",
			record.UnicodeVersion, after.Unicode)
	}
	return nil
}

// DescribeRules puts a roster's rules into words.
func DescribeRules(r roster.Rules) string {
	return fmt.Sprintf("each seat may add %d bytes of claims and %d of updates a second\nafter a rejoin an idle shard keeps its pace for %s; names are judged by Unicode %s, and writes by revision %d",
		r.ClaimBytes, r.UpdateBytes, Counted(r.RejoinCheckpoints, "checkpoint"), OneLine(r.Unicode), r.Revision) + describeDaily(r) + describeOpening(r.Opening)
}

func describeDaily(r roster.Rules) string {
	if r.DailyBytes() == 0 {
		return ""
	}
	return fmt.Sprintf("\neach seat may add %d MB to a shard's ledger in a day", r.DailyBytes()/1e6)
}
