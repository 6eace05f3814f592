package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/roster"
)

// ruleFlags are the flags that set the roster's rules.
type ruleFlags struct {
	flags                   *pflag.FlagSet
	notice, burst           time.Duration
	claimBytes, updateBytes int
}

// register adds the flags to a command. The defaults are only for its help to show.
func (f *ruleFlags) register(cmd *cobra.Command, defaults roster.Rules) {
	f.flags = cmd.Flags()
	f.flags.DurationVar(&f.notice, "notice", defaults.Notice(), "the `time` that a claim may have to wait after its notice; most wait half of it, and 0 turns notices off")
	f.flags.IntVar(&f.claimBytes, "claim-bytes", defaults.ClaimBytes, "the `bytes` of claims that each seat may add to a shard in a second")
	f.flags.IntVar(&f.updateBytes, "update-bytes", defaults.UpdateBytes, "the `bytes` of later versions that each seat may add to a shard in a second")
	f.flags.DurationVar(&f.burst, "burst", time.Duration(defaults.BurstSeconds)*time.Second, "the `time` for which a seat can save up those budgets")
}

// apply returns the rules with the changes that were asked for.
func (f *ruleFlags) apply(rules roster.Rules) (roster.Rules, error) {
	if f.notice%time.Millisecond != 0 || f.burst%time.Second != 0 {
		return rules, fail(exitUsage, "give --notice in whole milliseconds, and --burst in whole seconds")
	}
	set := func(flag string, rule *int, value int) {
		if f.flags.Changed(flag) {
			*rule = value
		}
	}
	set("notice", &rules.NoticeMS, int(f.notice/time.Millisecond))
	set("claim-bytes", &rules.ClaimBytes, f.claimBytes)
	set("update-bytes", &rules.UpdateBytes, f.updateBytes)
	set("burst", &rules.BurstSeconds, int(f.burst/time.Second))
	if err := rules.Check(); err != nil {
		return rules, fail(exitUsage, "%w", err)
	}
	return rules, nil
}

func describeRules(r roster.Rules) string {
	notice := fmt.Sprintf("a claim waits %v at most, and usually %v, after its notice", r.Notice(), r.Wait())
	if r.NoticeMS == 0 {
		notice = "no notices: whoever sees a claim can race it"
	}
	return fmt.Sprintf("%s\neach seat may add %d bytes of claims and %d of updates a second, and save up %ds of each",
		notice, r.ClaimBytes, r.UpdateBytes, r.BurstSeconds)
}

func (a *app) rosterAmendCommand() *cobra.Command {
	var rules ruleFlags
	var out string
	cmd := &cobra.Command{
		Use:   "amend [--notice TIME] [--claim-bytes N] [--update-bytes N] [--burst TIME] --out DRAFT",
		Short: "Draft the next roster, with other rules",
		Long: `Draft the next roster, which has the same operators and other rules. A rule that is not named stays as
it is: see "ark roster show". The draft is signed and submitted as one from "propose" is.`,
		Example: "  ark roster amend --notice 2s --claim-bytes 100000 --out change.json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.briefly(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.amend(ctx, c, &rules, out) })
		},
	}
	rules.register(cmd, roster.Rules{})
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `file` to write the draft to")
	return required(cmd, "out")
}

func (a *app) amend(ctx context.Context, c *client.Client, changes *ruleFlags, out string) error {
	newest, err := newestRoster(ctx, c)
	if err != nil {
		return err
	}
	rules, err := changes.apply(newest.Rules)
	if err != nil {
		return err
	}
	if rules == newest.Rules {
		return fail(exitUsage, "that would change no rule. See \"ark roster show\", and \"ark roster amend --help\".")
	}
	next, err := newest.Amend(rules)
	if err != nil {
		return err
	}
	return a.propose(c.Verifier(), out, next, newest.Record, nil)
}
