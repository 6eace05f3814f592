package read

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/headroom"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

type keySet map[record.PublicKey]bool

func (s keySet) add(keys []record.PublicKey) {
	for _, key := range keys {
		s[key] = true
	}
}

// countHeld returns how many of an owner's keys are among keys.
func countHeld(owner record.Owner, keys keySet) (held int) {
	for _, key := range owner.Keys {
		if keys[key] {
			held++
		}
	}
	return held
}

// lookupAll returns each name's newest record, which is nil if it was never claimed, or why it cannot be read.
func (a *App) lookupAll(ctx context.Context, c *client.Client, names []string) ([]*record.Record, []error) {
	return c.LookupAll(ctx, names, a.Timeout)
}

// lookupQuietly is like lookupAll, but hides from the servers each name that is not known to have been claimed. A
// server could otherwise claim it first.
func (a *App) lookupQuietly(ctx context.Context, c *client.Client, names []string, isKnown func(name string) bool) ([]*record.Record, []error) {
	known := make([]bool, len(names))
	parallel.For(len(names), len(names) > 1, func(i int) { known[i] = isKnown(names[i]) })
	records, errs := make([]*record.Record, len(names)), make([]error, len(names))
	for _, openly := range []bool{true, false} {
		var some []string
		var places []int
		for i, name := range names {
			if known[i] == openly {
				some, places = append(some, name), append(places, i)
			}
		}
		lookup := c.LookupAllPrivately
		if openly {
			lookup = c.LookupAll
		}
		found, failures := lookup(ctx, some, a.Timeout)
		for j, i := range places {
			records[i], errs[i] = found[j], failures[j]
		}
	}
	return records, errs
}

// A holding is one line of "ark list".
type holding struct {
	Name    string            `json:"name"`
	State   string            `json:"state"` // yours, shared, given, not yours, free or unknown
	Record  *shell.RecordView `json:"record"`
	Comment string            `json:"comment,omitempty"`
}

type listFlags struct {
	maxGiven            int
	hasChosenMax, quick bool
}

func (a *App) ListCommand() *cobra.Command {
	var extra []string
	var f listFlags
	cmd := &cobra.Command{
		Use:   "list",
		Short: "Show your names as they are now",
		Long: `Look up each name that was written to, drafted or requested with this --home, and say whether it
is yours. A name that was given to your default key elsewhere is listed once you have run "ark lookup"
on it here.

With --key, also find that key's names in the ledger, from which no server can leave one out. The first
run downloads about 250 bytes for each write in the registry, and later runs only what is new. Anybody
can give a name to any key: those that your key has not signed for come last, as "given".

With --quick, it asks up to three mirrors for them instead, which learn the key. A mirror cannot invent
a name, but can leave one out, so never destroy a key on the strength of that list.`,
		Example: "  ark list\n  ark list --key ~/.ark/owner.key",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if f.hasChosenMax = cmd.Flags().Changed("max-given"); f.maxGiven < 0 {
				return exit.Errorf(exit.Usage, "--max-given cannot be negative")
			}
			var keys []record.PublicKey
			for _, arg := range extra {
				key, err := a.PublicHalf(arg)
				if err != nil {
					return err
				}
				keys = append(keys, key)
			}
			return a.Connected(cmd.Context(), func(ctx context.Context, c *client.Client) error {
				return a.list(ctx, c, keys, f)
			})
		},
	}
	cmd.Flags().StringArrayVarP(&extra, "key", "k", nil, "a `key` of yours, or its file, whose names to find")
	// --quick asks mirrors' indexes, and so takes a time that depends on the key's names, and not on the registry's
	// size. It is off by default because a mirror can then hide a name. Give it for a quick look at a large registry.
	// See journal/whole-lists.md.
	cmd.Flags().BoolVar(&f.quick, "quick", false, "find a --key's names through mirrors, which can leave one out")
	cmd.Flags().IntVar(&f.maxGiven, "max-given", defaultMaxGiven,
		"the greatest `number` of names to show that were merely given to a --key")
	return cmd
}

func (a *App) list(ctx context.Context, c *client.Client, sought []record.PublicKey, f listFlags) error {
	headroom.Tune()
	found, failure := a.findNames(ctx, c, sought, f)
	v, keys := c.Verifier(), keySet{}
	keys.add(sought)
	names := a.MyNames(v)
	defer a.PreloadNotes(v, names)()
	keys.add(a.KeysFor(v, names...))
	seen := make([]home.Sighting, len(names))
	parallel.For(len(names), len(names) > 1, func(i int) { seen[i] = a.LastSeen(v, names[i]) })
	unproven := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return found.records[name] != nil })
	records, errs := a.lookupQuietly(ctx, c, unproven, func(name string) bool {
		n, _ := slices.BinarySearch(names, name)
		return seen[n].Version > 0 || a.ShowsClaimed(v, name)
	})
	holdings, unread := []holding{}, 0
	for n, name := range names {
		h := holdingOf(name, found.records[name], keys)
		if i, lookedUp := slices.BinarySearch(unproven, name); lookedUp && errs[i] != nil {
			h = holding{Name: name, State: "unknown", Comment: errs[i].Error()}
			unread++
		} else if lookedUp {
			h = holdingOf(name, records[i], keys)
		}
		if h.Comment == "" && h.Record != nil && !seen[n].Is(h.Record.Version, h.Record.Digest) {
			h.Comment = "has a version that was not seen here"
		}
		holdings = append(holdings, h)
	}
	for name := range found.records {
		if _, knownHere := slices.BinarySearch(names, name); !knownHere {
			holdings = append(holdings, found.holding(name, keys))
		}
	}
	slices.SortFunc(holdings, compareHoldings)

	report := map[string]any{"names": holdings}
	if len(sought) > 0 {
		report["index"] = found.indexView
	}
	if len(holdings) > 0 || failure == nil {
		a.Report(report, func() { a.printHoldings(holdings, len(sought) > 0) })
	}
	// Fail after printing, so that a list that may lack names does not pass for complete.
	if err := cmp.Or(failure, a.checkGiven(found, f)); err != nil {
		return err
	}
	if unread > 0 {
		return exit.Errorf(exit.Unavailable, "%d of %d names cannot be read. See \"ark status\".", unread, len(holdings))
	}
	return nil
}

func (a *App) findNames(ctx context.Context, c *client.Client, keys []record.PublicKey, f listFlags) (search, error) {
	switch {
	case len(keys) == 0:
		return search{}, nil
	case f.quick:
		return a.searchIndexes(ctx, c, keys, f.maxGiven)
	}
	return a.scanLedger(ctx, c, keys, f.maxGiven)
}

// compareHoldings orders the lines of a list. Names that others have merely given to the key come last, so that junk
// does not bury the rest.
func compareHoldings(a, b holding) int {
	switch aGiven, bGiven := a.State == "given", b.State == "given"; {
	case aGiven == bGiven:
		return strings.Compare(a.Name, b.Name)
	case aGiven:
		return 1
	}
	return -1
}

func holdingOf(name string, r *record.Record, keys keySet) holding {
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
	case len(r.Owner.Keys)-held >= r.Owner.Threshold: // Anybody can add anybody's key to an owner, and the other keys can sign without it.
		return holding{name, "shared", view, "keys that have not been used here can change or take it without you"}
	default:
		return holding{name, "yours", view, ""}
	}
}

func (a *App) printHoldings(holdings []holding, searched bool) {
	if len(holdings) == 0 {
		a.Printf("No name is known to be yours here. To register one, use \"ark claim\".")
		if !searched {
			a.Printf("To find the names that a key holds already, use \"ark list --key\".")
		}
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
