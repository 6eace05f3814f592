package serve

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/config"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/gateway/browse"
	"github.com/ark-registry/ark/internal/gateway/browsers"
	"github.com/ark-registry/ark/internal/gateway/dane"
	"github.com/ark-registry/ark/internal/gateway/resolve"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const defaultProxy = "127.0.0.1:8380"

type browseFlags struct {
	listen             string
	allow              []string
	install, uninstall bool
}

func (a *App) BrowseCommand() *cobra.Command {
	var f browseFlags
	cmd := &cobra.Command{
		Use:   "browse",
		Short: "Let your browser open https://NAME.ark",
		Long: `Run a proxy on this machine through which a browser opens .ark sites. For each connection it looks the
name up afresh, and passes nothing on unless the server has a key that the name's owner has published.
No certificate authority is believed. Other sites do not go through it.

Close your browsers, and run it once with --install, which sets up Chromium, Chrome and Firefox on Linux.
Then leave it running. docs/visiting.md has the settings for other programs.`,
		Example: "  ark browse --install\n  ark browse",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			allowed, err := parseNetworks(f.allow)
			if err := errors.Join(err, browse.CheckAddress(f.listen)); err != nil {
				return exit.With(exit.Usage, err)
			}
			switch {
			case f.install:
				return a.installBrowsers(f.listen)
			case f.uninstall:
				return a.uninstallBrowsers()
			}
			return a.Serving(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.browse(ctx, c, f.listen, allowed) })
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&f.install, "install", false, "set up your browsers to use the proxy, and exit")
	flags.BoolVar(&f.uninstall, "uninstall", false, "undo --install, delete the proxy's authority, and exit")
	flags.StringVar(&f.listen, "listen", defaultProxy, "the proxy's `address`, on loopback; give the same to --install")
	// --allow lets a name lead to a server in a private network. It is off by default because anybody's name could then
	// lead a browser to the servers there whose keys are known. Give it the addresses of your own sites. See
	// journal/browsing.md.
	flags.StringSliceVar(&f.allow, "allow", nil, "private addresses or `networks` at which a site may be")
	cmd.MarkFlagsMutuallyExclusive("install", "uninstall", "allow")
	return cmd
}

func (a *App) authorityDir() (string, error) { return filepath.Abs(filepath.Join(a.Dir, "browse")) }

func (a *App) openAuthority() (*browse.Authority, error) {
	dir, err := a.authorityDir()
	if err != nil {
		return nil, err
	}
	authority, err := browse.OpenAuthority(dir)
	if err != nil {
		return nil, err
	}
	return authority, keyfile.CheckAccess(browse.KeyPath(dir))
}

func (a *App) browse(ctx context.Context, c *client.Client, addr string, allowed []netip.Prefix) error {
	authority, err := a.openAuthority()
	if err != nil {
		return err
	}
	upstream, err := resolve.ParseUpstream([]string{systemResolvers}, netip.AddrPort{})
	if err != nil {
		return err
	}
	if isLocal(c.Verifier().Genesis().Roster) {
		allowed = append(allowed, netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128"))
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return fmt.Errorf("%w\nIs \"ark browse\" running already? If another program has that port, give --listen here and to --install", err)
	}
	defer listener.Close()
	if addr = listener.Addr().String(); a.JSON { // A script reads one line, and then goes on while the proxy runs.
		json.NewEncoder(a.Stdout).Encode(map[string]string{"proxy": addr, "certificate": authority.RootPath, "script": browsers.Script(addr)})
	} else {
		a.Printf("Opening .ark sites through %s. Leave this running.\nBrowsers must trust %s, which \"ark browse --install\" sees to.", addr, authority.RootPath)
	}
	return a.serve(ctx, config.Log{}, func(s *service) error {
		go c.Lookup(s.ctx, record.RosterName) // The first visit then finds the connections made.
		finder := &dane.Finder{Serve: privateRecords(c), Upstream: upstream}
		return (&browse.Proxy{Finder: finder, Authority: authority, Allowed: allowed, Timeout: a.Timeout, Log: s.log}).Serve(s.ctx, listener)
	})
}

// systemResolvers is absolute on every system, although Windows has no such file.
var systemResolvers, _ = filepath.Abs("/etc/resolv.conf")

// isLocal reports whether a whole registry runs on this machine, as that of "ark dev" does. Only this machine's users can own its names, so
// they may lead here too.
func isLocal(r *roster.Roster) bool {
	for _, operator := range r.Operators {
		for _, addr := range operator.Addrs {
			if parsed, err := netip.ParseAddrPort(addr); err != nil || !parsed.Addr().IsLoopback() {
				return false
			}
		}
	}
	return true
}

// privateRecords returns the function by which a dane.Finder looks names up. It hides a free name from the servers,
// which could otherwise claim it first. People do type a name into a browser to see whether it is taken.
func privateRecords(c *client.Client) func(context.Context, string) (*zone.Served, error) {
	reader := zone.NewReader(c)
	return func(ctx context.Context, name string) (*zone.Served, error) {
		if !record.WellSpelt(name) {
			return nil, nil
		}
		found, err := c.LookupPrivately(ctx, name)
		if err != nil || found.Record.Free() {
			return nil, err
		}
		return reader.Serve(ctx, found.Record)
	}
}

func (a *App) installBrowsers(addr string) error {
	if strings.HasSuffix(addr, ":0") {
		return exit.Errorf(exit.Usage, "--install needs the port that the proxy will always have, so not 0")
	}
	authority, err := a.openAuthority()
	if err != nil {
		return err
	}
	profiles, err := browsers.Install(addr, authority.RootPath)
	if err != nil {
		return err
	}
	start := "ark browse"
	if addr != defaultProxy {
		start += " --listen " + addr
	}
	a.Report(map[string]any{"proxy": addr, "certificate": authority.RootPath, "profiles": profiles}, func() {
		for _, p := range profiles {
			a.Printf("Set up %s, in %s.", p.Browser, p.Dir)
		}
		a.Printf("Now run %q, and leave it running.", start)
	})
	return nil
}

func (a *App) uninstallBrowsers() error {
	dir, err := a.authorityDir()
	if err != nil {
		return err
	}
	profiles, err := browsers.Uninstall()
	if err != nil {
		return err
	}
	if err := browse.RemoveAuthority(dir); err != nil {
		return err
	}
	a.Report(map[string]any{"profiles": profiles}, func() {
		for _, p := range profiles {
			a.Printf("Restored %s, in %s.", p.Browser, p.Dir)
		}
		a.Printf("The proxy's authority is deleted. If \"ark browse\" is running, stop it.")
	})
	return nil
}
