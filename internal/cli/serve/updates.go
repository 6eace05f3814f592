package serve

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/config"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/updates"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
)

type updatesFlags struct {
	keyFiles                 []string
	listen, tsig, dir, admin string
}

func (a *App) UpdatesCommand() *cobra.Command {
	var f updatesFlags
	cmd := &cobra.Command{
		Use:   "updates NAME...",
		Short: "Let nsupdate, ACME clients and other DNS tools edit your names",
		Long: `Take dynamic updates (RFC 2136) for NAME, and answer once they are saved. They are written to the name
that NAME includes (see "ark appoint"), with that name's key. So neither the tools, which hold only a TSIG
secret, nor this server can transfer or release NAME. NAME's own key is used only if --key names it.

The --tsig file holds secrets as tsig-keygen writes them. Each may change only what the file grants
it, in lines like these. docs/dns.md has a recipe.

  grant web name _acme-challenge.example.ark TXT;
  grant dhcp subdomain lan.example.ark A AAAA;
  grant admin subdomain example.ark ANY;`,
		Example: setUpManager("example") + "  (umask 077; tsig-keygen web > tsig.conf)\n  echo 'grant web name www.example.ark A AAAA;' >> tsig.conf\n" +
			"  ark updates example --key updates.key --listen 127.0.0.1:5302 --tsig tsig.conf",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, names []string) error { return a.updates(cmd.Context(), f, names) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "127.0.0.1:5302", "`address` for UDP and TCP")
	flags.StringVar(&f.tsig, "tsig", "", "the `file` of the secrets that may sign updates, and their grants")
	flags.StringVar(&f.dir, "dir", "", "the `directory` for what keeps updates from being replayed (default: in --home)")
	home.RegisterKeys(cmd, &f.keyFiles)
	registerAdmin(cmd, &f.admin)
	return shell.Required(cmd, "tsig")
}

// setUpManager returns the commands that give a name a second one for the server to edit.
func setUpManager(name string) string {
	name = strings.TrimSuffix(name, record.Suffix)
	other := name + "-dns"
	if record.CheckName(other+record.Suffix) != nil || strings.HasPrefix(name, "xn--") {
		other = "ANOTHER-NAME"
	}
	return fmt.Sprintf("  ark keygen updates.key\n  ark claim %s --key updates.key\n  ark appoint %s %[1]s\n", other, name)
}

func (a *App) updates(ctx context.Context, f updatesFlags, names []string) (err error) {
	cfg := updates.Config{Timeout: a.Timeout, AsOwner: len(f.keyFiles) > 0}
	for _, typed := range names {
		name, err := a.OwnedName(typed)
		if err != nil {
			return err
		}
		cfg.Names = append(cfg.Names, name)
	}
	cfg.Secrets, err = readSecrets(f.tsig)
	if err != nil {
		return err
	}
	cfg.Keys, err = a.Keys(f.keyFiles)
	if err != nil {
		return err
	}
	a.Form = namefiles.Packed
	return a.Serving(ctx, func(ctx context.Context, c *client.Client) error {
		path, err := a.ServerDir(c.Verifier(), f.dir, "updates")
		if err != nil {
			return err
		}
		dir, err := disk.OpenDir(path)
		if err != nil {
			return err
		}
		defer dir.Close()
		cfg.KeepRead = func(read *client.Result) error { return a.KeepRead(c.Verifier(), read.Certified()) }
		cfg.BeforeRescue = a.BeforeRescue(c.Verifier())
		if cfg.Keep, err = a.certificateKeeper(c.Verifier()); err != nil {
			return err
		}
		defer a.HandInOnHalt(ctx, c)()
		return a.serve(ctx, config.Log{}, func(s *service) error {
			cfg.Registry, cfg.Dir, cfg.Log, cfg.Metrics = c, dir, s.log, s.metrics
			return a.serveUpdates(s, f, cfg)
		})
	})
}

func (a *App) serveUpdates(s *service, f updatesFlags, cfg updates.Config) error {
	server, err := updates.New(cfg)
	if err != nil {
		return err
	}
	var listening atomic.Bool
	s.tasks.Go(func() error {
		return server.Serve(s.ctx, f.listen, func(addr string) {
			a.Report(map[string]any{"updates": addr, "names": cfg.Names}, func() { a.Printf("Taking updates on %s.", addr) })
			listening.Store(true)
		})
	})
	// Neither an outage nor the loss of one name is a reason not to start.
	s.tasks.Go(func() error {
		err := server.Check(s.ctx)
		if owned, ok := errors.AsType[*updates.OwnersKeyError](err); ok {
			return exit.Errorf(exit.Usage, "%w.\nGive the server a name and a key of its own, and run it again with --key updates.key:\n%s"+
				"Records that the tools change must then be in that name. To run with the owner's key all the same, add --key %s",
				owned, setUpManager(owned.Name), a.DefaultKey())
		}
		if err != nil && s.ctx.Err() == nil {
			s.log.Warn("some updates would fail now", "err", err)
		}
		return nil
	})
	return s.serveAdmin(f.admin, func() error {
		if !listening.Load() {
			return errors.New("starting")
		}
		return server.Ready(s.ctx)
	})
}

// readSecrets holds a file of secrets to the rule for an owner's key: other users must not be able to read or change it.
func readSecrets(path string) (updates.Secrets, error) {
	text, err := files.ReadText(path, files.MaxSmall)
	if err != nil {
		return nil, exit.Errorf(exit.Usage, "%w", err)
	}
	if info, err := os.Stat(path); err == nil && runtime.GOOS != "windows" && info.Mode().Perm()&0o007 != 0 {
		return nil, exit.Errorf(exit.Usage, "%s is open to every user of this machine; run: chmod 600 %[1]s", path)
	}
	secrets, err := updates.ParseSecrets(string(text))
	if err != nil {
		return nil, exit.Errorf(exit.Usage, "%s: %w", path, err)
	}
	return secrets, nil
}
