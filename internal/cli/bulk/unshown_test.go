package bulk

import (
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestDataThatALookupLeavesOutDoesNotCountAsSeen(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.SetElsewhere("; \u0645\u06cc\u200c\u0634\u0648\u062f\n")
	wantText(t, run(u, exit.OK, "lookup", "shop\n"), "not plain text")
	u.Want(exit.Lost, "set", "shop", "; new")
	run(u, exit.OK, "lookup", "shop\n", "--json")
	u.Want(exit.OK, "set", "shop", "; new")
}
