package compose

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/record"
)

// mended maps what people type to what they mean. Where the two differ by more than syntax, they must be told.
var mended = []struct {
	typed, want string
	silent      bool
}{
	// Final dots.
	{typed: "www  CNAME\tpages.example.net ; ours\n", want: "www  CNAME\tpages.example.net. ; ours\n"},
	{typed: "@ MX 10 mail.a.ark", want: "@ MX 10 mail.a.ark."},
	{typed: "@ MX 10 mx.example.co.za", want: "@ MX 10 mx.example.co.za."},
	{typed: "www CNAME me.github.io", want: "www CNAME me.github.io."},
	{typed: "@ NS ns1.example.net", want: "@ NS ns1.example.net."},
	{typed: "* A 192.0.2.1\n@ HTTPS 1 cdn.example.net alpn=h2", want: "* A 192.0.2.1\n@ HTTPS 1 cdn.example.net. alpn=h2"},
	{typed: "_s._tcp SRV ( 1 1 ; why\n 443 sip.example.net )", want: "_s._tcp SRV ( 1 1 ; why\n 443 sip.example.net. )"},
	{typed: `@ NAPTR 1 1 "s" "SIP+D2U" "" _sip._udp.example.net`, want: `@ NAPTR 1 1 "s" "SIP+D2U" "" _sip._udp.example.net.`},
	{typed: "A.ark A 192.0.2.1\nwww.a.ark CNAME a.ark", want: "A.ark. A 192.0.2.1\nwww.a.ark. CNAME a.ark."},
	{typed: "$ORIGIN a.ark\n@ A 192.0.2.1\n$origin eu.a.ark\nwww A 192.0.2.1", want: "$ORIGIN a.ark.\n@ A 192.0.2.1\n$origin eu.a.ark.\nwww A 192.0.2.1"},
	{typed: "$ORIGIN .\na.ark A 192.0.2.1\n$ORIGIN ark\nw.a A 192.0.2.1", want: "$ORIGIN .\na.ark. A 192.0.2.1\n$ORIGIN ark.\nw.a A 192.0.2.1", silent: true},
	// Text.
	{typed: "@ TXT v=spf1 mx -all", want: `@ TXT "v=spf1 mx -all"`},
	{typed: "@ TXT v=spf1 mx -all; ours", want: `@ TXT "v=spf1 mx -all"; ours`},
	{typed: "@ TXT ( v=spf1 mx -all )", want: `@ TXT ( "v=spf1 mx -all" )`},
	{typed: "@ TXT hello world ; ours", want: `@ TXT "hello world" ; ours`},
	{typed: "_dmarc TXT v=DMARC1; p=reject; rua=mailto:a@b.example;\n", want: "_dmarc TXT \"v=DMARC1; p=reject; rua=mailto:a@b.example;\"\n"},
	{typed: "_dmarc TXT v=DMARC1 ; p=reject ; our policy", want: `_dmarc TXT "v=DMARC1 ; p=reject" ; our policy`},
	{typed: "s._domainkey TXT k=rsa ; p=AAAA", want: `s._domainkey TXT "k=rsa ; p=AAAA"`},
	{typed: "@ CAA 0 issue ca.example; account=1", want: `@ CAA 0 issue "ca.example; account=1"`},
	{typed: "@ URI 1 1 https://a.example/x;y", want: `@ URI 1 1 "https://a.example/x;y"`},
	{typed: "@ TXT 'v=DMARC1; p=none' ; ours", want: `@ TXT "v=DMARC1; p=none" ; ours`},
	{typed: "@ TXT ‘abc’", want: `@ TXT "abc"`},
	// Editors.
	{typed: "@ TXT “v=DMARC1; p=none” ; “ours”", want: `@ TXT "v=DMARC1; p=none" ; “ours”`},
	{typed: "@ TXT \"abc”\n@ CAA 0 issue „ca.example“", want: "@ TXT \"abc\"\n@ CAA 0 issue \"ca.example\""},
	{typed: "@\u00a0TXT\u00a0\"v=spf1\u00a0mx\u200b –all\"", want: `@ TXT "v=spf1 mx -all"`},
	{typed: "@ A 192.0.2.1\n\ufeffwww CNAME @\n\x1a", want: "@ A 192.0.2.1\nwww CNAME @\n"},
	{typed: "; a\r@ A 192.0.2.1\r\n; b\u2028www CNAME @\r", want: "; a\n@ A 192.0.2.1\n; b\nwww CNAME @\n", silent: true},
	{typed: "  $TTL 60\n  @ A 192.0.2.1\n  www A 192.0.2.2\n    AAAA ::1", want: "$TTL 60\n@ A 192.0.2.1\nwww A 192.0.2.2\n    AAAA ::1"},
	// Names.
	{typed: "bücher CNAME münchen.example", want: "xn--bcher-kva CNAME xn--mnchen-3ya.example."},
	{typed: `\052.x A 192.0.2.1`, want: "*.x A 192.0.2.1"},
	{typed: "_s._tls.@ SRV 1 1 1 sip.@\npc [AGE:37] 60 A 192.0.2.1\n [AGE:37] AAAA ::1", want: "_s._tls SRV 1 1 1 sip\npc 60 A 192.0.2.1\n AAAA ::1", silent: true},
	{typed: "CafÉ._ipp._tcp TXT a\n0/25 PTR x", want: "caf\\195\\137._ipp._tcp TXT a\n0\\04725 PTR x", silent: true},
	{typed: `\w\065.a.ark. TXT a`, want: "wa.a.ark. TXT a", silent: true},
	// What the library cannot read.
	{typed: `@ NAPTR 100 10 S SIP+D2U "" _sip._udp`, want: `@ NAPTR 100 10 "S" "SIP+D2U" "" _sip._udp`, silent: true},
	{typed: "@ HTTPS 1 . mandatory=tls-supported-groups tls-supported-groups=29,4588", want: `@ HTTPS 1 . mandatory=key9 key9="\000\029\017\236"`, silent: true},
	{typed: "@ L64 1 2001:db8:1:0\n@ X25 \"3110\"", want: "@ L64 1 2001:0db8:0001:0000\n@ X25 3110", silent: true},
	{typed: `@ HTTPS 1 . key3=\001\187 mandatory=key3`, want: `@ HTTPS 1 . port="443" mandatory=port`, silent: true},
}

func TestSlipsAreMendedAndTheOwnerIsTold(t *testing.T) {
	for _, c := range mended {
		got, warnings, err := Mend("a.ark", nil, []byte(c.typed))
		if err != nil || string(got) != c.want || (len(warnings) == 0) != c.silent {
			t.Errorf("%q: got %q, want %q; %q, %v", c.typed, got, c.want, warnings, err)
		}
	}
}

func TestSoundTextIsLeftAsItIs(t *testing.T) {
	for _, typed := range []string{
		"www CNAME web.de\nweb.de A 192.0.2.1", "www CNAME app.dev\n*.dev A 192.0.2.1", "www CNAME one.internal-farm", "www.eu A 192.0.2.1",
		"www.net.a.ark. A 192.0.2.1", "$ORIGIN eu\nwww A 192.0.2.1", "example.com._report._dmarc TXT v=DMARC1",
		"x._ipp._tcp TXT txtvers=1 rp=queue \"note=Front Desk\"", "k TXT ( p=AAAA\n BBBB )", "@ TXT word ; a comment", `@ TXT "a" "b"; c=d`,
		"@ TXT \"“Bienvenue”\u00a0– l’équipe\" ; caf\xe9", "@ WALLET BTC bc1q", "@ HINFO a b", "404 1h30m IN A 192.0.2.1", "in A 192.0.2.1",
		"@ NS ns1\nns1 AAAA 2001:db8::1", "x NS ns.y\ny NS ns.example.net.", "x NS ns\n* A 192.0.2.1", `x TYPE1 \# 4 c0000201`, `Front\032Desk._ipp._tcp TXT a`,
		"@ TXT site-verification=abc ; owner=bob", `_dmarc TXT "v=DMARC1; p=none" ; tag=ours`, `@ TXT "v=spf1 -all"; by=bob`, `@ TXT "C:\\dir \"x\""`,
		"@ TXT a\napi.v1.dev A 192.0.2.1", "printer.lan A 192.0.2.1", "*.dev A 192.0.2.1", "300 60 A 192.0.2.1", "db01.dev A 192.0.2.1", "s._domainkey.eu TXT a", "_sip._tcp.www.eu TXT a",
		"@ A 192.0.2.1\n MX 10 mail\n 60 IN TXT a", "@ MX 0 .", "@ CAA 0 issue \";\"", "",
	} {
		if got, warnings, err := Mend("a.ark", nil, []byte(typed)); err != nil || string(got) != typed || len(warnings) > 0 {
			t.Errorf("%q: got %q, %q, %v", typed, got, warnings, err)
		}
	}
}

var unclear = map[string]string{
	"@ MX 10 192.0.2.1":                     "not an address",
	"www CNAME 2001:db8::1":                 "not an address",
	"www CNAME https://example.net/":        "not a URL",
	"www CNAME example.net/x":               "not a valid name",
	"@ TXT hello; world":                    "starts a comment",
	"k TXT ( v=DKIM1; k=rsa;\n p=AAAA )":    "starts a comment",
	"@ HTTPS 1 . key65000=a;b":              "starts a comment",
	`@ TXT "abc" # ours`:                    "double quotes",
	`@ TXT "\"v=spf1 -all\""`:               "two pairs of quotes",
	"@\x00 \x00A\x00":                       "UTF-16",
	"@ TXT \x93abc\x94":                     "not UTF-8",
	`@ TXT "\303\251"`:                      `\303 is not a byte`,
	`@ HINFO "Intel Xeon"`:                  "two strings",
	`@ A \# 5 c000020100`:                   "not exactly one A record",
	`@ SRV \# 8 000000000000c000`:           "not exactly one SRV record",
	"@ www A 192.0.2.1":                     "where a TTL or a type belongs",
	"$TTL h":                                "where a TTL or a type belongs",
	"$TTL 1 hour":                           "one number",
	"@ 18446744073709551617 A 192.0.2.1":    "where a TTL or a type belongs",
	"@ A 192.0.2.1\nIN AAAA ::1":            "where the host belongs",
	"$ORIGIN example.de\n@ A 192.0.2.1":     "--import",
	"www.example.com A 192.0.2.1":           "--import",
	"b.de A 192.0.2.1\nw.b.de TXT a":        "--import",
	"@ TXT a\nwww.b.de A 192.0.2.1":         "--import",
	"@ TXT a\n_dmarc.b.io TXT a":            "--import",
	"@ TXT a\ns._domainkey.b.io TXT a":      "--import",
	"b.de A 192.0.2.1\nb.de MX 1 mx.b.de":   "--import",
	"@ TXT a\nb.fr MX 1 mx.b.fr.":           "--import",
	`_dmarc TXT "v=DMARC1"; p=reject`:       "starts a comment",
	`s._domainkey TXT "k=rsa"; "p=AAAA"`:    "starts a comment",
	`@ CAA 0 issue "ca.example"; account=1`: "starts a comment",
	`@ TXT "C:\dir"`:                        `\d is not a byte`,
	"@ A 192.0.2.1\n3600 IN MX 10 mail":     "looks like a TTL",
	"@ HTTPS 1 . no-default-alpn":           "needs alpn",
	"@ HTTPS 1 . alpn=":                     "alpn",
	"@ SVCB 1 . mandatory=mandatory":        "each once",
	"@ HTTPS 1 . docpath=x":                 "key667",
	"@ TXT v=DMARC1; p=none\u00a0":          "starts a comment",
	"@ TXT 'a;\xe6'":                        "starts a comment",
	"@ TXT a;b c":                           "starts a comment",
	"@ HTTPS 0 b. port=1":                   "priority 0",
	"@ SVCB 1 . alpn=h2 dohpath=/q":         "the variable dns",
	"@ DSYNC CDS 1 x":                       "not a valid DSYNC",
	"@ NEWTYPE x":                           "TYPE4000",
	"@ NS ns1\n@ NS ns2":                    "'ns1 A 192.0.2.53'",
	"x NS ns":                               "has no address",
	"x NS ns.y\ny NS ns.x":                  "could never be resolved",
	"x NS ns\nns CNAME ns.example.net.":     "is an alias",
	"x CNAME y\ny CNAME x":                  "leads back",

	"@ URI 1 1 " + strings.Repeat("x", 4096):       "room for 4096",
	"; " + strings.Repeat("x", record.MaxData):     "room for 4096 bytes, and this is 4098",
	strings.Repeat("@ TXT a\n", zone.MaxEntries+1): "room for 100 records",
}

func TestUnclearTextIsRefusedWithItsCause(t *testing.T) {
	for typed, cause := range unclear {
		if got, _, err := Mend("a.ark", nil, []byte(typed)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.80q: got %q, %v; want an error about %q", typed, got, err, cause)
		}
	}
}

func TestALoneHostThatMayBeAnotherDomainIsRefusedUnlessTheNameHasIt(t *testing.T) {
	for _, host := range []string{"example.de", "bbc.de", "www.bbc.de", "mail.bbc.de", "o2.fr", "*.example.io", "_sip._tcp.example.nl"} {
		line := host + " TXT a"
		if _, _, err := Mend("a.ark", nil, []byte(line)); err == nil || !strings.Contains(err.Error(), "looks like another domain") {
			t.Errorf("%s: %v", host, err)
		}
		if _, _, err := MendLines("a.ark", []byte("@ TXT a"), []string{line}); err == nil {
			t.Errorf("%s is added", host)
		}
		if _, _, err := Mend("a.ark", nil, []byte(host+".a.ark. TXT a")); err != nil {
			t.Errorf("%s, written whole: %v", host, err)
		}
	}
	before := []byte("grafana.dev A 192.0.2.1")
	if _, _, err := Mend("a.ark", before, []byte("grafana.dev A 192.0.2.2")); err != nil {
		t.Errorf("a host of the name cannot be edited: %v", err)
	}
	if _, _, err := MendLines("a.ark", before, []string{"grafana.dev TXT a"}); err != nil {
		t.Errorf("a host of the name cannot be added to: %v", err)
	}
}

func TestRecordsThatMayWorkGetOnlyAWarning(t *testing.T) {
	for typed, cause := range map[string]string{
		"@ NS ns1\n@ NS ns.example.net.":        "ns1.a.ark. of a.ark. has no address",
		"@ 60 A 192.0.2.1\n@ 5 A 192.0.2.2":     "which is 60",
		"@ MX 1 m\nm CNAME mail.example.net.\n": "is a CNAME",
	} {
		if got, warnings, err := Mend("a.ark", nil, []byte(typed)); err != nil || string(got) != typed || len(warnings) != 1 || !strings.Contains(warnings[0], cause) {
			t.Errorf("%q: got %q, %q, %v", typed, got, warnings, err)
		}
	}
}

func TestStoredSlipsKeepTheirMeaningAndBlockNoEdit(t *testing.T) {
	const stored = "www CNAME pages.example.net\n@ TXT a b; c\n@ TXT “x”\n@ MX 1 192.0.2.1\nx NS ns\n"
	const served = "www.a.ark. 300 CNAME pages.example.net.a.ark.\na.ark. 300 TXT \"a\" \"b\"\na.ark. 300 TXT \"\\226\\128\\156x\\226\\128\\157\"\n" +
		"a.ark. 300 MX 1 192.0.2.1.a.ark.\nx.a.ark. 300 NS ns.a.ark."
	if records, err := zone.Parse("a.ark", []byte(stored)); err != nil || text(records) != served {
		t.Errorf("served as %q, %v", text(records), err)
	}
	got, warnings, err := Mend("a.ark", []byte(stored), []byte(stored+"y CNAME y.example.net\n"))
	if err != nil || string(got) != stored+"y CNAME y.example.net.\n" || len(warnings) != 1 {
		t.Errorf("got %q, %q, %v", got, warnings, err)
	}
}

func TestStoredLinesThatWereLeftOutHideNothing(t *testing.T) {
	for _, start := range []string{"$ORIGIN .\na.ark NS ns.example.net.\n$ORIGIN a.ark.\n", `\119ww NS ns.example.net.` + "\n"} {
		if records, err := zone.Parse("a.ark", []byte(start+"www A 192.0.2.1")); err == nil || text(records) != "www.a.ark. 300 A 192.0.2.1" {
			t.Errorf("%q: served as %q, %v", start, text(records), err)
		}
	}
}

func TestAddedLinesAreMendedInTheLightOfTheData(t *testing.T) {
	got, _, err := MendLines("a.ark", []byte("web.de A 192.0.2.1"), []string{"a CNAME web.de", "b CNAME web.fr", "c CNAME web.it", "web.it A 192.0.2.1"})
	if want := "a CNAME web.de|b CNAME web.fr.|c CNAME web.it|web.it A 192.0.2.1"; err != nil || strings.Join(got, "|") != want {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAHostBesideOneOfTheDataIsNotTakenForAnotherDomains(t *testing.T) {
	const line = "app.eu.dev CNAME lb.eu.dev"
	if got, _, err := MendLines("a.ark", []byte("lb.eu.dev A 192.0.2.1"), []string{line}); err != nil || got[0] != line {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestTheWordsThatAddedARecordRemoveIt(t *testing.T) {
	for pattern, data := range map[string]string{
		"b CNAME pages.example.net": "b CNAME pages.example.net.", "c CNAME pages.example.net": "c CNAME pages.example.net", "www.a.ark": "www A 192.0.2.1",
		"@ TXT v=DMARC1; p=none": `@ TXT "v=DMARC1; p=none"`, "@ wallet": "@ WALLET a b", `Front\ Desk TXT`: `front\032desk TXT a`, "bücher A": "xn--bcher-kva A 192.0.2.1",
	} {
		if got, err := Remove("a.ark", []byte(data), pattern); err != nil || len(got) > 0 {
			t.Errorf("%q leaves %q: %v", pattern, got, err)
		}
	}
}

func TestLawfulNamesAndRecordsAreServed(t *testing.T) {
	digest := strings.Repeat("ab", 32)
	for data, want := range map[string]string{
		`_ipp._tcp PTR Front\032Desk._ipp._tcp`:   "_ipp._tcp.a.ark. 12 0a66726f6e74206465736b045f697070045f74637001610361726b00",
		`Fr\079nt\ Desk TXT a`:                    `front\ desk.a.ark. 16 0161`,
		`x\. TXT a`:                               `x\..a.ark. 16 0161`,
		`@ RP first\.last.b. .`:                   "a.ark. 17 0a66697273742e6c61737401620000",
		`@ WALLET "BTC" bc1q`:                     "a.ark. 262 034254430462633171",
		`@ NULL \# 1 0a`:                          "a.ark. 10 0a",
		`@ CSYNC 1 0 NS A`:                        "a.ark. 62 000000010000000160",
		`@ DSYNC \# 1 00`:                         "a.ark. 66 00",
		`@ TYPE65280 \# 0`:                        "a.ark. 65280 ",
		`@ HTTPS 1 . ipv6hint="::ffff:192.0.2.1"`: "a.ark. 65 0001000006001000000000000000000000ffffc0000201",
		"x NS b.\nx DS 1 17 6 " + digest:          "x.a.ark. 43 00011106" + digest,
	} {
		records, err := zone.Parse("a.ark", []byte(data))
		if err != nil {
			t.Errorf("%s: %v", data, err)
			continue
		}
		rr := records[len(records)-1]
		if got := fmt.Sprintf("%s %d %x", rr.Header().Name, rr.Header().Rrtype, rrtext.Rdata(rr)); got != want {
			t.Errorf("%s is served as %s, want %s", data, got, want)
		}
		// A dynamic update writes records out again.
		if rewritten, err := Rewrite("a.ark", nil, records); err != nil {
			t.Errorf("%s is written as %q: %v", data, rewritten, err)
		}
	}
}

// FuzzMend demands that mended text needs no more mending, and that what is imported can be served.
func FuzzMend(f *testing.F) {
	for _, c := range mended {
		f.Add(c.typed)
	}
	for typed := range unclear {
		f.Add(typed)
	}
	f.Fuzz(func(t *testing.T, typed string) {
		if imported, err := Import("a.ark", []byte(typed), "example.net"); err == nil {
			if err := zone.Check("a.ark", imported.Data); err != nil {
				t.Fatalf("imported as %q: %v", imported.Data, err)
			}
		}
		once, _, err := Mend("a.ark", nil, []byte(typed))
		if err != nil {
			return
		}
		if twice, _, err := Mend("a.ark", nil, once); err != nil || !bytes.Equal(once, twice) {
			t.Fatalf("mended as %q, and then as %q: %v", once, twice, err)
		}
	})
}

// text writes records as their owner might, one to a line.
func text(records zone.Records) string {
	var lines []string
	for _, rr := range records {
		lines = append(lines, strings.Join(slices.Delete(strings.Fields(rr.String()), 2, 3), " ")) // without the class
	}
	return strings.Join(lines, "\n")
}
