package own

import (
	"os"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
)

// These commands name the version that they follow, which is no consent to give a lost write up.
func TestNoCommandThatNamesItsVersionTakesThatOfALostWrite(t *testing.T) {
	u := losing(t, func(u *clitest.User) { u.Want(exit.OK, "add", "shop", "a A 192.0.2.1") })
	u.Want(exit.OK, "keygen", u.File("registrar.key"))
	for _, command := range [][]string{
		{"add", "shop", "b A 192.0.2.2", "--from", "1"},
		{"entrust", "shop", u.File("registrar.pub")},
		{"bulk", "set", writeText(u.File("rows.csv"), "name,from,data\nshop,1,; bulk\n")},
	} {
		wantSaid(t, u.Want(exit.Lost, command...), "has lost version 2 of shop.ark")
	}
	u.SubmitLost()
	u.WantVersion(u.Cluster.Client(), 2)
}

func TestNoWriteTakesTheVersionBeforeALostOne(t *testing.T) {
	u := losing(t, func(u *clitest.User) {
		u.SetElsewhere("a A 192.0.2.1\n")
		u.Want(exit.OK, "add", "shop", "b A 192.0.2.2")
	})
	wantSaid(t, u.Want(exit.Lost, "add", "shop", "c A 192.0.2.3"), "has lost version 3 of shop.ark")
	u.WantVersion(u.Cluster.Client(), 1)
}

// "ark updates" keeps the certificate of a version that it has only read in a file of another name.
func TestALostVersionThatWasOnlyReadStopsWritesUntilItIsGivenUp(t *testing.T) {
	u := losing(t, func(u *clitest.User) {
		u.SetElsewhere("a A 192.0.2.1\n")
		c, h := u.Cluster.Client(), &home.Home{Dir: u.Dir}
		clitest.Must(0, h.KeepRead(c.Verifier(), clitest.Must(c.Lookup(t.Context(), "shop")).Certified()))
	})
	wantSaid(t, u.Want(exit.Lost, "add", "shop", "b A 192.0.2.2"), "has lost version 2 of shop.ark")
	forgetLost(u)
	wantSaid(t, u.Want(exit.OK, "add", "shop", "b A 192.0.2.2"), "version 2")
}

// A name may have a certificate for each minute of a year, so a write must not go through them for nothing.
func TestAWriteLooksForLostOnesOnlyIfThereHasBeenARescue(t *testing.T) {
	u := clitest.NewLoneUser(t)
	u.Want(exit.OK, "claim", "shop")
	clitest.Must(0, os.WriteFile(certificateOf(u, "shop.ark/1.cert"), []byte("damaged"), 0o600))
	h := &home.Home{Dir: u.Dir}
	if _, err := h.BeforeRescue(u.Cluster.Client().Verifier())("shop.ark", 1); err != nil {
		t.Error("the certificates have been read:", err)
	}
}

// The registry has no quotas, so this shows only that the command takes a sponsor's flags.
func TestALostClaimCanBeSubmittedAgainAsASponsors(t *testing.T) {
	u := losing(t, func(u *clitest.User) { u.Want(exit.OK, "claim", "cafe") })
	u.Want(exit.OK, "submit", certificateOf(u, "cafe.ark/1.cert"), "--sponsor", u.File("owner.key"), "--sponsor-seats", "0,1")
	u.Want(exit.OK, "lookup", "cafe")
}
