package primary

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const secondAddr = "127.0.0.6:5301"

var realSecondaries = []struct {
	name, host string
	start      dnstest.Program
}{{"BIND", "127.0.0.2", dnstest.BIND}, {"NSD", "127.0.0.3", dnstest.NSD}, {"Knot", "127.0.0.4", dnstest.Knot}}

func realAddresses() (addrs []netip.AddrPort) {
	for _, s := range realSecondaries {
		addrs = append(addrs, netip.MustParseAddrPort(s.host+":53"))
	}
	return addrs
}

func startSecondaries(t *testing.T) {
	for _, s := range realSecondaries {
		s.start(t, s.host, dnstest.Recipe(t, s.name+" as a secondary", "192.0.2.10", "127.0.0.5", "192.0.2.20", "127.0.0.6", "SECRET", secret))
	}
}

// awaitSecondaries waits until each has a zone of exactly these names.
func awaitSecondaries(t *testing.T, top zone.Top, names ...*record.Record) {
	t.Helper()
	want := top.Records(0, zone.DefaultTTL)
	for _, r := range names {
		want = append(want, must(zone.Parse(r.Name, r.Data))...)
	}
	for _, s := range realSecondaries {
		dnstest.Eventually(t, fmt.Sprint(s.name, " has ", len(names), " names"), func() bool {
			got, err := dnstest.Transfer(s.host+":53", new(dns.Msg).SetAxfr(zone.Apex), nil)
			return err == nil && slices.Equal(lines(got), lines(want))
		})
	}
}

// A registrant claims names, and remembers them.
type registrant struct {
	*testing.T
	cluster *inproc.Cluster
	names   []*record.Record
}

func (r *registrant) claim(count int) {
	c, owner := r.cluster.Client(), record.GenerateKey()
	for range count {
		saved := must(c.Claim(r.Context(), fmt.Sprint("n", len(r.names)), record.Sole(owner.Public()), []byte("@ A 192.0.2.1"), owner))
		r.names = append(r.names, saved.Certified.Record)
	}
}

// awaitPrimary waits until a primary has every name, and returns its SOA record.
func (r *registrant) awaitPrimary(addr string) (soa *dns.SOA) {
	dnstest.Eventually(r.T, addr+" has every name", func() bool {
		records := ask(addr, new(dns.Msg).SetAxfr(zone.Apex)).Answer
		if len(records) > 0 {
			soa = records[0].(*dns.SOA)
		}
		return len(lines(records)) == 1+len(r.names)
	})
	return soa
}

func TestSerialsRiseThoughEditionsAreQuickAndEveryDiskIsLost(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		r := &registrant{T: t, cluster: inproc.Start(t, inproc.Options{Shards: 2})}
		run(t, local(t, r.cluster, secondAddr))
		last := r.awaitPrimary(secondAddr)
		for range 4 {
			r.claim(1)
			_, stop := run(t, local(t, r.cluster, addr))
			soa, other := r.awaitPrimary(addr), r.awaitPrimary(secondAddr)
			if soa.Serial <= last.Serial || soa.String() != other.String() {
				t.Fatalf("after %v\na new primary has %v\nand an old one has %v", last, soa, other)
			}
			last = soa
			stop()
		}
	})
}

// Each primary in turn starts on an empty disk, and so has made none of the editions that the secondaries hold. Then both run at once.
func TestASecondaryCanHaveTwoPrimaries(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		for _, shards := range []int{1, 3} {
			t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
				r := &registrant{T: t, cluster: inproc.Start(t, inproc.Options{Shards: shards})}
				start := func(addr string) (*Primary, func()) {
					cfg := local(t, r.cluster, addr)
					cfg.Secondaries = realAddresses()
					return run(t, cfg)
				}
				r.claim(3)
				_, stop := start(secondAddr)
				_, stopFirst := start(addr)
				startSecondaries(t)
				awaitSecondaries(t, zone.Top{}, r.names...)
				stop()
				r.claim(3)
				second, _ := start(secondAddr)
				awaitSecondaries(t, zone.Top{}, r.names...)
				stopFirst()
				r.claim(3)
				awaitSecondaries(t, zone.Top{}, r.names...)
				r.claim(3)
				first, _ := start(addr)
				for range 3 {
					r.claim(2)
					awaitSecondaries(t, zone.Top{}, r.names...)
				}
				if full := first.full.Load() + second.full.Load(); full > 0 || second.incremental.Load() == 0 {
					t.Errorf("there were %d full transfers, and %d incremental ones from the second primary", full, second.incremental.Load())
				}
			})
		}
	})
}

// The secondaries have their zone from a primary whose serial counts the seconds since 1970.
func TestSecondariesFollowFromASerialThatCameFromTheClock(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		const january2030 = 1_893_456_000
		old := &record.Record{Content: record.Content{Name: "old.ark", Data: []byte("@ A 192.0.2.1")}}
		top := zone.Top{}.Records(january2030, zone.DefaultTTL)
		handler := dns.HandlerFunc(func(w dns.ResponseWriter, m *dns.Msg) {
			reply := new(dns.Msg).SetReply(m).SetTsig("ark.", dns.HmacSHA256, 300, 0)
			if reply.Authoritative, reply.Answer = true, top[:1]; m.Question[0].Qtype != dns.TypeSOA {
				reply.Answer = slices.Concat(top, must(zone.Parse(old.Name, old.Data)), top[:1])
			}
			w.WriteMsg(reply)
		})
		servers := []*dns.Server{{Listener: must(net.Listen("tcp", addr))}, {PacketConn: must(net.ListenPacket("udp", addr))}}
		for _, server := range servers {
			server.Handler, server.TsigSecret = handler, secrets
			go server.ActivateAndServe()
		}
		startSecondaries(t)
		awaitSecondaries(t, zone.Top{}, old)
		for _, server := range servers {
			must(0, server.Shutdown())
		}

		r := &registrant{T: t, cluster: inproc.Start(t, inproc.Options{})}
		r.claim(1)
		cfg := local(t, r.cluster, addr)
		cfg.Secondaries = realAddresses()
		run(t, cfg)
		awaitSecondaries(t, cfg.Top, r.names...)
	})
}

// The primary comes back with other name servers, and gives the serial that its secondaries hold to that other zone.
func TestSecondariesGetEveryNameThoughASerialIsUsedTwice(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		r := &registrant{T: t, cluster: inproc.Start(t, inproc.Options{})}
		cfg := local(t, r.cluster, addr)
		cfg.Secondaries = realAddresses()
		r.claim(1)
		_, stop := run(t, cfg)
		startSecondaries(t)
		awaitSecondaries(t, cfg.Top, r.names...)
		stop()
		cfg.Top, cfg.Dir = must(zone.NewTop([]string{"b.example.org"}, "")), t.TempDir()
		run(t, cfg)
		r.claim(1)
		awaitSecondaries(t, cfg.Top, r.names...)
	})
}

func TestAnyPrimaryKnowsAnEditionByItsSOARecord(t *testing.T) {
	p := New(Config{})
	at := func(leap uint32, pages ...uint64) edition {
		e := edition{serial: firstSerial + leap, pages: pages}
		for _, count := range pages {
			e.serial += uint32(count)
		}
		return e
	}
	const many = 5*countRange + 1
	for _, c := range []struct {
		own, held edition
		known     bool
	}{
		{at(0, 9), at(0, 0), true},
		{at(0, many), at(0, many-maxLag+1), true},
		{at(0, many), at(0, many-maxLag), false},
		{at(rosterLeap, 2*rosterLeap), at(0, 2*rosterLeap), false},
		{at(0, 9), edition{serial: firstSerial - 1, pages: []uint64{0}}, false},
		{at(0, many, 4), at(0, many-7, 2), true},
		{at(0, many, 4), at(0, many-1, 5), true}, // Its serial is the primary's own.
		{at(0, many, 4), at(0, many-countRange, 4), false},
		{at(rosterLeap, many, 4), at(0, many, 4), false},
		{at(0, slices.Repeat([]uint64{many}, roster.MaxShards)...), at(0, slices.Repeat([]uint64{many - 2}, roster.MaxShards)...), true},
	} {
		soa := p.soa(c.held).(*dns.SOA)
		if _, fits := dns.IsDomainName(soa.Ns); !fits {
			t.Errorf("%q is no name", soa.Ns)
		}
		soa.Ns = strings.ToUpper(soa.Ns)
		if got, known := heldBy(soa, []edition{c.own}); known != c.known || known && !got.equal(c.held) {
			t.Errorf("a primary at %v takes %v for %v (%t)", c.own, c.held, got, known)
		}
	}
}

func TestASecondaryThatIsAheadInOneShardIsNotTakenBack(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		r := &registrant{T: t, cluster: inproc.Start(t, inproc.Options{Shards: 2})}
		p, _ := run(t, local(t, r.cluster, addr))
		for deadline := time.Now().Add(time.Minute); newest(p).pages[0] < 2 && time.Now().Before(deadline); {
			r.claim(1)
			r.awaitPrimary(addr)
		}
		own := newest(p)
		for _, held := range []edition{{serial: own.serial - 1, pages: []uint64{own.pages[0] - 2, own.pages[1] + 1}}, {serial: own.serial + 1, pages: []uint64{own.pages[0] + 1, own.pages[1]}}} {
			m := new(dns.Msg).SetQuestion(zone.Apex, dns.TypeIXFR)
			m.Ns = []dns.RR{p.soa(held)}
			if got := ask(addr, m).Answer; len(got) != 1 || got[0].(*dns.SOA).Serial > held.serial {
				t.Errorf("a secondary at %v gets %v from a primary at %v", held, got, own)
			}
		}
	})
}

func (e edition) equal(other edition) bool {
	return e.serial == other.serial && slices.Equal(e.pages, other.pages)
}
