package read

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

// A scan waits for a new checkpoint, which an idle registry must make under the older rules too.
func TestAKeysNamesAreListedBeforeTheAmendment(t *testing.T) {
	u := clitest.NewUserBeforeAmendment(t)
	u.Want(exit.OK, "claim", "shop")
	for range 2 {
		if output := u.Elsewhere().Want(exit.OK, "list", "--key", u.File("owner.pub")); !strings.Contains(output, "shop.ark") {
			t.Errorf("the list is:\n%s", output)
		}
	}
}
