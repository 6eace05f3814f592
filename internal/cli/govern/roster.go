package govern

import (
	"context"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/serve"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/roster"
)

func (a *App) RosterCommand() *cobra.Command {
	sign := a.own.SignCommand()
	sign.Example = "  ark roster sign change.json --review\n  ark roster sign change.json --key offline.key"
	return shell.Group("roster", "Show the operators and the rules, or change them", `The roster lists the operators and their rules. It changes, one seat at a time, with the signatures
of 9 of their offline keys: one party drafts, each signer works separately and offline, and anyone submits.
docs/recovery.md has the whole procedure.`,
		a.rosterShowCommand(), a.rosterProposeCommand(), a.rosterAmendCommand(), sign, a.rosterSubmitCommand())
}

func (a *App) rosterShowCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "show",
		Short: "Show the newest roster",
		Long: `Show the newest roster. With --out, also save the certified changes that lead to it. Without them a
newcomer trusts keys that have been retired, until an honest server tells it better.

If the file's name ends in .json, it is the genesis file with those changes in it. Hand that out in place
of the one before: it has the same id. Any other file has only the changes. Every command that reads
genesis.json also follows those in a genesis.rosters beside it.`,
		Example: "  ark roster show --out genesis.json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.Briefly(cmd.Context(), func(ctx context.Context, c *client.Client) error {
				newest, err := home.NewestRoster(ctx, c)
				if err != nil {
					return err
				}
				if out != "" {
					if err := handOut(c.Verifier(), newest, out); err != nil {
						return err
					}
				}
				view := shell.ViewRecord(newest.Record)
				a.Report(view, func() {
					a.Printf("Roster %d", view.Version)
					a.PrintRecord(view)
				})
				return nil
			})
		},
	}
	cmd.Flags().StringVarP(&out, "out", "o", "", "save the changes of roster to this `file`, with the genesis if it ends in .json")
	return cmd
}

// handOut saves the changes of roster to a file. It refuses if the change that it holds for the proven roster is a
// different record from the registry's. Retired keys can certify a change again with other signatures, and the next
// change would not follow that record.
func handOut(v *cert.Verifier, proven *roster.Roster, path string) error {
	if held := v.RosterAt(proven.Version()); held != nil && held.Record.Digest() != proven.Record.Digest() {
		return exit.Errorf(exit.Invalid, "nothing was saved: the change to roster %d that is known here has other signatures than the registry's, so a retired key has leaked.\n"+
			"Get the changes from an operator's own genesis.rosters, or try again with an empty --home.", proven.Version())
	}
	if strings.HasSuffix(path, ".json") {
		return writeGenesis(v, path)
	}
	return certfile.Write(v, path, cert.File{})
}

// writeGenesis writes the genesis file with all the changes of roster that v knows. It replaces nothing but the same registry's file.
func writeGenesis(v *cert.Verifier, path string) error {
	genesis := *v.Genesis()
	for _, change := range v.Changes(0) {
		encoded, err := change.MarshalBinary()
		if err != nil {
			return err
		}
		genesis.Changes = append(genesis.Changes, encoded)
	}
	update := func(path string, text []byte, perm os.FileMode) error {
		return files.Update(path, text, perm, func(text []byte) bool {
			old, err := roster.ParseGenesis(text)
			return err == nil && old.ID() == v.ID()
		})
	}
	return shell.ExplainExists(files.WriteJSON(update, path, &genesis))
}

func (a *App) rosterProposeCommand() *cobra.Command {
	var replace, out string
	cmd := &cobra.Command{
		Use:   "propose SEAT-FILE --replace OPERATOR --out DRAFT",
		Short: "Draft the next roster",
		Long: `Draft the next roster, in which one seat goes to the party in SEAT-FILE (see "ark operator seat").
The same serves for an operator's new key or new address.`,
		Example: "  ark roster propose norway.json --replace iceland --out change.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			newcomer, err := serve.ReadSeat(args[0])
			if err != nil {
				return err
			}
			return a.Briefly(cmd.Context(), func(ctx context.Context, c *client.Client) error {
				newest, err := home.NewestRoster(ctx, c)
				if err != nil {
					return err
				}
				seat, err := findSeat(newest, replace)
				if err != nil {
					return err
				}
				if err := checkNameIsFree(newest.Operators, seat, newcomer.Name); err != nil {
					return err
				}
				next, err := newest.Replace(seat, newcomer)
				if err != nil {
					return err
				}
				return a.own.Propose(c.Verifier(), out, next, newest.Record, nil)
			})
		},
	}
	cmd.Flags().StringVar(&replace, "replace", "", "the `operator` that leaves: its name, or its seat's number")
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `file` to write the draft to")
	return shell.Required(cmd, "replace", "out")
}

// findSeat takes an operator's name, or else a seat's number. Names are tried first, since a liar may have named itself
// after another seat's number.
func findSeat(r *roster.Roster, operator string) (int, error) {
	switch seats := seatsCalled(r.Operators, operator); {
	case len(seats) == 1:
		return seats[0], nil
	case len(seats) > 1:
		return 0, exit.Errorf(exit.Usage, "the seats %v are all called %q, so give a seat's number", seats, operator)
	}
	seat, err := strconv.Atoi(operator)
	if err != nil {
		return 0, exit.Errorf(exit.Usage, "no operator is called %q. See \"ark roster show\".", operator)
	}
	return seat, nil
}

// checkNameIsFree refuses a name for a seat if another seat has it.
func checkNameIsFree(operators []roster.Operator, seat int, name string) error {
	for _, other := range seatsCalled(operators, name) {
		if other != seat {
			return exit.Errorf(exit.Usage, "there is already an operator called %q, in seat %d", name, other)
		}
	}
	return nil
}

func seatsCalled(operators []roster.Operator, name string) (seats []int) {
	for seat, o := range operators {
		if o.Name == name {
			seats = append(seats, seat)
		}
	}
	return seats
}
