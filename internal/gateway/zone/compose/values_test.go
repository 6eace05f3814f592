package compose

import (
	"strings"
	"testing"
)

func TestUselessGlueAndIssuersAreRefusedOrWarnedOf(t *testing.T) {
	const glue, refused, warned, fine = "@ NS ns\nns ", "refused", "warned", "fine"
	for data, want := range map[string]string{
		glue + "A 0.0.0.0": refused, glue + "A 224.0.0.1": refused, glue + "A 255.255.255.255": refused, glue + "AAAA ::": refused,
		glue + "A 127.0.0.1": warned, glue + "A 10.0.0.1": warned, glue + "AAAA fe80::1": warned, glue + "AAAA fd00::1": warned,
		glue + "A 192.0.2.1": fine, glue + "AAAA 2001:db8::1": fine, "blocked A 0.0.0.0": fine, "printer A 10.0.0.1": fine,

		`@ CAA 0 issue "ca.example.org."`:                                          refused,
		`@ CAA 0 issue "ca.example.org, other.example.org"`:                        refused,
		`@ CAA 0 issuewild "https://ca.example.org"`:                               refused,
		`@ CAA 0 ISSUE "*.example.org"`:                                            refused,
		`@ CAA 0 issue "ca.example.org; account"`:                                  refused,
		`@ CAA 0 issue "ca.example.org"`:                                           fine,
		`@ CAA 0 issue ";"`:                                                        fine,
		`@ CAA 0 issue "ca.example.org; accounturi=https://ca.example.org/1; a=b"`: fine,
		`@ CAA 0 iodef "mailto:a@example.org"`:                                     fine,
	} {
		got := fine
		if warnings, err := Review("a.ark", nil, []byte(data)); err != nil {
			got = refused
		} else if len(warnings) > 0 {
			got = warned
		}
		if got != want {
			t.Errorf("%q is %s, and should be %s", data, got, want)
		}
		if warnings, err := Review("a.ark", []byte(data), []byte(data+"\n; edited")); err != nil || warnings != nil {
			t.Errorf("%q holds up another edit: %q, %v", data, warnings, err)
		}
	}
}

func TestAnIssuerLosesItsFinalDot(t *testing.T) {
	for typed, want := range map[string]string{
		`@ CAA 0 issue "ca.example.org."`:          `"ca.example.org"`,
		`@ CAA 0 issue ca.example.org. ; a`:        `ca.example.org ;`,
		`@ CAA 0 issuewild "ca.example.org.; a=b"`: `"ca.example.org; a=b"`,
		`@ CAA 0 iodef "https://example.org."`:     `"https://example.org."`,
	} {
		if data, _, err := Mend("a.ark", nil, []byte(typed)); err != nil || !strings.Contains(string(data), want) {
			t.Errorf("%s is mended to %s: %v", typed, data, err)
		}
	}
}
