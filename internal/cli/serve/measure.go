package serve

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/server/fitness"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// checkFitness measures the machine that runs some shards of one operator, and fails if any part of it falls short.
func (a *App) checkFitness(ctx context.Context, setups []*OperatorSetup) error {
	first := setups[0]
	isOthers := func(s *OperatorSetup) bool {
		return s.Registry.ID() != first.Registry.ID() || s.PrivateKey.Public() != first.PrivateKey.Public()
	}
	if slices.ContainsFunc(setups, isOthers) {
		return exit.Errorf(exit.Usage, "these configurations are of different operators or registries. Measure one at a time, or add --quick.")
	}
	v := cert.NewVerifier(first.Registry)
	m, err := a.measure(ctx, v, setups)
	if err != nil {
		return err
	}
	findings := m.Judge(v.Roster())
	a.Report(map[string]any{"rules": v.Roster().Rules, "measured": m, "findings": findings}, func() {
		a.printMeasurements(m, v.Roster())
		a.printFindings(findings)
	})
	if short := partsThatAre(fitness.Short, findings); short != "" {
		return exit.Errorf(exit.Short, "this machine falls short in: %s. Mend that, or ask the other operators for lower rates: see \"ark roster amend\".", short)
	}
	return nil
}

// measure takes one measurement after another, so that none disturbs the next. It leaves v at the newest roster.
func (a *App) measure(ctx context.Context, v *cert.Verifier, setups []*OperatorSetup) (_ *fitness.Measurements, err error) {
	m := &fitness.Measurements{Memory: fitness.Memory()}
	prober := fitness.Prober{Verifier: v, Key: setups[0].PrivateKey, Note: func(doing string) { a.Notef("%s", doing) }}
	a.Notef("measuring the processor and the disk")
	everyShard := !slices.ContainsFunc(setups, func(s *OperatorSetup) bool { return !s.VectorCurves })
	curves, err := fitness.Curves(everyShard, func(warning string) { a.Notef("%s", warning) })
	if err != nil {
		return nil, err
	}
	m.Processor, err = fitness.MeasureProcessor(v.Size(), curves)
	if err != nil {
		return nil, err
	}
	for _, s := range setups {
		shard := fitness.Shard{Stored: s.stored(v)}
		shard.Disk, err = fitness.MeasureDisk(s.Data)
		if err != nil {
			return nil, fmt.Errorf("cannot measure the disk: %w\nRun this as a user who may write to %s, or add --quick", err, s.Data)
		}
		m.Shards, prober.Shards = append(m.Shards, shard), append(prober.Shards, s.Shard)
	}
	m.Links = prober.Measure(ctx)
	return m, ctx.Err()
}

// stored returns the size of the shard's ledger, and has v follow the rosters that describeData has read. Whatever is
// missing or damaged counts as empty, since describeData has reported it.
func (s *OperatorSetup) stored(v *cert.Verifier) (size fitness.Ledger) {
	data := disk.ReadOnly(s.Data)
	_ = v.Follow(s.rosters.Changes(0)...)
	if checkpoint, _ := ledger.Stored(data, v); checkpoint != nil {
		size.Names = checkpoint.Names
	}
	names, _ := data.List()
	for _, name := range names {
		if file, err := os.Stat(filepath.Join(s.Data, name)); err == nil && ledger.IsFile(name) {
			size.Bytes += uint64(file.Size())
		}
	}
	return size
}

func (a *App) printMeasurements(m *fitness.Measurements, r *roster.Roster) {
	needs, can := fitness.NeedsOf(r, fitness.Ledger{}), m.Processor.Work
	a.Printf("\nThe rules of roster %d allow each shard %.0f writes a second, which takes %s each way with every peer.",
		r.Version(), needs.Writes(), fitness.Speed(needs.PeerBytes))
	a.Printf("In a second, %s can check %.0f signatures, or open %.0f sealed claims.", shell.Counted(m.Processor.Cores, "core"), can.Signatures, can.Openings)
	a.Printf("Of hostile writes that is %.0f claims from strangers, or %.0f misdealt ones, or %.0f of the largest, or %.0f rival updates.",
		can.Strangers, can.Misdealt, can.Largest/record.MaxKeys, can.Rivals)
	a.Printf("Links are tried at only a little more than they need: all at once, and alone if that was too slow.\n")
	table := tabwriter.NewWriter(a.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PEER\tSHARD\tROUND TRIP\tUPLOAD\tDOWNLOAD\tNOTE")
	for _, l := range m.Links {
		roundTrip := "-"
		if l.RoundTrip > 0 {
			roundTrip = l.RoundTrip.Round(100 * time.Microsecond).String()
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", shell.OneLine(l.Peer), l.Shard, roundTrip, describeFlow(l.Up), describeFlow(l.Down), shell.OneLine(l.Problem))
	}
	table.Flush()
}

func describeFlow(f fitness.Flow) string {
	switch {
	case f.Together == nil:
		return "-"
	case f.Alone == nil:
		return fitness.Speed(*f.Together)
	}
	return fmt.Sprintf("%s (%s alone)", fitness.Speed(*f.Together), fitness.Speed(*f.Alone))
}

func (a *App) printFindings(findings []fitness.Finding) {
	table := tabwriter.NewWriter(a.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nPART\tHAS\tNEEDS\tVERDICT")
	for _, f := range findings {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", f.Part, f.Has, f.Needs, f.Verdict)
	}
	table.Flush()
	for _, f := range findings {
		if f.Advice != "" {
			a.Printf("\n%s: %s", f.Part, shell.OneLine(f.Advice))
		}
	}
	if unmeasured := partsThatAre(fitness.Unmeasured, findings); unmeasured != "" {
		a.Printf("\nNot measured, and so not known to be enough: %s.", unmeasured)
	} else if partsThatAre(fitness.Short, findings) == "" {
		a.Printf("\nThis machine and its links can carry the roster's rates.")
	}
}

func partsThatAre(verdict fitness.Verdict, findings []fitness.Finding) string {
	var parts []string
	for _, f := range findings {
		if f.Verdict == verdict {
			parts = append(parts, f.Part)
		}
	}
	return strings.Join(parts, ", ")
}
