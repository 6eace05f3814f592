package read

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
)

func TestAPrivateLookupDoesNotGiveAFreeNameAway(t *testing.T) {
	u := clitest.NewUser(t)
	for _, command := range []string{"lookup", "history"} {
		output := u.Want(exit.Unavailable, command, "wanted", "--private")
		if _, told := u.Asked.Load(record.HashName("wanted.ark")); told || !strings.Contains(output, "wanted.ark has never been claimed") {
			t.Errorf("ark %s tells a server the name (%t), and says:\n%s", command, told, output)
		}
	}
	u.Want(exit.Usage, "lookup", "wanted", "--private", "--allow-stale")

	// A name that was claimed here is shown at once, and one that was claimed elsewhere once it is in a checkpoint.
	u.Want(exit.OK, "claim", "mine")
	u.Want(exit.OK, "lookup", "mine", "--private")
	key := record.GenerateKey()
	clitest.Must(u.Cluster.Client().Claim(t.Context(), "theirs", record.Sole(key.Public()), nil, key))
	for code := exit.Unavailable; code != exit.OK; {
		var output string
		if code, output = u.Ark("lookup", "theirs", "--private"); code == exit.OK && !strings.Contains(output, "fresh ") || code != exit.OK && code != exit.Unavailable {
			t.Fatal(output)
		}
	}
}
