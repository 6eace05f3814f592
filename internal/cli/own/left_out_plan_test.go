package own

import (
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/record"
)

func TestRenewPutsBackARedeemedNameWithItsPlan(t *testing.T) {
	const code = "Vq7!mZ2@xK9#pL4$wR8^"
	u, registrar := clitest.NewUser(t), record.GenerateKey()
	holders := record.Sole(registrar.Public())
	holders.Keys = append(holders.Keys, clitest.Must(handover.CodeKey(u.Cluster.Genesis.ID(), "cafe.ark", code)).Public())
	clitest.Must(u.Cluster.Client().Claim(t.Context(), "cafe", holders, []byte("@ A 192.0.2.1\n"), registrar))
	clitest.Must(0, os.WriteFile(u.File("code"), []byte(code), 0o600))
	awaitCheckpoint(u)
	giveUp(u, func() { u.Want(exit.OK, "redeem", "cafe", u.File("code"), "--keep-registrar") })
	u.Want(exit.OK, "renew")
	if shown := u.Want(exit.OK, "lookup", "cafe"); !strings.Contains(shown, "192.0.2.1") || !strings.Contains(shown, "$INCLUDE") {
		t.Error(shown)
	}
	u.Want(exit.OK, "dismiss", "cafe") // The name is the customer's.
}

func TestRenewPutsBackNoLineThatIncludesAStrangersPlan(t *testing.T) {
	var plan zone.Include
	u := leavingOut(t, func(u *clitest.User) {
		u.Want(exit.OK, "entrust", "shop", record.GenerateKey().Public().Checksummed())
		plan, _ = zone.IncludeOf("shop.ark", []byte(dataOf(u, "shop.ark")))
	})
	c, stranger := u.Cluster.Client(), record.GenerateKey()
	claim := clitest.Must(c.Claim(t.Context(), plan.Name, record.Sole(stranger.Public()), nil, stranger))
	clitest.Must(c.Set(t.Context(), claim.Certified.Record, []byte("@ A 192.0.2.66\n"), stranger))
	u.Want(exit.Lost, "renew")
	u.WantVersion(c, 1)
}

func TestRenewPutsBackAnAppointmentOnlyAfterItsManager(t *testing.T) {
	var manager *clitest.User
	u := leavingOut(t, func(u *clitest.User) {
		manager = u.Elsewhere()
		manager.Want(exit.OK, "claim", "shop-dns")
		manager.Want(exit.OK, "add", "shop-dns", "www A 192.0.2.1")
		u.Want(exit.OK, "appoint", "shop", "shop-dns")
	})
	u.Want(exit.Unavailable, "renew")
	u.WantVersion(u.Cluster.Client(), 1)
	manager.Want(exit.OK, "renew")
	u.Want(exit.OK, "renew")
	u.WantVersion(u.Cluster.Client(), 2)
}

func TestRenewAppointsNoStrangerWhoHasClaimedTheManagersName(t *testing.T) {
	u := leavingOut(t, func(u *clitest.User) {
		u.Elsewhere().Want(exit.OK, "claim", "shop-dns")
		u.Want(exit.OK, "appoint", "shop", "shop-dns")
	})
	c, stranger := u.Cluster.Client(), record.GenerateKey()
	clitest.Must(c.Claim(t.Context(), "shop-dns", record.Sole(stranger.Public()), nil, stranger))
	u.Want(exit.Lost, "renew")
	u.WantVersion(c, 1)
}

func TestRenewPutsBackADelegationOnlyAfterItsServersName(t *testing.T) {
	var host *clitest.User
	u := leavingOut(t, func(u *clitest.User) {
		host = u.Elsewhere()
		host.Want(exit.OK, "claim", "former", "ns A 192.0.2.1")
		u.Want(exit.OK, "set", "shop", "@ NS ns.former.ark.")
		u.Want(exit.OK, "set", "shop", "@ NS ns.example.net.")
		host = u.Elsewhere() // The former server's name never comes back, which must not hold up the later versions.
		host.Want(exit.OK, "claim", "servers", "ns A 192.0.2.2")
		u.Want(exit.OK, "set", "shop", "@ NS ns.servers.ark.")
	})
	u.Want(exit.Unavailable, "renew")
	u.WantVersion(u.Cluster.Client(), 3)
	host.Want(exit.OK, "renew")
	u.Want(exit.OK, "renew")
	u.WantVersion(u.Cluster.Client(), 4)
}

func TestRenewPutsBackADelegationWhoseServersNameHasBeenReleased(t *testing.T) {
	var host, next *clitest.User
	u := leavingOut(t, func(u *clitest.User) {
		host, next = u.Elsewhere(), u.Elsewhere()
		host.Want(exit.OK, "claim", "former", "ns A 192.0.2.1")
		u.Want(exit.OK, "set", "shop", "@ NS ns.former.ark.")
		next.Want(exit.OK, "set", "shop", "@ NS ns.example.net.", "--from", "2")
		host.Want(exit.OK, "release", "former", "--yes")
	})
	host.Want(exit.OK, "renew")
	if output := u.Want(exit.OK, "renew"); !strings.Contains(output, "former.ark, which has no owner") {
		t.Errorf("it does not warn of the server:\n%s", output)
	}
	next.Want(exit.OK, "renew")
	u.WantVersion(u.Cluster.Client(), 3)
}

func TestRenewDelegatesToNoStrangerWhoHasClaimedTheServersName(t *testing.T) {
	knownbug.Expect(t, "renew-trusts-a-name-that-a-stranger-took", "is delegated to the stranger")
	u := leavingOut(t, func(u *clitest.User) {
		u.Elsewhere().Want(exit.OK, "claim", "servers", "ns A 192.0.2.1")
		u.Want(exit.OK, "set", "shop", "@ NS ns.servers.ark.")
	})
	stranger := record.GenerateKey()
	clitest.Must(u.Cluster.Client().Claim(t.Context(), "servers", record.Sole(stranger.Public()), nil, stranger))
	if u.Ark("renew"); strings.Contains(dataOf(u, "shop.ark"), "servers.ark") {
		t.Error("the name is delegated to the stranger")
	}
}

// A program can claim names that have their servers in each other.
func TestRenewPutsBackClaimsThatDelegateToEachOther(t *testing.T) {
	u := leavingOut(t, func(u *clitest.User) {
		c, key := u.Cluster.Client(), record.GenerateKey()
		for name, data := range map[string]string{"east": "@ NS ns.west.ark.\n", "west": "@ NS ns.east.ark.\n"} {
			saved := clitest.Must(c.Claim(t.Context(), name, record.Sole(key.Public()), []byte(data), key))
			clitest.Must((&home.Home{Dir: u.Dir}).KeepCertificate(c.Verifier(), saved.Certified))
		}
	})
	if output := u.Want(exit.OK, "renew"); !strings.Contains(output, "which has no owner") {
		t.Errorf("it does not warn of the server:\n%s", output)
	}
	u.Want(exit.OK, "lookup", "east")
	u.Want(exit.OK, "lookup", "west")
}

func TestRenewPutsBackTheClaimOfAReleasedNameThoughItsServersNameIsLeftOut(t *testing.T) {
	u := leavingOut(t, func(u *clitest.User) {
		u.Elsewhere().Want(exit.OK, "claim", "servers", "ns A 192.0.2.1")
		u.Want(exit.OK, "release", "shop", "--yes")
		u.Want(exit.OK, "claim", "shop", "@ NS ns.servers.ark.")
	})
	u.Want(exit.OK, "renew")
	u.WantVersion(u.Cluster.Client(), 3)
}
