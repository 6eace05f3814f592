package serve

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/config"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/gateway/dns"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/store/files"
)

type mirrorFlags struct {
	witnesses                         []string
	listen, http, admin, data, limits string
	key, warrant, tlsCert, tlsKey     string
	shards                            []int
	upstreams                         []string
}

func (a *App) MirrorCommand() *cobra.Command {
	var f mirrorFlags
	cmd := &cobra.Command{
		Use:   "mirror",
		Short: "Run a mirror, with the web page, HTTP API and RDAP",
		Long: `Run a mirror: it fetches every name, follows the operators, and answers lookups with proofs.
It needs no key and nobody's permission, since clients trust it for nothing.

On --admin, /readyz is true while it can show certified records, and /freshz while it can prove them fresh.

With a key and a warrant from "ark operator certify", it also takes writes for that operator's seat.`,
		Example: "  ark mirror --genesis genesis.json --data /var/lib/ark-mirror --listen :7300 --http :8300",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return a.mirror(cmd.Context(), f) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.data, "data", "", "`directory` for its copy of the names (default: in --home)")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:7300", "`address` for clients")
	flags.StringVar(&f.http, "http", "127.0.0.1:8300", "`address` for the web page, HTTP API and RDAP; empty for none")
	flags.StringVar(&f.limits, "limits", "", "a TOML `file` with a [limits] table, as in an operator's configuration")
	// --shard spares the mirror the disk, memory and traffic of the other shards. The mirror then cannot answer for
	// every name. Give it when all shards are too much for one machine.
	flags.IntSliceVar(&f.shards, "shard", nil, "serve only these shards")
	// --upstream names the server to fetch the ledger from. It is off by default because a mirror finds a nearby one
	// among those of the genesis file and the roster. Give it at a site whose mirrors are in neither: each then spares
	// the operators a copy (journal/one-feed-for-a-city.md).
	flags.StringSliceVar(&f.upstreams, "upstream", nil, "`address` of a nearby mirror to fetch new records from (default: one that it finds)")
	// --key and --warrant make this mirror a relay, which takes writes for a seat, from browsers too
	// (journal/mirrors-for-crowds.md). Only an operator can give a warrant, so they are for an operator's own mirrors.
	// See roster.Operator.Relays for how clients find them.
	flags.StringVar(&f.key, "key", "", "the key `file` of a certified mirror")
	flags.StringVar(&f.warrant, "warrant", "", "its warrant `file`")
	// --tls-cert and --tls-key keep the web page from being altered on its way to a browser. They are off by default
	// because they need a certificate. Give them to a public mirror that has no proxy to do that.
	flags.StringVar(&f.tlsCert, "tls-cert", "", "a PEM `file` with a certificate, to serve --http over TLS; it is read again when renewed")
	flags.StringVar(&f.tlsKey, "tls-key", "", "a PEM `file` with that certificate's key")
	flags.StringSliceVar(&f.witnesses, "witness", nil, "have the transparency witness at this `URL` countersign each checkpoint")
	cmd.MarkFlagsRequiredTogether("key", "warrant")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	registerAdmin(cmd, &f.admin)
	return cmd
}

// read checks the flags, and reads the files that they name. https is nil unless there is a certificate.
func (f mirrorFlags) read(v *cert.Verifier) (settings mirror.Config, https *dns.Certificate, err error) {
	settings = mirror.Config{Genesis: v.Genesis(), Handed: home.HandedChanges(v), Changes: v.Changes(0), Shards: f.shards, Upstreams: f.upstreams, Limits: admit.Default()}
	if f.limits != "" {
		settings.Limits, err = config.ReadLimits(f.limits)
		if err != nil {
			return settings, nil, err
		}
	}
	if slices.ContainsFunc(f.shards, func(shard int) bool { return shard < 0 || shard >= v.Shards() }) {
		return settings, nil, fmt.Errorf("the registry's shards are 0 to %d", v.Shards()-1)
	}
	if i := slices.IndexFunc(f.witnesses, func(url string) bool { return !isWebAddress(url) }); i >= 0 {
		return settings, nil, fmt.Errorf("--witness %q is not like https://witness.example.org", f.witnesses[i])
	}
	if f.warrant != "" {
		settings.Seat, err = readWarrant(v, f.key, f.warrant)
		if err != nil {
			return settings, nil, err
		}
	}
	if f.tlsCert != "" {
		https, err = dns.LoadCertificate(f.tlsCert, f.tlsKey)
	}
	return settings, https, err
}

func (a *App) mirror(ctx context.Context, f mirrorFlags) error {
	v, err := a.Verifier()
	if err != nil {
		return err
	}
	settings, https, err := f.read(v)
	if err != nil {
		return exit.Errorf(exit.Usage, "%w", err)
	}
	if f.data == "" {
		f.data = a.RegistryPath(v, "mirror")
	}
	if err := CheckNoOperatorIn(f.data, v.Shards()); err != nil {
		return err
	}
	if err := files.MakeDir(a.RegistryPath(v)); err != nil {
		return exit.Errorf(exit.Usage, "%w\nA mirror keeps the changes of roster in its --home, so give it one that it may write to.", err)
	}
	settings.KeepChanges = a.KeepChanges
	keepWarrants(&settings, a.RegistryPath(v, "renewed"+warrantSuffix))
	return a.runMirror(ctx, v, &mirrorServer{Config: settings, data: f.data, listen: f.listen, http: f.http, admin: f.admin, https: https, witnesses: f.witnesses})
}
