// Command arklab runs .ark registries with liars and faults, loads them, and checks their promises. See cmd/arklab/README.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/gang"
	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/internal/lab/workload"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second Ctrl-C does not wait
	if err := root().ExecuteContext(ctx); err != nil {
		if !errors.Is(err, errAlreadyTold) {
			fmt.Fprintln(os.Stderr, "arklab:", err)
		}
		os.Exit(1)
	}
}

func root() *cobra.Command {
	cmd := &cobra.Command{
		Use:               "arklab",
		Short:             "Run .ark registries with liars and faults, load them, and check their promises",
		SilenceErrors:     true,
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		PersistentPreRunE: checkOutputs,
	}
	cmd.AddCommand(benchCommand(), dnsCommand(), upCommand(), checkCommand(), mergeCommand(), verdictCommand(), breakdownCommand(), plotCommand(), curveCommand())
	cmd.AddCommand(genesisCommand(), nodeCommand(), mirrorCommand(), newKeyCommand(), forwardCommand(), porterCommand())
	return cmd
}

// checkOutputs looks at the files that a command will write before it begins, since some are written only after a long run.
func checkOutputs(cmd *cobra.Command, _ []string) (err error) {
	for _, name := range []string{"report", "history", "out"} {
		if flag := cmd.Flags().Lookup(name); flag != nil {
			err = errors.Join(err, history.CheckReplaceable(flag.Value.String()))
		}
	}
	return err
}

// workloadFlags change a workload file.
type workloadFlags struct {
	scale, floods float64
	liars         []string
}

func (f *workloadFlags) register(cmd *cobra.Command) {
	cmd.Flags().Float64Var(&f.scale, "scale", 1, "multiply the rates and the preload")
	// --floods lets a machine that is too small for a full mob run a siege. It weakens the attack, so give it only
	// beside --scale and --lanes, as journal/bugs/siege.md does.
	cmd.Flags().Float64Var(&f.floods, "floods", 0, "multiply those of the liars' floods that --lanes does not (default: as in the workload)")
	// --liar tries other liars without another workload, and "none" makes a control run. Give it to find what one move
	// achieves, as journal/determined-liars.md does with its controls. The workload's name then no longer says all that
	// was run.
	cmd.Flags().StringArrayVar(&f.liars, "liar", nil, "`SEAT=BEHAVIOUR,...` in place of the workload's liars, or none; repeat for each; the seat mob is the anonymous addresses alone (behaviours: "+strings.Join(gang.Behaviours(), ", ")+")")
}

// read returns the workload that args name, or an empty one if they name none.
func (f *workloadFlags) read(args []string) (w *workload.Workload, err error) {
	w = &workload.Workload{Name: "up", Seed: time.Now().UnixNano()}
	if len(args) > 0 {
		w, err = workload.Read(args[0])
		if err != nil {
			return nil, err
		}
	}
	if !(f.scale >= 0) {
		return nil, errors.New("--scale must not be negative")
	}
	w.Scale(f.scale)
	w.Floods = cmp.Or(f.floods, w.Floods)
	if len(f.liars) > 0 {
		w.Liars, w.Mob = nil, nil
	}
	for _, flag := range f.liars {
		seat, behaviours, ok := strings.Cut(flag, "=")
		attack := workload.Attack{Behaviours: strings.Split(behaviours, ",")}
		if n, err := strconv.Atoi(seat); ok && err == nil {
			w.Liars = append(w.Liars, workload.Liar{Operator: n, Attack: attack})
		} else if ok && seat == "mob" {
			w.Mob = &attack
		} else if flag != "none" {
			return nil, fmt.Errorf("--liar %s: write it as in 3=equivocate,forge", flag)
		}
	}
	return w, w.Check()
}

func clusterFlags(cmd *cobra.Command, cfg *cluster.Config) {
	flags := cmd.Flags()
	// --wan, --network packets, --loss and --link each make the network more like a real one, and so gain truth and not
	// speed. Give the first three for any time that is to be quoted: on the first core the worst p99 of claims was 627
	// ms with --wan alone, 3,850 ms over packets, and 6,914 ms with 0.1% loss, in one run each (journal/packets.md).
	// Give --link for an attack that fills links (journal/bugs/siege.md). They are off by default because --wan needs a
	// file, and the others need root, and a core for each 100,000 packets a second.
	flags.StringVar(&cfg.WANPath, "wan", "", "delay every link by the round trips in `FILE`")
	flags.Var(networkFlag{&cfg.Packets}, "network", "loopback, or packets to carry every link through the kernel's TCP in 1,500-byte packets (needs root)")
	flags.Float64Var(&cfg.Loss, "loss", 0, "with --network packets, lose this `PERCENT` of the packets between cities")
	flags.Float64Var(&cfg.Link, "link", 0, "with --network packets, narrow the link of every operator and mirror to so many `MB` a second, each way")
	// More shards, and standalone mirrors, are off because their processes share this machine's cores. Ask for them to test those parts. On
	// machines of their own, and with the first core, 4 shards held 4.0 times the claims of one, and 4 mirrors four times the lookups
	// (journal/separate-machines.md).
	flags.IntVar(&cfg.Shards, "shards", 1, "split the names over this many groups of 13 processes")
	flags.IntVar(&cfg.Mirrors, "mirrors", 0, "standalone mirrors, besides the one in each operator")
	relaysFlag(cmd, &cfg.Relays, func() int { return cfg.Mirrors })
	lanesFlag(cmd, &cfg.Lanes)
	// --dir keeps what a run leaves, and --preload-cache spares later runs the signing of the names. They are off by
	// default because both leave large files behind. Give the first to look into a run, and the second to repeat one
	// with many names.
	flags.StringVar(&cfg.Dir, "dir", "", "keep data and logs in this empty `DIR` (default: a temporary one)")
	flags.StringVar(&cfg.PreloadCache, "preload-cache", "", "keep signed preloads in `DIR` for later runs")
	// --trusted keeps the limits for each source from being what a run measures. It is off by default because real
	// clients have those limits. Give it when a few clients stand for a crowd: by arithmetic, 13 meet their limit at
	// 26,000 claims a second (journal/crowds.md).
	flags.StringSliceVar(&cfg.Trusted, "trusted", nil, "`NETWORKS` that the servers give no limits for each source, such as 0.0.0.0/0")
	flags.IntVar(&cfg.Procs, "procs", 0, "GOMAXPROCS of each server (default: a share of the machine)")
	// --pin shows what an operator does when its own cores are short, and not the machine's. It is off by default
	// because thirteen operators would need over a hundred cores. Give it for the workloads of four seats, as
	// journal/votes-under-load.md does.
	flags.IntVar(&cfg.Pin, "pin", 0, "give each honest operator so many `CORES` to itself, and all else the rest")
	// --porters gives each honest operator the second process that it has in production. It is off by default because
	// that has a low priority, and would starve among the other operators and the load. Give it with --pin.
	// journal/the-porter.md has its gain.
	flags.BoolVar(&cfg.Porters, "porters", false, "have each honest operator hand its clients to a second process, as in production")
}

func relaysFlag(cmd *cobra.Command, relays *bool, mirrors func() int) {
	// --relays keeps clients off the operators' links: their packets there went from 116,549 to 3, in one run each
	// (journal/finding-relays.md). It is off with fewer than 13 mirrors, since some seats would have none. Give it to test a roster in
	// which only some have relays.
	cmd.Flags().BoolVar(relays, "relays", false, "list each standalone mirror in the roster as a relay for the seat of its city, so that clients write through it (default: if every city has one)")
	cmd.PreRun = func(*cobra.Command, []string) {
		if !cmd.Flags().Changed("relays") {
			*relays = mirrors() >= int(workload.Operators)
		}
	}
}

func lanesFlag(cmd *cobra.Command, lanes *float64) {
	cmd.Flags().Float64Var(lanes, "lanes", 1, "multiply the rates of the lanes, and so the floods that liars can send")
}

// scratch gives a cluster a temporary directory, unless it has one. The clean-up keeps the logs of a failure.
func scratch(cfg *cluster.Config) (cleanUp func(failed bool), err error) {
	if cfg.Dir != "" {
		return func(bool) {}, nil
	}
	cfg.Dir, err = os.MkdirTemp("", "arklab-")
	dir := cfg.Dir
	return func(failed bool) {
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			if path := filepath.Join(dir, entry.Name()); failed && entry.Name() == "logs" {
				fmt.Fprintln(os.Stderr, "the servers' logs are in", path)
			} else {
				os.RemoveAll(path)
			}
		}
		os.Remove(dir)
	}, err
}

// unixTime returns the zero time for 0.
func unixTime(seconds float64) time.Time {
	if seconds == 0 {
		return time.Time{}
	}
	return time.UnixMicro(int64(seconds * 1e6))
}
