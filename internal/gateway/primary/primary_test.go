package primary

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/export"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

const (
	addr   = "127.0.0.5:5301"
	secret = "c2VjcmV0IG9mIHRoaXMgdGVzdCwgYW5kIG5vIG90aGVy"
)

var secrets = map[string]string{"ark.": secret}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// run runs a primary until the function that it returns is called.
func run(t *testing.T, cfg Config) (p *Primary, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	p, stopped := New(cfg), make(chan error)
	go func() { stopped <- p.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-stopped; !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	dnstest.Eventually(t, "the primary is ready", func() bool { return p.Ready() == nil })
	return p, stop
}

func newest(p *Primary) edition {
	editions := p.state.Load().editions
	return editions[len(editions)-1]
}

// lines returns records in order, without the SOA and the tag, which differ from one edition to the next.
func lines(records []dns.RR) (all []string) {
	for _, rr := range records {
		if h := rr.Header(); h.Rrtype != dns.TypeSOA && (h.Rrtype != dns.TypeTXT || h.Name != zone.Apex) {
			all = append(all, rr.String())
		}
	}
	slices.Sort(all)
	return all
}

// Owners keep writing while operators and the primary stop and start. Each secondary must come to hold exactly what was
// saved, with no refresh timer to help it: only NOTIFY.
func TestRealSecondariesFollowTheRegistry(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		cluster := inproc.Start(t, inproc.Options{Shards: 2})
		c, owner := cluster.Client(), record.GenerateKey()
		saved := make([]*record.Record, 200)
		// No two writes have the same text, so a zone that looks right has them all.
		var writes atomic.Int64
		write := func(writers int) {
			var writing sync.WaitGroup
			for i := range writers {
				writing.Go(func() {
					for range 1 + i%3 {
						data := fmt.Appendf(nil, "@ TXT %0200d\n@ %d A 192.0.2.1\nw%d CNAME @\n_x A 192.0.2.1", writes.Add(1), rand.IntN(3), rand.IntN(3))
						switch {
						case saved[i] == nil || saved[i].Owner.IsNobody():
							saved[i] = must(c.Claim(t.Context(), fmt.Sprint("n", i), record.Sole(owner.Public()), data, owner)).Certified.Record
						case rand.IntN(4) == 0:
							saved[i] = must(c.Release(t.Context(), saved[i], owner)).Certified.Record
						default:
							saved[i] = must(c.Set(t.Context(), saved[i], data, owner)).Certified.Record
						}
					}
				})
			}
			writing.Wait()
		}
		cfg := Config{
			Verifier: cert.NewVerifier(cluster.Genesis), Dir: t.TempDir(), Addr: addr, Interval: 50 * time.Millisecond,
			Top: must(zone.NewTop([]string{"a.example.org"}, "host.master@example.org")), Keys: must(ParseKeys("hmac-sha256:ark:" + secret)),
			Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
		}
		secondaries := map[string]string{"BIND": "127.0.0.2", "NSD": "127.0.0.3", "Knot": "127.0.0.4"}
		for _, host := range secondaries {
			cfg.Secondaries = append(cfg.Secondaries, netip.MustParseAddrPort(host+":53"))
		}
		cfg.Secondaries = append(cfg.Secondaries, netip.MustParseAddrPort("127.0.0.1:9")) // whence they all connect, and which is deaf
		agree := func(when string) {
			want := cfg.Top.Records(0, zone.DefaultTTL)
			for _, r := range saved {
				if r != nil {
					records, _ := zone.Parse(r.Name, r.Data)
					want = append(want, records...)
				}
			}
			for name, host := range secondaries {
				dnstest.Eventually(t, name+" has the zone, "+when, func() bool {
					got, err := dnstest.Transfer(host+":53", new(dns.Msg).SetAxfr(zone.Apex), nil)
					return err == nil && slices.Equal(lines(got), lines(want))
				})
			}
		}
		ixfr := func(from uint32) []dns.RR {
			m := new(dns.Msg).SetIxfr(zone.Apex, from, ".", ".")
			cfg.Keys[0].Sign(m)
			return must(dnstest.Transfer(addr, m, secrets))
		}

		write(100)
		p, stop := run(t, cfg)
		for name, program := range map[string]dnstest.Program{"BIND": dnstest.BIND, "NSD": dnstest.NSD, "Knot": dnstest.Knot} {
			program(t, secondaries[name], dnstest.Recipe(t, name+" as a secondary", "192.0.2.10", "127.0.0.5", "192.0.2.20", "127.0.0.6", "SECRET", secret))
		}
		agree("at first")
		full := p.full.Load()
		cluster.Stop(3)
		write(200)
		agree("with an operator down")

		before := newest(p).serial
		write(1)
		agree("after one write")
		if got := ixfr(before); len(lines(got)) > 6 || got[1].(*dns.SOA).Serial != before {
			t.Errorf("one write took a transfer of %d records", len(got))
		}
		unchanged := slices.IndexFunc(saved[1:], func(r *record.Record) bool { return len(r.Data) > 0 }) + 1
		saved[unchanged] = must(c.Set(t.Context(), saved[unchanged], saved[unchanged].Data, owner)).Certified.Record
		write(1)
		agree("after a write that changes nothing, and another")
		if p.full.Load() > full {
			t.Error("a secondary fell back on a full transfer")
		}

		stop()
		cluster.Restart(3)
		write(50)
		cfg.Top = must(zone.NewTop([]string{"b.example.org", "c.example.org"}, ""))
		p, _ = run(t, cfg)
		if got := ixfr(before); got[1].Header().Rrtype != dns.TypeNS {
			t.Error("a serial from before the restart got an incremental transfer")
		}
		write(50)
		agree("after a restart with another apex")

		cluster.Stop(0, 1, 2, 3)
		dnstest.Eventually(t, "the primary is not ready", func() bool { return p.Ready() != nil })
	})
}

func TestOnlySecondariesWithTheKeyAreServed(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		const key, second = "hmac-sha256:ark:" + secret, "hmac-sha512:next:" + secret
		cluster := inproc.Start(t, inproc.Options{})
		for _, c := range []struct {
			secondary, wanted, signed string
			age                       time.Duration
			reply                     string
		}{
			{"127.0.0.1:53", key, key, 0, "NOERROR"},
			{"127.0.0.1:53", "", "", 0, "NOERROR"},
			{"127.0.0.0/24", key, key, 0, "NOERROR"},
			{"127.0.0.1:53", key + "\r\n\r\n" + second, key, 0, "NOERROR"},
			{"127.0.0.1:53", key + "\n" + second, second, 0, "NOERROR"},
			{"127.0.0.1:53", key, "", 0, "REFUSED"},
			{"127.0.0.1:53", key, "hmac-sha256:ark:" + strings.ToUpper(secret), 0, "NOTAUTH BADSIG"},
			{"127.0.0.1:53", key, "hmac-sha512:ark:" + secret, 0, "NOTAUTH BADKEY"},
			{"127.0.0.1:53", key, second, 0, "NOTAUTH BADKEY"},
			{"127.0.0.1:53", "", key, 0, "NOTAUTH BADKEY"},
			{"127.0.0.1:53", key, key, time.Hour, "NOTAUTH BADTIME"},
			{"127.0.0.2:53", key, key, 0, "REFUSED"},
			{"127.0.1.0/24", key, key, 0, "REFUSED"},
			{"127.0.0.2:53", "", "", 0, "REFUSED"},
		} {
			var logged strings.Builder
			cfg := Config{Verifier: cert.NewVerifier(cluster.Genesis), Dir: t.TempDir(), Addr: addr, Log: slog.New(slog.NewTextHandler(&logged, nil))}
			cfg.Keys, _ = ParseKeys(c.wanted)
			if network, err := netip.ParsePrefix(c.secondary); err == nil {
				cfg.Networks = []netip.Prefix{network}
			} else {
				cfg.Secondaries = []netip.AddrPort{netip.MustParseAddrPort(c.secondary)}
			}
			_, stop := run(t, cfg)
			m := new(dns.Msg).SetAxfr(zone.Apex)
			signing, _ := ParseKeys(c.signed)
			for _, key := range signing {
				key.Sign(m)
				m.IsTsig().TimeSigned -= uint64(c.age.Seconds())
			}
			reply, _, err := (&dns.Client{Net: "tcp", TsigProvider: signing, Timeout: time.Minute}).Exchange(m, addr)
			stop()
			got, served := dns.RcodeToString[reply.Rcode], c.reply == "NOERROR"
			if t := reply.IsTsig(); t != nil && t.Error != 0 {
				got, err = got+" "+dns.RcodeToString[int(t.Error)], nil // The library verifies no reply that is NOTAUTH.
			}
			if err != nil || got != c.reply || (len(reply.Answer) > 0) != served || strings.Contains(logged.String(), "is refused") == served {
				t.Errorf("%+v: got %v, %v, and the log says:\n%s", c, reply, err, &logged)
			}
		}
	})
}

func TestKeyFilesWithSlips(t *testing.T) {
	for text, want := range map[string]string{
		"# nothing\n":              "no key",
		"ark:" + secret:            "line 1: a TSIG key is written",
		"\nhmac-md5:ark:" + secret: "line 2: the algorithm",
		"hmac-sha256:ark:AAAA":     "at least 16 bytes",
		"hmac-sha256:ark:" + secret + "\nhmac-sha256:ARK.:" + secret: "line 2: each key needs a name",
	} {
		if _, err := ParseKeys(text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), secret) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

// local returns the configuration of a primary that serves the test itself.
func local(t *testing.T, cluster *inproc.Cluster, addr string) Config {
	return Config{
		Verifier: cert.NewVerifier(cluster.Genesis), Dir: t.TempDir(), Addr: addr, Interval: 50 * time.Millisecond,
		Keys: must(ParseKeys("hmac-sha256:ark:" + secret)), Networks: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/24")},
		Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
}

// ask signs a request, and returns the first message of the reply.
func ask(addr string, m *dns.Msg) *dns.Msg {
	reply, _, err := (&dns.Client{Net: "tcp", TsigSecret: secrets, Timeout: time.Minute}).Exchange(m.SetTsig("ark.", dns.HmacSHA256, 300, 0), addr)
	return must(reply, err)
}

func TestUnusedEDNSOptionsAreIgnored(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		run(t, local(t, inproc.Start(t, inproc.Options{}), addr))
		dnstest.ExpectEDNSIsRead(t, addr, zone.Apex, dns.TypeSOA, "ark.", secret)
	})
}

// Two of the four operators still show their checkpoints, as liars could for ever.
func TestAPrimaryThatIsCutOffLetsItsSecondariesExpire(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		cluster := inproc.Start(t, inproc.Options{})
		cfg := local(t, cluster, addr)
		cfg.Grace, cfg.Expire, cfg.Secondaries = 4*time.Second, 4*time.Second, []netip.AddrPort{netip.MustParseAddrPort("127.0.0.4:53")}
		run(t, cfg)
		dnstest.Knot(t, "127.0.0.4", dnstest.Recipe(t, "Knot as a secondary", "192.0.2.10", "127.0.0.5", "192.0.2.20", "127.0.0.6", "SECRET", secret))
		dnstest.AwaitZone(t, "127.0.0.4:53", zone.Apex)
		cluster.Stop(0, 1)
		dnstest.Eventually(t, "the secondary's copy has expired", func() bool {
			reply, err := dns.Exchange(new(dns.Msg).SetQuestion(zone.Apex, dns.TypeSOA), "127.0.0.4:53")
			return err == nil && reply.Rcode == dns.RcodeServerFailure
		})
		dnstest.Eventually(t, "the primary refuses", func() bool {
			return ask(addr, new(dns.Msg).SetQuestion(zone.Apex, dns.TypeSOA)).Rcode == dns.RcodeServerFailure
		})
		for _, m := range []*dns.Msg{new(dns.Msg).SetAxfr(zone.Apex), new(dns.Msg).SetIxfr(zone.Apex, firstSerial+rosterLeap, ".", ".")} {
			if reply := ask(addr, m); reply.Rcode != dns.RcodeServerFailure {
				t.Errorf("the primary still answers:\n%v", reply)
			}
		}
		cluster.Restart(0, 1)
		dnstest.AwaitZone(t, "127.0.0.4:53", zone.Apex)
	})
}

func TestANameServerInsideArkNeedsAnOwnerAndAnAddress(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		cluster, owner := inproc.Start(t, inproc.Options{Shards: 2}), record.GenerateKey()
		c, cfg := cluster.Client(), local(t, cluster, addr)
		cfg.Top = must(zone.NewTop([]string{"a.nic.ark"}, ""))
		fails := func(want string) {
			t.Helper()
			dnstest.Eventually(t, "the primary and the export say: "+want, func() bool {
				exported := export.File(t.Context(), io.Discard, cfg.Verifier, cfg.Top, "", nil)
				return strings.Contains(fmt.Sprint(exported), want) && strings.Contains(New(cfg).Run(t.Context()).Error(), want)
			})
		}
		fails("has no owner")
		nic := must(c.Claim(t.Context(), "nic", record.Sole(owner.Public()), []byte("b A 192.0.2.1"), owner)).Certified.Record
		fails("has no A or AAAA record")
		nic = must(c.Set(t.Context(), nic, []byte("a A 192.0.2.1"), owner)).Certified.Record
		dnstest.Eventually(t, "the zone can be exported", func() bool { return export.File(t.Context(), io.Discard, cfg.Verifier, cfg.Top, "", nil) == nil })
		cfg.Secondaries = realAddresses()
		run(t, cfg)
		startSecondaries(t)
		awaitSecondaries(t, cfg.Top, nic)
		// Its owner cannot stop the zone by taking the address away.
		awaitSecondaries(t, cfg.Top, must(c.Set(t.Context(), nic, []byte("@ TXT gone"), owner)).Certified.Record)
	})
}

// The listener stands for a secondary in a range, and knows only the second key.
func TestASecondaryInARangeIsNotifiedUnderItsOwnKey(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		cluster, owner := inproc.Start(t, inproc.Options{}), record.GenerateKey()
		cfg := local(t, cluster, addr)
		cfg.Keys = must(ParseKeys("hmac-sha256:old:" + secret + "\nhmac-sha256:ark:" + secret))
		secondary := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 53}))
		defer secondary.Close()
		run(t, cfg)
		ask(addr, new(dns.Msg).SetAxfr(zone.Apex))
		must(cluster.Client().Claim(t.Context(), "example", record.Sole(owner.Public()), nil, owner))
		secondary.SetDeadline(time.Now().Add(time.Minute))
		if m, err := (&dns.Conn{Conn: secondary, TsigSecret: secrets}).ReadMsg(); err != nil || m.Opcode != dns.OpcodeNotify || m.IsTsig() == nil {
			t.Errorf("got %v, %v", m, err)
		}
	})
}

// The primary has just started, so it does not know which of its keys the secondaries have.
func TestSecondariesThatHaveOnlyTheSecondKeyAreNotified(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		cluster, owner := inproc.Start(t, inproc.Options{}), record.GenerateKey()
		cfg := local(t, cluster, addr)
		cfg.Secondaries = realAddresses()
		_, stop := run(t, cfg)
		startSecondaries(t)
		awaitSecondaries(t, cfg.Top)
		stop()
		cfg.Keys = must(ParseKeys("hmac-sha256:next:" + strings.ToUpper(secret) + "\nhmac-sha256:ark:" + secret))
		run(t, cfg)
		awaitSecondaries(t, cfg.Top, must(cluster.Client().Claim(t.Context(), "example", record.Sole(owner.Public()), []byte("@ TXT hi"), owner)).Certified.Record)
	})
}

func TestNotifyCarriesTheSerial(t *testing.T) {
	listener := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	p := New(Config{Top: must(zone.NewTop([]string{"a.example.org"}, ""))})
	p.state.Store(&state{editions: []edition{{serial: 6}, {serial: 7}}})
	changed := make(chan struct{}, 1)
	changed <- struct{}{}
	go p.keepNotified(t.Context(), &secondary{addr: listener.LocalAddr().(*net.UDPAddr).AddrPort(), changed: changed})
	m := must((&dns.Conn{Conn: listener}).ReadMsg())
	if len(m.Answer) != 1 || m.Answer[0].(*dns.SOA).Serial != 7 {
		t.Errorf("got %v", m)
	}
}
