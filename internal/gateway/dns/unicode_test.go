package dns

import (
	"testing"

	"github.com/miekg/dns"
)

// The operators may have moved to newer Unicode tables than the gateway's. To the gateway, a name that they have certified since then
// looks like this one. It must not sign a denial of that name without asking.
func TestANameThatTheGatewaysTablesRejectIsNotDeniedUnasked(t *testing.T) {
	addr := start(t, Config{Client: &fake{more: map[string]string{"xn--a.ark": "@ A 192.0.2.1"}}})
	got := summary(exchange(t, "udp", addr, request("xn--a.ark.", dns.TypeA)))
	if want := "NOERROR aa | xn--a.ark. 60 A 192.0.2.1"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
