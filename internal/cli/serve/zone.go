package serve

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/internal/cli/config"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/export"
	"github.com/ark-registry/ark/internal/gateway/primary"
	"github.com/ark-registry/ark/internal/gateway/resolve"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/store/files"
)

func (a *App) ZoneCommand() *cobra.Command {
	var out string
	var top topFlags
	cmd := &cobra.Command{
		Use:   "zone",
		Short: "Export every name as a DNS zone file",
		Long: `Download the newest checkpoint of every shard, audit it, and write it as one zone file for an
ordinary name server. It is a snapshot: nothing proves it fresh. 9 operators of each shard must
answer, so that liars cannot pass off an old zone, or an empty one.`,
		Example: "  ark zone --out ark.zone && named-checkzone -i local ark ark.zone",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			top, err := top.parse()
			switch {
			case err != nil:
				return err
			case out != "":
				return a.zoneFile(cmd.Context(), out, top)
			case !a.JSON:
				return a.exportZone(cmd.Context(), a.Stdout, top)
			}
			var text strings.Builder
			if err := a.exportZone(cmd.Context(), &text, top); err != nil {
				return err
			}
			a.Report(map[string]any{"zone": text.String()}, nil)
			return nil
		},
	}
	cmd.Flags().StringVarP(&out, "out", "o", "", "a new `file` to write, instead of standard output")
	top.register(cmd, "localhost")
	cmd.AddCommand(a.zoneServeCommand())
	return cmd
}

// topFlags describe the zone's apex.
type topFlags struct {
	servers    []string
	hostmaster string
}

func (f *topFlags) register(cmd *cobra.Command, defaultServer string) {
	cmd.Flags().StringSliceVar(&f.servers, "ns", nil, "the `hosts` that serve .ark, for its NS and SOA records (default: "+defaultServer+")")
	cmd.Flags().StringVar(&f.hostmaster, "hostmaster", "", "the e-mail `address` in the SOA record")
}

func (f *topFlags) parse() (zone.Top, error) { return zone.NewTop(f.servers, f.hostmaster) }

type zoneServeFlags struct {
	primary.Config
	top         topFlags
	secondaries []string
	key, admin  string
}

func (a *App) zoneServeCommand() *cobra.Command {
	var f zoneServeFlags
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Keep ordinary name servers up to date, by zone transfers",
		Long: `Follow the registry's checkpoints, audit them, and feed the zone to secondaries by AXFR, IXFR and
NOTIFY. What they serve is authentic, but nothing proves it fresh. A primary that has reached no
quorum for five minutes stops serving, so that their copies expire. docs/dns.md has their recipes.`,
		Example: "  ark zone serve --listen 192.0.2.10:5301 --secondary 192.0.2.11 --tsig-key tsig.key --ns ns1.example.org",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return a.serveZone(cmd.Context(), f) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.Addr, "listen", "127.0.0.1:5301", "`address` for UDP and TCP")
	// --secondary lets ordinary name servers fetch the zone, and tells them of each change. Nobody is listed by default, since only the
	// user knows their addresses, so list each of yours. journal/dns.md discusses the transfers.
	flags.StringSliceVar(&f.secondaries, "secondary", nil, "IP `addresses`, with a port if it is not 53, or networks like 192.0.2.0/24, that are notified and may transfer")
	// --tsig-key keeps a secondary's address from being enough to pass for it, and lets the secondary check the zone's
	// source. It is off by default because both ends need the secret. Give it whenever transfers cross a network that
	// you do not trust.
	flags.StringVar(&f.key, "tsig-key", "", "a `file` of keys, each a line hmac-sha256:NAME:SECRET; every request must be signed with one of them")
	flags.StringVar(&f.Dir, "dir", "", "the `directory` for the copies of the ledgers (default: in --home)")
	flags.DurationVar(&f.Interval, "interval", primary.DefaultInterval, "the time between looks at the registry")
	flags.DurationVar(&f.Expire, "expire", primary.DefaultExpire, "how long a secondary serves the zone after it has last heard from a primary")
	f.top.register(cmd, "localhost")
	registerAdmin(cmd, &f.admin)
	cmd.MarkFlagRequired("secondary")
	return cmd
}

func (a *App) serveZone(ctx context.Context, f zoneServeFlags) (err error) {
	if f.Interval < time.Second {
		return errors.New("--interval must be at least 1s, since each look asks every operator")
	}
	if f.Expire < 15*time.Minute || f.Expire > 28*24*time.Hour {
		return errors.New("--expire must be between 15m and 672h, since secondaries round other times")
	}
	f.Top, err = f.top.parse()
	if err != nil {
		return err
	}
	for _, text := range f.secondaries {
		if addr, err := resolve.ParseAddr(text); err == nil {
			f.Secondaries = append(f.Secondaries, addr)
			continue
		}
		networks, err := parseNetworks([]string{text})
		if err != nil {
			return fmt.Errorf("--secondary: %w", err)
		}
		f.Networks = append(f.Networks, networks...)
	}
	if f.key != "" {
		text, err := files.ReadText(f.key, files.MaxSmall)
		if err != nil {
			return err
		}
		f.Keys, err = primary.ParseKeys(string(text))
		if err != nil {
			return fmt.Errorf("%s: %w", f.key, err)
		}
	}
	f.Verifier, err = a.Locate(ctx)
	if err != nil {
		return err
	}
	defer a.KeepRemembering(f.Verifier)()
	f.Dir, err = a.ServerDir(f.Verifier, f.Dir, "zone")
	if err != nil {
		return err
	}
	if err := CheckNoOperatorIn(f.Dir, f.Verifier.Shards()); err != nil {
		return err
	}
	return a.serve(ctx, config.Log{}, func(s *service) error {
		f.Log = s.log
		p := primary.New(f.Config)
		p.Register(s.metrics)
		s.tasks.Go(func() error { return p.Run(s.ctx) })
		return s.serveAdmin(f.admin, p.Ready)
	})
}

func (a *App) zoneFile(ctx context.Context, path string, top zone.Top) error {
	// Give the file its name only when it is complete. A part of a zone would load, and deny the rest of the names.
	if err := files.CreateFrom(path, func(to io.Writer) error { return a.exportZone(ctx, to, top) }, 0o644); err != nil {
		return shell.ExplainExists(err)
	}
	a.Report(map[string]any{"file": path}, func() { a.Printf("Wrote %s.", path) })
	return nil
}

func (a *App) exportZone(ctx context.Context, to io.Writer, top zone.Top) error {
	v, err := a.Locate(ctx)
	if err != nil {
		return err
	}
	defer a.KeepRemembering(v)()
	notes, err := a.ServerDir(v, "", "audited-")
	if err != nil {
		notes = "" // An export needs no home.
	}
	buffered := bufio.NewWriter(to)
	if err := export.File(ctx, buffered, v, top, notes, a.Progress()); err != nil {
		return shell.AuditError(err)
	}
	return buffered.Flush()
}
