package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

// docs/owning.md says not to look a name up before it is claimed, or while a claim's outcome is unknown. Nor may "ark list".
func TestListDoesNotShowANameWhoseClaimHasNoPlace(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "mine")
	u.want(exitOK, "claim", "drafted", "--key", u.file("owner.key"), "--propose", u.file("draft.json"))
	u.leavePending("claim", "interrupted")

	output := u.want(exitOK, "list")
	for _, name := range []string{"drafted.ark", "interrupted.ark"} {
		if _, shown := u.asked.Load(record.HashName(name)); shown {
			t.Errorf("the operators have been shown that %s is wanted, and it is still free:\n%s", name, output)
		}
	}

	u.want(exitOK, "submit", u.file("draft.json"))
	u.want(exitOK, "claim", "interrupted")
	if output := u.want(exitOK, "list"); strings.Count(output, "yours") != 3 {
		t.Errorf("three names are saved, and the list is:\n%s", output)
	}
}

// Anyone can name anyone's public key in an owner of "any 1 of 2". The seller below keeps the power to take the name back, and
// the buyer must not be told simply that the name is theirs.
func TestListSaysWhenOthersCanTakeTheNameAlone(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "request", "shop", "--out", u.file("shop.request"))

	seller, c := record.GenerateKey(), u.cluster.Client()
	first := must(c.Claim(t.Context(), "shop", record.Sole(seller.Public()), nil, seller))
	both := record.Owner{Threshold: 1, Keys: []record.PublicKey{must(keyfile.Public(u.file("owner.pub"))), seller.Public()}}
	must(c.Transfer(t.Context(), first.Certified.Record, both, seller))

	if output := u.want(exitOK, "list"); !regexp.MustCompile(`shop.ark .*without you`).MatchString(output) {
		t.Errorf("the seller can still take the name, and the buyer is told:\n%s", output)
	}
}
