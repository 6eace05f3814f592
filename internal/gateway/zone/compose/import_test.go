package compose

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

func TestProvidersExportsAreReadAsTheyAreMeant(t *testing.T) {
	const origin, soa = "$ORIGIN example.com.\n", " SOA ns1.example.net. hostmaster.example.net. 1 2 3 4 300\n"
	for about, c := range map[string]struct{ file, data, told string }{
		"text without quotes": {
			origin + "@ TXT v=spf1 mx -all\n_dmarc TXT v=DMARC1; p=reject",
			"@ 300 TXT \"v=spf1 mx -all\"\n_dmarc 300 TXT \"v=DMARC1; p=reject\"\n", `(?s)line 2: .*3 strings.*line 3: .*starts a comment`,
		},
		"Windows DNS, with its default TTL in the SOA record": {
			origin + "@ IN SOA ns.example.com. hostmaster.example.com. (\n 1 900 600 86400\n 3600 ) ; default TTL\na A 192.0.2.1\nb 604800 A 192.0.2.2\nc A 192.0.2.3",
			"a 3600 A 192.0.2.1\nb 604800 A 192.0.2.2\nc 3600 A 192.0.2.3\n", `SOA`,
		},
		"text that may be cut short": {origin + "@ TXT a; b\n@ A 192.0.2.1", "@ 300 A 192.0.2.1\n", `line 2: cannot import .*starts a comment`},
		"PowerDNS, with no final dots": {
			"example.com" + soa + "example.com NS ns1.example.net\nexample.com MX 1 mail.example.com\nmail.example.com A 192.0.2.25\nwww.example.com CNAME cdn.example.net",
			"@ 300 MX 1 mail\nmail 300 A 192.0.2.25\nwww 300 CNAME cdn.example.net.\n", `mail.example.com has no final dot`,
		},
		"Route 53's octal": {
			"example.com. NS ns-1.awsdns-01.org.\nexample.com." + soa + `\052.example.com. A 192.0.2.2` + "\n" + `a\040b.example.com. CNAME x\100y.example.com.`,
			"* 300 A 192.0.2.2\na\\032b 300 CNAME x\\@y\n", `octal`,
		},
		"weights of 0, and standbys": {
			origin + "w A 192.0.2.1 ; AWS routing=\"WEIGHTED\" weight=0 identifier=\"old\"\nw A 192.0.2.2 ; AWS routing=\"WEIGHTED\" weight=100 identifier=\"new\"\n" +
				"f CNAME b ; AWS routing=\"FAILOVER\" failover=\"SECONDARY\" identifier=\"b\"\nf CNAME a ; AWS routing=\"FAILOVER\" failover=\"PRIMARY\" identifier=\"a\"",
			"w 300 A 192.0.2.2\nf 300 CNAME a\n", `(?s)^line 2: left out.*line 4: left out`,
		},
		"equal weights": {
			origin + "w A 192.0.2.1 ; AWS routing=\"WEIGHTED\" weight=0 identifier=\"a\"\nw A 192.0.2.2 ; AWS routing=\"WEIGHTED\" weight=0 identifier=\"b\"",
			"w 300 A 192.0.2.1\nw 300 A 192.0.2.2\n", `^$`,
		},
		"routing by place": {
			origin + "@ TXT a\nw A 192.0.2.1 ; AWS routing=\"GEOLOCATION\" identifier=\"a\"\nw A 192.0.2.2 ; AWS routing=\"GEOLOCATION\" identifier=\"b\"",
			"@ 300 TXT \"a\"\n", `(?s)line 3: cannot import.*line 4: cannot import.*chose among`,
		},
		"Cloudflare's proxy":      {origin + "@ 1 A 192.0.2.1 ; cf_tags=cf-proxied:true", "@ 300 A 192.0.2.1\n", `proxy`},
		"a host that ends in @":   {origin + "_sip._tls.@ SRV 1 1 443 sip.@", "_sip._tls 300 SRV 1 1 443 sip\n", `^$`},
		"Windows's stamps":        {"@" + soa + "pc [AGE:3700000] 1200 A 192.0.2.11\n\t[AGE:1]\t1200 AAAA ::1", "pc 1200 A 192.0.2.11\npc 1200 AAAA ::1\n", `SOA`},
		"an indented file":        {"  example.com." + soa + "  www A 192.0.2.1", "www 300 A 192.0.2.1\n", `begins with a space`},
		"$GENERATE under a $TTL":  {origin + "$TTL 60\n$GENERATE 1-2 h$ MX \"1 m$\"", "h1 60 MX 1 m1\nh2 60 MX 1 m2\n", `^$`},
		"a host that looks whole": {origin + "cdn.example.net CNAME mail.eu.example.com.", "cdn.example.net.a.ark. 300 CNAME mail.eu.a.ark.\n", `^$`},
		"a type that has no text": {origin + "@ TYPE4000 \\# 1 0a\n@ NULL \\# 1 0a", "@ 300 TYPE4000 \\# 1 0a\n", `^line 3: cannot import .@ NULL [^\n]*secondary[^\n]*$`},
		"rarer types": {
			origin + "@ WALLET BTC bc1q\n@ NAPTR 1 1 S SIP+D2U \"\" _sip._udp\n@ RP a\\.b.example.com. txt\n@ HTTPS 1 @ ipv6hint=::ffff:192.0.2.1",
			"@ 300 WALLET \"BTC\" \"bc1q\"\n@ 300 NAPTR 1 1 \"S\" \"SIP+D2U\" \"\" _sip._udp\n@ 300 RP a\\.b.example.com. txt\n@ 300 HTTPS 1 @ ipv6hint=\"::ffff:192.0.2.1\"\n",
			`^example.com. RP still speaks of example.com.$`,
		},
	} {
		got, err := Import("a.ark", []byte(c.file), "")
		if err != nil {
			t.Errorf("%s: %v", about, err)
			continue
		}
		told := got.Notes
		for _, o := range got.Omissions {
			told = append(told, o.String())
		}
		if string(got.Data) != c.data || !regexp.MustCompile(c.told).MatchString(strings.Join(told, "\n")) {
			t.Errorf("%s: told %q, and kept\n%s", about, told, got.Data)
		}
		if again, _, err := Mend("a.ark", nil, got.Data); err != nil || string(again) != c.data {
			t.Errorf("%s: what was imported is mended to %q: %v", about, again, err)
		}
	}
}

func TestHostsOfAnUnnamedDomainAreNotTakenForSubdomains(t *testing.T) {
	for _, domain := range []string{"example.com", "example.de", "bücher.de"} {
		file := fmt.Appendf(nil, "%s A 192.0.2.1\nmail.%[1]s A 192.0.2.25", domain)
		if got, err := Import("a.ark", file, ""); !errors.Is(err, ErrNoOrigin) {
			t.Errorf("%s: %v, %+v", domain, err, got)
		}
		if got, err := Import("a.ark", file, domain); err != nil || string(got.Data) != "@ 300 A 192.0.2.1\nmail 300 A 192.0.2.25\n" {
			t.Errorf("%s with its origin: %v, %+v", domain, err, got)
		}
	}
}

// Allocations stand in for the work, since they do not depend on the machine.
func TestAnImportPastItsLimitIsRefusedWithLittleWork(t *testing.T) {
	for about, file := range map[string]string{
		"many records":           "$GENERATE 1-65535 h$ A 192.0.2.1",
		"one record, many times": strings.Repeat("$GENERATE 1-100 h A 192.0.2.1\n", 500),
		"another domain's":       "$GENERATE 1-65535 h$.example.org. A 192.0.2.1",
		"many lines":             strings.Repeat("a A 192.0.2.1\n", 70_000),
	} {
		var err error
		allocations := testing.AllocsPerRun(1, func() { _, err = Import("a.ark", []byte(file), "example.com") })
		if !errors.Is(err, errTooMany) || allocations > 500_000 {
			t.Errorf("%s: %v, after %.0f allocations", about, err, allocations)
		}
	}
}

func BenchmarkReadingAFile(b *testing.B) {
	for _, records := range []int{1, 10, 100, 50_000} {
		var file []byte
		for i := range records {
			file = fmt.Appendf(file, "h%d A 192.0.2.1\n", i)
		}
		b.Run(fmt.Sprint("Parse/", records), func(b *testing.B) {
			for b.Loop() {
				zone.Parse("a.ark", file)
			}
		})
		b.Run(fmt.Sprint("Mend/", records), func(b *testing.B) {
			for b.Loop() {
				Mend("a.ark", nil, file)
			}
		})
		b.Run(fmt.Sprint("Import/", records), func(b *testing.B) {
			for b.Loop() {
				Import("a.ark", file, "example.com")
			}
		})
	}
}
