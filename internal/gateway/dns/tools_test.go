package dns

import (
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// proofs lists questions that a validator must find secure, each with its code and a part of its answer.
var proofs = [][3]string{
	{"example.ark A", "NOERROR", "192.0.2.1"},
	{"example.ark AAAA", "NOERROR", "2001:db8::1"},
	{"example.ark MX", "NOERROR", "10 mail.example.ark."},
	{"example.ark TXT", "NOERROR", `"v=spf1 -all" "a;b"`},
	{"example.ark CAA", "NOERROR", `0 issue "ca.example"`},
	{"mail.example.ark A", "NOERROR", "192.0.2.2"},
	{"_sip._tcp.example.ark SRV", "NOERROR", "1 2 5060 mail.example.ark."},
	{"_443._tcp.example.ark TLSA", "NOERROR", "3 1 1 2BB183"},
	{"big.example.ark TXT", "NOERROR", "xxxxxxxx"},
	{"www.example.ark A", "NOERROR", "192.0.2.1"},
	{"away.example.ark A", "NOERROR", "192.0.2.9"},
	{"a.alias.example.ark A", "NOERROR", "192.0.2.1"},
	{"a.b.wild.example.ark A", "NOERROR", "192.0.2.4"},
	{"*.wild.example.ark A", "NOERROR", "192.0.2.4"},
	{"*x.wild.example.ark A", "NOERROR", "192.0.2.4"},
	{"mail.old.example.ark A", "NOERROR", "192.0.2.2"},
	{"rare.example.ark NAPTR", "NOERROR", "sip:a@example.org"},
	{"rare.example.ark RP", "NOERROR", "mail.example.ark. rare.example.ark."},
	{"rare.example.ark LOC", "NOERROR", "52 22 23.000 N"},
	{"rare.example.ark SVCB", "NOERROR", "mandatory="},
	{"rare.example.ark TYPE4000", "NOERROR", "BEEF"},
	{"hostile.ark A", "NOERROR", "192.0.2.7"},
	{"delegated.ark DS", "NOERROR", "1 13 2 2BB183"},
	{"ark SOA", "NOERROR", "nobody.invalid."},
	{"ark A", "NOERROR", ""},
	{"example.ark SRV", "NOERROR", ""},
	{"example.ark DS", "NOERROR", ""},
	{"sub.example.ark DS", "NOERROR", ""},
	{"_tcp.example.ark A", "NOERROR", ""},
	{"a.wild.example.ark TXT", "NOERROR", ""},
	{"empty.ark A", "NOERROR", ""},
	{"absent.ark A", "NXDOMAIN", ""},
	{"a.b.absent.ark A", "NXDOMAIN", ""},
	{"released.ark A", "NXDOMAIN", ""},
	{"*.ark A", "NXDOMAIN", ""},
	{"nothing.example.ark A", "NXDOMAIN", ""},
	{"z.y.wild.example.ark A", "NXDOMAIN", ""},
	{"dangling.example.ark A", "NXDOMAIN", "absent.ark."},
}

// expect runs dig or delv against addr, and looks for each of wanted in what it prints.
func expect(t *testing.T, tool, addr, args string, wanted ...string) {
	t.Helper()
	host, port, _ := net.SplitHostPort(addr)
	options := []string{"@" + host, "-p", port}
	if tool == "dig" { // It would give up after 5 s, and ask again. Delv has no such option.
		options = append(options, "+tries=1", fmt.Sprint("+timeout=", 2*patience.Seconds()))
	}
	out, _ := exec.Command(dnstest.Need(t, tool), append(options, strings.Fields(args)...)...).CombinedOutput()
	for _, want := range wanted {
		if !strings.Contains(string(out), want) {
			t.Errorf("%s %s: want %q in:\n%s", tool, args, want, out)
		}
	}
}

func TestRealToolsAgainstARealCluster(t *testing.T) {
	cluster := inproc.Start(t, inproc.Options{Shards: 2, Mirrors: 1})
	c, owner, key := cluster.Client(), record.GenerateKey(), newKey(t)
	claim := func(name string) {
		must(c.Claim(t.Context(), name, record.Sole(owner.Public()), []byte(zones[name]), owner))
	}
	const servers = "other.ark" // It must have an owner before a name is delegated into it.
	claim(servers)
	for name := range zones {
		if name != servers {
			claim(name)
		}
	}
	must(c.Claim(t.Context(), "released.ark", record.Sole(owner.Public()), []byte("@ A 192.0.2.66"), owner))
	must(c.Release(t.Context(), must(c.Lookup(t.Context(), "released.ark")).Record, owner))
	addr := start(t, Config{Client: cluster.Client(), Key: key, Timeout: patience})

	t.Run("dig", func(t *testing.T) {
		for _, p := range proofs {
			expect(t, "dig", addr, p[0], "status: "+p[1], " aa ", p[2])
		}
		expect(t, "dig", addr, "+tcp +noedns www.delegated.ark", "NS\tns.delegated.ark.", "192.0.2.54")
		expect(t, "dig", addr, "+dnssec www.delegated.ark", "DS\t1 13 2", "RRSIG\tDS")
		expect(t, "dig", addr, "+dnssec a.sub.example.ark", "NSEC3", "192.0.2.53")
		expect(t, "dig", addr, "big.example.ark TXT", "Truncated, retrying in TCP mode")
		expect(t, "dig", addr, "+edns=1 +noednsnegotiation example.ark", "status: BADVERS")
	})
	t.Run("delv", func(t *testing.T) {
		anchor := "-a " + dnstest.File(t, "anchor", key.BINDAnchor()) + " +root=ark "
		for _, p := range proofs {
			if p[2] == "" {
				expect(t, "delv", addr, anchor+p[0], "; negative response, fully validated")
			} else {
				expect(t, "delv", addr, anchor+p[0], "; fully validated", p[2])
			}
		}
		expect(t, "delv", addr, "-a "+dnstest.File(t, "anchor", newKey(t).BINDAnchor())+" +root=ark example.ark", "resolution failed")
	})
	t.Run("a saved write shows at once", func(t *testing.T) {
		for i := range 10 {
			address := fmt.Sprint("192.0.2.", 100+i)
			must(c.Set(t.Context(), must(c.Lookup(t.Context(), "other.ark")).Record, []byte("@ A "+address), owner))
			expect(t, "dig", addr, "+dnssec other.ark", address)
		}
	})
	t.Run("no quorum, no answer", func(t *testing.T) {
		if err := Probe(t.Context(), c, 2, patience); err != nil {
			t.Error(err)
		}
		cluster.Stop(0, 1)
		if Probe(t.Context(), c, 2, time.Second) == nil {
			t.Error("the gateway is ready without a quorum")
		}
		expect(t, "dig", addr, "example.ark", "status: SERVFAIL", "EDE: 22", "no fresh proof")
		expect(t, "dig", addr, "absent.ark", "status: SERVFAIL", "EDE: 22")
	})
}
