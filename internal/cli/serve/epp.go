package serve

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/config"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/dns"
	"github.com/ark-registry/ark/internal/gateway/epp"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

type eppFlags struct {
	dir, copy, keyFile, listen, admin string
	randomCodes, showCodes            bool
	sessions                          int
}

func (a *App) EPPCommand() *cobra.Command {
	var f eppFlags
	cmd := &cobra.Command{
		Use:   "epp",
		Short: "Let a registrar's software manage its names over EPP",
		Long: `Take EPP commands (RFC 5730) from a registrar's own software, sign them with the registrar's key,
and answer once they are saved. Contacts never reach the ledger. They stay in the gateway's directory,
and in its --copy on another disk.

Run "ark epp init" first. A client needs the certificate and the password that it makes.
docs/registrars.md says what each command does here, and what to back up.`,
		Example: "  ark keygen\n  ark epp init acme\n  ark epp --listen 127.0.0.1:7000",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return a.epp(cmd.Context(), f) },
	}
	cmd.PersistentFlags().StringVar(&f.dir, "dir", "", "the `directory` for the account, TLS certificates, contacts and unfinished writes (default: epp in --home)")
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "127.0.0.1:7000", "`address` for EPP over TLS; its standard port is 700")
	flags.StringVarP(&f.keyFile, "key", "k", "", "the key `file` that owns the registrar's names (default: owner.key in --home)")
	flags.IntVar(&f.sessions, "sessions", epp.DefaultSessions, "the most sessions that may be logged in at once")
	flags.StringVar(&f.copy, "copy", "", "a `directory` on another disk than --dir, for a second copy of contacts and messages")
	flags.BoolVar(&f.randomCodes, "random-codes", false,
		`declare that your software draws every transfer code at random, so that codes need not come from "ark epp code"`)
	flags.BoolVar(&f.showCodes, "show-codes", false, "have <info> give each domain a transfer code and show it, for software that reads codes there")
	registerAdmin(cmd, &f.admin)
	a.RegisterSponsor(cmd)
	cmd.AddCommand(a.eppInitCommand(&f), a.eppCodeCommand())
	return cmd
}

func (a *App) eppDir(f eppFlags) string { return cmp.Or(f.dir, filepath.Join(a.Dir, "epp")) }

func (a *App) eppInitCommand(f *eppFlags) *cobra.Command {
	var hosts []string
	cmd := &cobra.Command{
		Use:   "init ID",
		Short: "Make a registrar's account and TLS certificates",
		Long: `Make what an EPP client needs to log in as the registrar ID: a password, a certificate of its own, and
the gateway's certificate to trust. Files that are there already are kept. So to replace a lost
password, remove account.json, run this again, and restart the gateway.`,
		Example: "  ark epp init acme --host epp.internal.example",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			in := func(file string) string { return filepath.Join(a.eppDir(*f), file) }
			password, err := epp.Init(in(""), args[0], hosts)
			if errors.Is(err, epp.ErrBadID) {
				return exit.With(exit.Usage, err)
			} else if err != nil {
				return shell.ExplainExists(err)
			}
			result := map[string]string{
				"id": args[0], "password": password,
				"client_certificate": in(epp.ClientCertificateFile), "client_key": in(epp.ClientKeyFile), "server_certificate": in(epp.ServerCertificateFile),
			}
			a.Report(result, func() {
				a.Printf("Give these to your EPP client. A password is shown only once.")
				a.Field("id", args[0])
				a.Field("password", cmp.Or(password, "(unchanged)"))
				a.Field("cert", in(epp.ClientCertificateFile))
				a.Field("key", in(epp.ClientKeyFile))
				a.Field("trust", in(epp.ServerCertificateFile))
			})
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&hosts, "host", []string{"localhost", "127.0.0.1", "::1"}, "a `name` or address at which clients reach the gateway; repeat for several")
	return cmd
}

func (a *App) eppCodeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "code",
		Short: "Draw a transfer code",
		Long: `Print a new transfer code, for a domain's authInfo. It does nothing until it is set over EPP.
Whoever has it can then take the domain.`,
		Example: "  ark epp code",
		Args:    cobra.NoArgs,
		Run: func(*cobra.Command, []string) {
			code := handover.NewCode()
			a.Report(map[string]string{"code": code}, func() { a.Printf("%s", code) })
		},
	}
}

// eppCopyDir returns where the store's copy goes. The registrar must name it, since only the registrar knows where a
// second disk is. The exception is a registry that runs wholly on this machine, which is for trials and would not
// outlive the disk either.
func eppCopyDir(given, dir string, operators []roster.Operator) (string, error) {
	isElsewhere := func(addr string) bool {
		literal, err := netip.ParseAddrPort(addr)
		return err != nil || !literal.Addr().IsLoopback()
	}
	if given != "" {
		return given, nil
	}
	if slices.ContainsFunc(operators, func(o roster.Operator) bool { return slices.ContainsFunc(o.Addrs, isElsewhere) }) {
		return "", exit.Errorf(exit.Usage, "give --copy a directory on another disk than %s, "+
			"since contacts and messages are not in the ledger, and would be lost with that disk", dir)
	}
	whole, err := filepath.Abs(dir)
	return whole + ".copy", err
}

func (a *App) epp(ctx context.Context, f eppFlags) error {
	if f.sessions < 1 {
		return exit.Errorf(exit.Usage, "--sessions must be at least 1")
	}
	dir := a.eppDir(f)
	explain := func(err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return exit.Errorf(exit.Usage, "%w\nRun \"ark epp init\" first.", err)
		}
		return err
	}
	certificate, err := dns.LoadCertificate(filepath.Join(dir, epp.ServerCertificateFile), filepath.Join(dir, epp.ServerKeyFile))
	if err != nil {
		return explain(err)
	}
	keys, err := a.Keys([]string{cmp.Or(f.keyFile, a.DefaultKey())})
	if err != nil {
		return err
	}
	a.Form = namefiles.Packed
	return a.Serving(ctx, func(ctx context.Context, c *client.Client) error {
		second, err := eppCopyDir(f.copy, dir, c.Verifier().Roster().Operators)
		if err != nil {
			return err
		}
		keep, err := a.certificateKeeper(c.Verifier())
		if err != nil {
			return err
		}
		defer a.HandInOnHalt(ctx, c)()
		return a.serve(ctx, config.Log{}, func(s *service) error {
			s.tend(certificate)
			server, err := epp.Open(epp.Config{
				Client: c, Key: keys[0], Dir: dir, Certificate: certificate.Current, Sessions: f.sessions, Timeout: a.Timeout, Log: s.log, Metrics: s.metrics,
				Copy: second, RandomCodes: f.randomCodes, ShowCodes: f.showCodes, Keep: keep,
				BeforeRescue: a.BeforeRescue(c.Verifier()),
			})
			if err != nil {
				return explain(err)
			}
			defer server.Close()
			if err := s.serveAdmin(f.admin, func() error { return dns.Probe(s.ctx, c, c.Verifier().Shards(), dns.DefaultTimeout) }); err != nil {
				return err
			}
			listener, err := net.Listen("tcp", f.listen)
			if err != nil {
				return err
			}
			addr := listener.Addr().String()
			a.Report(map[string]any{"epp": addr}, func() { a.Printf("Taking EPP on %s.", addr) })
			return server.Serve(s.ctx, listener)
		})
	})
}

// certificateKeeper returns a function that stores a write's certificate in the home, from where a rescue can get it.
// It first checks that the home can be written to, since every write would otherwise stay pending.
func (a *App) certificateKeeper(v *cert.Verifier) (func(*cert.Certified) error, error) {
	if unlock, err := a.Files(v).TryLock(record.RosterName); err != nil {
		return nil, exit.Errorf(exit.Usage, "the gateway keeps its writes' certificates in --home, which it cannot write: %w", err)
	} else if unlock != nil {
		unlock()
	}
	return func(certified *cert.Certified) error {
		if _, err := a.KeepCertificate(v, certified); err != nil {
			return err
		}
		return a.Files(v).Commit(certified.Record.Name)
	}, nil
}
