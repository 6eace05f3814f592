package serve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"regexp"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/config"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/gateway/dns"
	"github.com/ark-registry/ark/internal/headroom"
	"github.com/ark-registry/ark/internal/server/mirror"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/roster"
)

type dnsFlags struct {
	dns.Config
	key, anchor, admin string
	tlsCert, tlsKey    string
	data               string
	top                topFlags
	clients            []string
}

func (a *App) DNSCommand() *cobra.Command {
	var f dnsFlags
	cmd := &cobra.Command{
		Use:   "dns",
		Short: "Run a DNS gateway for yourself or your network",
		Long: `Answer DNS queries for .ark, over UDP and TCP, from lookups that are proven fresh.

The gateway signs its answers with a DNSSEC key of its own, and prints the trust anchor. Its users
trust it in place of the proofs, so run your own. docs/dns.md shows how to point a resolver at it.
With --upstream and --clients it needs none: make it the machine's only name server.`,
		Example: "  ark dns --listen 127.0.0.1:5300\n  dig @127.0.0.1 -p 5300 example.ark\n  ark dns --listen 127.0.0.1:53 --upstream 9.9.9.9 --clients 127.0.0.1",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(f.Upstream) > 0 && len(f.clients) == 0 {
				return exit.Errorf(exit.Usage, "--upstream needs --clients, to say who may use it.\n"+
					"For this machine alone, add --clients 127.0.0.0/8,::1. With a proxy on this machine, that lets in all whom the proxy does.")
			}
			if cmd.Flags().Changed("timeout") {
				f.Timeout = a.Timeout
			}
			return a.Serving(cmd.Context(), func(ctx context.Context, c *client.Client) error { return a.dns(ctx, c, f) })
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.Addr, "listen", "127.0.0.1:5300", "`address` for UDP and TCP")
	flags.StringVar(&f.key, "dnssec-key", "", "the gateway's key `file`, made if need be (default: in --home)")
	// --anchor writes the files with which a resolver validates the gateway's answers. It is off by default because
	// only the user knows where a resolver will look for them. Give it when one does. journal/dns.md tries the
	// resolvers' recipes.
	flags.StringVar(&f.anchor, "anchor", "", "write the trust anchor to this `file` as a DS record, and to file.bind for BIND and delv")
	// --data has the gateway hold the ledger itself, so that a lookup needs no mirror, and no proof to fetch and check.
	// One core then gave 13 to 23% more answers (journal/dns-speed.md). It is off by default because it takes a
	// mirror's disk, memory and traffic. Give it to a gateway that is busy enough to need a mirror of its own.
	flags.StringVar(&f.data, "data", "", "keep a copy of all names in this `directory`, to answer more queries a second")
	flags.DurationVar(&f.MaxTTL, "max-ttl", dns.DefaultMaxTTL, "the cap on every TTL")
	// --cache answers a repeated query without a new lookup, which takes about a quarter of a second across real
	// distances. It is off by default because an answer is then no longer proven fresh, and a full cache holds up to
	// 100 MB of data (journal/bugs/dns-unlimited.md). Turn it on, for a few seconds, where the same names are asked for
	// often and such an age does no harm.
	flags.DurationVar(&f.CacheFor, "cache", 0, "use each proof again for this long; answers may then be that much out of date")
	flags.IntVar(&f.CacheNames, "cache-names", dns.DefaultCacheNames, "how many names --cache may hold; each KiB of data counts as one more")
	// --upstream lets the gateway be a machine's only name server, with no resolver in front. It is off by default
	// because the upstream is the user's choice, and the gateway does not validate an owner's signed zone. Give it on a
	// laptop. In single runs over loopback it passed 79,407 queries a second upstream, and followed a delegation 7,756
	// times a second (journal/dns.md).
	flags.StringSliceVar(&f.Upstream, "upstream", nil, "also follow delegations and CNAMEs, and pass other names to this `resolver`: an IP address, or the path of a resolv.conf")
	// --clients frees networks from the limit on replies, which is 5,000 a second for a /24 that has shown its address
	// (journal/bugs/dns-unlimited.md), and lets them use --upstream. It is empty by default because an open resolver
	// with no limit can be used for floods. List your own resolvers and machines.
	flags.StringSliceVar(&f.clients, "clients", nil, "`networks` that may use --upstream, and have no rate limit")
	// --proxied keeps a proxy on this machine from freeing its callers of the limit on replies. The gateway cannot tell
	// a proxy of UDP or TCP from the machine's own resolver, which is what a listener on loopback is usually for. Give
	// it behind dnsdist, HAProxy or the like. See journal/bugs/local-proxy.md.
	flags.BoolVar(&f.Proxied, "proxied", false, "a proxy on this machine passes on strangers' queries, so limit loopback too")
	flags.IntVar(&f.RateLimit, "rate-limit", dns.DefaultRateLimit, "replies a second over UDP to any other /24 or /56, without a cookie")
	// --dot and --doh hide queries, and keep answers from being altered, on the way to a client that does not validate.
	// They are off by default because they need a certificate. Turn them on for clients across a network that you do
	// not trust.
	flags.StringVar(&f.TLSAddr, "dot", "", "`address` for DNS over TLS, such as :853")
	flags.StringVar(&f.HTTPSAddr, "doh", "", "`address` for DNS over HTTPS, such as :443")
	flags.StringVar(&f.tlsCert, "tls-cert", "", "the PEM `file` of the certificate for --dot and --doh")
	flags.StringVar(&f.tlsKey, "tls-key", "", "the PEM `file` of its key")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	f.top.register(cmd, "a name for the gateway's own address")
	registerAdmin(cmd, &f.admin)
	return cmd
}

func (a *App) dns(ctx context.Context, c *client.Client, f dnsFlags) (err error) {
	f.Clients, err = parseNetworks(f.clients)
	if err != nil {
		return err
	}
	f.Top, err = f.top.parse()
	if err != nil {
		return err
	}
	if f.tlsCert != "" {
		f.Certificate, err = dns.LoadCertificate(f.tlsCert, f.tlsKey)
		if err != nil {
			return err
		}
	}
	if f.key == "" {
		f.key = a.RegistryPath(c.Verifier(), "dnssec.key")
	}
	if err := files.MakeDir(filepath.Dir(f.key)); err != nil {
		return err
	}
	f.Key, err = dns.LoadKey(f.key)
	if err != nil {
		return err
	}
	if f.anchor != "" {
		if err := writeAnchors(f.anchor, f.Key); err != nil {
			return err
		}
	}
	var dirs shardDirs
	if f.data != "" {
		if err := CheckNoOperatorIn(f.data, c.Verifier().Shards()); err != nil {
			return err
		}
		if dirs, err = openShardDirs(f.data, c.Verifier().Shards()); err != nil {
			return err
		}
		defer dirs.close()
		headroom.PreferHugePages()
	}
	var listening atomic.Bool
	f.Ready = func(addr string) {
		a.Report(map[string]any{"dns": addr, "anchor": f.Key.Anchor()}, func() {
			a.Printf("Answering for .ark on %s. The trust anchor is:\n%s", addr, f.Key.Anchor())
		})
		listening.Store(true)
	}
	return a.serve(ctx, config.Log{}, func(s *service) error {
		f.Client, f.Roster, f.Log, f.Metrics = c, standingRoster(c.Verifier()), s.log, s.metrics
		s.tasks.Go(func() error { headroom.KeepTuned(s.ctx); return nil })
		s.tend(f.Certificate)
		if dirs != nil {
			local := mirror.NewLocal(mirror.LocalConfig{Verifier: c.Verifier(), FS: dirs.of, Log: s.log, Metrics: s.metrics})
			s.tasks.Go(func() error { return local.Run(s.ctx) })
			f.Client = dns.WithLedger(local, c)
		}
		s.tasks.Go(func() error { return dns.Serve(s.ctx, f.Config) })
		return s.serveAdmin(f.admin, func() error {
			if !listening.Load() {
				return errors.New("starting")
			}
			return dns.Probe(s.ctx, f.Client, c.Verifier().Shards(), cmp.Or(f.Timeout, dns.DefaultTimeout))
		})
	})
}

// standingRoster returns a function that gives the newest roster, or nil once a fork has put that in doubt.
func standingRoster(v *cert.Verifier) func() *roster.Roster {
	return func() *roster.Roster {
		if v.Forked() != nil {
			return nil
		}
		return v.Roster()
	}
}

// These match the whole of each file that writeAnchors writes, for any key.
var (
	isAnchor     = regexp.MustCompile(`^ark\. IN DS \d+ \d+ \d+ [0-9A-F]+\n$`).Match
	isBINDAnchor = regexp.MustCompile(`^trust-anchors \{ ark\. static-ds \d+ \d+ \d+ "[0-9A-F]+"; \};\n$`).Match
)

// writeAnchors writes a key's trust anchor in both its forms, or in neither if that would replace anything but an earlier anchor.
func writeAnchors(path string, key *dns.Key) error {
	if err := files.CheckUpdate(path+".bind", isBINDAnchor); err != nil {
		return shell.ExplainExists(err)
	}
	if err := files.Update(path, fmt.Appendln(nil, key.Anchor()), 0o644, isAnchor); err != nil {
		return shell.ExplainExists(err)
	}
	return files.Update(path+".bind", fmt.Appendln(nil, key.BINDAnchor()), 0o644, isBINDAnchor)
}

// parseNetworks reads prefixes and single addresses.
func parseNetworks(texts []string) (networks []netip.Prefix, err error) {
	for _, text := range texts {
		network, err := netip.ParsePrefix(text)
		if addr, notOne := netip.ParseAddr(text); notOne == nil {
			network, err = addr.Prefix(addr.BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf("%q is neither an IP address nor a network like 192.168.0.0/16", text)
		}
		networks = append(networks, network)
	}
	return networks, nil
}
