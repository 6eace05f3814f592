package own

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestARevertDoesNotDelegateToANameThatHasBeenReleased(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "host", "ns1 A 192.0.2.53")
	u.Want(exit.OK, "claim", "shop", "@ NS ns1.host.ark.")
	u.Want(exit.OK, "set", "shop", "@ A 192.0.2.1")
	u.Want(exit.OK, "revert", "shop", "1", "--from", "2")
	u.Want(exit.OK, "revert", "shop", "2")
	u.Want(exit.OK, "release", "host", "--yes")
	if output := u.Want(exit.Usage, "revert", "shop", "1"); !strings.Contains(output, "host.ark, which has no owner") {
		t.Errorf("it does not name the cause:\n%s", output)
	}
	u.Want(exit.Duplicate, "revert", "shop", "1", "--from", "2")
	u.WantVersion(u.Cluster.Client(), 4)
}
