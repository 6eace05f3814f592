package own

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestAJobIsNotRepeatedWithAnotherKey(t *testing.T) {
	u := clitest.NewUser(t)
	for _, key := range []string{"partner", "buyer", "new"} {
		u.Want(exit.OK, "keygen", u.File(key+".key"))
	}
	ours := []string{u.File("owner.pub") + "," + u.File("partner.pub"), "--threshold", "1"}
	u.Want(exit.OK, append([]string{"claim", "shop", "--owner"}, ours...)...)
	sale := []string{"transfer", "shop", "--to", u.File("buyer.pub"), "--yes", "--job", "sale"}
	u.Want(exit.OK, sale...)
	u.Want(exit.OK, append([]string{"transfer", "shop", "--key", u.File("buyer.key"), "--yes", "--to"}, ours...)...)
	said := u.Elsewhere().Want(exit.OK, append(sale, "--key", u.File("partner.key"))...)
	wantSaid(t, said, "Saved: shop.ark version 2", "earlier run")

	// A new key cannot tell the request from a former owner's that has the same word.
	u.Want(exit.OK, "transfer", "shop", "--to", u.File("new.pub"), "--yes")
	wantSaid(t, u.Want(exit.Lost, append(sale, "--key", u.File("new.key"))...), "may have made this change already, as version 2")
	u.WantVersion(u.Cluster.Client(), 4)
}

func TestAJobThatHadNothingToDoUndoesNoLaterChange(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "www A 192.0.2.1")
	idle := [][]string{{"add", "shop", "www A 192.0.2.1"}, {"claim", "shop", "www A 192.0.2.1"}}
	for _, command := range idle {
		u.Want(exit.OK, append(command, "--job", "idle")...)
	}
	u.Want(exit.OK, "remove", "shop", "www")
	wantSaid(t, u.Elsewhere().Want(exit.OK, append(idle[0], "--job", "idle")...), "version 2", "earlier run")
	u.Want(exit.OK, "release", "shop", "--yes")
	wantSaid(t, u.Elsewhere().Want(exit.OK, append(idle[1], "--job", "idle")...), "version 3", "earlier run")

	// A free name can hold no trace of a release, so that must not be called done.
	wantSaid(t, u.Want(exit.Refused, "release", "shop", "--yes", "--job", "idle"), "without --job")
	u.Want(exit.OK, "release", "shop", "--yes")
	u.WantVersion(u.Cluster.Client(), 5)
}

func TestAClaimThatIsRunAgainDoesNotUndoARelease(t *testing.T) {
	u := clitest.NewUser(t)
	rows := []string{"bulk", "claim", writeText(u.File("names.txt"), "shop\n")}
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "release", "shop", "--yes")
	wantSaid(t, u.Want(exit.Lost, "claim", "shop"), "--from 2")
	u.Want(exit.Lost, rows...)
	u.WantVersion(u.Cluster.Client(), 2)
	for i, anew := range [][]string{{"--from", "2"}, {"--job", "new"}, {"; other data"}} {
		u.Want(exit.OK, append([]string{"claim", "shop"}, anew...)...)
		u.Want(exit.OK, "release", "shop", "--yes", "--from", fmt.Sprint(3+2*i))
	}
}

func TestAJobWhoseEditorHasBeenRewrittenIsNotToldSaved(t *testing.T) {
	u := clitest.NewLoneUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
	t.Setenv("VISUAL", "sed -i -f "+writeText(u.File("change.sed"), "s/2.1/2.2/"))
	u.Want(exit.OK, "edit", "shop", "--job", "deploy")
	wantSaid(t, u.Elsewhere().Want(exit.OK, "edit", "shop", "--job", "deploy"), "earlier run")
	writeText(u.File("change.sed"), "s/192/198/")
	wantSaid(t, u.Want(exit.Lost, "edit", "shop", "--job", "deploy"), "another change")
	u.WantVersion(u.Cluster.Client(), 2)

	u.LeavePending("edit", "shop", "--job", "killed")
	writeText(u.File("change.sed"), "s/192/203/")
	wantSaid(t, u.Want(exit.Lost, "edit", "shop", "--job", "killed"), "another change")
	u.WantVersion(u.Cluster.Client(), 3)
}

func TestARequestThatMayHaveRunElsewhereDoesNotSayThatNothingHasChanged(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	names, rows := writeText(u.File("names.txt"), "shop\n"), writeText(u.File("rows.csv"), "name,from,data\nshop,1,; a\n")
	transfer := []string{"bulk", "transfer", names, "--to", u.File("owner.pub"), "--yes"}
	u.Cluster.Stop(0, 1)
	for _, test := range []struct {
		code    exit.Code
		command []string
	}{
		{exit.Unavailable, transfer},
		{exit.Unknown, slices.Concat(transfer, []string{"--job", "j"})},
		{exit.Unknown, []string{"bulk", "set", rows}},
		{exit.Unknown, []string{"claim", "shop", "--from", "2"}},
		{exit.Unknown, []string{"add", "shop", "www A 192.0.2.1", "--job", "j"}},
	} {
		u.Elsewhere().Want(test.code, append(test.command, "--timeout", "300ms")...)
	}
}

func TestARevertStopsAtAChangeThatHasNotBeenSeen(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.66")
	u.Elsewhere().Want(exit.OK, "add", "shop", "@ MX 10 mail.example.net.")
	u.Want(exit.Lost, "revert", "shop", "1")
	u.Want(exit.Lost, "revert", "shop")
	u.WantVersion(u.Cluster.Client(), 3)
	u.Want(exit.OK, "history", "shop")
	u.Want(exit.OK, "revert", "shop", "1")
	u.Elsewhere().Want(exit.OK, "revert", "shop", "3", "--force")
}

func TestAnEmptyArgumentIsNotTakenForAnAbsentOne(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", `@ TXT "v=spf1 -all"`, `@ TXT "token=1"`, "www A 192.0.2.1")
	for _, command := range []string{
		"remove|shop|@|TXT|", "remove|shop|@|TXT| ", "remove|shop|www|", "remove|shop|@ TXT ", "remove|shop|www \r",
		"add|shop|ftp A 192.0.2.2|--propose|", "set|shop|--file||; text", "set|shop|; text|", "set|shop|; text|--key|",
		"transfer|shop|--yes|--to|" + u.File("owner.pub") + "|--to|", "claim|other|--owner|", "lookup|shop|--out=",
	} {
		wantSaid(t, u.Want(exit.Usage, strings.Split(command, "|")...), "has not set a variable")
	}
	u.WantVersion(u.Cluster.Client(), 1)
	u.Want(exit.OK, "label", u.File("owner.pub"), "")
	u.Want(exit.OK, "set", "shop", "", "--empty")
}

func TestNoWriteTakesTheVersionOfALostOneUntilThatIsRestoredOrGivenUp(t *testing.T) {
	u := losing(t, func(u *clitest.User) {
		u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
		u.Want(exit.OK, "claim", "cafe")
	})
	other, draft := u.Elsewhere(), u.File("draft.json")
	other.Want(exit.OK, "add", "shop", "ftp A 192.0.2.3", "--propose", draft, "--key", u.File("owner.key"))
	rows := writeText(u.File("rows.csv"), "name,data\nshop,; bulk\n")
	for _, command := range [][]string{
		{"claim", "cafe", "; other"}, {"add", "shop", "mail A 192.0.2.2"}, {"release", "shop", "--yes"},
		{"bulk", "set", rows, "--force"}, {"submit", draft}, {"set", "shop", "; a", "--force", "--propose", u.File("new.json")},
	} {
		wantSaid(t, u.Want(exit.Lost, command...), "a rescue of the registry has lost version", "ark renew")
	}
	wantSaid(t, u.Want(exit.Lost, "sign", draft, "--yes"), "ark renew")
	clitest.Must(0, os.Remove(certificateOf(u, "cafe.ark/1.cert")))
	u.Want(exit.OK, "claim", "cafe", "; other")
	u.SubmitLost()
	wantSaid(t, u.Want(exit.OK, "add", "shop", "mail A 192.0.2.2"), "version 3", "www A 192.0.2.1")
}

func TestAnUnreadableCertificateIsNotTakenForNone(t *testing.T) {
	u := losing(t, func(u *clitest.User) { u.Want(exit.OK, "add", "shop", "www A 192.0.2.1") })
	writeText(certificateOf(u, "shop.ark/2.cert"), "damaged")
	if code, said := u.Ark("add", "shop", "mail A 192.0.2.2"); code == exit.OK || !strings.Contains(said, "2.cert") {
		t.Errorf("it exits with %d:\n%s", code, said)
	}
	u.WantVersion(u.Cluster.Client(), 1)
}
