package compose_test

import (
	"cmp"
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/compose"
)

const handwritten = `; Our hosts.
@    A    192.0.2.1 ; the shop
www  A    192.0.2.2
     A    192.0.2.3
     TXT  ( "two"   ; a comment inside
            "lines" )
; Mail.
$ORIGIN mail.a.ark.
@    A    192.0.2.25`

func TestAddAndRemoveLeaveTheRestAsItWas(t *testing.T) {
	for _, c := range []struct {
		revise       func(string, []byte, string) ([]byte, error)
		line         string
		old, becomes string
	}{
		{compose.Add, "ftp CNAME www", "192.0.2.25", "192.0.2.25\n$ORIGIN a.ark.\nftp CNAME www\n"},
		{compose.Add, " WWW 300 IN A 192.0.2.3", "", ""},
		{compose.Remove, "@", "@    A    192.0.2.1 ; the shop\n", ""},
		{compose.Remove, "www A 192.0.2.3", "     A    192.0.2.3\n", ""},
		{compose.Remove, "www A 192.0.2.2", "www  A    192.0.2.2\n", "www"},
		{compose.Remove, "www a", "www  A    192.0.2.2\n     A    192.0.2.3\n", "www"},
		{compose.Remove, "www TXT", "     TXT  ( \"two\"   ; a comment inside\n            \"lines\" )\n", ""},
		{compose.Remove, "mail.a.ark. A", "@    A    192.0.2.25", ""},
	} {
		got, err := c.revise("a.ark", []byte(handwritten), c.line)
		if want := strings.Replace(handwritten, c.old, c.becomes, 1); err != nil || string(got) != want {
			t.Errorf("%q: %v, got\n%s\nwant\n%s", c.line, err, got, want)
		}
	}
	for _, line := range []string{"", "ww", "www MX", "www A 192.0.2.9", "www A nonsense"} {
		if _, err := compose.Remove("a.ark", []byte(handwritten), line); err == nil {
			t.Errorf("removing %q is no error", line)
		}
	}
	for _, line := range []string{"", "; text", "$ORIGIN b.ark.", "b.ark. A 192.0.2.1", "a A 192.0.2.1\nb A 192.0.2.1"} {
		if _, err := compose.Add("a.ark", nil, line); err == nil {
			t.Errorf("adding %q is no error", line)
		}
	}
}

func TestAddDoesNotPassOverAnotherTTL(t *testing.T) {
	const data = "www 60 A 192.0.2.1\n"
	for line, refused := range map[string]bool{
		"www A 192.0.2.1": false, "www 1m A 192.0.2.1": false, "www 300 A 192.0.2.1": true, "www IN 1 A 192.0.2.1": true,
	} {
		if got, err := compose.Add("a.ark", []byte(data), line); (err != nil) != refused || err == nil && string(got) != data {
			t.Errorf("%q: %v, got %q", line, err, got)
		}
	}
}

func TestSlips(t *testing.T) {
	for data, want := range map[string]string{
		"www CNAME pages.example.com":             "means pages.example.com.a.ark.",
		"@ MX 10 mail.a.ark":                      "means mail.a.ark.a.ark.",
		"www.a.ark A 192.0.2.1":                   "means www.a.ark.a.ark.",
		"@ MX 10 192.0.2.1":                       "not an address",
		"@ MX 10 192.0.2.1.":                      "not an address",
		"@ TXT v=spf1 mx -all":                    `"v=spf1mx-all"`,
		"_dmarc TXT v=DMARC1; p=none":             "starts a comment",
		`t TXT say "hi"; there`:                   "starts a comment",
		`t TXT say "hi"`:                          `"sayhi"`,
		`t TXT "a \" b" "c"; a comment`:           "",
		"www CNAME pages.example.com.":            "",
		"www CNAME web.de\nweb.de A 192.0.2.1":    "",
		"www CNAME one.internal-farm":             "",
		`@ TXT "v=DMARC1; p=none" "more" ; a tag`: "",
		"@ TXT word ; a comment":                  "",
		handwritten:                               "",
	} {
		slips := compose.Slips("a.ark", []byte(data))
		if len(slips) != min(len(want), 1) || !strings.Contains(strings.Join(slips, ""), want) {
			t.Errorf("%q: got %q, want %q", data, slips, want)
		}
	}
}

func TestImport(t *testing.T) {
	const want = "@ 3600 A 192.0.2.1\nwww 3600 CNAME @\n@ 3600 MX 10 mail\nshop 3600 CNAME shops.example.net.\n"
	for style, file := range map[string]string{
		"absolute, with no dot at the SOA": `;; Exported
example.com	3600	IN	SOA	ns.provider.net. dns.provider.net. 1 2 3 4 5
example.com.	86400	IN	NS	ns.provider.net.
example.com.	3600	IN	A	192.0.2.1 ; tags
WWW.example.com.	3600	IN	CNAME	Example.com.
example.com.	3600	IN	MX	10 mail.example.com.
shop.example.com.	3600	IN	CNAME	shops.example.net.
example.org.	3600	IN	A	192.0.2.9`,
		"relative, under an origin": `$ORIGIN example.com.
$TTL 1h
@ IN SOA ns hostmaster ( 1 2 3
   4 5 )
  NS ns.provider.net.
  DNSKEY 257 3 13 AAAA
  A 192.0.2.1
www CNAME example.com.
@ MX 10 mail
shop CNAME shops.example.net.`,
		"relative, with no origin": "$TTL 3600\n@ NS ns.provider.net.\n@ A 192.0.2.1\nwww CNAME @\n@ MX 10 mail\nshop CNAME shops.example.net.\n",
	} {
		got, err := compose.Import("a.ark", []byte(file), "")
		if err != nil || string(got.Data) != want || !strings.Contains(strings.Join(got.Notes, "\n"), "NS") || len(got.Omissions) != strings.Count(file, "example.org.") {
			t.Errorf("%s: %v, %+v", style, err, got)
		}
	}

	nameless := []byte(`example.com. 60 TXT "v=spf1 include:_spf.example.com -all"`)
	if _, err := compose.Import("a.ark", nameless, ""); !errors.Is(err, compose.ErrNoOrigin) {
		t.Error(err)
	}
	if got, err := compose.Import("a.ark", nameless, "example.com"); err != nil || len(got.Data) == 0 || len(got.Notes) != 1 {
		t.Errorf("%v, %+v", err, got)
	}
	for _, spoilt := range []string{"$INCLUDE /etc/passwd", "$ORIGIN", "$TTL soon", "x TXT ( a"} {
		if got, err := compose.Import("a.ark", []byte("@ A 192.0.2.1\n"+spoilt+"\nwww A 192.0.2.2\n"), ""); err == nil {
			t.Errorf("%s: %+v", spoilt, got)
		}
	}
}

func TestAnOriginWithNoFinalDotIsAppliedOnce(t *testing.T) {
	const soa, top = " SOA ns hostmaster 1 2 3 4 300\n", "@ 300 A 192.0.2.1\n"
	for about, c := range map[string]struct{ file, origin, data string }{
		"it names the domain":        {"$TTL 300\n$ORIGIN example.com\n@" + soa + "@ A 192.0.2.1\nwww CNAME example.com.", "", top + "www 300 CNAME @\n"},
		"the SOA names it too":       {"$origin Example.com\nexample.com." + soa + "@ A 192.0.2.1", "", top},
		"the caller names it too":    {"$ORIGIN example.com\n@ A 192.0.2.1", "example.com", top},
		"it names a part of it":      {"$ORIGIN example.com.\n@ A 192.0.2.1\n$ORIGIN eu.example.com\nwww A 192.0.2.2", "", top + "www.eu 300 A 192.0.2.2\n"},
		"it is relative":             {"$ORIGIN example.com\n@ A 192.0.2.1\n$ORIGIN eu\nwww A 192.0.2.2", "", top + "www.eu 300 A 192.0.2.2\n"},
		"it is one label":            {"$ORIGIN eu\nwww A 192.0.2.2", "", "www.eu 300 A 192.0.2.2\n"},
		"it follows a first record":  {"@ A 192.0.2.1\n$ORIGIN west.eu\nwww A 192.0.2.2", "example.com", top + "www.west.eu.a.ark. 300 A 192.0.2.2\n"},
		"it is one label at the SOA": {"$ORIGIN corp\n@" + soa + "@ A 192.0.2.1", "", top},
	} {
		if got, err := compose.Import("a.ark", []byte(c.file), c.origin); err != nil || string(got.Data) != c.data || len(got.Omissions) > 0 {
			t.Errorf("%s: %v, %q", about, err, got)
		}
	}
}

func TestALaterOriginIsNotTakenForTheFilesDomain(t *testing.T) {
	for file, want := range map[string]error{
		"@ SOA ns h 1 2 3 4 300\n@ A 192.0.2.1\n$ORIGIN dev.example.com.\n@ A 192.0.2.2": compose.ErrNoOrigin,
		"@ SOA ns h 1 2 3 4 300\n$ORIGIN example.com\n@ A 192.0.2.2":                     compose.ErrNoOrigin,
		"example.com. A 192.0.2.1\n TXT a\n$ORIGIN example.com.\nwww A 192.0.2.2":        nil,
		"$ORIGIN .\nexample.com A 192.0.2.1\n$ORIGIN example.com.\nwww A 192.0.2.2":      nil,
	} {
		if got, err := compose.Import("a.ark", []byte(file), ""); !errors.Is(err, want) {
			t.Errorf("%q: %v, %q", file, err, got)
		}
	}
	const own = "@ A 192.0.2.1\n$ORIGIN dev.a.ark.\n@ A 192.0.2.2"
	if got, err := compose.Import("a.ark", []byte(own), ""); err != nil || string(got.Data) != "@ 300 A 192.0.2.1\ndev 300 A 192.0.2.2\n" {
		t.Errorf("the name's own data: %v, %q", err, got)
	}
}

func TestAFileThatLeavesItsDomainInDoubtIsImportedOnlyWithAnOrigin(t *testing.T) {
	const soa, top = " SOA ns h 1 2 3 4 300\n", "@ 300 A 192.0.2.1\n"
	for _, c := range []struct{ file, origin, data string }{
		{soa + " A 192.0.2.1\n$ORIGIN dev.example.com.\n@ A 192.0.2.2", "example.com", top + "dev 300 A 192.0.2.2\n"},
		{"$ORIGIN com.\n$ORIGIN example.com.\n@" + soa + "@ A 192.0.2.1", "example.com", top},
		{"$ORIGIN example.com.\n$ORIGIN dev\n@" + soa + "@ A 192.0.2.1", "dev.example.com", top},
	} {
		if got, err := compose.Import("a.ark", []byte(c.file), ""); !errors.Is(err, compose.ErrNoOrigin) {
			t.Errorf("%q: %v, %q", c.file, err, got)
		}
		if got, err := compose.Import("a.ark", []byte(c.file), c.origin); err != nil || string(got.Data) != c.data || len(got.Omissions) > 0 {
			t.Errorf("%q with its origin: %v, %q", c.file, err, got)
		}
	}
}

func TestRecordsThatInheritTheHostOfAnSOAWithNoFinalDotAreAtTheTop(t *testing.T) {
	for _, start := range []string{"", "$ORIGIN example.com.\n", "$ORIGIN .\n"} {
		file := start + "Example.com IN SOA ns h 1 2 3 4 300\n IN A 192.0.2.1"
		if got, err := compose.Import("a.ark", []byte(file), ""); err != nil || string(got.Data) != "@ 300 A 192.0.2.1\n" {
			t.Errorf("%q: %v, %q", file, err, got)
		}
	}
}

// A mirror runs Slips on whatever a stranger posts. Allocations stand in for the work, since they do not depend on the machine.
func TestSlipsDoesLittleWorkForHostileData(t *testing.T) {
	for shape, data := range map[string]string{
		"one entry of many lines": "(" + strings.Repeat("\n", 4095),
		"many entries":            strings.Repeat("a\n", 2048),
	} {
		if allocations := testing.AllocsPerRun(1, func() { compose.Slips("a.ark", []byte(data)) }); allocations > 10_000 {
			t.Errorf("%s took %.0f allocations", shape, allocations)
		}
	}
}

func TestImportSaysWhatItLeavesOut(t *testing.T) {
	for about, c := range map[string]struct{ file, data, omitted string }{
		"a CNAME at the apex, ahead of the mail records": {
			"@ CNAME site.example.net.\n@ MX 10 mail\n@ TXT spf\nwww CNAME @", "@ 300 MX 10 mail\n@ 300 TXT \"spf\"\nwww 300 CNAME @\n", `^line 2: .*both a CNAME`,
		},
		"a CNAME at the apex, alone": {"@ NS ns.provider.net.\n@ CNAME site.example.net.", "@ 300 CNAME site.example.net.\n", `^$`},
		"a provider's types, whose hosts the next lines inherit": {
			"@ 60 IN ALIAS lb.example.net.\n MX 10 mail\ngo URL301 https://example.net/\n TXT a", "@ 300 MX 10 mail\ngo 300 TXT \"a\"\n", `^line 2: .*ALIAS is not a type.*\nline 4: .*URL301 is not a type`,
		},
		"a bad value":       {"@ A nowhere\n@ A 192.0.2.1", "@ 300 A 192.0.2.1\n", `^line 2: .*bad A`},
		"no value":          {"x\nx MX\n@ A 192.0.2.1", "@ 300 A 192.0.2.1\n", `^line 2: .*\nline 3: `},
		"no record":         {"@ 300 TYPE41 \\# 0\n@ 300 A 192.0.2.1", "@ 300 A 192.0.2.1\n", `^line 2: .*DNS messages`},
		"a delegated host":  {"x.sub TXT a\nsub NS ns.example.net.", "sub 300 NS ns.example.net.\n", `^line 2: .*hides it`},
		"a repeated record": {"@ 60 A 192.0.2.1\n@ A 192.0.2.1\nwww A 192.0.2.2", "@ 60 A 192.0.2.1\nwww 60 A 192.0.2.2\n", `^$`},
		"BIND's directives": {"$ORIGIN .\n$TTL 1m\na.com A 192.0.2.1\n$ORIGIN a.com.\n$GENERATE 1-2 h$ 60 A 192.0.2.$", "@ 60 A 192.0.2.1\nh1 60 A 192.0.2.1\nh2 60 A 192.0.2.2\n", `^$`},
	} {
		got, err := compose.Import("a.ark", []byte("$ORIGIN a.com.\n"+c.file), "")
		if err != nil {
			t.Errorf("%s: %v", about, err)
			continue
		}
		var omitted []string
		for _, o := range got.Omissions {
			omitted = append(omitted, o.String())
		}
		if string(got.Data) != c.data || !regexp.MustCompile(c.omitted).MatchString(strings.Join(omitted, "\n")) || zone.Check("a.ark", got.Data) != nil {
			t.Errorf("%s: omitted %q, and kept\n%s", about, omitted, got.Data)
		}
	}
}

// All the records of one host and type are served with the TTL of their first line.
func TestAddTakesNoTTLThatWouldNotBeServed(t *testing.T) {
	const data = "www 60 A 192.0.2.1\nwww 5 A 192.0.2.2\n"
	for line, refused := range map[string]bool{
		"www 5 A 192.0.2.3": true, "www 300 A 192.0.2.3": true, "www 5 A 192.0.2.2": true,
		"www 60 A 192.0.2.3": false, "www A 192.0.2.3": false, "www 60 A 192.0.2.2": false,
		"www 5 AAAA 2001:db8::1": false, "mail 5 A 192.0.2.3": false,
	} {
		if _, err := compose.Add("a.ark", []byte(data), line); (err != nil) != refused {
			t.Errorf("%q: %v", line, err)
		}
	}
}

// An earlier build may have saved a record that this one refuses.
func TestRemoveSaysHowToBeRidOfALineThatCannotBeRead(t *testing.T) {
	_, err := compose.Remove("a.ark", []byte("x AMTRELAY 10 1 1 203.0.113\n"), "x")
	if err == nil || !strings.Contains(err.Error(), "ark edit") {
		t.Error(err)
	}
}

func TestASemicolonThatCutsAnyTextShortIsASlip(t *testing.T) {
	for line, cut := range map[string]bool{
		"@ CAA 0 issue ca.example;validationmethods=dns-01": true,
		"@ CAA 0 issue ca.example; account=1":               true,
		"@ SPF a;b":                                         true,
		"@ URI 1 1 https://a.example/x;y":                   true,
		"@ HINFO a b;c":                                     true,
		"@ HTTPS 1 . key65000=a;b":                          true,
		"@ SVCB 1 . key65000=a;b":                           true,
		`@ CAA 0 issue "ca.example; account=1"; a comment`:  false,
		"@ CAA 0 issue ca.example ; a comment":              false,
		"@ A 192.0.2.1; a comment":                          false,
	} {
		slips := compose.Slips("a.ark", []byte(line))
		if warned := strings.Contains(strings.Join(slips, ""), "starts a comment"); warned != cut {
			t.Errorf("%q: got %q", line, slips)
		}
	}
}

func TestTheRestOfASetKeepsItsTTLWhenTheFirstLineIsRemoved(t *testing.T) {
	for data, want := range map[string]string{
		"www 30 A 192.0.2.1\nwww A 192.0.2.2 ; new\nwww A 192.0.2.3\n": "www 30 A 192.0.2.2 ; new\nwww A 192.0.2.3\n",
		"www 30 A 192.0.2.1\n\tIN A 192.0.2.2\n":                       "www 30\tIN A 192.0.2.2\n",
		"www 30 A 192.0.2.1\nwww TXT a\nwww(\nA 192.0.2.2 )\n":         "www TXT a\nwww 30(\nA 192.0.2.2 )\n",
		"www A 192.0.2.1\n$TTL 1h\nwww A 192.0.2.2\n":                  "$TTL 1h\nwww 300 A 192.0.2.2\n",
		"www A 192.0.2.1\nwww A 192.0.2.2\n":                           "www A 192.0.2.2\n",
		"www 30 A 192.0.2.2\nwww A 192.0.2.1\nwww A 192.0.2.3\n":       "www 30 A 192.0.2.2\nwww A 192.0.2.3\n",
		"www 30 A 192.0.2.1\nwww IN 5 A 192.0.2.2\n":                   "www IN 5 A 192.0.2.2\n", // It has asked for another.
		"www 30 A 192.0.2.1\nwww CLASS01 5 A 192.0.2.2\n":              "www CLASS01 5 A 192.0.2.2\n",
	} {
		got, err := compose.Remove("a.ark", []byte(data), "www A 192.0.2.1")
		if err := cmp.Or(err, zone.Check("a.ark", got)); err != nil || string(got) != want {
			t.Errorf("%q: got %q, want %q: %v", data, got, want, err)
		}
	}
}
