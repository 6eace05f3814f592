package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/dnsbench"
	"github.com/ark-registry/ark/internal/lab/workload"
)

func dnsCommand() *cobra.Command {
	w := &workload.Workload{Name: "dns", Seed: 1}
	w.RecordBytes.Min, w.RecordBytes.Max = 60, 200
	cfg := dnsbench.Config{Cluster: cluster.Config{Workload: w, Shards: 1, Mirrors: 1}}
	cmd := &cobra.Command{
		Use:   "dns",
		Short: "Measure DNS gateways beside Knot, with dnsperf",
		Long: `Start 13 operators and a mirror on loopback, and load each --server in turn with dnsperf. Half of the queries
ask for signatures. Meanwhile the most popular names are updated, and samples of the answers are checked.
A wrong or stale answer ends the run with an error. It needs Linux, dnsperf and taskset, and knotd for Knot.`,
		Example: `  taskset -c 5-12 arklab dns --server knot --server ./ark --server "./ark --data ledger" --server-cores 0 --load-cores 1-4`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			cleanUp, err := scratch(&cfg.Cluster)
			if err != nil {
				return err
			}
			defer func() { cleanUp(err != nil) }()
			return dnsbench.Run(cmd.Context(), cfg, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&cfg.Servers, "server", nil, "knot, or the `PATH` of ark followed by flags for ark dns; repeat for each")
	flags.StringVar(&cfg.ServerCores, "server-cores", "", "the `LIST` of cores for the servers, as for taskset")
	flags.StringVar(&cfg.LoadCores, "load-cores", "", "the `LIST` of cores for dnsperf")
	flags.IntVar(&w.PreloadNames, "names", 1_000_000, "how many names the registry has")
	flags.Float64Var(&cfg.Zipf, "zipf", 0.9, "the exponent of the names' popularity")
	flags.Float64Var(&cfg.AbsentShare, "absent", 0.2, "the share of queries for absent names, none of which is asked for twice")
	flags.IntVar(&cfg.Rounds, "rounds", 3, "how many turns each server has")
	flags.DurationVar(&cfg.WarmUp, "warm-up", 20*time.Second, "the load before each turn")
	flags.DurationVar(&cfg.Duration, "duration", 20*time.Second, "the length of a turn")
	flags.IntVar(&cfg.Outstanding, "outstanding", 8000, "how many queries may wait at once")
	// --rate, --tcp and --trusted choose what is measured. Without them, a run finds the most that a stranger's gateway
	// can answer over UDP. Give --rate for latency below that, and --trusted for a gateway that looks up more names
	// than operators allow one source. journal/dns-speed.md has runs with the last two.
	flags.IntVar(&cfg.Rate, "rate", 0, "offer at most so many queries a second")
	flags.BoolVar(&cfg.TCP, "tcp", false, "send the load over two TCP connections")
	flags.StringSliceVar(&cfg.Cluster.Trusted, "trusted", nil, "`NETWORKS` that the operators give no limits, such as 127.0.0.0/8")
	// --preload-cache is off, and is for repeated runs, as in clusterFlags.
	flags.StringVar(&cfg.Cluster.PreloadCache, "preload-cache", "", "keep signed preloads in `DIR` for later runs")
	return cmd
}
