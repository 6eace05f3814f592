package read

import (
	"regexp"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

// docs/owning.md says not to look a name up before it is claimed, or while a claim's outcome is unknown. Nor may "ark list".
func TestListDoesNotShowANameWhoseClaimHasNoPlace(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "mine")
	u.Want(exit.OK, "claim", "drafted", "--key", u.File("owner.key"), "--propose", u.File("draft.json"))
	u.LeavePending("claim", "interrupted")

	output := u.Want(exit.OK, "list")
	for _, name := range []string{"drafted.ark", "interrupted.ark"} {
		if _, shown := u.Asked.Load(record.HashName(name)); shown {
			t.Errorf("the operators have been shown that %s is wanted, and it is still free:\n%s", name, output)
		}
	}

	u.Want(exit.OK, "submit", u.File("draft.json"))
	u.Want(exit.OK, "claim", "interrupted")
	if output := u.Want(exit.OK, "list"); strings.Count(output, "yours") != 3 {
		t.Errorf("three names are saved, and the list is:\n%s", output)
	}
}

// Anyone can name anyone's public key in an owner of "any 1 of 2". The seller below keeps the power to take the name back, and
// the buyer must not be told simply that the name is theirs.
func TestListSaysWhenOthersCanTakeTheNameAlone(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "request", "shop", "--out", u.File("shop.request"))

	seller, c := record.GenerateKey(), u.Cluster.Client()
	first := clitest.Must(c.Claim(t.Context(), "shop", record.Sole(seller.Public()), nil, seller))
	both := record.Owner{Threshold: 1, Keys: []record.PublicKey{clitest.Must(keyfile.Public(u.File("owner.pub"))), seller.Public()}}
	clitest.Must(c.Transfer(t.Context(), first.Certified.Record, both, seller))

	if output := u.Want(exit.OK, "list"); !regexp.MustCompile(`shop.ark .*without you`).MatchString(output) {
		t.Errorf("the seller can still take the name, and the buyer is told:\n%s", output)
	}
}
