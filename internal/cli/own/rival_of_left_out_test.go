package own

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/knownbug"
)

func TestAChangeDoesNotTakeTheVersionOfTheHomesOwnLeftOutWrite(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	c := u.Cluster.Client()
	dnstest.Eventually(t, "the first ledger has the claim", func() bool { k := c.Status(t.Context())[0].Checkpoint; return k != nil && k.Names > 0 })
	u.Cluster.Stop(0)
	u.Want(exit.OK, "add", "shop", "a A 192.0.2.1")
	u.Rescued("other")
	u.Want(exit.Lost, "add", "shop", "b A 192.0.2.2")
	u.Want(exit.OK, "renew")
	u.Want(exit.OK, "add", "shop", "b A 192.0.2.2")
	if shown := u.Want(exit.OK, "lookup", "shop"); !strings.Contains(shown, "192.0.2.1") {
		t.Error(shown)
	}
}

func TestAClaimDoesNotTakeTheVersionOfTheHomesOwnLeftOutClaim(t *testing.T) {
	knownbug.Expect(t, "updates-and-claims-rival-left-out-writes", "was given up")
	u := clitest.NewUser(t)
	u.Cluster.Stop(0)
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "add", "shop", "a A 192.0.2.1")
	u.Rescued("other")
	u.Ark("claim", "shop")
	u.Want(exit.OK, "renew")
}
