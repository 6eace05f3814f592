package govern

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/cli/serve"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/roster"
)

// planFlags name what a plan is made from, besides the surveys.
type planFlags struct {
	ledgers, certificates, replacements, lost  []string
	draft                                      string
	fewLogs, newerCheckpoint, outgoing, rivals bool
}

func (a *App) rescuePlanCommand() *cobra.Command {
	var flags planFlags
	var out string
	cmd := &cobra.Command{
		Use:   "plan SURVEY... --ledger DIRECTORY --out PLAN",
		Short: "Work out a rescue, and show what it would give up",
		Long: `Work out a rescue from the operators' surveys, and show what it would give up. It signs nothing.

Each party makes the plan for itself, from the same files, and all compare its fingerprint.
A plan says who owns every name, and only making it shows that it is true.`,
		Example: "  ark rescue plan surveys/* --ledger /var/lib/ark/0 --ledger from-kenya --out plan.json",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(_ *cobra.Command, args []string) error { return a.planRescue(args, flags, out) },
	}
	cmd.Flags().StringArrayVar(&flags.ledgers, "ledger", nil, "a `directory` with a shard's ledger-* files, from any operator or mirror; the newest of each shard is used")
	cmd.Flags().StringArrayVar(&flags.certificates, "certificate", nil, "a `file` with a certificate or a saved lookup that an owner has handed in, or a directory of those; its record is carried over, or a warning says why not")
	cmd.Flags().StringArrayVar(&flags.replacements, "replace", nil, "give a seat new keys or addresses, as `OPERATOR=SEAT-FILE`")
	cmd.Flags().StringVar(&flags.draft, "draft", "", "the `file` of a change of roster that has been signed, and has no certificate; the rescue makes that change too")
	cmd.Flags().StringArrayVar(&flags.lost, "lost", nil, "go on without the survey of this `operator`, and give up whatever only its disks hold")
	// --despite-few-logs allows a rescue when fewer than five operators have a log. It is off by default because liars
	// could then choose an old checkpoint, and so undo saved writes. Give it once no further log can be found. See
	// journal/rescue.md and journal/bugs/mirror-rescue.md.
	cmd.Flags().BoolVar(&flags.fewLogs, "despite-few-logs", false, "go on although all the operators that still have a log could be liars")
	// --despite-newer-checkpoint allows a rescue when the newest ledger is gone, or a liar claims a newer one. It is
	// off by default because the plan may then give up saved writes. Give it once every operator and mirror has been
	// asked for that ledger. See journal/bugs/mirror-rescue.md.
	cmd.Flags().BoolVar(&flags.newerCheckpoint, "despite-newer-checkpoint", false, "go on although a source shows a newer checkpoint than any sound ledger has")
	// --despite-outgoing-operator allows a rescue just after the replacement of an operator that is gone for good. It
	// is off by default because one that still runs could help the old roster to save writes, which would be lost. Give
	// it once that server is known to have stopped. See journal/bugs/outgoing-not-halted.md.
	cmd.Flags().BoolVar(&flags.outgoing, "despite-outgoing-operator", false, "go on although an operator that has just been replaced may still be running")
	// --despite-rivals allows a rescue when two sources name different winners, and nothing tells which is true. It is
	// off by default because one of the two may have been saved. Give it once the owners have been asked for their
	// certificates: see journal/rescue.md.
	cmd.Flags().BoolVar(&flags.rivals, "despite-rivals", false, "go on although two sources contradict each other, and give up what they disagree on")
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `file` to write the plan to")
	return shell.Required(cmd, "ledger", "out")
}

func (a *App) planRescue(surveys []string, flags planFlags, out string) error {
	if _, err := os.Stat(out); err == nil { // found out now, and not after the ledger has been read
		return shell.ExplainExists(fmt.Errorf("%s: %w", out, os.ErrExist))
	}
	v, err := a.Verifier()
	if err != nil {
		return err
	}
	var sources rescue.Sources
	for _, path := range surveys {
		survey, err := readSurvey(path)
		if err != nil {
			return err
		}
		sources.Surveys = append(sources.Surveys, survey)
	}
	origins, err := a.handIn(&sources, flags.certificates)
	if err != nil {
		return err
	}
	for _, path := range flags.ledgers {
		dir, err := openExisting(path)
		if err != nil {
			return err
		}
		defer dir.Close()
		sources.Ledgers = append(sources.Ledgers, dir)
	}
	warnings, err := rescue.Learn(v, sources)
	for _, warning := range warnings {
		a.Notef("warning: %s", shell.OneLine(warning))
	}
	if err != nil {
		return exit.Errorf(exit.Refused, "%w", err)
	}
	sources.Operators, err = replaceSeats(v.Roster(), flags.replacements)
	if err != nil {
		return err
	}
	if sources.Lost, err = findSeats(v.Roster(), flags.lost); err != nil {
		return err
	}
	if flags.draft != "" {
		if sources.Draft, err = own.ReadRosterDraft(v, flags.draft); err != nil {
			return err
		}
	}
	sources.Despite.FewLogs, sources.Despite.NewerCheckpoint, sources.Despite.OutgoingOperator = flags.fewLogs, flags.newerCheckpoint, flags.outgoing
	sources.Despite.Rivals = flags.rivals
	made, err := rescue.NewPlan(v, sources)
	switch {
	case errors.Is(err, rescue.ErrMissingSurvey):
		return exit.Errorf(exit.Refused, "%w.\nWait for every party that can still halt. For each whose disks are gone, or that the signers will not wait for, add --lost OPERATOR.", err)
	case errors.Is(err, rescue.ErrFewLogs):
		return exit.Errorf(exit.Refused, "%w.\nWait for more surveys. If your own disk, mirror or metrics show that checkpoint to be the last, add --despite-few-logs.", err)
	case errors.Is(err, rescue.ErrOutgoingOperator):
		return exit.Errorf(exit.Refused, "%w.\nHave that key halt too, or wait for more surveys. If you know that its server has stopped for good, add --despite-outgoing-operator.", err)
	case errors.Is(err, rescue.ErrRivals):
		return exit.Errorf(exit.Refused, "%w.\nAsk the owners for their certificates. If the parties know which sources are false, leave those out, and add --lost OPERATOR.\n"+
			"Failing both, add --despite-rivals, which gives up what the sources disagree on.", err)
	case errors.Is(err, rescue.ErrNewerCheckpoint):
		return exit.Errorf(exit.Refused, "%w.\nIf that cannot be had, give every copy that there is with --ledger, damaged ones too, and add --despite-newer-checkpoint.\n"+
			"That carries over the writes in their sound pages. It gives up any others in between, and cannot list them.", err)
	case err != nil:
		return exit.Errorf(exit.Refused, "%w", err)
	}
	for _, o := range made.Omissions {
		a.Notef("warning: %s", shell.OneLine(fmt.Sprintf("%s is passed over, and the plan does not have that %s version %d: %s",
			origins[o.Certified], o.Record.Name, o.Record.Version, o.Why)))
	}
	p := newPlan(v, made)
	if err := files.WriteJSON(files.Create, out, p); err != nil {
		return shell.ExplainExists(err)
	}
	a.reportPlan(p, out)
	return nil
}

// handIn adds the certificates in some files to a plan's sources, those in saved lookups too. It returns the file from which each has come.
func (a *App) handIn(sources *rescue.Sources, paths []string) (map[*cert.Certified]string, error) {
	origins := map[*cert.Certified]string{}
	for _, path := range filesIn(paths) {
		file, err := certfile.Parse(path)
		if err != nil {
			return nil, err
		}
		certificates := append(file.Certificates, certfile.CertificatesIn(file.Lookups)...)
		if len(certificates) == 0 {
			a.Notef("warning: %s has no name's record, so nothing but its changes of roster can be used", path)
		}
		for _, c := range certificates {
			origins[c] = path
		}
		sources.Chains = append(sources.Chains, rescue.Chain{Source: path, Changes: file.Changes})
		sources.Certificates = append(sources.Certificates, certificates...)
	}
	return origins, nil
}

// findSeats returns the seats of some operators, each given by its name or its number.
func findSeats(r *roster.Roster, operators []string) (seats roster.Set, _ error) {
	for _, operator := range operators {
		seat, err := findSeat(r, operator)
		if err != nil {
			return 0, err
		}
		if seat < 0 || seat >= len(r.Operators) {
			return 0, exit.Errorf(exit.Usage, "there is no seat %d", seat)
		}
		seats = seats.With(seat)
	}
	return seats, nil
}

func replaceSeats(current *roster.Roster, replacements []string) ([]roster.Operator, error) {
	operators := slices.Clone(current.Operators)
	replaced := map[int]string{}
	for _, replacement := range replacements {
		name, path, _ := strings.Cut(replacement, "=")
		seat, err := findSeat(current, name)
		if err != nil {
			return nil, err
		}
		if path == "" || seat < 0 || seat >= len(operators) {
			return nil, exit.Errorf(exit.Usage, "--replace takes OPERATOR=SEAT-FILE, and %q is not that", replacement)
		}
		if earlier, twice := replaced[seat]; twice {
			return nil, exit.Errorf(exit.Usage, "%q and %q both mean seat %d, which is called %q", earlier, name, seat, current.Operators[seat].Name)
		}
		replaced[seat] = name
		operators[seat], err = serve.ReadSeat(path)
		if err != nil {
			return nil, err
		}
	}
	for seat, o := range operators {
		if err := checkNameIsFree(operators, seat, o.Name); err != nil && o.Name != current.Operators[seat].Name {
			return nil, err
		}
	}
	return operators, nil
}

func openExisting(path string) (*disk.Dir, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	return disk.OpenDir(path)
}
