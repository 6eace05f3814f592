package serve

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/dev"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/roster"
)

// devStartLimit is generous, for many shards on few cores.
const devStartLimit = 3 * time.Minute

func (a *App) DevCommand() *cobra.Command {
	var o dev.Options
	var opening shell.OpeningFlags
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole registry on this machine",
		Long: `Run a whole registry on this machine until Ctrl-C: 13 operator processes for each shard, five seats'
mirrors with the web page, HTTP API and RDAP, and a DNS gateway. The other commands find it without flags.

It lives in dev/ under --home, with each process's log, configuration and .pid file, and keeps
its names from one run to the next. Remove that directory to start over.`,
		Example: "  ark dev\n  ark dev --home rehearsal --opens-at +2m --draw-until +10m --claims-per-day 100",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if !disk.CanSyncDirs {
				return exit.Errorf(exit.Usage, "servers do not run on this system; use Linux")
			}
			if o.Shards < 0 || o.Shards > roster.MaxShards || o.Mirrors < 0 || o.Mirrors > dev.MaxMirrors {
				return exit.Errorf(exit.Usage, "use 1 to %d shards, and 1 to %d mirrors", roster.MaxShards, dev.MaxMirrors)
			}
			o.Dir, err = filepath.Abs(a.DevDir())
			if err != nil {
				return err
			}
			if opening.Given() {
				rules, err := opening.Apply(roster.DefaultRules(), time.Now())
				if err != nil {
					return err
				}
				o.Rules = &rules
			}
			return a.dev(cmd.Context(), o)
		},
	}
	flags := cmd.Flags()
	// One shard is the default, because each takes 13 more processes, which here share one machine and so gain no
	// speed. Ask for more to try a client against a registry that has several.
	flags.IntVar(&o.Shards, "shards", 0, "how many shards a new registry has (default 1)")
	flags.IntVar(&o.Mirrors, "mirrors", 0, "how many mirrors a new registry has (default 5)")
	flags.IntVar(&o.Port, "port", 7400, "a new registry takes two or three ports for each process, from this one up")
	flags.StringVar(&o.HTTP, "http", "127.0.0.1:8300", "`address` for the web page, HTTP API and RDAP")
	flags.StringVar(&o.DNS, "dns", "127.0.0.1:5300", "`address` for DNS")
	opening.Register(flags)
	return cmd
}

func (a *App) dev(ctx context.Context, o dev.Options) error {
	cluster, err := dev.Open(o)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	a.Notef("starting %d operator processes in %s", cluster.Shards*int(cluster.Genesis.Roster.Size()), o.Dir)
	starting, cancel := context.WithTimeout(ctx, devStartLimit)
	defer cancel()
	err = cluster.Start(starting, func(err error) { a.Notef("%v", err) })
	switch {
	case err == nil:
		if amended, err := cluster.Amend(starting); err != nil {
			a.Notef("warning: the registry's rules could not be amended to revision %d: %v", roster.NewestRevision, err)
		} else if amended {
			a.Notef("amended the registry's rules to revision %d", roster.NewestRevision)
		}
		a.reportDev(cluster)
	case ctx.Err() == nil: // It was not Ctrl-C that ended the start.
		return err
	}
	<-ctx.Done()
	a.Notef("stopping; the names are kept")
	return nil
}

func (a *App) reportDev(c *dev.Cluster) {
	genesis := dev.GenesisPath(c.Dir)
	a.Report(map[string]any{
		"ready": true, "registry": c.Genesis.ID(), "genesis": genesis, "shards": c.Shards,
		"mirrors": c.Genesis.Mirrors, "http": c.HTTP, "dns": c.DNS, "anchor": c.AnchorPath(),
	}, func() {
		a.Printf("Ready: registry %.16s is running.", c.Genesis.ID())
		a.Field("genesis", genesis)
		a.Field("mirrors", strings.Join(c.Genesis.Mirrors, ", "))
		a.Field("web page", "http://"+c.HTTP+"/")
		a.Field("HTTP API", "http://"+c.HTTP+"/v1/names/example.ark")
		a.Field("RDAP", "http://"+c.HTTP+"/rdap/domain/example.ark")
		a.Field("DNS", c.DNS+", signed under the trust anchor in "+c.AnchorPath())
		a.Printf("\nIn another terminal:\n")
		ark := a.invocation(genesis)
		if _, err := os.Stat(a.DefaultKey()); err != nil {
			a.Printf("  %s keygen", ark)
		}
		host, port, _ := net.SplitHostPort(c.DNS)
		a.Printf("  %s claim example '@ A 192.0.2.1'\n  %[1]s lookup example\n  dig @%s -p %s example.ark\n  %[1]s status", ark, host, port)
		a.Printf("\nCtrl-C stops it all.")
	})
}

// invocation is what to type to run this binary against the dev registry.
func (a *App) invocation(genesis string) string {
	ark := os.Args[0]
	if strings.Contains(ark, "go-build") {
		ark = "go run ./cmd/ark"
	}
	if user, _ := os.UserHomeDir(); a.Dir != filepath.Join(user, ".ark") {
		ark += " --home " + a.Dir
	}
	if _, err := os.Stat(filepath.Join(a.Dir, "genesis.json")); err == nil || a.GenesisPath != "" {
		ark += " --genesis " + genesis
	}
	return ark
}
