package own

import (
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

func TestPinningAndChangingAKey(t *testing.T) {
	u := clitest.NewUser(t)
	old, next := dnstest.NewIdentity(t, "shop.ark", nil), dnstest.NewIdentity(t, "shop.ark", nil)
	records := []string{"@ A 192.0.2.1", "mail A 192.0.2.2", "*.users A 192.0.2.3", "far NS ns.example.org.", "_25._tcp.mail TLSA " + strings.ToUpper(old.Pin)}
	u.Want(exit.OK, append([]string{"claim", "shop"}, records...)...)
	c := u.Cluster.Client()
	expect := func(pins ...string) {
		t.Helper()
		want := strings.Join(slices.Concat(records[:4], pins), "\n") + "\n"
		if got := string(clitest.Must(c.Lookup(t.Context(), "shop.ark")).Record.Data); got != want {
			t.Errorf("want\n%s\ngot\n%s", want, got)
		}
	}
	u.Want(exit.OK, "pin", "shop", old.CertPath)
	u.Want(exit.OK, "pin", "shop", next.CertPath, "--next")
	expect(records[4], "_443._tcp TLSA "+old.Pin, "_443._tcp TLSA "+next.Pin)
	u.Want(exit.OK, "pin", "shop", next.CertPath)
	u.Want(exit.OK, "pin", "shop", next.CertPath)
	u.WantVersion(c, 4)
	u.Want(exit.OK, "pin", "shop", next.CertPath, "--host", "Mail.shop.ark", "--port", "25")
	u.Want(exit.OK, "pin", "shop", next.CertPath, "--host", "*.users")
	expect("_443._tcp TLSA "+next.Pin, "_25._tcp.mail TLSA "+next.Pin, "*.users TLSA "+next.Pin)

	for why, args := range map[string][]string{
		"private key": {next.KeyPath},
		"_443._tcp.far.shop.ark. TLSA " + next.Pin: {next.CertPath, "--host", "far"},
		"would stop answering":                     {next.CertPath, "--host", "bob.users"},
		"not a host under":                         {next.CertPath, "--host", "www.other.ark"},
		"has no address":                           {next.CertPath, "--host", "wwww"},
		"from 1 to":                                {next.CertPath, "--port", "0"},
	} {
		if said := u.Want(exit.Usage, append([]string{"pin", "shop"}, args...)...); !strings.Contains(said, why) {
			t.Errorf("%v: want %q in: %s", args, why, said)
		}
	}
	u.WantVersion(c, 6)
}
