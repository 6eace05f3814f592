package govern

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/serve"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/internal/store/wal"
)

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
		Example: "  ark rescue apply signed/*.json --config /etc/ark --ledger from-kenya",
	}
	serve.Configured(cmd, func(_ context.Context, all serve.Setups) error {
		return a.applyPlan(all, cmd.Flags().Args(), flags)
	})
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.Flags().StringArrayVar(&flags.ledgers, "ledger", nil, "the `directory` with the ledger that the plan starts from, if that is not this operator's own; name one for each such shard, and more if it is damaged")
	// --despite-unsurveyed lets a party that halted after the plan was made be one of those that restart. It is off by
	// default because the plan of a rescue that was called off looks just the same. Give it once the signers have
	// confirmed the plan. See journal/bugs/plan-of-an-earlier-halt.md.
	cmd.Flags().BoolVar(&flags.unsurveyed, "despite-unsurveyed", false, "go on although the plan was not made from this directory's present halt, and keep a copy of its log")
	return cmd
}

func (a *App) applyPlan(all serve.Setups, paths []string, flags applyFlags) error {
	return a.serve.Each(all, func(s *serve.OperatorSetup) error { return a.applyToShard(s, paths, flags) })
}

// applyToShard applies a rescue to one shard. It reads the plan anew for each, since the plan's verifier goes on to
// follow whatever changes of roster that shard's directory has.
func (a *App) applyToShard(s *serve.OperatorSetup, paths []string, flags applyFlags) error {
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
	// The rollback guard shows if the key has already run under this rescue, even if the directory has been restored
	// since. Apply itself refuses a directory that has not halted.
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
		if sameFile(path, s.Data) || sameFile(path, s.Archive) {
			continue
		}
		dir, err := openExisting(path)
		if err != nil {
			return err
		}
		defer dir.Close()
		if k, _ := ledger.Stored(dir, v); k == nil || k.Shard == s.Shard {
			sources = append(sources, dir)
		}
	}
	archive, closeArchive, err := s.OpenArchive()
	if err != nil {
		return err
	}
	defer closeArchive()
	whole, err := ledger.WithArchive(data, archive)
	if err != nil {
		return err
	}
	reached, err := rescue.Apply(whole, v, s.Shard, carried, sources...)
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
			"Then move away all that is in %s and in %s, and start it without \"init\": it will rejoin.", err, s.Data, s.Paths().Guard)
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

// guardUnsurveyed refuses a halted directory whose survey the plan was not made from, since it may hold writes that the
// plan neither keeps nor lists. If goOn is set, it keeps a copy of the log instead. The ledger needs no copy, as it
// sets aside whatever pages it gives up.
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
		"If the directory is from a backup, and this key may have run since the rescue, do not apply: delete the file \"halted\", and start the operator.\n"+
		"If the parties confirm that it is of this rescue, as when you have halted too late for it, add --despite-unsurveyed.", s.Data, p.change.Rescue.Restarts[s.Shard].From)
}

func sameFile(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(first, second)
}
