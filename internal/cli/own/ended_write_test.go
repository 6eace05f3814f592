package own

import (
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

// rescuedOnce has a rescue leave out a version 2 of shop.ark. All four operators go on, so that there can be another.
func rescuedOnce(t *testing.T, write func(u *clitest.User)) *clitest.User {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	awaitCheckpoint(u)
	u.Cluster.Stop(0)
	write(u)
	for seat := 1; seat < 4; seat++ {
		u.Cluster.Wipe(seat)
	}
	u.Cluster.Rescue(0, 1, 2, 3)
	c := u.Cluster.Client()
	dnstest.Eventually(t, "the registry answers", func() bool { _, err := c.Lookup(t.Context(), "shop"); return err == nil })
	clitest.Must(0, u.Cluster.AwaitLive(t.Context()))
	return u
}

func TestASecondRescueDoesNotBringBackAWriteThatTheHomesNextVersionContradicts(t *testing.T) {
	u := rescuedOnce(t, func(u *clitest.User) {
		u.SetElsewhere("older A 192.0.2.1\n")
		c := u.Cluster.Client()
		clitest.Must(0, (&home.Home{Dir: u.Dir}).KeepRead(c.Verifier(), clitest.Must(c.Lookup(t.Context(), "shop")).Certified()))
	})
	other := u.Elsewhere()
	giveUp(u, func() {
		other.Want(exit.OK, "add", "shop", "mail A 192.0.2.2")
		u.Want(exit.OK, "add", "shop", "www A 192.0.2.3")
	})
	u.Want(exit.Lost, "renew")
	other.Want(exit.OK, "renew")
	u.Want(exit.Lost, "renew") // It still names the ended write.
	u.WantVersion(u.Cluster.Client(), 3)
}

func TestGivingUpAVersionDoesNotBringBackTheOneThatWasSetAsideForIt(t *testing.T) {
	u := rescuedOnce(t, func(u *clitest.User) { u.Want(exit.OK, "add", "shop", "older A 192.0.2.1") })
	giveUp(u, func() { takeVersion(u) })
	u.Want(exit.OK, "renew", "--give-up", "shop")
	u.Want(exit.Lost, "renew")
	u.WantVersion(u.Cluster.Client(), 1)
}
