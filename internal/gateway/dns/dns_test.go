package dns

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const patience = 20 * time.Second

const sha256Hex = "2BB183AF5F22588179A53B0A98631FAD1A292118D1F0E4B1C0F5A9E3B7D6C5A4"

// zones is the data of each name in the tests. Besides these, released.ark has been released.
var zones = map[string]string{
	"example.ark": `; free text
@          86400 A 192.0.2.1
           AAAA 2001:db8::1
           MX 10 Mail
           TXT "v=spf1 -all" "a;b"
           CAA 0 issue "ca.example"
mail    30 A 192.0.2.3
mail       A 192.0.2.2
www        CNAME @
_sip._tcp  SRV 1 2 5060 mail
_443._tcp  TLSA 3 1 1 ( ` + sha256Hex + ` )
*.wild     A 192.0.2.4
x.y.wild   TXT "exact"
*.alias    CNAME www
away       CNAME other.ark.
outside    CNAME example.org.
dangling   CNAME absent.ark.
shaky      CNAME unproven.ark.
loop       CNAME loop
sub        NS ns.sub
ns.sub     A 192.0.2.53
old        DNAME example.ark.
hidden.old A 192.0.2.66
long       DNAME ` + strings.Repeat("x.", 124) + `ark.
rare       NAPTR 10 20 "U" "E2U+sip" "!^.*$!sip:a@example.org!" .
           RP Mail.Example.ark. Rare
           LOC 52 22 23.000 N 4 53 32.000 E -2m
           SVCB 1 . mandatory=alpn alpn=h2 dohpath=/q{?dns}
           TYPE4000 \# 2 BEEF
big        TXT ` + strings.Repeat("x", 2000),
	"other.ark":     "@ A 192.0.2.9",
	"empty.ark":     "",
	"delegated.ark": "@ NS ns\n@ NS ns.other.ark.\n@ DS 1 13 2 " + sha256Hex + "\nns A 192.0.2.54\nns AAAA 2001:db8::54\nwww A 192.0.2.66",
	"hostile.ark":   "$INCLUDE /etc/hosts\n$GENERATE 1-65535 h$ A 192.0.2.66\nother.ark. A 192.0.2.66\n\x00\xff\"\n@ A 192.0.2.7",
}

// fake is a registry that holds zones, and can misbehave.
type fake struct {
	zone.Archive // nil, since none of its names includes another
	lookups      atomic.Int64
	gate         chan struct{}     // lookups of slow.ark wait for it to close
	more         map[string]string // the data of names besides those in zones
}

func (f *fake) LookupAsync(name string, _ time.Time, done func(*client.Result, error)) {
	f.lookups.Add(1)
	result := &client.Result{Name: name, Fresh: name != "stale.ark"}
	data, ok := f.more[name]
	if !ok {
		data, ok = zones[name]
	}
	switch {
	case ok:
		result.Record = &record.Record{Content: record.Content{Owner: record.Sole(record.PublicKey{9}), Data: []byte(data)}}
	case name == "released.ark":
		result.Record = new(record.Record)
	case name == "unproven.ark":
		done(nil, client.ErrUnavailable)
		return
	case name == "slow.ark":
		go func() { <-f.gate; done(result, nil) }()
		return
	}
	done(result, nil)
}

var local = origin{overUDP, netip.IPv6Loopback()}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newKey(t testing.TB) *Key { return must(LoadKey(filepath.Join(t.TempDir(), "key"))) }

// start runs a gateway until the test ends, and returns its address.
func start(t *testing.T, cfg Config) string {
	ready, stopped := make(chan string), make(chan error)
	cfg.Addr, cfg.Ready = cmp.Or(cfg.Addr, "127.0.0.1:0"), func(addr string) { ready <- addr }
	cfg.MaxTTL = DefaultMaxTTL
	if cfg.Key == nil {
		cfg.Key = newKey(t)
	}
	go func() { stopped <- Serve(t.Context(), cfg) }()
	select {
	case addr := <-ready:
		t.Cleanup(func() { <-stopped })
		return addr
	case err := <-stopped:
		t.Fatal(err)
		return ""
	}
}

func request(name string, qtype uint16) *dns.Msg { return new(dns.Msg).SetQuestion(name, qtype) }

func exchange(t *testing.T, network, addr string, m *dns.Msg) *dns.Msg {
	t.Helper()
	reply, _, err := (&dns.Client{Net: network, Timeout: patience}).Exchange(m, addr)
	if err != nil {
		t.Fatal(err)
	}
	return reply
}

// summary puts a reply on one line: the code, then the three sections, with the SOA cut short.
func summary(m *dns.Msg) string {
	words := []string{dns.RcodeToString[m.Rcode]}
	if m.Authoritative {
		words = append(words, "aa")
	}
	for _, section := range [][]dns.RR{m.Answer, m.Ns, m.Extra} {
		words = append(words, "|")
		for _, rr := range section {
			switch rr := rr.(type) {
			case *dns.SOA:
				words = append(words, "SOA")
			case *dns.OPT:
				for _, option := range rr.Option {
					words = append(words, fmt.Sprint("EDE", option.(*dns.EDNS0_EDE).InfoCode))
				}
			default:
				words = append(words, strings.Fields(strings.Replace(rr.String(), "\tIN\t", " ", 1))...)
			}
		}
	}
	return strings.TrimRight(strings.Join(words, " "), " |")
}

func TestAnswers(t *testing.T) {
	const noData, noName = "NOERROR aa | | SOA", "NXDOMAIN aa | | SOA"
	const referral = "NOERROR | | delegated.ark. 60 NS ns.delegated.ark. delegated.ark. 60 NS ns.other.ark. | ns.delegated.ark. 60 A 192.0.2.54 ns.delegated.ark. 60 AAAA 2001:db8::54"
	addr := start(t, Config{Client: new(fake)})
	for question, want := range map[string]string{
		"ExAmPlE.ARK. A":            "NOERROR aa | example.ark. 60 A 192.0.2.1",
		"example.ark. ANY":          "NOERROR aa | example.ark. 60 A 192.0.2.1",
		"example.ark. MX":           "NOERROR aa | example.ark. 60 MX 10 mail.example.ark.",
		"mail.example.ark. A":       "NOERROR aa | mail.example.ark. 30 A 192.0.2.3 mail.example.ark. 30 A 192.0.2.2",
		"example.ark. SRV":          noData,
		"_tcp.example.ark. A":       noData,
		"empty.ark. A":              noData,
		"www.empty.ark. A":          noName,
		"absent.ark. A":             noName,
		"a.b.absent.ark. A":         noName,
		"released.ark. A":           noName,
		"_never.ark. A":             noName,
		`\@roster.ark. TXT`:         noName,
		`www\.example.ark. A`:       noName,
		"a.b.wild.example.ark. A":   "NOERROR aa | a.b.wild.example.ark. 60 A 192.0.2.4",
		"a.wild.example.ark. TXT":   noData,
		"y.wild.example.ark. A":     noData,
		"z.y.wild.example.ark. A":   noName,
		"www.example.ark. CNAME":    "NOERROR aa | www.example.ark. 60 CNAME example.ark.",
		"a.alias.example.ark. A":    "NOERROR aa | a.alias.example.ark. 60 CNAME www.example.ark. www.example.ark. 60 CNAME example.ark. example.ark. 60 A 192.0.2.1",
		"away.example.ark. A":       "NOERROR aa | away.example.ark. 60 CNAME other.ark. other.ark. 60 A 192.0.2.9",
		"outside.example.ark. A":    "NOERROR aa | outside.example.ark. 60 CNAME example.org.",
		"dangling.example.ark. A":   "NXDOMAIN aa | dangling.example.ark. 60 CNAME absent.ark. | SOA",
		"loop.example.ark. A":       "NOERROR aa | loop.example.ark. 60 CNAME loop.example.ark.",
		"old.example.ark. A":        noData,
		"hidden.old.example.ark. A": "NXDOMAIN aa | old.example.ark. 60 DNAME example.ark. hidden.old.example.ark. 60 CNAME hidden.example.ark. | SOA",
		"ab.long.example.ark. A":    "YXDOMAIN aa | long.example.ark. 60 DNAME " + strings.Repeat("x.", 124) + "ark.",
		// One DNAME applies twice. Unbound 1.17 fails on that from any server, Knot too, so it is not among the proofs.
		"old.old.old.example.ark. A": "NOERROR aa | old.example.ark. 60 DNAME example.ark. old.old.old.example.ark. 60 CNAME old.old.example.ark. old.old.example.ark. 60 CNAME old.example.ark. | SOA",
		"delegated.ark. NS":          referral,
		"www.delegated.ark. A":       referral,
		"ns.delegated.ark. DS":       referral,
		"delegated.ark. DS":          "NOERROR aa | delegated.ark. 60 DS 1 13 2 " + sha256Hex,
		"a.sub.example.ark. A":       "NOERROR | | sub.example.ark. 60 NS ns.sub.example.ark. | ns.sub.example.ark. 60 A 192.0.2.53",
		"sub.example.ark. DS":        noData,
		"hostile.ark. A":             "NOERROR aa | hostile.ark. 60 A 192.0.2.7",
		"h1.hostile.ark. A":          noName,
		"unproven.ark. A":            "SERVFAIL | | | EDE22",
		"stale.ark. A":               "SERVFAIL | | | EDE22",
		"shaky.example.ark. A":       "SERVFAIL | | | EDE22",
		"ark. SOA":                   "NOERROR aa | SOA",
		"ark. AXFR":                  "REFUSED | | | EDE21",
		"example.org. A":             "REFUSED | | | EDE20",
		`example\.ark. A`:            "REFUSED | | | EDE20",
		". NS":                       "REFUSED | | | EDE20",
	} {
		name, qtype, _ := strings.Cut(question, " ")
		for _, network := range []string{"udp", "tcp"} {
			reply := exchange(t, network, addr, request(name, dns.StringToType[qtype]).SetEdns0(1232, false))
			if got := summary(reply); got != want || reply.Question[0].Name != name {
				t.Errorf("%s over %s:\n got %s\nwant %s", question, network, got, want)
			}
		}
	}
}

func TestTruncation(t *testing.T) {
	addr := start(t, Config{Client: new(fake)})
	for _, m := range []*dns.Msg{request("big.example.ark.", dns.TypeTXT), request("big.example.ark.", dns.TypeTXT).SetEdns0(4096, true), request("absent.ark.", dns.TypeA).SetEdns0(512, true)} {
		udp, tcp := exchange(t, "udp", addr, m), exchange(t, "tcp", addr, m)
		if !udp.Truncated || tcp.Truncated || len(tcp.Answer)+len(tcp.Ns) == 0 || (udp.IsEdns0() == nil) != (m.IsEdns0() == nil) {
			t.Errorf("UDP:\n%v\nTCP:\n%v", udp, tcp)
		}
	}
}

func TestCachingIsOptInAndBounded(t *testing.T) {
	for _, c := range []struct {
		cacheFor time.Duration
		names    string
		lookups  int64
	}{
		{0, "other other absent absent", 4},
		{time.Nanosecond, "other other", 2},
		{time.Hour, "other other absent absent", 2},
		{time.Hour, "unproven unproven stale stale", 4},
		{time.Hour, "other a b c d other", 6},
	} {
		registry := new(fake)
		addr := start(t, Config{Client: registry, CacheFor: c.cacheFor, CacheNames: 4})
		for name := range strings.FieldsSeq(c.names) {
			exchange(t, "udp", addr, request(name+".ark.", dns.TypeA))
		}
		if got := registry.lookups.Load(); got != c.lookups {
			t.Errorf("caching for %v, %q took %d lookups, want %d", c.cacheFor, c.names, got, c.lookups)
		}
	}
}

// What was proven under a roster may have been proven by keys that were retired already.
func TestAChangeOfRosterEmptiesTheCache(t *testing.T) {
	var newest atomic.Pointer[roster.Roster]
	registry := new(fake)
	addr := start(t, Config{Client: registry, Roster: newest.Load, CacheFor: time.Hour})
	for range 2 {
		newest.Store(new(roster.Roster))
		exchange(t, "udp", addr, request("other.ark.", dns.TypeA))
		exchange(t, "udp", addr, request("other.ark.", dns.TypeA))
	}
	if got := registry.lookups.Load(); got != 2 {
		t.Errorf("two queries under each of two rosters took %d lookups", got)
	}
}

func TestKeyIsKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "key")
	anchors := make([]string, 8)
	var all sync.WaitGroup
	for i := range anchors {
		all.Go(func() { anchors[i] = must(LoadKey(path)).Anchor() })
	}
	all.Wait()
	for _, anchor := range anchors {
		if anchor != must(LoadKey(path)).Anchor() {
			t.Fatal("the anchor changed")
		}
	}
	if mode := must(os.Stat(path)).Mode(); mode != 0o600 {
		t.Errorf("the key's mode is %v", mode)
	}
	newer := strings.ReplaceAll(string(must(os.ReadFile(path))), keyLabel, "NEWER KEY")
	os.WriteFile(path, []byte(newer), 0o600)
	if _, err := LoadKey(path); err == nil || string(must(os.ReadFile(path))) != newer {
		t.Error("a key in an unknown format was used or changed:", err)
	}
	os.WriteFile(path, []byte("damaged"), 0o600)
	if _, err := LoadKey(path); err == nil {
		t.Error("a damaged key was replaced in silence")
	}
}

// malformed maps bad requests to the code that each deserves.
func malformed() map[string]int {
	edit := func(change func(*dns.Msg)) string {
		m := request("other.ark.", dns.TypeA)
		change(m)
		return string(must(m.Pack()))
	}
	good := edit(func(*dns.Msg) {})
	cases := map[string]int{
		good[:headerSize] + "\xc0\x0c\x00\x01\x00\x01": dns.RcodeFormatError, // a name that points at itself
		good[:11] + "\x01" + good[12:]:                 dns.RcodeFormatError, // a record that is not there
		good + strings.Repeat("\x00", maxQuery):        dns.RcodeFormatError,

		edit(func(m *dns.Msg) { m.Question = nil }):                                    dns.RcodeFormatError,
		edit(func(m *dns.Msg) { m.Question = append(m.Question, m.Question...) }):      dns.RcodeFormatError,
		edit(func(m *dns.Msg) { m.SetEdns0(512, false).SetEdns0(512, false) }):         dns.RcodeFormatError,
		edit(func(m *dns.Msg) { m.SetEdns0(512, false).IsEdns0().SetVersion(1) }):      dns.RcodeBadVers,
		edit(func(m *dns.Msg) { withCookie(m.SetEdns0(512, false), []byte("short")) }): dns.RcodeFormatError,
		edit(func(m *dns.Msg) { m.Opcode = dns.OpcodeUpdate }):                         dns.RcodeNotImplemented,
		edit(func(m *dns.Msg) { m.Question[0].Qclass = dns.ClassCHAOS }):               dns.RcodeRefused,
		edit(func(m *dns.Msg) { m.Question[0].Qtype = dns.TypeMAILB }):                 dns.RcodeNotImplemented,
	}
	for _, whole := range []string{good, edit(func(m *dns.Msg) { withCookie(m.SetEdns0(512, false), []byte("8 bytes.")) })} {
		for end := headerSize; end < len(whole); end++ {
			cases[whole[:end]] = dns.RcodeFormatError
		}
	}
	cases[edit(func(m *dns.Msg) { withCookie(m.SetEdns0(512, false), nil) })] = dns.RcodeFormatError
	cases[edit(func(m *dns.Msg) { m.SetEdns0(512, false).IsEdns0().Hdr.Name = "ark." })] = dns.RcodeFormatError
	cases[edit(func(m *dns.Msg) { m.SetIxfr("ark.", 1, "a.", "b.") })] = dns.RcodeRefused
	return cases
}

func TestMalformedRequests(t *testing.T) {
	addr := start(t, Config{Client: new(fake)})
	for _, network := range []string{"udp", "tcp"} {
		conn := must(dns.Dial(network, addr))
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(30 * time.Second))
		if network == "udp" { // these get no reply, or the ones below would be out of step
			conn.Write([]byte("short"))
			conn.WriteMsg(new(dns.Msg).SetReply(request("other.ark.", dns.TypeA)))
		}
		for packet, want := range malformed() {
			conn.Write([]byte(packet))
			if reply, err := conn.ReadMsg(); err != nil || reply.Rcode != want || reply.Id != binary.BigEndian.Uint16([]byte(packet)) {
				t.Fatalf("%s %.40x: want %s, got %v, %v", network, packet, dns.RcodeToString[want], reply, err)
			}
		}
	}
}

func TestSlowPeersAndLookupsHoldUpNobody(t *testing.T) {
	registry := &fake{gate: make(chan struct{})}
	addr := start(t, Config{Client: registry})
	halfSent, deaf, pipelined := must(net.Dial("tcp", addr)), must(dns.Dial("tcp", addr)), must(dns.Dial("tcp", addr))
	defer halfSent.Close()
	defer deaf.Close()
	defer pipelined.Close()
	halfSent.Write([]byte{0, 40, 1})
	for deaf.SetDeadline(time.Now().Add(300 * time.Millisecond)); deaf.WriteMsg(request("big.example.ark.", dns.TypeTXT)) == nil; {
	}
	pipelined.WriteMsg(request("slow.ark.", dns.TypeA))
	pipelined.WriteMsg(request("other.ark.", dns.TypeA))
	pipelined.Conn.(*net.TCPConn).CloseWrite()
	first := must(pipelined.ReadMsg())
	close(registry.gate)
	if second := must(pipelined.ReadMsg()); first.Question[0].Name != "other.ark." || second.Question[0].Name != "slow.ark." {
		t.Errorf("got %v, then %v", first, second)
	}
}

func TestOverloadIsRefusedAtOnce(t *testing.T) {
	s := must(newServer(Config{Client: new(fake), Key: newKey(t)})) // with no workers
	packet := must(request("other.ark.", dns.TypeA).SetEdns0(1232, false).Pack())
	var replies []string
	for range maxPending + 1 {
		s.accept(packet, local, func(reply []byte) {
			var m dns.Msg
			m.Unpack(reply)
			replies = append(replies, summary(&m))
		})
	}
	if len(replies) != 1 || replies[0] != "SERVFAIL | | | EDE0" {
		t.Errorf("got %q", replies)
	}
}

// FuzzQuery demands one well-formed reply of a lawful size to anything that looks like a query, with good signatures.
func FuzzQuery(f *testing.F) {
	for packet := range malformed() {
		f.Add([]byte(packet))
	}
	for _, name := range []string{"ark.", "a.alias.example.ark.", "*x.wild.example.ark.", `\000\..wild.example.ark.`, "*.ark.", "a.sub.example.ark.", "mail.old.example.ark.", "mail.example.ark.", "delegated.ark."} {
		f.Add(must(request(name, dns.TypeA).SetEdns0(1232, true).Pack()))
	}
	s := must(newServer(Config{Client: new(fake), Key: newKey(f)}))
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go s.runWorker(ctx)
	f.Fuzz(func(t *testing.T, packet []byte) {
		if !isQuery(packet) {
			return
		}
		replies := make(chan []byte, 1)
		s.accept(packet, local, func(reply []byte) { replies <- reply })
		var m dns.Msg
		reply := <-replies
		if err := m.Unpack(reply); err != nil || len(reply) > maxUDP || !m.Response || m.Id != binary.BigEndian.Uint16(packet) {
			t.Fatalf("reply %x: %v", reply, err)
		}
		if err := errors.Join(verify(s.Key, m.Answer), verify(s.Key, m.Ns)); err != nil {
			t.Fatalf("%v:\n%v", err, &m)
		}
	})
}

// verify checks each signature in a section with the library's own code.
func verify(key *Key, section []dns.RR) error {
	var set []dns.RR
	implied := false // the next record is the CNAME that a DNAME implies, which is not signed
	for _, rr := range section {
		if implied {
			implied = false
		} else if sig, ok := rr.(*dns.RRSIG); ok {
			implied = sig.TypeCovered == dns.TypeDNAME
			if err := sig.Verify(&key.public, set); err != nil {
				return err
			}
			set = nil
		} else if rr.Header().Rrtype != dns.TypeNS || rr.Header().Name == "ark." {
			set = append(set, rr)
		}
	}
	return nil
}

func TestUnusedEDNSOptionsAreIgnored(t *testing.T) {
	dnstest.ExpectEDNSIsRead(t, start(t, Config{Client: new(fake)}), "other.ark.", dns.TypeA, "", "")
}

// The library can write this record, and cannot read it.
func TestTheResolverTakesTheGatewaysOwnRecordsAsTheyAre(t *testing.T) {
	s := must(newServer(Config{Client: &fake{more: map[string]string{"odd.ark": "@ HTTPS 1 . ipv6hint=::ffff:192.0.2.1"}}, Key: newKey(t), MaxTTL: time.Minute}))
	go s.runWorker(t.Context())
	reply, err := s.askSelf(t.Context(), request("odd.ark.", dns.TypeHTTPS))
	if err != nil || len(reply.Answer) != 1 || shortestTTL(must(reply.Pack())) != 60 {
		t.Errorf("got %v, %v", reply, err)
	}
}
