package own

import (
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

// The parser of zone files takes "www" for a TTL.
func TestAHostAndARecordAreNotTakenForOnePattern(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "mail A 192.0.2.25", "www A 192.0.2.1")
	u.Want(exit.OK, "add", "shop", "@", "60 A 192.0.2.1")
	u.Want(exit.Usage, "remove", "shop", "mail", "www", "A", "192.0.2.1")
	u.Want(exit.OK, "remove", "shop", "mail", "www A 192.0.2.1")
	if data := clitest.Must(u.Cluster.Client().Lookup(t.Context(), "shop")).Record.Data; string(data) != "@ 60 A 192.0.2.1\n" {
		t.Errorf("the data is %q", data)
	}
}
