package own

import (
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestRenewPutsBackWritesThatNoSurveyShowed(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "other")
	awaitCheckpoint(u)
	giveUp(u, func() {
		u.Want(exit.OK, "claim", "shop")
		u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
	})
	u.Want(exit.OK, "renew")
	u.WantVersion(u.Cluster.Client(), 2)
}
