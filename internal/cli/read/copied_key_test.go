package read

import (
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestALookupListsANameOfAKeyThatWasCopiedWithoutItsPublicHalf(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	laptop := u.Elsewhere()
	clitest.Must(0, os.WriteFile(laptop.File("owner.key"), clitest.Must(os.ReadFile(u.File("owner.key"))), 0o600))
	os.Remove(laptop.File("owner.pub"))
	laptop.Want(exit.OK, "lookup", "shop")
	if output := laptop.Want(exit.OK, "list"); !strings.Contains(output, "shop.ark") {
		t.Errorf("the list is:\n%s", output)
	}
}
