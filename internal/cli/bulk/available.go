package bulk

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
)

// AvailableCommand returns "ark available".
func AvailableCommand(h *home.Home) *cobra.Command {
	a := &App{Home: h}
	var path string
	cmd := &cobra.Command{
		Use:   "available [NAME...]",
		Short: "Say whether names are free, without giving them away",
		Long: `Say of each name whether it can be claimed, proven fresh. No server is shown a name that has never been
claimed, or its hash. The exit code is 0 if all are free, 3 if any is taken, and 6 if any is unknown.`,
		Example: "  ark available example shop\n  ark available --file names.txt --json | jq -r '.names[] | select(.state == \"free\").name'",
		RunE: func(cmd *cobra.Command, args []string) error {
			names, err := a.namesToCheck(args, path)
			if err != nil {
				return err
			}
			return a.Connected(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.checkAvailable(ctx, c, names) })
		},
	}
	cmd.Flags().StringVarP(&path, "file", "f", "", "also check the names in this `file`: a list, or CSV as \"ark bulk\" reads it")
	return cmd
}

func (a *App) namesToCheck(args []string, path string) (names []string, _ error) {
	for _, arg := range args {
		name, err := a.OwnedName(arg)
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	if path != "" {
		s, err := a.readNames(path, (*home.Home).OwnedName)
		if err != nil {
			return nil, err
		}
		names = append(names, namesOf(s.rows)...)
	}
	if len(names) == 0 {
		return nil, exit.Errorf(exit.Usage, "there is no name to check; give some, or a --file with one on each line")
	}
	return names, nil
}

type availability struct {
	Name  string `json:"name"`
	State string `json:"state"` // free, taken or unknown
	Error string `json:"error,omitempty"`
}

func (a *App) checkAvailable(ctx context.Context, c *client.Client, names []string) error {
	records, errs := c.LookupAllPrivately(ctx, names, a.Timeout)
	rows, count := make([]availability, len(names)), map[string]int{}
	var failure error
	for i, name := range names {
		switch rows[i] = (availability{Name: name, State: "free"}); {
		case errs[i] != nil:
			rows[i].State, rows[i].Error, failure = "unknown", errs[i].Error(), errs[i]
		case records[i].Held():
			rows[i].State = "taken"
		}
		count[rows[i].State]++
	}
	a.Report(map[string]any{"names": rows}, func() {
		for _, row := range rows {
			a.Printf("%-8s%s", row.State, row.Name)
		}
	})
	switch {
	case failure != nil:
		return exit.Errorf(exit.Unavailable, "no answer for %s can be proven fresh: %w\nSee \"ark status\".", shell.Counted(count["unknown"], "name"), failure)
	case count["taken"] > 0:
		return exit.Errorf(exit.Lost, "%s cannot be claimed", shell.Counted(count["taken"], "name"))
	}
	return nil
}
