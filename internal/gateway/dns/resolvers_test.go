package dns

import (
	"fmt"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

// The stand-ins for the Internet's servers. The owners' host is the glue of sub.example.ark and signed.ark.
const (
	rootHost   = "192.0.2.100"
	ownersHost = "192.0.2.53"
)

// An internet is a signed root that has .ark's real neighbours and, like the real one, denies .ark with an NSEC record.
// Beside it run the servers of owners who have delegated their names.
type internet struct {
	rootDS   *dns.DS
	hints    string // the path of the root hints
	registry *fake
}

func startInternet(t *testing.T) internet {
	serve := func(name, signing, records string) string {
		file := dnstest.File(t, "zone", "@ SOA ns hostmaster 1 1800 900 604800 86400\n@ NS ns\n"+records)
		return fmt.Sprintf("  - domain: %s\n    file: %s\n    dnssec-signing: %s\n", name, file, signing)
	}
	ds := func(host, name string) *dns.DS {
		dnstest.AwaitZone(t, host+":53", name)
		for _, rr := range exchange(t, "tcp", host+":53", request(name, dns.TypeDNSKEY)).Answer {
			if key := rr.(*dns.DNSKEY); key.Flags&dns.SEP != 0 {
				return key.ToDS(dns.SHA256)
			}
		}
		t.Fatalf("%s has no key", name)
		return nil
	}
	root := "ns A " + rootHost + "\nexample.org. A 192.0.2.80\nback.example.org. CNAME other.ark.\nns.example.org. A " + ownersHost + "\n"
	for _, neighbour := range []string{"aaa", "aramco", "archi", "army", "arpa"} {
		root += neighbour + " NS ns\n"
	}
	dnstest.Knot(t, rootHost, "zone:\n"+serve(".", "on", root))
	owned := "ns A " + ownersHost + "\nwww A 192.0.2.81\nback CNAME other.ark.\n"
	dnstest.Knot(t, ownersHost, "zone:\n"+serve("signed.ark", "on", owned)+serve("sub.example.ark", "off", owned)+serve("glueless.ark", "off", owned))
	dnstest.AwaitZone(t, ownersHost+":53", "glueless.ark.")
	dnstest.AwaitZone(t, ownersHost+":53", "sub.example.ark.")
	delegation := "@ NS ns\nns A " + ownersHost + "\n" + ds(ownersHost, "signed.ark.").String()
	return internet{
		rootDS: ds(rootHost, "."),
		hints:  dnstest.File(t, "hints", ". 3600 NS ns.\nns. 3600 A "+rootHost+"\n"),
		registry: &fake{more: map[string]string{
			"signed.ark": delegation, "far.ark": "into CNAME www.signed.ark.", "glueless.ark": "@ NS dead\n@ NS ns.example.org.\ndead A 192.0.2.99",
		}},
	}
}

// resolvers start each program from its recipe, as a resolver that also validates the root.
var resolvers = map[string]func(t *testing.T, host string, in internet, key *Key){
	"Unbound": func(t *testing.T, host string, in internet, key *Key) {
		root := fmt.Sprintf("    root-hints: %q\n    trust-anchor-file: %q\n", in.hints, dnstest.File(t, "root", in.rootDS.String()))
		dnstest.Unbound(t, host, root+dnstest.Recipe(t, "Unbound", "/etc/unbound/ark.anchor", dnstest.File(t, "anchor", key.Anchor())))
	},
	"BIND": func(t *testing.T, host string, in internet, key *Key) {
		root := fmt.Sprintf("zone . { type hint; file %q; };\ntrust-anchors { . static-ds %d %d 2 %q; };\n", in.hints, in.rootDS.KeyTag, in.rootDS.Algorithm, in.rootDS.Digest)
		recipe := dnstest.Recipe(t, "BIND", "/etc/bind/ark.anchor.bind", dnstest.File(t, "anchor", key.BINDAnchor()))
		if !strings.Contains(recipe, "options {") {
			recipe += "options { };"
		}
		dnstest.BIND(t, host, root+strings.Replace(recipe, "options {", "options { dnssec-validation yes;", 1))
	},
	"PowerDNS Recursor": func(t *testing.T, host string, in internet, key *Key) {
		anchor := dnstest.File(t, "anchor", key.Anchor())
		root := fmt.Sprintf("clearTA('.')\naddTA('.', '%d %d 2 %s')\n", in.rootDS.KeyTag, in.rootDS.Algorithm, in.rootDS.Digest)
		settings, lua, _ := strings.Cut(dnstest.Recipe(t, "PowerDNS Recursor", "/etc/powerdns/ark.anchor", anchor), "-- recursor.lua")
		dnstest.PowerDNS(t, host, fmt.Sprintf("hint-file=%s\ndont-query=127.0.0.0/8\nlua-config-file=%s\n%s", in.hints, dnstest.File(t, "lua", root+lua), settings))
	},
}

// A resolver may keep the root's proof that there is nothing between archi and army, or no ark, and apply it to .ark.
// Anyone who can make it look up a name can hand it that proof.
func TestRecipesUnderASignedRoot(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		in, key := startInternet(t), newKey(t)
		start(t, Config{Client: in.registry, Key: key, Addr: "127.0.0.1:5300"})
		start(t, Config{Client: in.registry, Key: key, Addr: "127.0.0.3:53"})
		const host, addr = "127.0.0.2", "127.0.0.2:53"
		for name, startResolver := range resolvers {
			for _, warm := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/warm=%v", name, warm), func(t *testing.T) {
					startResolver(t, host, in, key)
					if warm {
						resolves(t, addr, "other.ark A", "NOERROR ad", "192.0.2.9")
					}
					for _, neighbour := range []string{"example.arj A", "archive A", "arl DS"} {
						resolves(t, addr, neighbour, "NXDOMAIN ad", "")
					}
					exchange(t, "tcp", addr, request("ark.", dns.TypeDS)) // this one is the root's to answer
					resolves(t, addr, "delegated.ark DS", "NOERROR ad", sha256Hex)
					resolves(t, addr, "www.signed.ark A", "NOERROR ad", "192.0.2.81")
					resolves(t, addr, "www.sub.example.ark A", "NOERROR", "192.0.2.81")
					resolves(t, addr, "outside.example.ark A", "NOERROR ad", "192.0.2.80")
					for _, p := range proofs {
						resolves(t, addr, p[0], p[1]+" ad", p[2])
					}
					resolves(t, addr, "unproven.ark A", "SERVFAIL", "")
				})
			}
			t.Run(name+"/wrong anchor", func(t *testing.T) {
				startResolver(t, host, in, newKey(t))
				resolves(t, addr, "example.ark A", "SERVFAIL", "")
			})
		}
	})
}

// resolves asks a question, and checks the reply's code, its AD bit, and a part of its answer.
func resolves(t *testing.T, addr, question, status, answer string) {
	t.Helper()
	name, qtype, _ := strings.Cut(question, " ")
	m := request(name+".", dns.StringToType[qtype])
	fmt.Sscanf(qtype, "TYPE%d", &m.Question[0].Qtype)
	m.AuthenticatedData = true
	reply := exchange(t, "tcp", addr, m)
	got := dns.RcodeToString[reply.Rcode]
	if reply.AuthenticatedData {
		got += " ad"
	}
	if got != status || !strings.Contains(strings.ToLower(fmt.Sprint(reply.Answer)), strings.ToLower(answer)) {
		t.Errorf("%s: want %s with %q, got %s: %s", question, status, answer, got, summary(reply))
	}
}
