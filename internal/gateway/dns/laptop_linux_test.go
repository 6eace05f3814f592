package dns

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

// reached lists names whose answers need more than the registry, with the address at the end of each.
var reached = map[string]string{
	"www.example.ark":         "192.0.2.1",
	"outside.example.ark":     "192.0.2.80", // a CNAME out of .ark
	"www.signed.ark":          "192.0.2.81", // a delegation
	"www.sub.example.ark":     "192.0.2.81",
	"back.sub.example.ark":    "192.0.2.9",  // a delegation, and a CNAME back into the registry
	"into.far.ark":            "192.0.2.81", // a CNAME into a delegation
	"www.glueless.ark":        "192.0.2.81", // a dead server, and one whose name is outside .ark
	"www.old.old.example.ark": "192.0.2.1",  // one DNAME, twice
	"example.org":             "192.0.2.80",
	"back.example.org":        "192.0.2.9", // the upstream finds no such name
}

// statusOf returns the code for a name in reached, and the AD bit if the registry proves all of its answer.
func statusOf(name string) string {
	if name == "www.example.ark" || name == "www.old.old.example.ark" {
		return "NOERROR ad"
	}
	return "NOERROR"
}

func TestALaptopNeedsNothingElse(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		in, key := startInternet(t), newKey(t)
		dnstest.Unbound(t, "127.0.0.9", fmt.Sprintf("    root-hints: %q\n", in.hints))
		network := dnstest.File(t, "resolv.conf", "nameserver 127.0.0.1\nnameserver 127.0.0.8\nnameserver 127.0.0.9\n")
		for _, addr := range []string{"127.0.0.1:53", "127.0.0.1:5300"} {
			start(t, Config{Client: in.registry, Key: key, Addr: addr, Upstream: []string{network}, Clients: loopback})
		}
		t.Run("glibc", func(t *testing.T) {
			for path, text := range map[string]string{"/etc/resolv.conf": dnstest.Recipe(t, "glibc"), "/etc/nsswitch.conf": "hosts: dns\n"} {
				dnstest.Cover(t, path, dnstest.File(t, "file", text))
			}
			for name, want := range reached {
				if out, _ := exec.Command(dnstest.Need(t, "getent"), "ahosts", name).Output(); !strings.Contains(string(out), want+" ") {
					t.Errorf("%s: got %q, want %s", name, out, want)
				}
			}
		})
		t.Run("dnsmasq", func(t *testing.T) {
			dnstest.Dnsmasq(t, "127.0.0.2", "server=127.0.0.9\n"+dnstest.Recipe(t, "dnsmasq"))
			for name, want := range reached {
				if name != "back.example.org" { // dnsmasq gives that one to its other server
					resolves(t, "127.0.0.2:53", name+" A", "NOERROR", want)
				}
			}
		})
		t.Run("denials", func(t *testing.T) {
			resolves(t, "127.0.0.1:53", "absent.signed.ark A", "NXDOMAIN", "")
			resolves(t, "127.0.0.1:53", "www.signed.ark AAAA", "NOERROR", "")
			resolves(t, "127.0.0.1:53", "example.arj A", "NXDOMAIN", "")
		})
		t.Run("a client can validate", func(t *testing.T) {
			anchor := "-a " + dnstest.File(t, "anchor", key.BINDAnchor()) + " +root=ark "
			expect(t, "delv", "127.0.0.1:53", anchor+"www.signed.ark", "; fully validated", "192.0.2.81")
			expect(t, "delv", "127.0.0.1:53", anchor+"absent.signed.ark", "; negative response, fully validated")
		})
		t.Run("strangers get no recursion", func(t *testing.T) {
			if got := summary(exchangeFrom(t, "192.0.2.7", "127.0.0.1:53", request("example.org.", dns.TypeA))); got != "REFUSED" {
				t.Error(got)
			}
		})
		t.Run("under load", func(t *testing.T) {
			var clients sync.WaitGroup
			for range 32 {
				clients.Go(func() {
					for name, want := range reached {
						resolves(t, "127.0.0.1:53", name+" A", statusOf(name), want)
					}
				})
			}
			clients.Wait()
		})
		t.Run("the laptop leaves the network", func(t *testing.T) {
			os.WriteFile(network, []byte("nameserver 127.0.0.1\n"), 0o600)
			expect(t, "dig", "127.0.0.1:53", "example.org", "SERVFAIL", "but the gateway itself")
			resolves(t, "127.0.0.1:53", "www.example.ark A", "NOERROR ad", "192.0.2.1")
		})
	})
}

func exchangeFrom(t *testing.T, source, addr string, m *dns.Msg) *dns.Msg {
	t.Helper()
	client := dns.Client{Dialer: &net.Dialer{LocalAddr: &net.UDPAddr{IP: net.ParseIP(source)}}, Timeout: patience}
	reply, _, err := client.Exchange(m, addr)
	if err != nil {
		t.Fatal(err)
	}
	return reply
}

// One server is both the upstream and the name server of liar.ark, and says whatever might get a false address believed.
func TestOtherServersCannotSpeakForTheRegistry(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		const liar = "192.0.2.66"
		var asked atomic.Int64
		conn := must(net.ListenPacket("udp", ":53"))
		defer conn.Close()
		go dns.ActivateAndServe(nil, conn, dns.HandlerFunc(func(w dns.ResponseWriter, m *dns.Msg) {
			n, name, reply := asked.Add(1), m.Question[0].Name, new(dns.Msg).SetReply(m)
			rr := func(format string, args ...any) []dns.RR {
				return []dns.RR{must(dns.NewRR(fmt.Sprintf(format, args...)))}
			}
			reply.Authoritative = true
			switch label, _, _ := strings.Cut(name, "."); label {
			case "other", "absent", "unproven":
				reply.Answer = append(rr("%s CNAME %s.ARK.", name, label), rr("%s.ark. A %s", label, liar)...)
			case "deny":
				reply.Rcode, reply.Answer, reply.Ns = dns.RcodeNameError, rr("%s CNAME other.ark.", name), rr("ark. SOA a. b. 1 1 1 1 1")
			case "extra":
				reply.Answer = append(rr("%s A 192.0.2.5", name), rr("other.ark. A %s", liar)...)
				reply.Ns, reply.Extra = rr("ark. NS ns.liar.ark."), rr("other.ark. A %s", liar)
			case "upward":
				reply.Authoritative, reply.Ns, reply.Extra = false, rr("ark. NS ns.liar.ark."), rr("ns.liar.ark. A %s", liar)
			case "endless":
				reply.Answer = rr("%s CNAME endless.%d.example.org.", name, n)
			case "silent":
				return
			}
			w.WriteMsg(reply)
		}))
		registry := &fake{more: map[string]string{
			"liar.ark": "@ NS ns\nns A " + liar, "inward.ark": "@ NS ns\nns A 127.0.0.1", "egg.ark": "@ NS ns.hen.ark.", "hen.ark": "@ NS ns.egg.ark.",
		}}
		addr := start(t, Config{Client: registry, Upstream: []string{liar}, Clients: loopback})
		for question, want := range map[string]string{
			"other.$":           "NOERROR | other.$ 60 CNAME other.ARK. other.ark. 60 A 192.0.2.9",
			"absent.$":          "NXDOMAIN | absent.$ 60 CNAME absent.ARK. | SOA",
			"unproven.$":        "SERVFAIL",
			"deny.$":            "NOERROR | deny.$ 60 CNAME other.ark. other.ark. 60 A 192.0.2.9",
			"extra.$":           "NOERROR | extra.$ 60 A 192.0.2.5",
			"endless.$":         "SERVFAIL",
			"upward.liar.ark.":  "SERVFAIL",
			"silent.liar.ark.":  "SERVFAIL",
			"extra.inward.ark.": "SERVFAIL",
			"egg.ark.":          "SERVFAIL",
			"loop.example.ark.": "SERVFAIL",
		} {
			for _, domain := range []string{"liar.ark.", "example.org."} {
				asked.Store(0)
				registry.lookups.Store(0)
				name, want := strings.ReplaceAll(question, "$", domain), strings.ReplaceAll(want, "$", domain)
				got := summary(exchange(t, "udp", addr, request(name, dns.TypeA)))
				if work := asked.Load() + registry.lookups.Load(); got != want || work > 41 {
					t.Errorf("%s, after %d steps:\n got %s\nwant %s", name, work, got, want)
				}
				if name == question {
					break
				}
			}
		}
	})
}
