package govern

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/serve"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/roster"
)

func (a *App) GenesisCommand() *cobra.Command {
	return shell.Group("genesis", "Found a registry", `Found a registry. The parties exchange only public files, and need trust no organiser:

  1. Each makes its keys with "ark keygen", and publishes the file from "ark operator seat".
  2. Each runs "create" on those files. All get the same genesis file.
  3. A trustee runs "reserve", the owners of names to bring along run "enrol", and each party runs "import".
  4. The parties compare the id from "show", by a channel that they trust. It covers the whole file.

docs/operating.md has the whole procedure.`,
		a.genesisCreateCommand(), a.own.GenesisEnrolCommand(), a.genesisImportCommand(), a.genesisShowCommand())
}

func (a *App) genesisCreateCommand() *cobra.Command {
	var label, out string
	var leaders []string
	var flags ruleFlags
	cmd := &cobra.Command{
		Use:     "create SEAT-FILE...",
		Short:   "Make the genesis file from the operators' public files",
		Long:    "Make the genesis file. The same files, in any order, with the same flags give the same registry.\nSeats lead the log in their order, which is by name, except that those given with --leaders come first.\nAddresses given with --mirror are written into it, as hints for clients, and cannot be changed later.\nThe rules can be: see \"ark roster amend\".",
		Example: "  ark genesis create seats/*.json --label ark-2027 --out genesis.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			rules, err := flags.apply(roster.DefaultRules(), time.Time{})
			if err != nil {
				return err
			}
			a.Warn(shell.OpeningWarnings(roster.Opening{}, rules.Opening, time.Now()))
			first, err := firstRoster(label, rules, leaders, args)
			if err != nil {
				return err
			}
			return a.writeGenesis(out, &roster.Genesis{Roster: first, Mirrors: a.Mirrors})
		},
	}
	flags.register(cmd, roster.DefaultRules())
	cmd.Flags().StringSliceVar(&leaders, "leaders", nil, "the `operators` that get the first seats, in this order; name the best connected")
	cmd.Flags().StringVar(&label, "label", "", "`text` that tells this registry from others with the same operators")
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `file` to write")
	return shell.Required(cmd, "label", "out")
}

func firstRoster(label string, rules roster.Rules, leaders, seatFiles []string) (*roster.Roster, error) {
	var operators []roster.Operator
	for _, path := range seatFiles {
		o, err := serve.ReadSeat(path)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(operators, func(p roster.Operator) bool { return p.Name == o.Name }) {
			return nil, exit.Errorf(exit.Usage, "%s: there is already an operator called %q", path, o.Name)
		}
		operators = append(operators, o)
	}
	slices.SortFunc(operators, func(o, p roster.Operator) int { return cmp.Compare(o.Name, p.Name) })
	for seat, name := range leaders {
		at := slices.IndexFunc(operators, func(o roster.Operator) bool { return o.Name == name })
		if at < seat {
			return nil, exit.Errorf(exit.Usage, "--leaders names %q twice, or no seat file has that name", name)
		}
		leader := operators[at]
		operators = slices.Insert(slices.Delete(operators, at, at+1), seat, leader)
	}
	return roster.NewWithRules(label, rules, operators)
}

func (a *App) writeGenesis(path string, genesis *roster.Genesis) error {
	if err := files.WriteJSON(files.Create, path, genesis); err != nil {
		return shell.ExplainExists(err)
	}
	a.reportGenesis(genesis, false)
	return nil
}

func (a *App) reportGenesis(genesis *roster.Genesis, seats bool) {
	first := genesis.Roster
	warnings := shell.RosterWarnings(first)
	defer a.Warn(warnings)
	a.Report(map[string]any{"id": genesis.ID(), "genesis": genesis, "liars": first.Size().Liars(), "warnings": warnings}, func() {
		a.Printf("Registry %v (%s)", genesis.ID(), shell.OneLine(first.Label))
		a.Field("operators", fmt.Sprintf("%d, of whom %d may lie; a quorum is %d", first.Size(), first.Size().Liars(), first.Size().Quorum()))
		a.Field("shards", first.Shards())
		for _, imported := range genesis.Imported {
			a.Field("imported", imported)
		}
		a.Field("mirrors", strings.Join(genesis.Mirrors, ", "))
		if seats {
			a.PrintRecord(shell.ViewRecord(first.Record))
		} else {
			a.Field("rules", shell.DescribeRules(first.Rules))
		}
	})
}

func (a *App) genesisShowCommand() *cobra.Command {
	var seatFile string
	cmd := &cobra.Command{
		Use:     "show",
		Short:   "Show the genesis file and its id",
		Example: "  ark genesis show --genesis genesis.json --seat norway.json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			genesis, err := a.Genesis()
			if err != nil {
				return err
			}
			if seatFile != "" {
				mine, err := serve.ReadSeat(seatFile)
				if err != nil {
					return err
				}
				if !slices.ContainsFunc(genesis.Roster.Operators, func(o roster.Operator) bool { return reflect.DeepEqual(o, mine) }) {
					return exit.Errorf(exit.Invalid, "the genesis file does not list the seat in %s as it was written. Do not accept it.", seatFile)
				}
			}
			a.reportGenesis(genesis, true)
			return nil
		},
	}
	// --seat catches a genesis file in which one's own seat was left out or altered. It is off by default because only
	// an operator has a seat's file. Each should give it before agreeing to a genesis.
	cmd.Flags().StringVar(&seatFile, "seat", "", "check that the seat in this `file` is listed, unaltered")
	return cmd
}
