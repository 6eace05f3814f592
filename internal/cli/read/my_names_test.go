package read

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
)

func TestAWatchBeginsAtTheHomesOwnWrite(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
	laptop, thief := u.Elsewhere(), record.GenerateKey().Public().Checksummed()
	laptop.Want(exit.OK, "add", "shop", "www A 192.0.2.2")
	u.Want(exit.OK, "transfer", "shop", "--to", thief, "--unproven", "--yes")
	if output := laptop.WatchOnce("shop"); !strings.Contains(output, "version 3: transferred") || strings.Contains(output, "version 2") {
		t.Errorf("it should report the theft, and no more:\n%s", output)
	}
	if output := u.Elsewhere().WatchOnce("shop"); !strings.Contains(output, "after version 3") || !strings.Contains(output, thief) {
		t.Errorf("a home that knows nothing does not say where it begins:\n%s", output)
	}
}

func TestANameWhoseKeyIsKeptElsewhereIsListed(t *testing.T) {
	u := clitest.NewUser(t)
	drafter, submitter, draft := u.Elsewhere(), u.Elsewhere(), u.File("draft.json")
	drafter.Want(exit.OK, "claim", "shop", "--owner", u.File("owner.pub"), "--propose", draft)
	u.Want(exit.OK, "sign", draft, "--yes")
	submitter.Want(exit.OK, "submit", draft)
	for _, home := range []*clitest.User{drafter, u, submitter} {
		if output := home.Want(exit.OK, "list"); !strings.Contains(output, "shop.ark  1") {
			t.Error(output)
		}
	}
}

func TestAListDoesNotGiveARequestedNameAway(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "request", "next-product", "--out", u.File("request"))
	output := u.Want(exit.OK, "list")
	if _, told := u.Asked.Load(record.HashName("next-product.ark")); told || !strings.Contains(output, "never claimed") {
		t.Errorf("a server has been told the hash: %v\n%s", told, output)
	}
}
