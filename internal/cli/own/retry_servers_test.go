package own

import (
	"strings"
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

func TestAJobsClaimIsToldItsVersionThoughItsServersNameHasBeenReleased(t *testing.T) {
	const line = "sub NS ns1.host.ark."
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "host", "ns1 A 192.0.2.53")
	u.Want(exit.OK, "claim", "shop", line, "--job", "first")
	u.Want(exit.OK, "release", "host", "--yes")
	u.Want(exit.OK, "release", "shop", "--yes")
	for _, home := range []*clitest.User{u, u.Elsewhere()} {
		said := home.Want(exit.OK, "claim", "shop", line, "--job", "first")
		if !strings.Contains(said, "Saved: shop.ark version 1.") {
			t.Errorf("the repeat says:\n%s", said)
		}
		home.Want(exit.Usage, "claim", "shop", line, "--job", "second")
		home.Want(exit.Usage, "claim", "free", line, "--job", "first")
	}
	u.WantVersion(u.Cluster.Client(), 2)
}
