package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

// The registry has no index from keys to names. So the home directory notes each name that is its user's, with the public
// keys that they have used for it.

// noteMine adds to the keys that the user is known to hold for a name.
func (a *app) noteMine(v *cert.Verifier, name string, keys []record.PublicKey) {
	known := a.keysFor(v, name)
	keys = slices.DeleteFunc(slices.Clone(keys), func(key record.PublicKey) bool { return slices.Contains(known, key) })
	if len(keys) == 0 || name == record.RosterName {
		return
	}
	var text []byte
	for _, key := range append(known, keys...) {
		text = fmt.Appendln(text, key.Checksummed())
	}
	if err := writeNote(a.namePath(v, name, "keys"), keysFormat, text); err != nil {
		a.notef("warning: %s will be missing from \"ark list\": %v", name, err)
	}
}

// noteWanted marks a name for which a claim has been drafted, signed or sent here, and has no outcome.
func (a *app) noteWanted(v *cert.Verifier, name string) {
	if err := writeNote(a.namePath(v, name, "wanted"), wantedFormat, nil); err != nil {
		a.notef("warning: do not run \"ark list\" or \"ark watch\" until the claim of %s has an outcome: %v", name, err)
	}
}

// stillSecret reports whether a name is wanted, and nothing here shows that it has been claimed. A lookup would give it away.
func (a *app) stillSecret(v *cert.Verifier, name string) bool {
	return len(a.filesOf(v, name, "wanted")) > 0 && len(a.filesOf(v, name, "*.cert")) == 0 && a.lastSeen(v, name).version == 0
}

// noteIfMine notes a name whose owner includes the default key, as it may after a transfer made elsewhere.
func (a *app) noteIfMine(v *cert.Verifier, r *record.Record) {
	key, err := keyfile.Public(keyfile.PublicPath(a.defaultKey()))
	if err == nil && slices.Contains(r.Owner.Keys, key) {
		a.noteMine(v, r.Name, []record.PublicKey{key})
	}
}

func (a *app) keysFor(v *cert.Verifier, name string) (keys []record.PublicKey) {
	text, err := readNote(a.namePath(v, name, "keys"), keysFormat)
	if err != nil {
		a.notef("warning: %v", err)
	}
	for _, word := range strings.Fields(text) {
		if key, err := record.ParsePublicKey(word); err == nil {
			keys = append(keys, key)
		}
	}
	return keys
}

// myNames returns the names that noteMine has been told of, in order, but for those that must not be looked up.
func (a *app) myNames(v *cert.Verifier) []string {
	return slices.DeleteFunc(a.namesWith(v, "keys"), func(name string) bool {
		secret := a.stillSecret(v, name)
		if secret {
			a.notef("%s is left out: its claim has no outcome here, and a lookup would give the name away.\n"+
				"Make the claim again or, once you know that it is saved, run: ark lookup %[1]s", name)
		}
		return secret
	})
}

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
func (a *app) lookupAll(ctx context.Context, c *client.Client, names []string) ([]*record.Record, []error) {
	records, errs := make([]*record.Record, len(names)), make([]error, len(names))
	var lookups errgroup.Group
	lookups.SetLimit(maxLookupsAtOnce)
	for i, name := range names {
		lookups.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, a.timeout)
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
	Name    string      `json:"name"`
	State   string      `json:"state"` // yours, shared, not yours, free or unknown
	Record  *recordView `json:"record"`
	Comment string      `json:"comment,omitempty"`
}

func (a *app) listCommand() *cobra.Command {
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
				key, err := a.publicHalf(arg)
				if err != nil {
					return err
				}
				keys = append(keys, key)
			}
			return a.connected(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.list(ctx, c, keys) })
		},
	}
	cmd.Flags().StringArrayVarP(&extra, "key", "k", nil, "a `key` of yours, or its file, besides those that have been used here")
	return cmd
}

func (a *app) list(ctx context.Context, c *client.Client, keys []record.PublicKey) error {
	v := c.Verifier()
	names := a.myNames(v)
	for _, name := range names {
		for _, key := range a.keysFor(v, name) {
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
		if h.Comment == "" && h.Record != nil && !a.lastSeen(v, name).is(h.Record.Version, h.Record.Digest) {
			h.Comment = "has a version that was not seen here"
		}
		holdings = append(holdings, h)
	}
	a.report(map[string]any{"names": holdings}, func() { a.printHoldings(holdings) })
	if unread > 0 {
		return fail(exitUnavailable, "%d of %d names cannot be read. See \"ark status\".", unread, len(names))
	}
	return nil
}

func holdingOf(name string, r *record.Record, keys []record.PublicKey) holding {
	if r == nil {
		return holding{name, "free", nil, "never claimed"}
	}
	held := countHeld(r.Owner, keys)
	switch view := viewRecord(r); {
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

func (a *app) printHoldings(holdings []holding) {
	if len(holdings) == 0 {
		a.printf("No name is known to be yours here. To register one, use \"ark claim\".")
		return
	}
	table := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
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
