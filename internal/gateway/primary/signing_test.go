package primary

import (
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// A write gives a name some data.
type write struct{ name, data string }

// expectSecondariesOutlast makes the writes round by round. After each round, a bystander's change must reach BIND, NSD and Knot, and
// a BIND and a Knot that sign the zone. That BIND must also follow after a restart, and be able to load what it has signed.
func expectSecondariesOutlast(t *testing.T, rounds ...[]write) {
	const signingBIND, signingKnot = "127.0.0.7", "127.0.0.8"
	cluster, key, saved := inproc.Start(t, inproc.Options{}), record.GenerateKey(), new(sync.Map)
	c, cfg := cluster.Client(), local(t, cluster, addr)
	// The data is signed as it is. The client's own calls would refuse a mangled address, or a reference to a name that has no owner yet.
	// So no name server has a pin, and one in another name is served only if that name was claimed in format 1.
	save := func(name, data string) {
		last, _ := saved.Load(name)
		prev, _ := last.(*record.Record)
		format := record.Format2
		if prev == nil {
			format = record.Format1
		}
		next := record.After(name+record.Suffix, prev, format)
		next.Owner, next.Data = record.Sole(key.Public()), []byte(data)
		saved.Store(name, must(c.SaveAfter(t.Context(), prev, must(next.Sign(c.Verifier().ID(), prev, key)))).Certified.Record)
	}
	cfg.Secondaries = append(realAddresses(), netip.MustParseAddrPort(signingBIND+":53"), netip.MustParseAddrPort(signingKnot+":53"))
	expectFollowed := func(step string) {
		save("bystander", "@ TXT "+step)
		for i, secondary := range cfg.Secondaries {
			// If a transfer comes while BIND signs the one before, it may leave that until the next, whatever the records are.
			oneMore := time.After(5 * time.Second)
			dnstest.Eventually(t, fmt.Sprint(secondary, " follows after ", step), func() bool {
				select {
				case <-oneMore:
					if secondary.Addr().String() == signingBIND {
						save("bystander", "@ TXT "+step+"-again")
					}
				default:
				}
				reply, err := dns.Exchange(new(dns.Msg).SetQuestion("bystander.ark.", dns.TypeTXT).SetEdns0(1232, true), secondary.String())
				signs := i >= len(realSecondaries)
				return err == nil && strings.Contains(fmt.Sprint(reply.Answer), step) && strings.Contains(fmt.Sprint(reply.Answer), "RRSIG") == signs
			})
		}
	}
	run(t, cfg)
	startSecondaries(t)
	recipe := func(program string, more ...string) string {
		return dnstest.Recipe(t, program+" as a secondary", append(more, "192.0.2.10", "127.0.0.5", "192.0.2.20", "127.0.0.6", "SECRET", secret)...)
	}
	startBIND := dnstest.PrepareBIND(t, signingBIND, recipe("BIND", "type secondary;", "type secondary; dnssec-policy default; inline-signing yes;"))
	stopBIND := startBIND()
	dnstest.Knot(t, signingKnot, recipe("Knot")+"    dnssec-signing: on\n")
	expectFollowed("the-start")
	for i, writes := range rounds {
		var writers sync.WaitGroup
		for _, w := range writes {
			writers.Go(func() { save(w.name, w.data) })
		}
		writers.Wait()
		expectFollowed(fmt.Sprint("write-", i+1))
		expectBINDLoads(t, must(dnstest.Transfer(signingBIND+":53", new(dns.Msg).SetAxfr(zone.Apex), nil)))
		stopBIND()
		stopBIND = startBIND()
		expectFollowed(fmt.Sprint("restart-", i+1))
	}
}

// expectBINDLoads starts a BIND from a file of a transfer's records. A signer writes such a file only after a quarter of an hour. If it is
// restarted sooner it replays its journal, and then takes more types at a host than it would from the file.
func expectBINDLoads(t *testing.T, transfer []dns.RR) {
	const host = "127.0.0.9"
	var text strings.Builder
	for _, rr := range transfer[:len(transfer)-1] {
		fmt.Fprintln(&text, rrtext.Line(rr))
	}
	stop := dnstest.PrepareBIND(t, host, fmt.Sprintf(`zone "ark" { type primary; file %q; };`, dnstest.File(t, "ark.zone", text.String())))()
	defer stop()
	dnstest.AwaitZone(t, host+":53", zone.Apex)
}

func TestManyTypesAtAHostStopNoSecondary(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		types := func(first int) (text string) {
			for i := range 51 {
				text += fmt.Sprintf("@ TYPE%d \\# 1 00\n", 65280+first+i)
			}
			return text
		}
		expectSecondariesOutlast(t, []write{{"plan", types(0)}}, []write{{"example", "$INCLUDE plan.ark 1\n" + types(60)}}, []write{{"example", types(120)}})
	})
}

func TestADNAMEInPlaceOfAHostStopsNoSecondary(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		expectSecondariesOutlast(t, []write{{"example", "www A 192.0.2.1"}}, []write{{"example", "@ DNAME example.net."}})
	})
}
