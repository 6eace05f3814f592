package primary

import (
	"context"
	"errors"
	"fmt"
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
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

const (
	addr   = "127.0.0.5:5301"
	secret = "c2VjcmV0IG9mIHRoaXMgdGVzdCwgYW5kIG5vIG90aGVy"
)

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
			Top: must(zone.NewTop([]string{"a.example.org"}, "host.master@example.org")), Key: must(ParseKey("hmac-sha256:ark:" + secret)),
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
		ixfr := func(from serial) []dns.RR {
			m := new(dns.Msg).SetIxfr(zone.Apex, uint32(from), ".", ".")
			cfg.Key.sign(m)
			return must(dnstest.Transfer(addr, m, cfg.Key.secrets()))
		}

		write(100)
		p, stop := run(t, cfg)
		for name, program := range map[string]dnstest.Program{"BIND": dnstest.BIND, "NSD": dnstest.NSD, "Knot": dnstest.Knot} {
			program(t, secondaries[name], dnstest.Recipe(t, name+" as a secondary", "192.0.2.10", "127.0.0.5", "SECRET", secret))
		}
		agree("at first")
		full := p.full.Load()
		cluster.Stop(3)
		write(200)
		agree("with an operator down")

		before := p.published()[len(p.published())-1].serial
		write(1)
		agree("after one write")
		if got := ixfr(before); len(lines(got)) > 6 || got[1].(*dns.SOA).Serial != uint32(before) {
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
		cluster, key := inproc.Start(t, inproc.Options{}), must(ParseKey("hmac-sha256:ark:"+secret))
		forged := must(ParseKey("hmac-sha256:ark:" + strings.ToUpper(secret)))
		for _, c := range []struct {
			secondary      string
			wanted, signed *Key
			served         bool
		}{
			{"127.0.0.1:53", key, key, true},
			{"127.0.0.1:53", nil, nil, true},
			{"127.0.0.1:53", key, nil, false},
			{"127.0.0.1:53", key, forged, false},
			{"127.0.0.2:53", key, key, false},
			{"127.0.0.2:53", nil, nil, false},
		} {
			_, stop := run(t, Config{
				Verifier: cert.NewVerifier(cluster.Genesis), Dir: t.TempDir(), Addr: addr,
				Key: c.wanted, Secondaries: []netip.AddrPort{netip.MustParseAddrPort(c.secondary)},
			})
			m := new(dns.Msg).SetAxfr(zone.Apex)
			c.signed.sign(m)
			reply, _, err := (&dns.Client{Net: "tcp", TsigSecret: c.signed.secrets(), Timeout: time.Minute}).Exchange(m, addr)
			if err != nil || (len(reply.Answer) > 0) != c.served || (reply.Rcode == dns.RcodeRefused) == c.served {
				t.Errorf("%+v: got %v, %v", c, reply, err)
			}
			stop()
		}
	})
}

func TestNotifyCarriesTheSerial(t *testing.T) {
	secondary := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer secondary.Close()
	p := New(Config{Top: must(zone.NewTop([]string{"a.example.org"}, ""))})
	p.editions.Store(&[]edition{{serial: 6}, {serial: 7}})
	changed := make(chan struct{}, 1)
	changed <- struct{}{}
	go p.keepNotified(t.Context(), secondary.LocalAddr().(*net.UDPAddr).AddrPort(), changed)
	m := must((&dns.Conn{Conn: secondary}).ReadMsg())
	if len(m.Answer) != 1 || m.Answer[0].(*dns.SOA).Serial != 7 {
		t.Errorf("got %v", m)
	}
}
