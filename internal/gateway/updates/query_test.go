package updates

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

func TestAToolReadsBackWhatItHasWritten(t *testing.T) {
	w := newWorld(t)
	w.set(`www 86400 A 192.0.2.1
ftp     CNAME www
away    CNAME b.ark.
gone    CNAME nothing
loop    CNAME loop
*.wild  TXT any
x.empty MX 1 www
sub     NS ns.sub
ns.sub  A 192.0.2.53
old     DNAME a.ark.
big     TXT ` + strings.Repeat("x", 700) + "\n")
	addr, _ := w.serve(Config{})
	w.expect(dial(t, "tcp", addr), signed(adding("app.a.ark. 7 A 192.0.2.7"), "all"), "NOERROR")
	for question, want := range map[string]string{
		"APP.a.ark. A":      "NOERROR aa app.a.ark. 7 A 192.0.2.7",
		"www.a.ark. A":      "NOERROR aa www.a.ark. 86400 A 192.0.2.1",
		"www.a.ark. ANY":    "NOERROR aa www.a.ark. 86400 A 192.0.2.1",
		"www.a.ark. TXT":    "NOERROR aa SOA",
		"empty.a.ark. A":    "NOERROR aa SOA",
		"nothing.a.ark. A":  "NXDOMAIN aa SOA",
		"a.ark. NS":         "NOERROR aa a.ark. 300 NS localhost.",
		"ftp.a.ark. CNAME":  "NOERROR aa ftp.a.ark. 300 CNAME www.a.ark.",
		"ftp.a.ark. A":      "NOERROR aa ftp.a.ark. 300 CNAME www.a.ark. www.a.ark. 86400 A 192.0.2.1",
		"away.a.ark. A":     "NOERROR aa away.a.ark. 300 CNAME b.ark.",
		"gone.a.ark. A":     "NXDOMAIN aa gone.a.ark. 300 CNAME nothing.a.ark. SOA",
		"loop.a.ark. A":     "NOERROR aa loop.a.ark. 300 CNAME loop.a.ark.",
		"x.wild.a.ark. TXT": `NOERROR aa x.wild.a.ark. 300 TXT "any"`,
		"*.wild.a.ark. TXT": `NOERROR aa *.wild.a.ark. 300 TXT "any"`,
		"sub.a.ark. NS":     "NOERROR sub.a.ark. 300 NS ns.sub.a.ark. ns.sub.a.ark. 300 A 192.0.2.53",
		"www.old.a.ark. A":  "NOERROR aa old.a.ark. 300 DNAME a.ark. www.old.a.ark. 300 CNAME www.a.ark. www.a.ark. 86400 A 192.0.2.1",
		"away.a.ark. SOA":   "NOERROR aa SOA",
		"x.sub.a.ark. SOA":  "NOERROR aa SOA",
		"big.a.ark. TXT":    "NOERROR aa tc",
		"a.ark. MAILB":      "NOTIMP",
	} {
		host, qtype, _ := strings.Cut(question, " ")
		reply, _, err := (&dns.Client{Timeout: patience}).Exchange(new(dns.Msg).SetQuestion(host, dns.StringToType[qtype]), addr)
		if got := outline(must(reply, err)); got != want {
			t.Errorf("%s:\n got %s\nwant %s", question, got, want)
		}
	}
	for _, network := range []string{"udp", "tcp"} {
		m := new(dns.Msg).SetQuestion("big.a.ark.", dns.TypeTXT).SetEdns0(1232, false).SetTsig("acme.", dns.HmacSHA256, 300, 0)
		client := dns.Client{Net: network, Timeout: patience, TsigSecret: map[string]string{"acme.": valueOf("acme")}}
		if reply, _, err := client.Exchange(m, addr); err != nil || len(reply.Answer) != 1 {
			t.Errorf("a signed query over %s gets %v, %v", network, reply, err)
		}
	}
}

// These are the questions that Ansible's module asks before it replaces NS records. Terraform reads the referral.
func TestAToolFindsADelegationAmongTheAnswers(t *testing.T) {
	w := newWorld(t)
	w.set("sub NS ns.example.\n")
	addr, _ := w.serve(Config{})
	for _, c := range []struct{ secret, host, want string }{
		{"all", "sub.a.ark.", "NOERROR sub.a.ark. 300 NS ns.example. sub.a.ark. 300 NS ns.example. 1"},
		{"all", "x.sub.a.ark.", "NOERROR sub.a.ark. 300 NS ns.example. 0"},
		{"a", "sub.", "NOERROR sub.a.ark. 300 NS ns.example. sub.a.ark. 300 NS ns.example. 1"},
		{"a", ".", "NOERROR aa a.ark. 300 NS localhost. 1"},
		{"all", "sub.", "REFUSED 0"},
		{"acme", "sub.", "REFUSED 0"},
	} {
		m := new(dns.Msg).SetQuestion(c.host, dns.TypeNS).SetTsig(c.secret+".", dns.HmacSHA256, 300, 0)
		client := dns.Client{Timeout: patience, TsigSecret: map[string]string{c.secret + ".": valueOf(c.secret)}}
		reply, _, err := client.Exchange(m, addr)
		must(reply, err).Extra = nil
		if got := fmt.Sprint(outline(reply), " ", len(reply.Answer)); got != c.want {
			t.Errorf("%s asks for %s, and gets %q answers, want %q", c.secret, c.host, got, c.want)
		}
	}
}

func outline(m *dns.Msg) string {
	words := []string{dns.RcodeToString[m.Rcode]}
	if m.Authoritative {
		words = append(words, "aa")
	}
	if m.Truncated {
		words = append(words, "tc")
	}
	for _, rr := range slices.Concat(m.Answer, m.Ns, m.Extra) {
		if rr.Header().Rrtype == dns.TypeSOA {
			words = append(words, "SOA")
		} else {
			words = append(words, strings.Fields(strings.Replace(fmt.Sprint(rr), "\tIN\t", " ", 1))...)
		}
	}
	return strings.Join(words, " ")
}

func TestUnusedEDNSOptionsAreIgnored(t *testing.T) {
	addr, _ := newWorld(t).serve(Config{})
	dnstest.ExpectEDNSIsRead(t, addr, "a.ark.", dns.TypeSOA, "", "")
	dnstest.ExpectEDNSIsRead(t, addr, "a.ark.", dns.TypeSOA, "all.", valueOf("all"))
}
