package own

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// losing returns a user who has claimed shop.ark, and whose later writes a rescue has lost.
func losing(t *testing.T, writes func(u *clitest.User)) *clitest.User {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	awaitCheckpoint(u)
	giveUp(u, func() { writes(u) })
	return u
}

func certificateOf(u *clitest.User, file string) string {
	return clitest.Must(filepath.Glob(u.File("*/" + file)))[0]
}

func TestLostWritesComeBackOnlyByTheCommandsThatRenewPrints(t *testing.T) {
	u := losing(t, func(u *clitest.User) {
		u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
		clitest.Must(0, os.WriteFile(u.File("rows.csv"), []byte("name,data\nshop,mail A 192.0.2.2\n"), 0o600))
		u.Want(exit.OK, "bulk", "set", u.File("rows.csv")) // Its certificate is packed, and so has no path yet.
		u.Want(exit.OK, "claim", "cafe")
	})
	c, said := u.Cluster.Client(), u.Want(exit.Lost, "renew")
	for _, write := range []string{"shop.ark version 2", "shop.ark version 3", "cafe.ark version 1"} {
		if !strings.Contains(said, write+" was lost") {
			t.Errorf("it does not name %s:\n%s", write, said)
		}
	}
	u.WantVersion(c, 1)
	if said := u.Want(exit.Refused, "submit", certificateOf(u, "shop.ark/3.cert")); !strings.Contains(said, "version 2") {
		t.Errorf("it does not say what has to come first:\n%s", said)
	}
	u.SubmitLost()
	u.WantVersion(c, 3)
	u.Want(exit.OK, "lookup", "cafe")
	u.Want(exit.OK, "renew")
}

func TestALostWriteUndoesNoChangeFromAnotherHome(t *testing.T) {
	u := losing(t, func(u *clitest.User) {
		u.Want(exit.OK, "add", "shop", "a A 192.0.2.1")
		u.Want(exit.OK, "add", "shop", "b A 192.0.2.1")
	})
	takeVersion(u)
	if said := u.Want(exit.Lost, "renew"); strings.Count(said, "was lost") != 2 || strings.Contains(said, "ark submit") {
		t.Errorf("it should name two writes, of which neither can come back:\n%s", said)
	}
	u.Want(exit.Lost, "submit", certificateOf(u, "shop.ark/2.*.cert"))
	u.Want(exit.Lost, "submit", certificateOf(u, "shop.ark/3.cert"))
	u.WantVersion(u.Cluster.Client(), 2)
}

func TestASavedLookupServesAsTheCertificateOfALostWrite(t *testing.T) {
	u := losing(t, func(u *clitest.User) {
		u.SetElsewhere("; lost\n")
		u.Want(exit.OK, "lookup", "shop", "--proof", u.File("shop.lookup"))
	})
	u.Want(exit.Lost, "renew", u.File("shop.lookup"))
	u.Want(exit.OK, "submit", u.File("shop.lookup"))
	u.Want(exit.OK, "renew", u.File("shop.lookup"))
	u.WantVersion(u.Cluster.Client(), 2)
}

func TestALostWriteThatIsSubmittedAgainAppointsNoStranger(t *testing.T) {
	u := losing(t, func(u *clitest.User) {
		u.Elsewhere().Want(exit.OK, "claim", "shop-dns")
		u.Want(exit.OK, "appoint", "shop", "shop-dns")
	})
	c, stranger := u.Cluster.Client(), record.GenerateKey()
	clitest.Must(c.Claim(t.Context(), "shop-dns", record.Sole(stranger.Public()), []byte("@ A 192.0.2.66\n"), stranger))
	u.SubmitLost()
	u.WantVersion(c, 2)
	shop := clitest.Must(c.Lookup(t.Context(), "shop")).Record
	if served := clitest.Must(zone.NewReader(c).Records(t.Context(), shop)); strings.Contains(fmt.Sprint(served), "192.0.2.66") {
		t.Error("the stranger's records are served")
	}
}

func TestALostWriteThatIsSubmittedAgainDelegatesToNoStranger(t *testing.T) {
	u := losing(t, func(u *clitest.User) {
		u.Elsewhere().Want(exit.OK, "claim", "servers", "ns A 192.0.2.1")
		u.Want(exit.OK, "set", "shop", "@ NS ns.servers.ark.")
	})
	c, stranger := u.Cluster.Client(), record.GenerateKey()
	clitest.Must(c.Claim(t.Context(), "servers", record.Sole(stranger.Public()), nil, stranger))
	u.SubmitLost()
	shop := clitest.Must(c.Lookup(t.Context(), "shop")).Record
	if served := clitest.Must(zone.NewReader(c).Records(t.Context(), shop)); strings.Contains(fmt.Sprint(served), "servers.ark") {
		t.Error("the name is delegated to the stranger")
	}
}

// The release gets another date, and so another digest than its old certificate has.
func TestAReleaseThatARescueHasLostIsSubmittedAgain(t *testing.T) {
	u := losing(t, func(u *clitest.User) { u.Want(exit.OK, "release", "shop", "--yes") })
	u.SubmitLost()
	u.Want(exit.OK, "renew")
	u.Want(exit.OK, "claim", "shop", "; again")
	u.WantVersion(u.Cluster.Client(), 3)
}
