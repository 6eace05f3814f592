package dnsbench

import (
	"crypto"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/workload"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestWrongAnswersAreCaught(t *testing.T) {
	key := &dns.DNSKEY{Hdr: dns.RR_Header{Name: "ark.", Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET}, Flags: dns.ZONE, Protocol: 3, Algorithm: dns.ECDSAP256SHA256}
	private := must(key.Generate(256))
	for key.KeyTag() == 0 { // The library cannot sign with that one.
		private = must(key.Generate(256))
	}
	signed := func(text string, life time.Duration) []dns.RR {
		rr, now := must(dns.NewRR(text)), time.Now()
		sig := &dns.RRSIG{SignerName: "ark.", KeyTag: key.KeyTag(), Algorithm: key.Algorithm, Inception: uint32(now.Unix() - 9999), Expiration: uint32(now.Add(life).Unix())}
		return must([]dns.RR{rr, sig}, sig.Sign(private.(crypto.Signer), []dns.RR{rr}))
	}
	good, stale := signed("a.ark. A 10.0.0.2", time.Hour), signed("a.ark. A 10.0.0.1", time.Hour)
	denial := func(next string) *dns.Msg {
		return &dns.Msg{MsgHdr: dns.MsgHdr{Rcode: dns.RcodeNameError}, Ns: signed(strings.Repeat("0", 32)+".ark. NSEC3 1 0 0 - "+next, time.Hour)}
	}
	for name, c := range map[string]struct {
		reply   *dns.Msg
		address string
		right   bool
	}{
		"the address":          {&dns.Msg{Answer: good}, "10.0.0.2", true},
		"an old address":       {&dns.Msg{Answer: stale}, "10.0.0.2", false},
		"no signature":         {&dns.Msg{Answer: good[:1]}, "10.0.0.2", false},
		"an old signature":     {&dns.Msg{Answer: []dns.RR{good[0], stale[1]}}, "10.0.0.2", false},
		"an expired signature": {&dns.Msg{Answer: signed("a.ark. A 10.0.0.2", -time.Hour)}, "10.0.0.2", false},
		"an invented name":     {&dns.Msg{Answer: good}, "", false},
		"a denial":             {denial(strings.Repeat("V", 32)), "", true},
		"a false denial":       {denial(strings.Repeat("V", 32)), "10.0.0.2", false},
		"another denial":       {denial(strings.Repeat("0", 31) + "2"), "", false},
	} {
		if err := judge(c.reply, "a.ark.", c.address, true, key); (err == nil) != c.right {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestFailuresAreNotCountedAsAnswers(t *testing.T) {
	var total tally
	total.add([]byte(`  Queries sent:         1000
  Queries completed:    900 (90.00%)
  Response codes:       NOERROR 600 (66.67%), SERVFAIL 100 (11.11%), NXDOMAIN 200 (22.22%)
  Run time (s):         2.000000
  Average Latency (s):  0.500000 (min 0.1, max 0.9)`))
	if want := (tally{sent: 1000, replied: 900, answered: 800, waited: 450, perSecond: 400}); total != want {
		t.Errorf("got %+v", total)
	}
}

func TestNoAbsentNameIsAskedForTwice(t *testing.T) {
	b := bench{Config: Config{Cluster: cluster.Config{Workload: &workload.Workload{PreloadNames: 10}}, AbsentShare: 1}}
	seen := map[string]bool{}
	for line := range strings.Lines(string(must(io.ReadAll(io.LimitReader(b.newTraffic(), 100_000))))) {
		if seen[line] {
			t.Fatal(line)
		}
		seen[line] = true
	}
	if len(seen) < 1000 {
		t.Errorf("there are %d lines", len(seen))
	}
}
