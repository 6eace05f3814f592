package main

import (
	"fmt"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/wan"
)

func upCommand() *cobra.Command {
	var cfg cluster.Config
	var changes workloadFlags
	cmd := &cobra.Command{
		Use:     "up [WORKLOAD.json]",
		Short:   "Run a cluster with liars until Ctrl-C",
		Long:    "Run a cluster on loopback until Ctrl-C. A workload gives it a preload, liars and faults, but no load.",
		Example: "  arklab up --liar 3=equivocate,forge --liar 7=withhold --wan wan.json",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			cfg.Workload, err = changes.read(args)
			if err != nil {
				return err
			}
			if _, err := wan.Read(cfg.WANPath, int(cfg.Workload.Size())); err != nil {
				return err
			}
			done, err := runIsolated(cmd, cfg)
			if done {
				return err
			}
			cleanUp, err := scratch(&cfg)
			if err != nil {
				return err
			}
			defer func() { cleanUp(err != nil) }()
			return up(cmd, cfg)
		},
	}
	changes.register(cmd)
	clusterFlags(cmd, &cfg)
	return cmd
}

func up(cmd *cobra.Command, cfg cluster.Config) error {
	ctx, out := cmd.Context(), cmd.OutOrStdout()
	c, err := cluster.Start(ctx, cfg)
	if err != nil {
		return err
	}
	defer c.Stop()
	fmt.Fprintf(out, "%d operators are ready, with logs in %s/logs.\n", cfg.Workload.Size(), c.Dir)
	for _, l := range cfg.Workload.Liars {
		fmt.Fprintf(out, "Operator %d will %v.\n", l.Operator, l.Behaviours)
	}
	ark := "ark"
	if cfg.Packets {
		ark = fmt.Sprintf("nsenter --target %d --net ark", os.Getpid())
	}
	fmt.Fprintf(out, `In another terminal, try:

    ark keygen
    %[2]s --genesis %[1]s claim example.ark
    %[2]s --genesis %[1]s lookup example.ark
    %[2]s --genesis %[1]s evidence

Ctrl-C stops them all.
`, c.GenesisPath(), ark)
	if err := c.Play(ctx, time.Now(), math.MaxInt64, func(what string) { fmt.Fprintln(out, what) }); err != nil {
		return err
	}
	<-ctx.Done()
	c.Stop()
	r := report.New()
	c.Report(r)
	fmt.Fprintln(out, "\nlies:", r.Lies)
	return c.Crashes()
}
