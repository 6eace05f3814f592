package bulk

import (
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestASavedRowIsToldItsVersionThoughItsServersNameHasBeenReleased(t *testing.T) {
	const rows = "name,data\nshop,@ NS ns1.host.ark.\n"
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "host", "ns1 A 192.0.2.53")
	for _, home := range []*clitest.User{u, u.Elsewhere()} {
		wantText(t, run(home, exit.OK, "claim", rows, "--job", "j"), "shop.ark,saved,1")
	}
	u.Want(exit.OK, "release", "host", "--yes")
	other := u.Elsewhere()
	code, said := other.Ark(command(other, "claim", rows, "--job", "j")...)
	if code == exit.Usage {
		t.Fatalf("the saved row is refused:\n%s", said)
	}
	wantText(t, said, "shop.ark,saved,1")
	run(u.Elsewhere(), exit.Usage, "claim", "name,data\ncafe,@ NS ns1.host.ark.\n", "--job", "j")
}
