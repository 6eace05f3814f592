package zone_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/zone"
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
		{zone.Add, "ftp CNAME www", "192.0.2.25", "192.0.2.25\n$ORIGIN a.ark.\nftp CNAME www\n"},
		{zone.Add, " WWW 60 IN A 192.0.2.3", "", ""},
		{zone.Remove, "@", "@    A    192.0.2.1 ; the shop\n", ""},
		{zone.Remove, "www A 192.0.2.3", "     A    192.0.2.3\n", ""},
		{zone.Remove, "www A 192.0.2.2", "www  A    192.0.2.2\n", "www"},
		{zone.Remove, "www a", "www  A    192.0.2.2\n     A    192.0.2.3\n", "www"},
		{zone.Remove, "www TXT", "     TXT  ( \"two\"   ; a comment inside\n            \"lines\" )\n", ""},
		{zone.Remove, "mail.a.ark. A", "@    A    192.0.2.25", ""},
	} {
		got, err := c.revise("a.ark", []byte(handwritten), c.line)
		if want := strings.Replace(handwritten, c.old, c.becomes, 1); err != nil || string(got) != want {
			t.Errorf("%q: %v, got\n%s\nwant\n%s", c.line, err, got, want)
		}
	}
	for _, line := range []string{"", "ww", "www MX", "www A 192.0.2.9", "www A nonsense"} {
		if _, err := zone.Remove("a.ark", []byte(handwritten), line); err == nil {
			t.Errorf("removing %q is no error", line)
		}
	}
	for _, line := range []string{"", "; text", "$ORIGIN b.ark.", "b.ark. A 192.0.2.1", "a A 192.0.2.1\nb A 192.0.2.1"} {
		if _, err := zone.Add("a.ark", nil, line); err == nil {
			t.Errorf("adding %q is no error", line)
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
		"www CNAME pages.example.com.":            "",
		"www CNAME web.de\nweb.de A 192.0.2.1":    "",
		"www CNAME one.internal-farm":             "",
		`@ TXT "v=DMARC1; p=none" "more" ; a tag`: "",
		"@ TXT word ; a comment":                  "",
		handwritten:                               "",
	} {
		slips := zone.Slips("a.ark", []byte(data))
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
		data, notes, err := zone.Import("a.ark", []byte(file), "")
		if err != nil || string(data) != want || !strings.Contains(strings.Join(notes, "\n"), "NS") {
			t.Errorf("%s: %v, notes %q, data\n%s", style, err, notes, data)
		}
	}

	nameless := []byte(`example.com. 60 TXT "v=spf1 include:_spf.example.com -all"`)
	if _, _, err := zone.Import("a.ark", nameless, ""); !errors.Is(err, zone.ErrNoOrigin) {
		t.Error(err)
	}
	if data, notes, err := zone.Import("a.ark", nameless, "example.com"); err != nil || len(data) == 0 || len(notes) != 1 {
		t.Errorf("%v, notes %q, data %q", err, notes, data)
	}
	if _, _, err := zone.Import("a.ark", []byte("$INCLUDE /etc/passwd\n"), ""); err == nil {
		t.Error("a file was included")
	}
}

// A mirror runs Slips on whatever a stranger posts. Allocations stand in for the work, since they do not depend on the machine.
func TestSlipsDoesLittleWorkForHostileData(t *testing.T) {
	for shape, data := range map[string]string{
		"one entry of many lines": "(" + strings.Repeat("\n", 4095),
		"many entries":            strings.Repeat("a\n", 2048),
	} {
		if allocations := testing.AllocsPerRun(1, func() { zone.Slips("a.ark", []byte(data)) }); allocations > 10_000 {
			t.Errorf("%s took %.0f allocations", shape, allocations)
		}
	}
}

func TestImportLeavesOutWhatIsNoRecord(t *testing.T) {
	data, notes, err := zone.Import("a.ark", []byte("$ORIGIN a.com.\n@ 300 TYPE41 \\# 0\n@ 300 A 192.0.2.1\n"), "")
	if err != nil || string(data) != "@ 300 A 192.0.2.1\n" || len(notes) != 1 {
		t.Errorf("%v, notes %q, data %q", err, notes, data)
	}
}
