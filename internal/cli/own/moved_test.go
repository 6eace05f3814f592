package own

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

// Two of the four seats have moved, so the genesis file leads to no quorum. The two that have stayed would tell of the changes, so they are down.
func TestOneCurrentAddressIsEnoughForAnAudit(t *testing.T) {
	u := clitest.NewUser(t)
	cluster, c := u.Cluster, u.Cluster.Client()
	for seat := range 2 {
		present, signers := c.Verifier().Roster(), slices.Clone(cluster.OfflineKeys)
		clitest.Must(c.ChangeRoster(t.Context(), clitest.Must(clitest.Must(present.Replace(seat, cluster.Newcomer(seat))).Sign(cluster.Genesis.ID(), present.Record, signers...))))
		cluster.Restart(seat)
		for s := c.Status(t.Context())[seat]; s.State != "live" || s.Checkpoint == nil || s.Unproven; s = c.Status(t.Context())[seat] {
			time.Sleep(100 * time.Millisecond)
		}
	}
	cluster.Stop(2, 3)
	u.Want(exit.OK, "audit", "--mirror", c.Verifier().Roster().Operators[0].Addrs[0])
}
