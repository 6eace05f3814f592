package own

import (
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestARetryIsToldItsOutcomeThoughItsServersNameHasBeenReleased(t *testing.T) {
	const line = "sub NS ns1.host.ark."
	for _, command := range [][]string{{"claim", "shop", line}, {"set", "shop", line, "--from", "1"}, {"add", "shop", line, "--from", "1"}} {
		t.Run(command[0], func(t *testing.T) {
			u := clitest.NewUser(t)
			u.Want(exit.OK, "claim", "host", "ns1 A 192.0.2.53")
			if command[0] != "claim" {
				u.Want(exit.OK, "claim", "shop")
			}
			u.LeavePending(command...)
			clitest.Must(u.Cluster.Client().Save(t.Context(), pendingRecord(u)))
			u.Want(exit.OK, "release", "host", "--yes")
			u.Want(exit.OK, command...)
		})
	}
}
