package govern

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func (a *App) rosterSubmitCommand() *cobra.Command {
	var handover bool
	var without []string
	cmd := a.own.SubmitCommand()
	cmd.Short = "Pool the signatures on a change of roster, and send it"
	cmd.Long = `Pool the offline keys' signatures in copies of one change of roster, and send it. Anyone may do so, and it is
safe to do again. It refuses unless nine operators that keep their keys are live, since the registry would stop otherwise.`
	cmd.Example = "  ark roster submit change-*.json"
	cmd.Flags().Lookup("wait").Hidden = true // It is for claims.
	// --handover lets a seat be replaced while four other operators are down, by counting that seat as live. It is off
	// by default because the command cannot check the promise, and the registry stops if it is broken. Give it only if
	// both of the conditions in its help hold. See journal/changing-the-roster.md and
	// journal/bugs/moved-seat-counted.md.
	cmd.Flags().BoolVar(&handover, "handover", false, "the outgoing operator will run until its epoch ends, and the new key has a prepared directory, so count that seat as live")
	// --without keeps one party from holding up a new revision of the rules. It is off by default because an operator
	// that is left behind is one of the four faults until it upgrades. Give it for a party that is down for long, or
	// will not say that it has upgraded. See journal/revisions.md.
	cmd.Flags().StringArrayVar(&without, "without", nil, "switch to a new revision of the rules although this `operator` may be unable to follow; may be repeated")
	cmd.MarkFlagsMutuallyExclusive("handover", "without")
	cmd.PreRun = func(*cobra.Command, []string) {
		if handover {
			a.own.SaveRoster = (*client.Client).HandOverSeat
		} else if len(without) > 0 {
			a.own.SaveRoster = func(c *client.Client, ctx context.Context, change *record.Record) (*client.Outcome, error) {
				return reviseWithout(ctx, c, change, without)
			}
		}
	}
	return cmd
}

func reviseWithout(ctx context.Context, c *client.Client, change *record.Record, operators []string) (*client.Outcome, error) {
	var seats roster.Set
	present := c.Verifier().Roster()
	for _, operator := range operators {
		seat, err := findSeat(present, operator)
		if err == nil && (seat < 0 || seat >= len(present.Operators)) {
			err = exit.Errorf(exit.Usage, "there is no seat %d", seat)
		}
		if err != nil {
			return nil, &client.RefusedError{Reason: err} // Any other error would leave the change pending, as if it had been sent.
		}
		seats = seats.With(seat)
	}
	return c.ReviseWithout(ctx, change, seats)
}
