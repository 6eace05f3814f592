package shell

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/roster"
)

// OpeningFlags are the flags that set the rules of an opening.
type OpeningFlags struct {
	flags                      *pflag.FlagSet
	opensAt, drawUntil, perDay string
	window, burst              int
}

// none is the value that removes a rule.
const none = "none"

// Register adds the flags to a command.
//
// The rules keep the quickest and the greediest from taking the best names. They are off by default because a draw
// makes each claim take about ten seconds, and because only a launch team can choose the times and the amount. Set them
// for any registry that opens to the public. See journal/opening.md.
func (f *OpeningFlags) Register(flags *pflag.FlagSet) {
	f.flags = flags
	flags.StringVar(&f.opensAt, "opens-at", "", "take no claim before this `time`, as in \"2030-01-01 12:00 UTC\", or none; it needs --draw-until")
	flags.StringVar(&f.drawUntil, "draw-until", "", "draw lots among rival claims until this `time`, or for a span after the opening, as in +7d, or none; it needs --claims-per-day")
	flags.IntVar(&f.window, "draw-checkpoints", 0, fmt.Sprintf("the `number` of checkpoints in the window of one draw (default %d, about 10 s)", roster.DefaultDrawCheckpoints))
	flags.StringVar(&f.perDay, "claims-per-day", "", "the `number` of claims that each seat may enter in each shard in a day, or none")
	flags.IntVar(&f.burst, "claims-burst", 0, "the `number` of claims that a seat may save up and enter at once (default a day's)")
}

// Given reports whether any of the flags was.
func (f *OpeningFlags) Given() bool {
	return slices.ContainsFunc([]string{"opens-at", "draw-until", "draw-checkpoints", "claims-per-day", "claims-burst"}, f.flags.Changed)
}

// Apply returns the rules with the changes that were asked for. now is the time from which spans such as +90s count.
// Pass zero if several parties must get the same rules from the same flags, and spans are then refused. New draws and
// allowances follow revision 2 at least.
func (f *OpeningFlags) Apply(rules roster.Rules, now time.Time) (_ roster.Rules, err error) {
	o, before := &rules.Opening, rules.Opening
	if err := f.setMoment("opens-at", f.opensAt, &o.OpensAt, now); err != nil {
		return rules, err
	}
	if opens := time.Unix(o.OpensAt, 0); o.OpensAt != 0 && opens.After(now) {
		now = opens
	}
	if err := cmp.Or(f.setMoment("draw-until", f.drawUntil, &o.DrawUntil, now), f.setAllowance(o)); err != nil {
		return rules, err
	}
	switch {
	case f.flags.Changed("draw-checkpoints"):
		o.DrawCheckpoints = f.window
	case o.DrawUntil == 0:
		o.DrawCheckpoints = 0
	case o.DrawCheckpoints == 0:
		o.DrawCheckpoints = roster.DefaultDrawCheckpoints
	}
	advice := ""
	switch {
	case o.DrawUntil < o.OpensAt:
		advice = "\nGive a --draw-until that is no earlier than the opening, or --opens-at none."
	case o.DrawUntil > 0 && !o.Rationed():
		advice = "\nGive a number for --claims-per-day, or --opens-at none --draw-until none."
	}
	if err := rules.Check(); err != nil {
		return rules, exit.Errorf(exit.Usage, "%w%s", err, advice)
	}
	if *o != before && o.Rationed() {
		rules.Revision = max(rules.Revision, roster.Revision2)
	}
	return rules, nil
}

func (f *OpeningFlags) setMoment(flag, text string, rule *int64, start time.Time) error {
	switch at, err := ParseMoment(text, start); {
	case !f.flags.Changed(flag):
	case text == none:
		*rule = 0
	case err != nil:
		return exit.Errorf(exit.Usage, "--%s %s: %w", flag, text, err)
	case IsSpan(text) && start.IsZero():
		return exit.Errorf(exit.Usage, "--%s %s would give each party another genesis file; give a date and a time, with its zone", flag, text)
	case at.Unix() <= 0:
		return exit.Errorf(exit.Usage, "--%s %s: give a time after 1970, or none", flag, text)
	default:
		*rule = at.Unix()
	}
	return nil
}

// setAllowance sets the claims for each day. A burst that was one day's claims changes with the rate, or a lower rate
// would leave the old burst to be spent at once.
func (f *OpeningFlags) setAllowance(o *roster.Opening) error {
	if f.flags.Changed("claims-per-day") {
		perDay, err := strconv.Atoi(f.perDay)
		if f.perDay != none && (err != nil || perDay < 1) { // 0 is refused, since to some it would mean no claims, and to others no limit.
			return exit.Errorf(exit.Usage, "--claims-per-day %s: give a number above 0, in digits alone, or none for no limit", f.perDay)
		}
		if o.ClaimsBurst == o.ClaimsPerDay || perDay == 0 {
			o.ClaimsBurst = perDay
		}
		o.ClaimsPerDay = perDay
	}
	if f.flags.Changed("claims-burst") {
		o.ClaimsBurst = f.burst
	}
	return nil
}

// OpeningWarnings warns of any time that has been newly set to the past, as by a mistyped year.
func OpeningWarnings(before, after roster.Opening, now time.Time) (warnings []string) {
	if after.OpensAt != before.OpensAt && after.OpensAt != 0 && after.OpensAt < now.Unix() {
		warnings = append(warnings, "the time of --opens-at has passed, so the registry will take claims at once.")
	}
	if after.DrawUntil != before.DrawUntil && after.DrawUntil != 0 && after.DrawUntil < now.Unix() {
		warnings = append(warnings, "the time of --draw-until has passed, so there will be one more draw at most.")
	}
	return warnings
}

// describeOpening returns a line for each rule that is set, each after a line break.
func describeOpening(o roster.Opening) (text string) {
	if o.OpensAt != 0 {
		text += "\nno claim is taken before " + DescribeMoment(time.Unix(o.OpensAt, 0))
	}
	if o.DrawUntil != 0 {
		text += fmt.Sprintf("\nuntil %s a lot decides among the claims in each window of %s", DescribeMoment(time.Unix(o.DrawUntil, 0)), Counted(o.DrawCheckpoints, "checkpoint"))
	}
	if o.Rationed() {
		text += fmt.Sprintf("\neach seat may enter %s a day in each shard, and save up %d", Counted(o.ClaimsPerDay, "claim"), o.ClaimsBurst)
	}
	return text
}
