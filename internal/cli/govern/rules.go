package govern

import (
	"context"
	"math"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/roster"
)

// ruleFlags are the flags that set the roster's rules.
type ruleFlags struct {
	flags   *pflag.FlagSet
	given   roster.Rules
	opening shell.OpeningFlags
}

// register adds the flags to a command. The defaults are only for its help to show.
func (f *ruleFlags) register(cmd *cobra.Command, defaults roster.Rules) {
	f.flags = cmd.Flags()
	f.opening.Register(f.flags)
	f.flags.IntVar(&f.given.ClaimBytes, "claim-bytes", defaults.ClaimBytes, "the `bytes` of sealed claims that each seat may add to a shard in a second; a small one has about 1,100")
	f.flags.IntVar(&f.given.UpdateBytes, "update-bytes", defaults.UpdateBytes, "the `bytes` of updates that each seat may add to a shard in a second; each counts as 1,000 at least")
	f.flags.IntVar(&f.given.DailyMB, "daily-mb", int(defaults.DailyBytes()/1e6), "the `megabytes` that each seat may add to a shard's ledger in a day")
	f.flags.IntVar(&f.given.RejoinCheckpoints, "rejoin-checkpoints", defaults.RejoinCheckpoints, "the `number` of checkpoints for which an idle shard keeps its full pace after a request to rejoin or a change of roster")
	f.flags.StringVar(&f.given.Unicode, "unicode", defaults.Unicode, "the `version` of Unicode by which names are judged; an operator whose release has another takes no claims")
	f.flags.IntVar(&f.given.Revision, "revision", defaults.Revision, "the `number` of the rules by which operators judge writes; upgrade every operator first, since it cannot be undone")
}

// apply returns the rules with the changes that were asked for. See shell.OpeningFlags.Apply for now.
func (f *ruleFlags) apply(rules roster.Rules, now time.Time) (roster.Rules, error) {
	set := func(flag string, rule *int, value int) {
		if f.flags.Changed(flag) {
			*rule = value
		}
	}
	set("claim-bytes", &rules.ClaimBytes, f.given.ClaimBytes)
	set("update-bytes", &rules.UpdateBytes, f.given.UpdateBytes)
	set("rejoin-checkpoints", &rules.RejoinCheckpoints, f.given.RejoinCheckpoints)
	changed, err := f.opening.Apply(rules, now)
	if err != nil {
		return rules, err
	}
	set("revision", &changed.Revision, f.given.Revision)
	if f.flags.Changed("unicode") {
		changed.Unicode = f.given.Unicode
	}
	if f.flags.Changed("daily-mb") {
		if changed, err = withDaily(changed, f.given.DailyMB); err != nil {
			return rules, err
		}
	}
	return changed, shell.CheckKnown(rules, changed)
}

func withDaily(rules roster.Rules, megabytes int) (roster.Rules, error) {
	switch {
	case rules.Revision < roster.Revision3:
		return rules, exit.Errorf(exit.Usage, "--daily-mb needs revision %d of the rules. Add --revision %[1]d.", roster.Revision3)
	case megabytes < roster.LeastDailyMB || megabytes > math.MaxInt32:
		return rules, exit.Errorf(exit.Usage, "--daily-mb must be from %d to %d.", roster.LeastDailyMB, math.MaxInt32)
	case megabytes == roster.DefaultDailyMB:
		megabytes = 0
	}
	rules.DailyMB = megabytes
	return rules, nil
}

func (a *App) rosterAmendCommand() *cobra.Command {
	var rules ruleFlags
	var out string
	cmd := &cobra.Command{
		Use:   "amend RULE-FLAG... --out DRAFT",
		Short: "Draft the next roster, with other rules",
		Long: `Draft the next roster, which has the same operators and other rules. A rule that is not named stays as
it is: see "ark roster show". The draft is signed and submitted as one from "propose" is.

The value none removes a rule of the opening. A burst of a day's claims follows --claims-per-day.`,
		Example: "  ark roster amend --revision 4 --out change.json\n  ark roster amend --daily-mb 2000 --out change.json\n  ark roster amend --opens-at '2030-01-01 12:00 UTC' --draw-until +7d --claims-per-day 10000 --out change.json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.Briefly(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.amend(ctx, c, &rules, out) })
		},
	}
	rules.register(cmd, roster.Rules{})
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `file` to write the draft to")
	return shell.Required(cmd, "out")
}

func (a *App) amend(ctx context.Context, c *client.Client, changes *ruleFlags, out string) error {
	newest, err := home.NewestRoster(ctx, c)
	if err != nil {
		return err
	}
	rules, err := changes.apply(newest.Rules, time.Now())
	if err != nil {
		return err
	}
	if rules == newest.Rules {
		return exit.Errorf(exit.Usage, "that would change no rule. See \"ark roster show\", and \"ark roster amend --help\".")
	}
	a.Warn(shell.OpeningWarnings(newest.Rules.Opening, rules.Opening, time.Now()))
	next, err := newest.Amend(rules)
	if err != nil {
		return err
	}
	return a.own.Propose(c.Verifier(), out, next, newest.Record, nil)
}
