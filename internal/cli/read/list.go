package read

import (
	"context"
	"fmt"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

// countHeld returns how many of an owner's keys are among keys.
func countHeld(owner record.Owner, keys []record.PublicKey) (held int) {
	for _, key := range owner.Keys {
		if slices.Contains(keys, key) {
			held++
		}
	}
	return held
}

// maxLookupsAtOnce keeps an owner of many names within what a mirror allows one address.
const maxLookupsAtOnce = 64

// lookupAll returns each name's newest record, which is nil if it was never claimed, or why it cannot be read.
func (a *App) lookupAll(ctx context.Context, c *client.Client, names []string) ([]*record.Record, []error) {
	records, errs := make([]*record.Record, len(names)), make([]error, len(names))
	var lookups errgroup.Group
	lookups.SetLimit(maxLookupsAtOnce)
	for i, name := range names {
		lookups.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, a.Timeout)
			defer cancel()
			result, err := c.Lookup(ctx, name)
			errs[i] = err
			if err == nil {
				records[i] = result.Record
			}
			return nil
		})
	}
	lookups.Wait()
	return records, errs
}

// A holding is one line of "ark list".
type holding struct {
	Name    string            `json:"name"`
	State   string            `json:"state"` // yours, shared, not yours, free or unknown
	Record  *shell.RecordView `json:"record"`
	Comment string            `json:"comment,omitempty"`
}

func (a *App) ListCommand() *cobra.Command {
	var extra []string
	cmd := &cobra.Command{
		Use:   "list",
		Short: "Show your names as they are now",
		Long: `Look up each name that was written to, signed for or requested with this --home, and say whether it
is yours. The registry has no index of owners. A name that was given to your default key elsewhere
is listed once you have run "ark lookup" on it here.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var keys []record.PublicKey
			for _, arg := range extra {
				key, err := a.PublicHalf(arg)
				if err != nil {
					return err
				}
				keys = append(keys, key)
			}
			return a.Connected(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.list(ctx, c, keys) })
		},
	}
	cmd.Flags().StringArrayVarP(&extra, "key", "k", nil, "a `key` of yours, or its file, besides those that have been used here")
	return cmd
}

func (a *App) list(ctx context.Context, c *client.Client, keys []record.PublicKey) error {
	v := c.Verifier()
	names := a.MyNames(v)
	for _, name := range names {
		for _, key := range a.KeysFor(v, name) {
			if !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
	}
	records, errs := a.lookupAll(ctx, c, names)
	holdings, unread := []holding{}, 0
	for i, name := range names {
		h := holding{Name: name, State: "unknown"}
		if errs[i] != nil {
			h.Comment = errs[i].Error()
			unread++
		} else {
			h = holdingOf(name, records[i], keys)
		}
		if h.Comment == "" && h.Record != nil && !a.LastSeen(v, name).Is(h.Record.Version, h.Record.Digest) {
			h.Comment = "has a version that was not seen here"
		}
		holdings = append(holdings, h)
	}
	a.Report(map[string]any{"names": holdings}, func() { a.printHoldings(holdings) })
	if unread > 0 {
		return exit.Errorf(exit.Unavailable, "%d of %d names cannot be read. See \"ark status\".", unread, len(names))
	}
	return nil
}

func holdingOf(name string, r *record.Record, keys []record.PublicKey) holding {
	if r == nil {
		return holding{name, "free", nil, "never claimed"}
	}
	held := countHeld(r.Owner, keys)
	switch view := shell.ViewRecord(r); {
	case r.Owner.IsNobody():
		return holding{name, "free", view, "released"}
	case held == 0:
		return holding{name, "not yours", view, "none of its keys has been used here"}
	case held < r.Owner.Threshold:
		return holding{name, "shared", view, fmt.Sprintf("you have %d of the %d keys needed", held, r.Owner.Threshold)}
	case len(r.Owner.Keys)-held >= r.Owner.Threshold: // Anyone can name anyone's key in an owner.
		return holding{name, "shared", view, "keys that have not been used here can change or take it without you"}
	default:
		return holding{name, "yours", view, ""}
	}
}

func (a *App) printHoldings(holdings []holding) {
	if len(holdings) == 0 {
		a.Printf("No name is known to be yours here. To register one, use \"ark claim\".")
		return
	}
	table := tabwriter.NewWriter(a.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tVERSION\tSTATE")
	for _, h := range holdings {
		version, state := "-", h.State
		if h.Record != nil {
			version = fmt.Sprint(h.Record.Version)
		}
		if h.Comment != "" {
			state += " (" + h.Comment + ")"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", h.Name, version, state)
	}
	table.Flush()
}
