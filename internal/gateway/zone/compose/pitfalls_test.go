package compose_test

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/zone/compose"
)

func TestANewcomersPitfallsAreNamed(t *testing.T) {
	for data, want := range map[string]string{
		"@ MX 10 mail":                   "no mail can reach mail.shop.ark.",
		"@ MX 10 mail\nmail TXT \"a\"":   "no mail can reach mail.shop.ark.",
		"shop A 192.0.2.1":               "shop.shop.ark. repeats the name",
		"www.shop A 192.0.2.1":           "www.shop.shop.ark. repeats the name",
		"@ MX 10 mail\nmail A 192.0.2.1": "",
		"@ MX 10 mail\n* AAAA ::1":       "",
		"@ MX 10 mail.example.net.":      "",
		"@ MX 0 .":                       "",
		"workshop A 192.0.2.1":           "",

		"@ MX 10 mail\n$INCLUDE plan.ark 1":                 "",
		"@ MX 10 a.far\nfar NS ns.example.net.":             "",
		"@ TXT \"v=spf1 mx -all\"\n@ TXT \"v=spf1 a -all\"": "more than one SPF record",
		"@ TXT \"v=spf1 mx -all\"\na TXT \"v=spf1 a -all\"": "",
	} {
		got := strings.Join(compose.Slips("shop.ark", []byte(data)), "\n")
		if !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("of %q it says %q, want %q", data, got, want)
		}
	}
}
