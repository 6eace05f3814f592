package own

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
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
	u := clitest.NewUser(t)
	u.Cluster.Stop(0)
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "add", "shop", "a A 192.0.2.1")
	u.Rescued("other")
	u.Want(exit.Lost, "claim", "shop") // The home has yet to hear of the rescue.
	u.Want(exit.OK, "renew")
	u.WantVersion(u.Cluster.Client(), 2)
}

// leavingOut returns a user who has claimed shop.ark, and whose later writes a rescue has left out.
func leavingOut(t *testing.T, writes func(u *clitest.User)) *clitest.User {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	awaitCheckpoint(u)
	giveUp(u, func() { writes(u) })
	return u
}

func TestNoCommandTakesTheVersionOfALeftOutWrite(t *testing.T) {
	u := leavingOut(t, func(u *clitest.User) {
		u.Want(exit.OK, "add", "shop", "b A 192.0.2.2", "--propose", u.File("draft.json"), "--key", u.File("owner.key"))
		u.Want(exit.OK, "add", "shop", "a A 192.0.2.1")
	})
	u.Want(exit.OK, "keygen", u.File("registrar.key"))
	clitest.Must(0, os.WriteFile(u.File("rows.csv"), []byte("name,from,data\nshop,1,; bulk\n"), 0o600))
	for _, args := range [][]string{
		{"submit", u.File("draft.json")}, // The home has yet to hear of the rescue.
		{"add", "shop", "b A 192.0.2.2", "--from", "1"},
		{"add", "shop", "b A 192.0.2.2", "--propose", u.File("another.json")},
		{"set", "shop", "b A 192.0.2.2", "--force"},
		{"remove", "shop", "a"}, // This needs no record, but would be undone.
		{"release", "shop", "--yes"},
		{"entrust", "shop", u.File("registrar.pub")},
		{"bulk", "set", u.File("rows.csv")},
	} {
		if output := u.Want(exit.Lost, args...); !strings.Contains(output, "a rescue has left out version 2 of shop.ark") {
			t.Errorf("%s does not say why it is refused:\n%s", args, output)
		}
	}
	u.Want(exit.OK, "renew")
	u.Want(exit.OK, "add", "shop", "b A 192.0.2.2", "--from", "2")
}

func TestAChangeWaitsForAnotherHomeToPutBackTheVersionBeforeALeftOutWrite(t *testing.T) {
	var other *clitest.User
	u := leavingOut(t, func(u *clitest.User) {
		other = u.Elsewhere()
		other.Want(exit.OK, "add", "shop", "a A 192.0.2.1", "--key", u.File("owner.key"))
		u.Want(exit.OK, "add", "shop", "b A 192.0.2.2")
	})
	u.Want(exit.Lost, "add", "shop", "c A 192.0.2.3")
	other.Want(exit.OK, "renew")
	u.Want(exit.Lost, "add", "shop", "c A 192.0.2.3")
	u.Want(exit.OK, "renew")
	u.Want(exit.OK, "add", "shop", "c A 192.0.2.3", "--from", "3")
}

func TestAWriteBehindALostHomesVersionsCanBeGivenUp(t *testing.T) {
	u := leavingOut(t, func(u *clitest.User) {
		u.SetElsewhere("; a\n")
		u.SetElsewhere("; b\n")
		u.Want(exit.OK, "add", "shop", "a A 192.0.2.1")
	})
	u.Want(exit.Unavailable, "renew")
	u.Want(exit.Lost, "add", "shop", "b A 192.0.2.2")
	u.Want(exit.Usage, "renew", "--give-up", "shoop")
	u.Want(exit.OK, "renew", "--give-up", "shop")
	u.Want(exit.OK, "add", "shop", "b A 192.0.2.2")
	u.Want(exit.OK, "renew")
	u.Want(exit.OK, "verify", clitest.Must(filepath.Glob(u.File("*/shop.ark/1.cert")))[0])
	u.Want(exit.Retired, "verify", "--offline", clitest.Must(filepath.Glob(u.File("*/shop.ark/4.*.given-up")))[0])
}

func TestLeftOutWritesThatARivalHasEndedStopNoChange(t *testing.T) {
	u := leavingOut(t, func(u *clitest.User) {
		for _, host := range []string{"a", "b", "c"} {
			u.Want(exit.OK, "add", "shop", host+" A 192.0.2.1")
		}
	})
	u.SetElsewhere("; a rival\n")
	u.Want(exit.OK, "add", "shop", "d A 192.0.2.2")
	u.Want(exit.OK, "add", "shop", "e A 192.0.2.2")
}

func TestAnUnreadableCertificateIsNotTakenForNone(t *testing.T) {
	u := leavingOut(t, func(u *clitest.User) { u.Want(exit.OK, "add", "shop", "a A 192.0.2.1") })
	path := clitest.Must(filepath.Glob(u.File("*/shop.ark/2.cert")))[0]
	clitest.Must(0, os.WriteFile(path, []byte("damaged"), 0o600))
	if output := u.Want(exit.Error, "add", "shop", "b A 192.0.2.2"); !strings.Contains(output, path) {
		t.Errorf("it does not name the file:\n%s", output)
	}
	u.WantVersion(u.Cluster.Client(), 1)
}

func TestNoClaimOrReleaseIsCalledNeedlessThatRenewWouldUndo(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "gone")
	u.Want(exit.OK, "release", "gone", "--yes")
	u.Want(exit.OK, "claim", "shop")
	c := u.Cluster.Client()
	dnstest.Eventually(t, "the first ledger has both", func() bool { k := c.Status(t.Context())[0].Checkpoint; return k != nil && k.Names > 1 })
	giveUp(u, func() {
		u.Want(exit.OK, "release", "shop", "--yes")
		u.Want(exit.OK, "claim", "gone", "--from", "2")
	})
	for _, args := range [][]string{{"claim", "shop"}, {"release", "gone", "--yes"}} {
		if output := u.Want(exit.Lost, args...); !strings.Contains(output, "a rescue has left out") {
			t.Errorf("%s does not say why it is refused:\n%s", args, output)
		}
	}
}

func TestASecondRescueDoesNotBringBackAWriteThatTheFirstHasEnded(t *testing.T) {
	u := rescuedOnce(t, func(u *clitest.User) { u.Want(exit.OK, "add", "shop", "older A 192.0.2.1") })
	giveUp(u, func() { takeVersion(u) })
	setAside := clitest.Must(filepath.Glob(u.File("*/shop.ark/2.*.cert")))[0]
	clitest.Must(0, os.Rename(setAside, filepath.Join(filepath.Dir(setAside), "2.0000000000000000.cert"))) // as for a digest that sorts first
	u.Want(exit.Lost, "renew")
	if data := dataOf(u, "shop.ark"); !strings.Contains(data, "mail") {
		t.Errorf("the name has %q", data)
	}
}
