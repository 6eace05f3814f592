package dns

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/dane"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// A world is a registry in memory, which holds each name's versions. a.ark includes plan.ark, and the others are strangers'.
type world map[string][]*record.Record

func (w world) newest(name string) *record.Record {
	if versions := w[name]; len(versions) > 0 {
		return versions[len(versions)-1]
	}
	return nil
}

func (w world) Lookup(_ context.Context, name string) (*client.Result, error) {
	return &client.Result{Name: name, Record: w.newest(name), Fresh: true}, nil
}

func (w world) LookupAsync(name string, _ time.Time, done func(*client.Result, error)) {
	go done(w.Lookup(context.Background(), name))
}

func (w world) Versions(_ context.Context, name string, version uint64, _ record.Digest) ([]*record.Record, error) {
	return w[name][version-1 : version], nil
}

var anyOwner = record.Sole(record.GenerateKey().Public())

// write adds a version, and reports whether its references could be pinned. No data releases the name.
func (w world) write(name, data string) bool {
	prev := w.newest(name)
	next := record.After(name, prev, record.Format2)
	if next.Owner, next.Data = anyOwner, []byte(data); data == "" {
		next.Give(record.Owner{})
	}
	if zonetext.Pin(&next, prev, func(target string) (*record.Record, error) { return w.newest(target), nil }) != nil {
		return false
	}
	w[name] = append(w[name], must(next.With(nil)))
	return true
}

const ownersKey, managersKey, strangersKey = "aa", "bb", "cc"

var (
	someHosts = []string{"@", "x", "y", "x.x", "y.x", "*", "*.x"}
	portHosts = []string{"_443._tcp", "_443._tcp.x", "_8443._tcp.x", "_443._tcp.y", "_8443._tcp.y", "*", "*.x", "*.y", "*._tcp.x"}
	oddHosts  = []string{"_tcp.x", "z._tcp.x", "z._tcp", "z._8443._tcp.x", "z.*"}
)

// draw returns the text of the owner, or of a manager who tries every way to a key.
func draw(random *rand.Rand, key string) (text string) {
	pick := func(lists ...[]string) string { all := slices.Concat(lists...); return all[random.IntN(len(all))] }
	hosts := someHosts
	if key == managersKey {
		hosts = slices.Concat(someHosts, someHosts, portHosts, oddHosts)
	}
	for range 1 + random.IntN(6) {
		switch random.IntN(7) {
		case 0, 1:
			text += pick(someHosts) + " A 192.0.2.1\n"
		case 2:
			text += pick(hosts) + " CNAME " + pick([]string{"@", "x", "y", "one.ark.", "example."}) + "\n"
		case 3, 4:
			text += pick(portHosts) + " TLSA 3 0 0 " + key + "\n"
		case 5:
			text += strings.Replace(pick(hosts[1:]), "*", "w", 1) + " NS " + pick([]string{"ns.one.ark.", "ns.two.ark.", "y.x"}) + "\n"
		case 6:
			text += pick(hosts[1:]) + " " + pick([]string{"TXT t", "DS 1 13 2 " + strings.Repeat("ab", 32), "DNAME one.ark."}) + "\n"
		}
	}
	return text
}

// settled returns the hosts whose keys the owner has settled: each has an address, or is an alias with a pin. A DNAME
// of the owner's over a host's ports is an alias in the place of its pins, and so leaves those to its target on purpose.
func settled(own zone.Records) (hosts []string) {
	for _, host := range []string{"a.ark.", "x.a.ark.", "y.a.ark.", "x.x.a.ark."} {
		isPinned := len(own.Set("_443._tcp."+host, dns.TypeTLSA))+len(own.Set("_8443._tcp."+host, dns.TypeTLSA)) > 0
		if own.Cut(host) == "" && own.Redirect("_tcp."+host) == nil && (len(own.Addresses(host)) > 0 || isPinned && len(own.Set(host, dns.TypeCNAME)) > 0) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func TestAllGatewaysAgreeAndNobodyElseGainsAKeyForAnOwnersHost(t *testing.T) {
	const strangers = "@ A 192.0.2.66\n* A 192.0.2.66\n@ TLSA 3 0 0 " + strangersKey + "\n* TLSA 3 0 0 " + strangersKey
	w, judged := world{}, 0
	s := must(newServer(Config{Client: w, Key: newKey(t), MaxTTL: DefaultMaxTTL}))
	go s.runWorker(t.Context())
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 79))
		clear(w)
		w.write("one.ark", strangers)
		w.write("two.ark", strangers)
		w.write("plan.ark", draw(random, managersKey))
		w.write("a.ark", "$INCLUDE plan.ark 1\n"+draw(random, ownersKey))
		own, _ := zone.Parse("a.ark", w.newest("a.ark").Data)
		reader, story := zone.NewReader(w), fmt.Sprintf("seed %d", seed)
		for range 4 {
			served := must(reader.Serve(t.Context(), w.newest("a.ark")))
			story += fmt.Sprintf("\nthe name has\n%sthe manager\n%sand %q have lapsed", w.newest("a.ark").Data, served.Inclusion.Data(), served.Lapsed)
			if err := disagreement(t.Context(), s, w, served); err != nil {
				t.Fatalf("%s\n%v", story, err)
			}
			for _, host := range settled(own) {
				judged++
				if err := foreignKey(t.Context(), reader, served, host); err != nil {
					t.Fatalf("%s\n%v", story, err)
				}
			}
			switch name := []string{"one.ark", "two.ark"}[random.IntN(2)]; random.IntN(4) {
			case 0:
				w.write("plan.ark", draw(random, managersKey))
			case 1: // a transfer
				if data, err := compose.Absorbed(w.newest("a.ark").Data, served); err == nil && len(data) > 0 {
					w.write("a.ark", string(data))
				}
			default:
				w.write(name, "")
				w.write(name, strangers)
			}
		}
	}
	if judged < 1000 {
		t.Errorf("only %d hosts were judged", judged)
	}
}

// disagreement compares the export, and the DNS gateway's first step for many hosts, with what a Reader has found.
func disagreement(ctx context.Context, s *server, w world, served *zone.Served) error {
	rs := served.Records
	exported, _ := zone.Exported("a.ark", w.newest("a.ark").Data, served.Inclusion.Data(), served.Lapsed...)
	if portable := slices.Clone(rs).Exportable(); len(portable) == len(rs) && !slices.EqualFunc(rs, exported, zone.SameRecord) {
		return fmt.Errorf("the export has %v, and not %v", exported, rs)
	}
	for _, label := range slices.Concat(someHosts, portHosts[:5], []string{"w", "z", "z.x", "z.w.x"}) {
		host, qtype := strings.TrimPrefix(label+".a.ark.", "@."), dns.TypeA
		if label[0] == '_' {
			qtype = dns.TypeTLSA
		}
		reply := new(dns.Msg)
		must(0, reply.Unpack(must(s.exchange(ctx, must(request(host, qtype).Pack()), local))))
		got, want := zone.Records(reply.Answer), served.Ask(host, qtype)
		source, _ := rs.Source(host, "a.ark.")
		agrees := len(got.Set(host, qtype)) == len(want.Set) && (reply.Rcode == dns.RcodeNameError) == (source == "")
		if servers := rs.Set(want.Party.Cut, dns.TypeNS); want.Unread {
			var glue []dns.RR
			for _, ns := range servers {
				glue = append(glue, rs.Addresses(ns.(*dns.NS).Ns)...)
			}
			gotGlue := slices.DeleteFunc(reply.Extra, func(rr dns.RR) bool { return rr.Header().Rrtype == dns.TypeOPT })
			agrees = slices.EqualFunc(reply.Ns, servers, zone.SameRecord) && slices.EqualFunc(gotGlue, glue, zone.SameRecord)
		} else if alias := got.Set(host, dns.TypeCNAME); want.Target != "" {
			agrees = len(alias) > 0 && alias[0].(*dns.CNAME).Target == want.Target
		}
		if !agrees {
			return fmt.Errorf("for %s the gateway says %s, and a reader %+v", host, summary(reply), want)
		}
	}
	return nil
}

// foreignKey fails if a visitor of a host would accept any key but the owner's, or if the proxy and a writer differ on that.
func foreignKey(ctx context.Context, reader *zone.Reader, served *zone.Served, host string) error {
	for _, port := range []uint16{443, 8443, 25} {
		keys, _ := reader.Keys(ctx, served, host, port)
		if keys.Party.Cut != "" || slices.ContainsFunc(keys.Pins, func(pin *dns.TLSA) bool { return pin.Certificate != ownersKey }) {
			return fmt.Errorf("port %d of %s has the keys %v of %v", port, host, keys.Pins, keys.Party)
		}
		if len(served.Records.Addresses(host)) == 0 || len(keys.Pins) == 0 {
			continue // The proxy might ask servers that this test does not have.
		}
		finder := dane.Finder{Serve: func(context.Context, string) (*zone.Served, error) { return served, nil }}
		if site, err := finder.Find(ctx, strings.TrimSuffix(host, "."), port); err != nil || !slices.Equal(site.Pins, keys.Pins) {
			return fmt.Errorf("for port %d of %s the proxy finds %v, %v", port, host, site, err)
		}
	}
	return nil
}
