package govern

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/certfile"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/serve"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func (a *App) RescueCommand() *cobra.Command {
	return shell.Group("rescue", "Restart a registry that has lost five disks", `When too many operators have lost their disks at once, nothing more can be certified. Nine offline
keys can then restart the registry, under the same id, from its newest certified checkpoint and the
writes that the surviving disks show. Each party runs these four commands, in this order.
docs/recovery.md has the whole procedure.`,
		a.rescueHaltCommand(), a.rescuePlanCommand(), a.rescueSignCommand(), a.rescueApplyCommand())
}

const surveyFormat = "ark/survey/3"

// maxRescueFile bounds a survey or a plan. Each may hold all the records of an operator's log.
const maxRescueFile = 2<<30 - 1

type surveyFile struct {
	Format string `json:"format"`
	Survey []byte `json:"survey"`
}

func (a *App) rescueHaltCommand() *cobra.Command {
	var out string
	cmd := serve.Configured(&cobra.Command{
		Use:   "halt",
		Short: "Keep a stopped operator from starting, and write a survey of its disk",
		Long: `Keep a stopped operator from starting until a rescue is applied, and write a survey of what its disk
holds. Run it for each shard, on an empty directory too, and publish the surveys. They hold nothing secret.`,
		Example: "  ark rescue halt --config 0.toml --out norway-0.survey",
	}, func(_ context.Context, s *serve.OperatorSetup) error { return a.halt(s, out) })
	cmd.Flags().StringVarP(&out, "out", "o", "", "the `file` to write the survey to")
	return shell.Required(cmd, "out")
}

func (a *App) halt(s *serve.OperatorSetup, out string) error {
	data, err := a.serve.OpenData(s)
	if err != nil {
		return err
	}
	defer data.Close()
	if data.Left { // The key may be running at its new place.
		return s.ExplainCustody(custody.ErrLeft)
	}
	survey, err := rescue.Halt(data, s.Registry, s.Shard, s.PrivateKey)
	if err == nil && data.HasLog && data.Restored == "" {
		err = data.Begin() // No copy from before the halt may pass for this directory.
	}
	if err != nil {
		return err
	}
	if err := files.WriteJSON(files.Create, out, surveyFile{surveyFormat, codec.Append(nil, survey)}); err != nil {
		return shell.ExplainExists(err)
	}
	var checkpoint uint64
	if survey.Checkpoint != nil {
		checkpoint = survey.Checkpoint.Number
	}
	code := rescue.HaltCode(survey.Digest())
	a.Report(map[string]any{"file": out, "shard": s.Shard, "halt_code": code, "remembers": survey.Remembers, "checkpoint": checkpoint}, func() {
		a.Printf("Halted shard %d, whose ledger is at checkpoint %d. Publish %s, and the files ledger-* and rosters in %s.", s.Shard, checkpoint, out, s.Data)
		a.Printf("Take this to your offline machine, which signs only a plan of this halt: --halt-code %s", code)
		if survey.LacksCheckpoint() {
			a.Printf("That checkpoint is damaged or missing, so the plan needs a sound copy of the ledger. Failing that, it needs these pages.")
		}
		if !survey.Remembers {
			a.Printf("It has no complete log. If this is not one of the disks that were lost, check the directory, and halt again.")
		}
	})
	return nil
}

func readSurvey(path string) (*rescue.Survey, error) {
	var file surveyFile
	if err := files.ReadLargeJSON(path, &file, maxRescueFile); err != nil {
		return nil, err
	}
	if err := shell.CheckFormat(path, file.Format, surveyFormat); err != nil {
		return nil, err
	}
	survey := new(rescue.Survey)
	if err := codec.Decode(file.Survey, survey); err != nil {
		return nil, exit.Errorf(exit.Invalid, "%s: %w", path, err)
	}
	return survey, nil
}

// planFlags name what a plan is made from, besides the surveys.
type planFlags struct {
	ledgers, certificates, replacements, lost []string
	fewLogs, newerCheckpoint, outgoing        bool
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
	cmd.Flags().StringArrayVar(&flags.certificates, "certificate", nil, "a `file` with a certificate or a saved lookup that an owner has handed in; its record is carried over, or a warning says why not")
	cmd.Flags().StringArrayVar(&flags.replacements, "replace", nil, "give a seat new keys or addresses, as `OPERATOR=SEAT-FILE`")
	cmd.Flags().StringArrayVar(&flags.lost, "lost", nil, "go on without the survey of this `operator`, and give up whatever only its disks hold")
	// --despite-few-logs allows a rescue when fewer than five operators have a log. It is off because liars could then choose an old
	// checkpoint, and so undo saved writes. Give it once no further log can be found. No gain was measured; see journal/rescue.md and
	// journal/bugs/mirror-rescue.md.
	cmd.Flags().BoolVar(&flags.fewLogs, "despite-few-logs", false, "go on although all the operators that still have a log could be liars")
	// --despite-newer-checkpoint allows a rescue when the newest ledger is gone, or a liar claims a newer one. It is off because the plan
	// may then give up saved writes. Give it once every operator and mirror has been asked for that ledger. No gain was measured; see
	// journal/bugs/mirror-rescue.md.
	cmd.Flags().BoolVar(&flags.newerCheckpoint, "despite-newer-checkpoint", false, "go on although a source shows a newer checkpoint than any sound ledger has")
	// --despite-outgoing-operator allows a rescue just after the replacement of an operator that is gone for good. It is off because one
	// that still runs could help the old roster to save writes, which would be lost. Give it once that server is known to have stopped. No
	// gain was measured; see journal/bugs/outgoing-not-halted.md.
	cmd.Flags().BoolVar(&flags.outgoing, "despite-outgoing-operator", false, "go on although an operator that has just been replaced may still be running")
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
	sources.Despite.FewLogs, sources.Despite.NewerCheckpoint, sources.Despite.OutgoingOperator = flags.fewLogs, flags.newerCheckpoint, flags.outgoing
	made, err := rescue.NewPlan(v, sources)
	switch {
	case errors.Is(err, rescue.ErrMissingSurvey):
		return exit.Errorf(exit.Refused, "%w.\nWait for every party that can still halt. For each whose disks are gone, or that the signers will not wait for, add --lost OPERATOR.", err)
	case errors.Is(err, rescue.ErrFewLogs):
		return exit.Errorf(exit.Refused, "%w.\nWait for more surveys. If your own disk, mirror or metrics show that checkpoint to be the last, add --despite-few-logs.", err)
	case errors.Is(err, rescue.ErrOutgoingOperator):
		return exit.Errorf(exit.Refused, "%w.\nHave that key halt too, or wait for more surveys. If you know that its server has stopped for good, add --despite-outgoing-operator.", err)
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
	for _, path := range paths {
		file, err := certfile.Parse(path)
		if err != nil {
			return nil, err
		}
		certificates := append(file.Certificates, certificatesIn(file.Lookups)...)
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

// certificatesIn returns the records in some lookups, each with what certifies it. The lookups need not have been verified.
func certificatesIn(lookups []*cert.Lookup) (certificates []*cert.Certified) {
	for _, l := range lookups {
		for _, item := range l.Answer.Items {
			if c := l.Answer.Certified(&item); c != nil {
				certificates = append(certificates, c)
			}
		}
	}
	return certificates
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

func sameFile(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(first, second)
}

func (a *App) rescueSignCommand() *cobra.Command {
	var keyFiles, codes []string
	var review bool
	cmd := &cobra.Command{
		Use:   "sign PLAN",
		Short: "Sign the plan that you made, offline",
		Long: `Add your offline key's signature to a plan. It needs the genesis file, and no network.

Sign only a plan that you made yourself, and only once all have the same fingerprint. A signature
cannot be taken back, and two rescues would split the registry, so a key signs only one.

The plan of a rescue that was called off would give up all writes since. So give the code that
"ark rescue halt" has shown this time, for each shard.`,
		Example: "  ark rescue sign plan.json --review\n  ark rescue sign plan.json --key offline.key --halt-code 5d1c09e7a3b8f264",
		Args:    cobra.ExactArgs(1),
		RunE:    func(_ *cobra.Command, args []string) error { return a.signPlan(args[0], keyFiles, codes, review) },
	}
	home.RegisterKeys(cmd, &keyFiles)
	cmd.Flags().StringArrayVar(&codes, "halt-code", nil, "the `code` that \"ark rescue halt\" has shown at your present halt; repeat it for each shard")
	// --review lets a plan be read with no risk of signing it, which matters since a key signs only one. It is off because the command is
	// there to sign. Give it while the parties compare fingerprints. journal/rescue.md says why they should compare first.
	cmd.Flags().BoolVar(&review, "review", false, "show what would be signed, and sign nothing")
	return cmd
}

func (a *App) signPlan(path string, keyFiles, codes []string, review bool) error {
	v, err := a.Verifier()
	if err != nil {
		return err
	}
	p, err := readPlans(v, path)
	if err != nil {
		return err
	}
	if review {
		a.reportPlan(p, path)
		return nil
	}
	keys, err := a.Keys(keyFiles)
	if err != nil {
		return err
	}
	// A key that has signed is bound to the plan, so none does until all have been checked.
	for _, key := range keys {
		if err := p.checkSigner(key.Public(), codes); err != nil {
			return err
		}
	}
	for _, key := range keys {
		if err := a.signPlanWith(p, key); err != nil {
			return err
		}
	}
	if err := files.WriteJSON(files.Replace, path, p); err != nil {
		return err
	}
	a.reportPlan(p, path)
	return nil
}

func (a *App) signPlanWith(p *plan, key record.Signer) error {
	// The note is durable before the signature exists. It binds the key until there has been a rescue, whatever else the roster
	// has done: liars could otherwise have a second plan signed by showing a change that they had hidden.
	note := a.RegistryPath(p.verifier, fmt.Sprintf("rescue-%d-%.16s", len(p.verifier.Rescues())+1, key.Public()))
	fingerprint := p.fingerprint().String() + "\n"
	err := files.Create(note, []byte(fingerprint), 0o644)
	if errors.Is(err, os.ErrExist) {
		var signed []byte
		signed, err = os.ReadFile(note)
		if err == nil && string(signed) != fingerprint {
			return exit.Errorf(exit.Refused, "this key has signed another plan, %.16s, as %s records. Two would split the registry.", signed, note)
		}
	}
	if err != nil {
		return err
	}
	signature, err := key.SignMessage(p.message())
	p.Signatures[key.Public()] = signature[:]
	return err
}

type applyFlags struct {
	ledgers    []string
	unsurveyed bool
}

func (a *App) rescueApplyCommand() *cobra.Command {
	var flags applyFlags
	cmd := &cobra.Command{
		Use:   "apply PLAN...",
		Short: "Prepare a halted operator to start from a signed plan",
		Long: `Pool the signatures in copies of one plan, and prepare the data directory to start from it.

Like "ark operator init", it declares that this key has signed nothing since. After losing another disk,
do not halt and apply again: just use "ark operator run". To an operator that has run, it only adds --ledger.`,
		Example: "  ark rescue apply signed/*.json --config 0.toml --ledger from-kenya",
	}
	serve.Configured(cmd, func(_ context.Context, s *serve.OperatorSetup) error {
		return a.applyPlan(s, cmd.Flags().Args(), flags)
	})
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.Flags().StringArrayVar(&flags.ledgers, "ledger", nil, "the `directory` with the ledger that the plan starts from, if that is not this operator's own; name more if it is damaged")
	// --despite-unsurveyed lets a party that halted after the plan was made be one of those that restart. It is off because the plan of a rescue
	// that was called off looks just the same. Give it once the signers have confirmed the plan. No gain was measured; see
	// journal/bugs/plan-of-an-earlier-halt.md.
	cmd.Flags().BoolVar(&flags.unsurveyed, "despite-unsurveyed", false, "go on although the plan was not made from this directory's present halt, and keep a copy of its log")
	return cmd
}

func (a *App) applyPlan(s *serve.OperatorSetup, paths []string, flags applyFlags) error {
	v := cert.NewOperatorVerifier(s.Registry)
	p, err := readPlans(v, paths...)
	if err != nil {
		return err
	}
	if err := p.follow(); err != nil {
		return err
	}
	if _, seated := p.after.Seat(s.PrivateKey.Public()); !seated {
		return exit.Errorf(exit.Usage, "the key in %s has no seat in the rescue's roster", s.Key)
	}
	carried, err := p.records(s.Shard)
	if err != nil {
		return exit.Errorf(exit.Invalid, "%s: %w", paths[0], err)
	}
	data, err := a.serve.OpenData(s)
	if err != nil {
		return err
	}
	defer data.Close()
	// Whatever the directory holds now, the keep remembers. Apply itself refuses a directory that has not halted.
	if data.RanUnder >= p.after.Version() && errors.Is(members.CheckNotHalted(data), members.ErrHalted) {
		return exit.Errorf(exit.Refused, "%w.\nUnless it has halted for a later one, delete the file \"halted\" in %s, and use \"ark operator run\".", rescue.ErrApplied, s.Data)
	}
	if err := guardUnsurveyed(s, data, p, flags.unsurveyed); err != nil {
		return err
	}
	if err := data.Begin(); err != nil {
		return s.ExplainCustody(err)
	}
	var sources []disk.FS
	for _, path := range flags.ledgers {
		if sameFile(path, s.Data) {
			continue
		}
		dir, err := openExisting(path)
		if err != nil {
			return err
		}
		defer dir.Close()
		sources = append(sources, dir)
	}
	reached, err := rescue.Apply(data, v, s.Shard, carried, sources...)
	switch {
	case errors.Is(err, rescue.ErrHaltedAgain):
		return exit.Errorf(exit.Refused, "%w.\nIf that was for another rescue, apply the plan of that one. If it was a mistake, and nobody has signed a plan that has the new survey, "+
			"delete the file \"halted\" in %s, and start the operator.", err, s.Data)
	case errors.Is(err, rescue.ErrApplied) && reached:
		a.Notef("%v, so only its ledger has been brought up", err)
	case errors.Is(err, rescue.ErrApplied):
		return exit.Errorf(exit.Refused, "%w. Use \"ark operator run\".", err)
	case errors.Is(err, rescue.ErrOtherChange):
		return exit.Errorf(exit.Refused, "%w, so it cannot be one of those that restart.\nOnce they are live, delete the file \"halted\" in %s, and start it: it will rejoin.", err, s.Data)
	case errors.Is(err, rescue.ErrOtherChain):
		return exit.Errorf(exit.Refused, "%w.\nDo not start it as it is: clients that reached it would see two chains of rosters, and stop.\n"+
			"Ask the other operators whether they have signed this plan, since retired offline keys could have forged it.\n"+
			"If they have, wait until they are live, and get their changes of roster (\"ark roster show --out\") for the file genesis.rosters.\n"+
			"Then move away all that is in %s and in %s, and start it without \"init\": it will rejoin.", err, s.Data, s.Paths().Keep)
	case errors.Is(err, rescue.ErrNotHalted):
		return exit.Errorf(exit.Refused, "%w.\nIf it has run since the rescue, even on another disk, just start it. If not, use \"ark rescue halt\" first.", err)
	case err != nil:
		return err
	default:
		if err := data.Declare(); err != nil {
			return err
		}
	}
	if err := s.OpenRosters(data); err != nil {
		return err
	}
	a.Report(map[string]any{"data": s.Data, "roster": p.after.Version(), "has_ledger": reached}, func() {
		if !reached {
			a.Printf("The ledger is damaged, or is not at the checkpoint that the plan starts from. It will be fetched from the operators that have it.")
			a.Printf("If none serves it, stop the operator and apply again with --ledger.")
		}
		a.Printf("Prepared %s for roster %d. Next: ark operator run", s.Data, p.after.Version())
	})
	return nil
}

// guardUnsurveyed refuses a halted directory whose survey the plan was not made from, since it may hold writes that the plan neither keeps
// nor lists. If it is told to go on, it keeps a copy of the log. The ledger sets aside by itself whatever pages it gives up.
func guardUnsurveyed(s *serve.OperatorSetup, data disk.FS, p *plan, goOn bool) error {
	if err := members.CheckNotHalted(data); !errors.Is(err, members.ErrHalted) {
		return err // Applying the plan discards no log then.
	}
	note, err := members.LoadHaltNote(data)
	if err != nil {
		return err
	}
	if _, surveyed := p.Accounts[s.Shard].Halts[rescue.HaltCode(note.Survey)]; surveyed {
		return nil
	}
	if goOn {
		return wal.CopyAside(data)
	}
	return exit.Errorf(exit.Refused, "not every copy of the plan shows that it was made from the present halt of %s, so it may give up writes that are there. It keeps checkpoint %d.\n"+
		"If it is the plan of a rescue that was called off, let no client or operator see it, and tell the other parties.\n"+
		"If they confirm that it is of this rescue, as when you have halted too late for it, add --despite-unsurveyed.", s.Data, p.change.Rescue.Restarts[s.Shard].From)
}
