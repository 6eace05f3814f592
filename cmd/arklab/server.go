package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/wan"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/internal/server/porter"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/spf13/cobra"
)

type genesisFlags struct {
	workload                     workloadFlags
	hosts, mirrorHosts, imported []string
	shards, port                 int
	lanes                        float64
	relays                       bool
	out, cache                   string
}

func genesisCommand() *cobra.Command {
	var f genesisFlags
	cmd := &cobra.Command{
		Use:   "genesis WORKLOAD.json --hosts H0,H1,...",
		Short: "Derive the genesis file of a cluster on separate machines",
		Long: `Derive a genesis file from the workload's seed and the hosts. The same arguments give the same file on every machine.

Shard k of seat s runs on host number (13k + s) modulo the number of hosts, at port PORT + 13k + s.`,
		Args: cobra.ExactArgs(1),
		RunE: f.run,
	}
	f.workload.register(cmd)
	flags := cmd.Flags()
	flags.StringSliceVar(&f.hosts, "hosts", nil, "where the operators run")
	flags.StringSliceVar(&f.mirrorHosts, "mirror-hosts", nil, "one host for each standalone mirror")
	flags.IntVar(&f.shards, "shards", 1, "split the names over this many groups of 13 processes")
	relaysFlag(cmd, &f.relays, func() int { return len(f.mirrorHosts) })
	lanesFlag(cmd, &f.lanes)
	flags.IntVar(&f.port, "port", 7300, "the first port")
	flags.StringVar(&f.out, "out", "genesis.json", "write to `FILE`")
	// --preload-cache and --imported spare signing the preload again, by using what an earlier command has left. Give
	// them for a large preload on many machines.
	flags.StringVar(&f.cache, "preload-cache", "", "keep the signed preload in `DIR`, for node and mirror to copy")
	flags.StringSliceVar(&f.imported, "imported", nil, "the `DIGESTS` that this command printed elsewhere, to spare building the preload")
	cmd.MarkFlagRequired("hosts")
	return cmd
}

func (f *genesisFlags) addresses() (operators [][]string, mirrors []string) {
	seats := int(workload.Operators)
	operators = make([][]string, seats)
	for i := range seats * f.shards {
		operators[i%seats] = append(operators[i%seats], net.JoinHostPort(f.hosts[i%len(f.hosts)], strconv.Itoa(f.port+i)))
	}
	for i, host := range f.mirrorHosts {
		mirrors = append(mirrors, net.JoinHostPort(host, strconv.Itoa(f.port+seats*f.shards+i)))
	}
	return operators, mirrors
}

func (f *genesisFlags) run(cmd *cobra.Command, args []string) error {
	w, err := f.workload.read(args)
	if err != nil {
		return err
	}
	if len(f.hosts) == 0 || f.shards < 1 || f.shards > roster.MaxShards || len(f.imported) > 0 && len(f.imported) != f.shards {
		return fmt.Errorf("give some --hosts, 1 to %d --shards, and one --imported digest for each shard or none", roster.MaxShards)
	}
	operators, mirrors := f.addresses()
	genesis, err := cluster.NewGenesis(w, f.lanes, operators, mirrors)
	if err == nil && f.relays {
		err = cluster.ListRelays(genesis)
	}
	if err != nil {
		return err
	}
	for _, text := range f.imported {
		var digest record.Digest
		err = errors.Join(err, digest.UnmarshalText([]byte(text)))
		genesis.Imported = append(genesis.Imported, digest)
	}
	if len(f.imported) == 0 {
		if f.cache == "" {
			f.cache, err = os.MkdirTemp(filepath.Dir(f.out), "preload-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(f.cache)
		}
		err = cluster.Imports{Workload: w, Genesis: genesis, Dir: f.cache}.BuildAll(cmd.Context())
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "id %v\n", genesis.ID())
	if len(genesis.Imported) > 0 {
		separator := "imported "
		for _, digest := range genesis.Imported {
			fmt.Fprint(cmd.OutOrStdout(), separator, digest)
			separator = ","
		}
		fmt.Fprintln(cmd.OutOrStdout())
	}
	return cluster.WriteJSON(f.out, genesis)
}

type serverFlags struct {
	cluster.Server
	workload                 workloadFlags
	genesis, wan, cache, key string
	trusted                  []string
	first, supervised, only  bool
	second                   bool
	startAt                  float64
}

func nodeCommand() *cobra.Command {
	f := &serverFlags{}
	f.Mirror = -1
	cmd := f.command("node WORKLOAD.json --genesis FILE --seat N --dir DIR", "Run one shard of one operator, honest or lying as the workload says")
	cmd.Flags().IntVar(&f.Seat, "seat", 0, "the operator's seat, from 0")
	cmd.Flags().IntVar(&f.Shard, "shard", 0, "the shard, from 0")
	cmd.Flags().StringVar(&f.key, "key", "", "sign with the key in `FILE`, as an honest newcomer to the seat (default: the seat's first key)")
	cmd.Flags().BoolVar(&f.Porter, "porter", true, "hand the clients to a second process, as in production, unless this is a liar")
	cmd.MarkFlagRequired("seat")
	return cmd
}

// porterCommand is the process that an operator starts for its clients.
func porterCommand() *cobra.Command {
	return &cobra.Command{Use: "porter", Hidden: true, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return porter.Run(cmd.Context()) }}
}

func mirrorCommand() *cobra.Command {
	f := &serverFlags{}
	cmd := f.command("mirror WORKLOAD.json --genesis FILE --index N --dir DIR", "Run a standalone mirror, which lies if the operator of its city does")
	cmd.Flags().IntVar(&f.Mirror, "index", 0, "the mirror's place in the genesis file, from 0")
	// --upstream overrides the mirrors' own choice, which journal/one-feed-for-a-city.md measures. It is off so that runs are alike; give it
	// to try another arrangement.
	cmd.Flags().StringSliceVar(&f.Upstreams, "upstream", nil, "fetch the ledger from the mirrors at `ADDRS` (default: one that it finds)")
	// --shard lets a small machine serve a part of a registry of many shards. It is off by default because clients must
	// then find out by trial which mirror has which shard. A relay is listed for all shards, so give it only to other
	// mirrors.
	cmd.Flags().IntSliceVar(&f.Shards, "shard", nil, "follow and serve only these `SHARDS` (default: all)")
	return cmd
}

func newKeyCommand() *cobra.Command {
	f := &serverFlags{}
	f.Mirror = -1
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "new-key WORKLOAD.json --genesis FILE --seat N",
		Short: "Give a seat of a running cluster its second key",
		Long: `Make a cluster's first change of roster, which gives a seat a second key that is derived from the workload's seed. It ends when
every shard has the change, and may run on all of the seat's machines at once. Then start the seat's servers again with --second-key,
and its operators with --init and an empty directory.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := f.complete(args); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			began := time.Now()
			if err := cluster.GiveSecondKey(ctx, f.Workload, f.Genesis, f.Links, f.Seat); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "every shard has a new key for operator %d, after %.1f s\n", f.Seat, time.Since(began).Seconds())
			return nil
		},
	}
	f.registerCluster(cmd)
	cmd.Flags().IntVar(&f.Seat, "seat", 0, "the seat, from 0")
	cmd.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "how long to keep trying")
	cmd.MarkFlagRequired("seat")
	return cmd
}

// registerCluster adds the flags that say which cluster this is, and how it is reached. --wan and --network are as for a whole cluster,
// where main.go explains them.
func (f *serverFlags) registerCluster(cmd *cobra.Command) {
	f.workload.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.genesis, "genesis", "genesis.json", "the genesis `FILE`")
	flags.StringVar(&f.wan, "wan", "", "delay the links that it dials by the round trips in `FILE`")
	flags.Var(networkFlag{&f.Links.Packets}, "network", "packets: delay nothing, and dial from the lab's addresses in 10.0.0.0/8")
	statedFlag(cmd, &f.Links.Stated)
}

func (f *serverFlags) command(use, short string) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Long: short + ".\nIt prints its state and its costs each second, as a line of JSON.", Args: cobra.ExactArgs(1), RunE: f.run}
	f.registerCluster(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.Dir, "dir", "", "the data `DIR`")
	// --init and --init-only let an operator vote without rejoining. An operator that has lost its disk must not pass
	// for a new one, so give one of them at a seat's first start, and never again. journal/bugs/old-disks.md says how
	// far such a directory is believed.
	flags.BoolVar(&f.first, "init", false, "this is the first start; without it, an empty directory means lost memory")
	flags.BoolVar(&f.only, "init-only", false, "make the data directory as --init does, and exit")
	flags.BoolVar(&f.second, "second-key", false, "the seat has its second key, by \"arklab new-key\": be its honest newcomer, or one of its relays")
	// --preload-cache is as for the genesis, above. --trusted and --profile are as for a whole cluster, where main.go and
	// bench.go explain them.
	flags.StringVar(&f.cache, "preload-cache", "", "with --init, copy the preload from `DIR`, building it there if need be (default: fetch it from peers)")
	flags.StringVar(&f.Listen, "listen", "", "listen at `ADDR` (default: as in the genesis file)")
	flags.StringSliceVar(&f.trusted, "trusted", nil, "`NETWORKS` with no limits for each source")
	flags.Float64Var(&f.startAt, "start-at", 0, "a liar's from_s counts from this `UNIXTIME` (default: now)")
	flags.StringVar(&f.First.Profile, "profile", "", "on exit, leave profiles at `PREFIX`.cpu.pprof and .heap.pprof")
	// --supervised lets the lab give a server orders on its standard input, such as to lie, and ends the server with
	// the lab. Only the lab gives it, since a server that is started by hand may have no standard input.
	flags.BoolVar(&f.supervised, "supervised", false, "take orders on standard input, and exit when it closes")
	flags.MarkHidden("supervised")
	cmd.MarkFlagRequired("dir")
	return cmd
}

func (f *serverFlags) complete(args []string) (err error) {
	f.Workload, err = f.workload.read(args)
	if err != nil {
		return err
	}
	f.Genesis, err = cluster.ReadGenesis(f.genesis)
	if err != nil {
		return err
	}
	r := f.Genesis.Roster
	noShard := func(shard int) bool { return shard < 0 || shard >= r.Shards() }
	noSeat := f.Seat < 0 || f.Seat >= int(r.Size())
	if noSeat || slices.ContainsFunc(append(f.Shards, f.Shard), noShard) || f.Mirror >= len(f.Genesis.Mirrors) {
		return fmt.Errorf("%s has %d seats, %d shards and %d mirrors, each numbered from 0", f.genesis, r.Size(), r.Shards(), len(f.Genesis.Mirrors))
	}
	if f.Genesis.Roster.Operators[0].Key != f.Workload.OperatorKey(0).Public() {
		return fmt.Errorf("%s was not derived from this workload's seed", f.genesis)
	}
	f.Key = f.Workload.OperatorKey(f.City())
	if f.second {
		f.Key = f.Workload.SecondKey(f.City())
	}
	if f.key != "" {
		f.Key, err = keyfile.Read(f.key)
		if err != nil {
			return err
		}
	}
	for _, text := range f.trusted {
		prefix, err := netip.ParsePrefix(text)
		if err != nil {
			return err
		}
		f.Trusted = append(f.Trusted, prefix)
	}
	f.Start = unixTime(f.startAt)
	if f.Start.IsZero() {
		f.Start = time.Now()
	}
	f.Links.Matrix, err = wan.Read(f.wan, int(f.Genesis.Roster.Size()))
	return err
}

func (f *serverFlags) run(cmd *cobra.Command, args []string) error {
	if err := f.complete(args); err != nil {
		return err
	}
	f.Log, f.Events = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)), cmd.OutOrStdout()
	if f.supervised {
		f.Orders = cmd.InOrStdin()
	}
	if f.first || f.only {
		var imports *cluster.Imports
		if f.cache != "" {
			imports = &cluster.Imports{Workload: f.Workload, Genesis: f.Genesis, Dir: f.cache}
		}
		if err := f.Init(cmd.Context(), imports); err != nil || f.only {
			return err
		}
	}
	return f.Run(cmd.Context())
}
