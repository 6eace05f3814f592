//go:build unix

package own

import (
	"os"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestOtherUsersCannotReadTheNameInAClaimsDraft(t *testing.T) {
	u := clitest.NewUser(t)
	path := u.File("claim.json")
	for _, command := range [][]string{{"claim", "shop", "--owner", u.File("owner.pub"), "--propose", path}, {"sign", path, "--yes"}} {
		u.Want(exit.OK, command...)
		if mode := clitest.Must(os.Stat(path)).Mode(); mode != 0o600 {
			t.Errorf("ark %s leaves the draft with the mode %v", command[0], mode)
		}
	}
}
