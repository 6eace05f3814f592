package zone

import (
	"fmt"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

func text(records Records) string {
	var lines []string
	for _, rr := range records {
		lines = append(lines, strings.Join(strings.Fields(strings.Replace(rr.String(), "\tIN\t", " ", 1)), " "))
	}
	return strings.Join(lines, "\n")
}

var accepted = map[string]string{
	"":                                       "",
	"; just a note (with \" in it\r\n\n":     "",
	"@ A 192.0.2.1\r\n\tIN AAAA ::1 ; both":  "a.ark. 300 A 192.0.2.1\na.ark. 300 AAAA ::1",
	"WWW.A.ARK. 1h CNAME Host":               "www.a.ark. 3600 CNAME host.a.ark.",
	"$TTL 1m\n$origin b\n* MX 0 .":           "*.b.a.ark. 60 MX 0 .",
	"@ TXT ( \"a;(\\\"\" ; why\n b )":        `a.ark. 300 TXT "a;(\"" "b"`,
	"@ 5 TXT a\n@ 9 TXT b\n@ TXT \"\\097\"":  "a.ark. 5 TXT \"a\"\na.ark. 5 TXT \"b\"",
	"@ HTTPS 1 . alpn=h2,h3 port=8443":       `a.ark. 300 HTTPS 1 . alpn="h2,h3" port="8443"`,
	"x DNAME B.ark.\nx RP Me Mine":           "x.a.ark. 300 DNAME b.ark.\nx.a.ark. 300 RP me.a.ark. mine.a.ark.",
	"@ NS ns\nns A 192.0.2.1":                "a.ark. 300 NS ns.a.ark.\nns.a.ark. 300 A 192.0.2.1",
	"@ SSHFP 4 1 " + strings.Repeat("A", 40): "a.ark. 300 SSHFP 4 1 " + strings.Repeat("A", 40),
}

// refused holds lines that must be left out, and reported, without harm to the lines around them.
var refused = []string{
	"$INCLUDE /etc/hosts", "$include /dev/zero", "$GENERATE 1-65535 h$ A 192.0.2.1", "($GENERATE 1-9 h$ A 192.0.2.1)", "$GEN()ERATE 1-9 h$ A 192.0.2.1",
	"b.ark. A 192.0.2.1", "ark. NS evil", "xa.ark. A 192.0.2.1", `x\.a.ark. A 192.0.2.1`, ". NS evil", "a.ark.b.ark. A 192.0.2.1",
	"$ORIGIN b.ark.\n@ A 192.0.2.1", "$TTL", "$TTL soon", "hello, world", "\x00\xff", "bücher A 192.0.2.1", "x.*.y A 192.0.2.1",
	"x A", "x A 192.0.2", `x A \# 0`, "x MX", "x TXT", `x TXT "open`, "x CH TXT a", "x 4294967295 A 192.0.2.1", "x TLSA 3 1 1 abc", "x TLSA 3 1 1",
	"x CAA 0 is-sue \"a\"", "x HTTPS 0 . port=1", "x HTTPS 1 . mandatory=port", "x A 192.0.2.1 )", strings.Repeat("x.", 130) + "x A 192.0.2.1",
	"x SOA a b 1 2 3 4 5", "* DNAME b.ark.", `x TYPE250 \# 1 00`, `x TYPE41 \# 0`, "x OPENPGPKEY", "x DNSKEY 257 3 13 AAAA", "x NSEC z.ark. A", "* NS ns", "x DS 1 13 2 " + strings.Repeat("A", 64),
	"first CNAME b.ark.", "_x A 192.0.2.1", "x- AAAA ::1", "_x MX 1 x", "x MX 1 _x", "x NS *.x", "x SRV 1 1 1 -x", "x HTTPS 1 _x",
	"x HTTPS 1 . ipv6hint=" + strings.Repeat("::,", 256) + "::",
}

func TestAccepted(t *testing.T) {
	for data, want := range accepted {
		if records, err := Parse("a.ark", []byte(data)); err != nil || text(records) != want {
			t.Errorf("%q gives %q, %v", data, text(records), err)
		}
	}
}

func TestRefused(t *testing.T) {
	for _, line := range refused {
		records, err := Parse("a.ark", []byte("first A 192.0.2.8\n"+line+"\nlast.a.ark. A 192.0.2.9"))
		if err == nil || text(records) != "first.a.ark. 300 A 192.0.2.8\nlast.a.ark. 300 A 192.0.2.9" {
			t.Errorf("%q gives %q, %v", line, text(records), err)
		}
	}
}

func TestARecordIsServedAsItIsWrittenOrElseRefused(t *testing.T) {
	for line, want := range map[string]string{
		"@ AMTRELAY 10 0 1 203.0.113.15":       "0a01cb00710f",
		"@ AMTRELAY 10 1 0 .":                  "0a80",
		"@ AMTRELAY 10 1 1 203.0.113.15":       "0a81cb00710f",
		"@ AMTRELAY 10 1 3 relay.example.":     "0a830572656c6179076578616d706c6500",
		`@ TYPE256 \# 7 00010001612f62`:        "00010001612f62",
		`@ TYPE256 \# 7 00010001615c62`:        "00010001615c62",
		`@ AMTRELAY \# 5 0a81cb0071`:           "",
		"@ LOC 0 0 8.001 N 0 0 16.06 W 0.5 1m": "0012161380001f417fffc144009896b2",
		"@ loc 0 0 59.999 n 0 0 1 e 0":         "001216138000ea5f800003e800989680",
		`@ TXT " LOC 0 0 8.001 N 0 0 1 E 0"`:   fmt.Sprintf("1a%x", " LOC 0 0 8.001 N 0 0 1 E 0"),
	} {
		records, err := Parse("a.ark", []byte(line))
		got := ""
		if len(records) > 0 {
			got = fmt.Sprintf("%x", rrtext.Rdata(records[0]))
		}
		if got != want || (err != nil) != (want == "") {
			t.Errorf("%s is served as %q, want %q (%v)", line, got, want, err)
		}
	}
}

func TestDelegationHidesWhatIsUnderIt(t *testing.T) {
	records, err := Parse("a.ark", []byte("b TXT hidden\nc.b NS n2.b\nn2.b A 192.0.2.2\nb NS n1.b\nn1.b A 192.0.2.1"))
	if err == nil || text(records) != "b.a.ark. 300 NS n1.b.a.ark.\nn1.b.a.ark. 300 A 192.0.2.1" {
		t.Errorf("got %q, %v", text(records), err)
	}
}

func TestErrorNamesTheLine(t *testing.T) {
	if err := Check("a.ark", []byte("@ TXT (\na )\n\n@ A nonsense")); err == nil || !strings.HasPrefix(err.Error(), "line 4: ") {
		t.Errorf("got %v", err)
	}
}

func TestRecordsAreBounded(t *testing.T) {
	var data []byte
	for i := range 2 * MaxEntries {
		data = fmt.Appendf(data, " TXT %d\n", i)
	}
	if records, err := Parse("a.ark", data); err == nil || len(records) != MaxEntries {
		t.Errorf("got %d records, %v", len(records), err)
	}
}

// FuzzParse demands that whatever is kept is the owner's own, and is exported as one line that means the same.
func FuzzParse(f *testing.F) {
	for data := range accepted {
		f.Add(data)
	}
	for _, data := range refused {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data string) {
		records, _ := Parse("a.ark", []byte(data))
		for _, rr := range records {
			text := rrtext.Line(rr)
			if _, isOpaque := rr.(*dns.RFC3597); isOpaque { // The library misreads some bytes if it knows their type.
				text = strings.Replace(text, fmt.Sprint("\tTYPE", rr.Header().Rrtype), "\tTYPE65280", 1)
			}
			again, err := dns.NewRR(text)
			if err != nil || !dns.IsSubDomain("a.ark.", rr.Header().Name) || strings.Contains(rrtext.Line(rr), "\n") || string(rrtext.Rdata(again)) != string(rrtext.Rdata(rr)) {
				t.Fatalf("kept %q: %v", rr, err)
			}
		}
	})
}

func TestTopRefusesWhatAServerWould(t *testing.T) {
	for _, c := range [][2]string{{"ns.no--name.ark", ""}, {"ark", ""}, {"_ns.example.org", ""}, {"", ""}, {"a.org", "nobody"}, {"a.org", "@a.org"}, {"a.org", "a+b@a.org"}} {
		if _, err := NewTop(c[:1], c[1]); err == nil {
			t.Errorf("%q was accepted", c)
		}
	}
}
