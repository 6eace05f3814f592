package own

import (
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestAManagerIsAppointedAndDismissed(t *testing.T) {
	u := clitest.NewUser(t)
	says := func(code exit.Code, want string, args ...string) {
		t.Helper()
		if got := u.Want(code, args...); !strings.Contains(got, want) {
			t.Errorf("ark %s does not say %q:\n%s", args, want, got)
		}
	}
	key := "--key=" + u.File("manager.key")
	u.Want(exit.OK, "keygen", u.File("manager.key"))
	u.Want(exit.OK, "claim", "shop", "@ MX 10 mail")
	says(exit.NoOwner, "plan.ark has no owner", "appoint", "shop", "plan")
	says(exit.Usage, "cannot include itself", "appoint", "shop", "SHOP.ark")
	u.Want(exit.OK, "claim", "plan", "www A 192.0.2.1", "@ MX 5 evil", key)
	says(exit.Usage, "has no version 9", "set", "shop", "$INCLUDE plan.ark 9")
	says(exit.Usage, "ark appoint", "set", "shop", "$INCLUDE plan.ark")

	says(exit.OK, "MX record of shop.ark. would join the owner's", "appoint", "shop", "Plan")
	says(exit.OK, "Nothing to do", "appoint", "shop", "plan")
	says(exit.OK, "www.shop.ark. 300 A 192.0.2.1", "lookup", "shop")
	says(exit.OK, `"in_force": true`, "lookup", "shop", "--json")
	says(exit.Refused, "needs the signature", "release", "shop", "--yes", key)
	const hidden = "www.shop.ark. A 192.0.2.1, which the manager has set, would no longer be served"
	says(exit.Usage, hidden, "add", "shop", "* TXT x")
	says(exit.OK, hidden, "add", "shop", "* TXT x", "--yes")

	secrets := `key "web" { algorithm hmac-sha256; secret "` + strings.Repeat("A", 44) + `"; }; grant web name shop.ark A;`
	clitest.Must(0, os.WriteFile(u.File("tsig.conf"), []byte(secrets), 0o600))
	says(exit.Usage, "ark appoint shop shop-dns", "updates", "shop", "--tsig", u.File("tsig.conf"), "--listen", "127.0.0.1:0")

	u.Want(exit.OK, "release", "plan", "--yes", key)
	says(exit.OK, "has lapsed", "lookup", "shop")
	says(exit.OK, "has lapsed", "remove", "shop", "*")
	says(exit.OK, "- $INCLUDE plan.ark 1", "dismiss", "shop")
	says(exit.OK, "Nothing to do", "dismiss", "shop")
	if got := dataOf(u, "shop.ark"); got != "@ MX 10 mail\n" {
		t.Errorf("the data is %q", got)
	}
}
