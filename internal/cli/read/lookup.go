package read

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/lookalike"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

type lookupFlags struct {
	allowStale, private   bool
	out, proof, challenge string
}

func (a *App) LookupCommand() *cobra.Command {
	var f lookupFlags
	cmd := &cobra.Command{
		Use:   "lookup NAME",
		Short: "Show a name's owner and data, proven fresh",
		Long: `Show a name's newest record, with proof from 9 operators that nothing newer was saved before the
lookup began. That a name has no owner is proven in the same way.

A server could guess a name from its hash, and claim it before you do. So no server is shown the hash
of a name that has never been claimed, unless you give --proof, or give --allow-stale and there is
no fresh answer.

It exits with 8 if the answer contradicts the newest certificate of the name in the home directory.`,
		Example: "  ark lookup example\n  ark lookup example --json | jq -r .record.data",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := a.NameToRead(args[0])
			if err != nil {
				return err
			}
			if f.challenge != "" && f.proof == "" {
				return exit.Errorf(exit.Usage, "--challenge is for a proof that is saved; add --proof FILE")
			}
			if !cmd.Flags().Changed("private") {
				f.private = f.proof == ""
			} else if f.private && (f.proof != "" || f.allowStale) {
				return exit.Errorf(exit.Usage, "--proof and --allow-stale send the name's hash, so neither can be --private")
			}
			return a.Connected(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.show(ctx, c, name, f) })
		},
	}
	// --allow-stale still shows a record while fewer than 9 operators answer. It is off by default because that record
	// may name a former owner. Give it in an outage, when an old answer is better than none.
	// journal/bugs/old-mirror-answers.md says how old such an answer can be.
	cmd.Flags().BoolVar(&f.allowStale, "allow-stale", false, "if freshness cannot be proven, accept a certified record that may be out of date")
	cmd.Flags().StringVarP(&f.out, "out", "o", "", "write the record's certificate to this `file`")
	// --proof saves a lookup for somebody else to check, and --challenge shows them that it was made after they chose
	// that text. They are off by default because the command has checked the lookup itself. Give both to prove to
	// another who owns a name now.
	cmd.Flags().StringVar(&f.proof, "proof", "", "write the whole proof, of absence too, to this `file`, for \"ark verify\"")
	cmd.Flags().StringVar(&f.challenge, "challenge", "", "make the proof show that it was made after this `text` was known")
	cmd.MarkFlagsMutuallyExclusive("proof", "allow-stale")
	registerPrivate(cmd, &f.private)
	return cmd
}

func registerPrivate(cmd *cobra.Command, private *bool) {
	// --private=false saves two round trips, about 15 kB, and for a free name up to a second. Give it when the name is no secret. See
	// journal/private-lookups.md.
	cmd.Flags().BoolVar(private, "private", true, "do not give away a name that has never been claimed")
}

// isPublic reports whether the home directory shows that a name has been claimed.
func (a *App) isPublic(c *client.Client, name string) bool {
	return a.LastSeen(c.Verifier(), name).Version > 0
}

// show looks a name up, saves what the flags ask for, and reports the result.
func (a *App) show(ctx context.Context, c *client.Client, name string, f lookupFlags) (err error) {
	held := a.newestHeld(c.Verifier(), name)
	var result *client.Result
	if f.proof != "" {
		result, err = a.prove(ctx, c, name, f.challenge, f.proof)
	} else {
		result, err = a.lookup(ctx, c, name, f)
	}
	if err == nil {
		err = a.checkAgainst(ctx, c, held, result)
	}
	if err != nil {
		return err
	}
	if f.out != "" && result.Record != nil {
		if err := certfile.WriteCertificate(c.Verifier(), f.out, result.Certified()); err != nil {
			return err
		}
	}
	// Note the record in the home only if it is fresh, or its certificate is valid today. One that only an outgoing
	// roster has signed is shown, but nothing is built on it.
	if result.Record != nil && (result.Fresh || c.Verifier().Certified(result.Certified()) == nil) {
		if result.Fresh || result.Record.Version > a.LastSeen(c.Verifier(), name).Version {
			a.NoteSeen(c.Verifier(), result.Record)
		}
		a.NoteIfMine(c.Verifier(), result.Record)
	}
	return a.reportLookup(c, result, a.viewServed(ctx, c, result))
}

func (a *App) lookup(ctx context.Context, c *client.Client, name string, f lookupFlags) (*client.Result, error) {
	try := func(lookup func(context.Context, string) (*client.Result, error)) (*client.Result, error) {
		ctx, cancel := context.WithTimeout(ctx, a.Timeout)
		defer cancel()
		return lookup(ctx, name)
	}
	lookup := c.Lookup
	if f.private && !a.isPublic(c, name) {
		lookup = c.LookupPrivately
	}
	result, err := try(lookup)
	if err == nil {
		return result, nil
	}
	if !f.allowStale {
		return nil, exit.Errorf(exit.Unavailable, "no answer for %s can be proven fresh: %w\nSee \"ark status\", or use --allow-stale for a record that may be out of date.", name, err)
	}
	result, err = try(c.LookupStale)
	if errors.Is(err, cert.ErrRetired) {
		return nil, exit.Errorf(exit.Unavailable, "no record of %s can be believed: an operator's key has been replaced, no server has a checkpoint from since then, and too few operators agree on an older one.\nSee \"ark status\".", name)
	}
	if err != nil {
		return nil, exit.Errorf(exit.Unavailable, "no operator or mirror answers for %s: %w\nSee \"ark status\".", name, err)
	}
	return result, nil
}

// prove looks a name up, and saves the whole proof.
func (a *App) prove(ctx context.Context, c *client.Client, name, challenge, path string) (*client.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	result, proof, err := c.Prove(ctx, name, nonceFor(challenge))
	if err != nil {
		return nil, exit.Errorf(exit.Unavailable, "no answer for %s can be proven fresh: %w\nSee \"ark status\".", name, err)
	}
	return result, certfile.Write(c.Verifier(), path, cert.File{Lookups: []*cert.Lookup{proof}})
}

type lookupView struct {
	Name     string            `json:"name"`
	Record   *shell.RecordView `json:"record"` // null if never claimed
	Vouchers []string          `json:"vouchers"`
	Warning  string            `json:"warning,omitempty"`
}

func viewLookup(v *cert.Verifier, name string, r *record.Record, vouchers roster.Set) lookupView {
	view := lookupView{Name: name, Vouchers: shell.OperatorNames(v.Roster(), vouchers), Warning: lookalike.Warning(name)}
	if r != nil {
		view.Record = shell.ViewRecord(r)
	}
	return view
}

func (a *App) reportLookup(c *client.Client, result *client.Result, served *servedView) error {
	view := struct {
		lookupView
		Fresh  bool        `json:"fresh"`
		AsOf   time.Time   `json:"as_of,omitzero"`
		Served *servedView `json:"served,omitempty"`
	}{viewLookup(c.Verifier(), result.Name, result.Record, result.Vouchers), result.Fresh, result.AsOf.Round(time.Second), served}
	a.Report(view, func() {
		if !view.Fresh {
			a.Printf("NOT PROVEN FRESH: this was true once, but may have changed since.")
			if result.AsOf.IsZero() {
				a.Printf("The server does not know how old its checkpoint is.")
			} else {
				a.Printf("The server says that its checkpoint was up to date %v ago.", time.Since(result.AsOf).Round(time.Second))
			}
		}
		if view.Record == nil {
			a.Printf("%s has never been claimed.", view.Name)
		} else {
			a.Printf("%s version %d", view.Name, view.Record.Version)
			a.PrintRecord(view.Record)
			a.printServed(served)
		}
		if view.Fresh {
			a.Field("fresh", fmt.Sprintf("say %d operators: %s", len(view.Vouchers), strings.Join(view.Vouchers, ", ")))
		}
	})
	switch {
	case view.Record != nil && view.Record.Owner != nil:
		return nil
	case !view.Fresh:
		return exit.Errorf(exit.Unavailable, "%s had no owner, but may have one now", view.Name)
	}
	return exit.Errorf(exit.NoOwner, "%s has no owner", view.Name)
}

func (a *App) HistoryCommand() *cobra.Command {
	var private bool
	cmd := &cobra.Command{
		Use:   "history NAME",
		Short: "Show every version of a name",
		Long: "Show every version of a name, oldest first. The newest is proven fresh. Each links to the\n" +
			"one before, and its owner's signature is checked. Each date is proven by the ledger's page.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := a.NameToRead(args[0])
			if err != nil {
				return err
			}
			return a.Briefly(cmd.Context(), func(ctx context.Context, c *client.Client) error {
				records, err := a.history(ctx, c, name, private)
				if errors.Is(err, record.ErrBadSignature) {
					return exit.Errorf(exit.Invalid, "%w.\n%s", err, certfile.BrokenRegistry(c.Verifier()))
				}
				if err != nil {
					return exit.Errorf(exit.Unavailable, "cannot read the history of %s: %w\nSee \"ark status\".", name, err)
				}
				if len(records) > 0 {
					a.NoteSeen(c.Verifier(), records[len(records)-1])
				}
				return a.reportHistory(name, records, a.datesOf(ctx, c, records))
			})
		},
	}
	registerPrivate(cmd, &private)
	return cmd
}

func (a *App) history(ctx context.Context, c *client.Client, name string, private bool) ([]*record.Record, error) {
	if private && !a.isPublic(c, name) {
		if claimed, err := c.WasClaimed(ctx, name); !claimed {
			return nil, err
		}
	}
	return c.History(ctx, name)
}

// datesOf returns, by version, those dates of a history that can be proven in time.
func (a *App) datesOf(ctx context.Context, c *client.Client, history []*record.Record) map[uint64]time.Time {
	if len(history) == 0 {
		return nil
	}
	dates, err := c.VersionDates(ctx, history[len(history)-1].Slot(), len(history))
	if err != nil {
		a.Notef("warning: some dates are left out, since they could not be proven: %v", err)
	}
	return dates
}

type versionView struct {
	*shell.RecordView
	CertifiedAt time.Time `json:"certified_at,omitzero"`
}

func (a *App) reportHistory(name string, records []*record.Record, dates map[uint64]time.Time) error {
	if len(records) == 0 {
		return exit.Errorf(exit.NoOwner, "%s has never been claimed", name)
	}
	var versions []versionView
	for _, r := range records {
		versions = append(versions, versionView{shell.ViewRecord(r), dates[r.Version]})
	}
	a.Report(map[string]any{"name": name, "versions": versions}, func() {
		var previous record.Owner
		for i, r := range records {
			a.Printf("%s version %d: %s", name, r.Version, describeChange(previous, r))
			a.PrintRecord(versions[i].RecordView)
			if at, dated := dates[r.Version]; dated {
				a.Field("certified", shell.DescribeMoment(at))
			}
			previous = r.Owner
		}
	})
	return nil
}

func describeChange(previous record.Owner, r *record.Record) string {
	switch {
	case r.Name == record.RosterName:
		return "the operators"
	case previous.IsNobody():
		return "claimed"
	case r.Owner.IsNobody():
		return "released"
	case !r.Owner.Equal(previous):
		return "transferred"
	}
	return "data set"
}
