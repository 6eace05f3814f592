package own

import (
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

func protectShop(u *clitest.User, more ...string) []string {
	return append([]string{"protect", "shop", "--spare", u.File("office.key"), "--spare", u.File("safe.key"), "--yes"}, more...)
}

func wantSaid(t *testing.T, said string, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(said, phrase) {
			t.Errorf("%q is missing from:\n%s", phrase, said)
		}
	}
}

func TestAProtectedNameOutlastsTheLossOrTheftOfItsEverydayKey(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
	u.Want(exit.OK, protectShop(u)...)
	u.Want(exit.OK, "add", "shop-records", "www", "A", "192.0.2.2")
	wantSaid(t, u.Want(exit.OK, "lookup", "shop"), "shop.ark. 300 A 192.0.2.1", "www.shop.ark. 300 A 192.0.2.2", "(office)", "(safe)")
	u.Want(exit.Refused, "release", "shop", "--yes")
	u.Want(exit.Refused, "dismiss", "shop")
	wantSaid(t, u.Want(exit.Refused, "protect", "shop", "--spare", u.File("away.key"), "--spare", u.File("safe.key")), "any 2 of these 3 keys", "(office)")

	u.Want(exit.OK, "keygen", u.File("new.key"))
	key := func(stem string) string { return clitest.Must(keyfile.Public(u.File(stem + ".pub"))).Checksummed() }
	draft := u.File("draft.json")
	u.Want(exit.OK, "transfer", "shop", "--to", key("new")+","+u.File("office.pub")+","+u.File("safe.pub"), "--threshold", "2",
		"--key", u.File("office.key"), "--propose", draft)
	shown := u.Want(exit.OK, "sign", draft, "--key", u.File("safe.key"), "--yes")
	wantSaid(t, shown, key("owner")+" (owner)  REMOVED\n", key("new")+"  ADDED\n", key("office")+" (office)\n", key("safe")+" (safe)\n")
	u.Want(exit.OK, "submit", draft)
	u.WantVersion(u.Cluster.Client(), 4)
}

func TestAnInterruptedProtectionIsFinishedByRunningItAgain(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.LeavePending(protectShop(u)...)
	spare := clitest.Must(keyfile.Read(u.File("safe.key"))).Public().Checksummed()
	wantSaid(t, u.Want(exit.OK, protectShop(u)...), "now needs two of three keys", spare)
	u.WantVersion(u.Cluster.Client(), 3)
}

func TestAProtectionWhoseTransferWasInterruptedIsFinishedToo(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.LeavePending(protectShop(u, "--no-manager")...)
	wantSaid(t, u.Want(exit.OK, protectShop(u, "--no-manager")...), "now needs two of three keys")
	u.WantVersion(u.Cluster.Client(), 2)
}

func TestProtectionWritesNothingThatWouldNotProtect(t *testing.T) {
	u, stranger := clitest.NewUser(t), record.GenerateKey()
	u.Want(exit.NoOwner, protectShop(u)...)
	u.Want(exit.OK, "claim", "shop")
	c := u.Cluster.Client()
	clitest.Must(c.Claim(t.Context(), "theirs", record.Sole(stranger.Public()), nil, stranger))
	u.Want(exit.OK, "claim", "shop-records", "www A 192.0.2.66")
	u.Want(exit.Refused, protectShop(u)...)
	u.Want(exit.Refused, protectShop(u, "--manager", "theirs")...)
	u.Want(exit.Usage, protectShop(u, "--manager", "shop")...)
	if _, err := os.Stat(u.File("office.key")); err == nil {
		t.Error("a key was made for a plan that was refused")
	}
	u.Want(exit.Usage, "protect", "shop", "--no-manager", "--yes", "--spare", u.File("office.key"))
	u.Want(exit.Usage, "protect", "shop", "--no-manager", "--yes", "--spare", u.File("office.key"), "--spare", u.File("owner.key"))
	u.WantVersion(c, 1)
	u.Want(exit.OK, protectShop(u, "--manager", "shop-records")...)
}

func TestNoTwoKeysShareALabel(t *testing.T) {
	u, other := clitest.NewUser(t), record.GenerateKey().Public().Checksummed()
	u.Want(exit.OK, "label", u.File("owner.pub"), "my\nlaptop")
	u.Want(exit.Usage, "label", other, "My Laptop")
	u.Want(exit.OK, "label", u.File("owner.pub"), "")
	u.Want(exit.OK, "label", other, "My Laptop")
	if listed := u.Want(exit.OK, "label"); listed != other+" My Laptop\n" {
		t.Errorf("the labels are:\n%s", listed)
	}
}
