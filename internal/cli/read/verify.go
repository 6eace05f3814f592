package read

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

func (a *App) VerifyCommand() *cobra.Command {
	var challenge string
	var offline, draw bool
	cmd := &cobra.Command{
		Use:   "verify FILE...",
		Short: "Check saved certificates, lookups or evidence",
		Long: `Check saved certificates, lookups or evidence against the genesis file.

A certificate proves that a record is the one record of its version, and stays valid after
the name is sold. So this also looks each name up, and exits with 12 if its owner is no longer
the one in the file. With --offline it needs no network, and says nothing of who owns a name now.
A proof whose signers' keys have been retired is proven again by today's operators, but not with --offline.
A file from "ark prove" shows who owned a name at its time, whoever owns it now.

The certificates are also checked against each other. Two for one version of a name are
refused, and so is a record that its owner did not sign, if it is version 1 or the
version before it is among them.

A lookup saved with "ark lookup --proof" shows what the name was at some moment, or that it had never been
claimed. No clock says when, so it is treated as a certificate is. To know with no network that it is recent,
give the other party a text that they could not have foreseen, for their --challenge, and name the same text here.`,
		Example: "  ark verify example.cert --genesis genesis.json\n  ark verify --offline mine.cert theirs.cert",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if draw {
				return a.verifyDraw(args)
			}
			if len(args) == 1 && challenge == "" && isForkFile(args[0]) {
				return a.verifyFork(args[0])
			}
			if offline || challenge != "" {
				return a.verify(args, challenge)
			}
			return a.verifyAgainstRegistry(cmd.Context(), args)
		},
	}
	// --challenge keeps an old proof from passing for a new one. It is off by default because certificates, and lookups
	// made without that text, then fail. Give it when you chose the text for somebody's "ark lookup --proof".
	cmd.Flags().StringVar(&challenge, "challenge", "", "fail unless the files hold only lookups that were made after this `text` was known")
	// --offline needs no network. It is off by default because a seller's old certificate then passes. Give it to check
	// what a name once was, and never who owns it. See journal/safe-defaults.md.
	cmd.Flags().BoolVar(&offline, "offline", false, "do not look the names up, so that a former owner's certificate passes too")
	// --draw checks a lot and two ranks. It is off by default because that says nothing of who owns the name. Give it
	// after losing a draw. See journal/waiting-for-the-bell.md.
	cmd.Flags().BoolVar(&draw, "draw", false, "check the .lost file that a claim leaves when it loses a draw")
	cmd.MarkFlagsMutuallyExclusive("draw", "challenge")
	return cmd
}

// nonceFor returns the nonce of a lookup that answers a challenge, or a random one if there is none.
func nonceFor(challenge string) [16]byte {
	sum := sha256.Sum256([]byte("ark/challenge\x00" + cmp.Or(challenge, rand.Text())))
	return [16]byte(sum[:])
}

// checkChallenge fails unless there is nothing in found but lookups that answer the challenge.
func checkChallenge(found cert.File, challenge string) error {
	unanswered := slices.ContainsFunc(found.Lookups, func(l *cert.Lookup) bool { return l.Nonce != nonceFor(challenge) })
	allowed := cert.File{Changes: found.Changes, Lookups: found.Lookups}
	if unanswered || len(found.Lookups) == 0 || found.Len() > allowed.Len() {
		return exit.Errorf(exit.Invalid, "that is not a lookup made for this challenge, so it may be of any age")
	}
	return nil
}

const notDated = "A saved lookup does not say when it was made, and the name may have changed since. See --challenge."

const notCurrent = "A certificate does not show who owns the name now: it may have been changed, transferred or released since. Use \"ark lookup\" for that."

// verify checks some files with no network, and reports what is in them.
func (a *App) verify(paths []string, challenge string) error {
	v, found, err := a.readProofs(paths)
	if err != nil {
		return err
	}
	if challenge != "" {
		if err := checkChallenge(found, challenge); err != nil {
			return err
		}
	}
	a.reportVerified(v, found, challenge != "", nil)
	return nil
}

func (a *App) readProofs(paths []string) (*cert.Verifier, cert.File, error) {
	v, err := a.Verifier()
	if err != nil {
		return nil, cert.File{}, err
	}
	found, err := certfile.ReadAll(v, paths...)
	if err != nil {
		return nil, found, err
	}
	if found.Len() == len(found.Changes) {
		return nil, found, exit.Errorf(exit.Invalid, "there is neither a certificate nor evidence in %s", strings.Join(paths, " or "))
	}
	a.Remember(v.Heard())
	return v, found, nil
}

// verifyAgainstRegistry is verify, but fails unless every name in the files still has the owner that they show.
func (a *App) verifyAgainstRegistry(ctx context.Context, paths []string) error {
	_, found, err := a.readProofs(paths)
	if err != nil && exit.Of(err) != exit.Retired {
		return err
	}
	var names []string
	for _, s := range shownIn(found) {
		names = append(names, s.name)
	}
	for _, d := range found.Dated {
		names = append(names, d.Name)
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	return a.Connected(ctx, func(ctx context.Context, c *client.Client) error {
		records, errs := a.lookupAll(ctx, c, names)
		// The lookups may have brought a change of roster that retires the files' signers.
		err := certfile.Verify(c.Verifier(), strings.Join(paths, " with "), &found)
		if exit.Of(err) == exit.Retired && cmp.Or(errs...) == nil {
			if found, err = a.proveAgain(ctx, c, found); err == nil {
				a.Notef("a key that had signed has been retired, so today's operators have proven it again. " +
					"For a file that passes with --offline, use \"ark renew\" or \"ark prove\".")
			}
		}
		if err != nil {
			return err
		}
		shown := shownIn(found)
		if err := cmp.Or(errs...); err != nil {
			return exit.Errorf(exit.Unavailable, "%s is in order, but only a lookup can show who owns a name now, and that failed: %w\n"+
				"See \"ark status\". To check only what the name once was, add --offline.", strings.Join(paths, " with "), err)
		}
		standings := make([]standingView, len(shown))
		for i, s := range shown {
			at, _ := slices.BinarySearch(names, s.name)
			if standings[i], err = s.compare(c.Verifier(), records[at]); err != nil {
				return err
			}
		}
		a.reportVerified(c.Verifier(), found, false, standings)
		if i := slices.IndexFunc(standings, func(s standingView) bool { return !s.SameOwner }); i >= 0 {
			return exit.Errorf(exit.Superseded, "the owner of %s has changed since, so this is no proof of who owns it", standings[i].Name)
		}
		return nil
	})
}

// A shownName is what a certificate or a saved lookup says that a name was.
type shownName struct {
	name   string
	record *record.Record // nil if it had never been claimed
}

// shownIn returns what a file's lookups show, and then its certificates.
func shownIn(found cert.File) (shown []shownName) {
	for _, l := range found.Lookups {
		shown = append(shown, shownName{l.Name, l.Answer.Items[0].Record})
	}
	for _, c := range found.Certificates {
		shown = append(shown, shownName{c.Record.Name, c.Record})
	}
	return shown
}

// A standingView compares what a file shows of a name with a fresh lookup. A name that has never been claimed is at version 0.
type standingView struct {
	Name      string           `json:"name"`
	Shown     uint64           `json:"shown_version"`
	Version   uint64           `json:"version"`
	Owner     *shell.OwnerView `json:"owner"` // null if it has none
	SameOwner bool             `json:"same_owner"`
}

func (s shownName) compare(v *cert.Verifier, newest *record.Record) (standingView, error) {
	then, now := cmp.Or(s.record, new(record.Record)), cmp.Or(newest, new(record.Record))
	if now.Version < then.Version || s.record != nil && now.Version == then.Version && now.Digest() != then.Digest() {
		return standingView{}, exit.Errorf(exit.Invalid, "the registry contradicts what is shown of %s version %d.\n%s", s.name, then.Version, certfile.BrokenRegistry(v))
	}
	view := standingView{Name: s.name, Shown: then.Version, Version: now.Version, SameOwner: now.Owner.Equal(then.Owner)}
	if !now.Owner.IsNobody() {
		view.Owner = &shell.OwnerView{Owner: now.Owner}
	}
	return view, nil
}

func (a *App) printStanding(s standingView) {
	switch {
	case !s.SameOwner:
		a.Field("now", fmt.Sprintf("version %d, with ANOTHER OWNER:\n%s", s.Version, a.DescribeOwner(&cmp.Or(s.Owner, new(shell.OwnerView)).Owner)))
	case s.Version > s.Shown:
		a.Field("now", fmt.Sprintf("version %d, with the same owner; \"ark lookup\" shows its data", s.Version))
	default:
		a.Field("now", "unchanged")
	}
}

// reportVerified shows what was in some files that have been verified. challenged is set if their lookups answer a challenge. standings
// are in the order of shownIn, or nil if the names were not looked up.
func (a *App) reportVerified(v *cert.Verifier, found cert.File, challenged bool, standings []standingView) {
	result := struct {
		Valid        bool                    `json:"valid"`
		Certificates []shell.CertificateView `json:"certificates,omitempty"`
		Lookups      []lookupView            `json:"lookups,omitempty"`
		Evidence     []evidenceView          `json:"evidence,omitempty"`
		Dated        []datedView             `json:"dated,omitempty"`
		Now          []standingView          `json:"now,omitempty"`
		Warning      string                  `json:"warning,omitempty"`
	}{Evidence: viewEvidence(v, found.Evidence), Now: standings}
	result.Valid = !slices.ContainsFunc(standings, func(s standingView) bool { return !s.SameOwner })
	for _, certified := range found.Certificates {
		result.Certificates = append(result.Certificates, shell.ViewCertificate(v, certified, ""))
		result.Warning = notCurrent
	}
	for _, d := range found.Dated {
		result.Dated = append(result.Dated, viewDated(v, d))
	}
	moment := "at some moment after the challenge was known"
	for _, l := range found.Lookups {
		vouchers, _ := v.Lookup(l) // it has been verified
		result.Lookups = append(result.Lookups, viewLookup(v, l.Name, l.Answer.Items[0].Record, vouchers))
		if !challenged {
			moment, result.Warning = "when it was looked up", cmp.Or(result.Warning, notDated)
		}
	}
	if len(standings) > 0 {
		result.Warning = ""
	}
	// verdict returns the word for entry i of shownIn, and a function that prints how its name stands now.
	verdict := func(i int) (string, func()) {
		switch {
		case standings == nil:
			return "Valid", func() {}
		case standings[i].SameOwner:
			return "Valid", func() { a.printStanding(standings[i]) }
		}
		return "Superseded", func() { a.printStanding(standings[i]) }
	}
	a.Report(result, func() {
		for i, l := range result.Lookups {
			word, printNow := verdict(i)
			if l.Record == nil {
				a.Printf("%s: %s had never been claimed, %s.", word, l.Name, moment)
			} else {
				a.Printf("%s: %s was at version %d, %s.", word, l.Name, l.Record.Version, moment)
				a.PrintRecord(l.Record)
			}
			a.Field("vouched", fmt.Sprintf("by %d operators: %s", len(l.Vouchers), strings.Join(l.Vouchers, ", ")))
			printNow()
		}
		for i, c := range result.Certificates {
			word, printNow := verdict(len(result.Lookups) + i)
			a.Printf("%s: %s version %d is certified.", word, c.Record.Name, c.Record.Version)
			a.PrintCertificate(c)
			printNow()
		}
		for _, d := range result.Dated {
			a.printDated("Valid", d)
		}
		for _, e := range result.Evidence {
			a.Printf("Valid: %s", e)
		}
		if result.Warning != "" {
			a.Printf("%s", result.Warning)
		} else if len(result.Certificates) > 0 {
			a.Printf("A certificate does not show who owns the name now: that is from a fresh lookup.")
		} else if len(standings) > 0 {
			a.Printf("A saved lookup does not say when it was made. How the name stands now is from a fresh one.")
		}
	})
}
