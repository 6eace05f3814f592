package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

// The job cannot tell such a row from the first of two files that a script runs again, so it writes nothing.
func TestARowThatIsCorrectedBackIsNotCalledSaved(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	set := func(data, job string) []string {
		return command(u, "set", "name,data\nshop,"+data, "--job", job, "--empty")
	}
	for i, data := range []string{"; a", "www CNAME example.com"} { // The second is mended, and gets a final dot.
		wantText(t, u.Want(exit.OK, set(data, "j")...), fmt.Sprint("shop.ark,saved,", 2+i))
	}
	wantText(t, u.Want(exit.Duplicate, set("; a", "j")...), "shop.ark,superseded,2", "new job")
	// So it is if the other row has been left without an outcome.
	wantText(t, u.Want(exit.OK, set("; a", "k")...), "shop.ark,saved,4")
	u.LeavePending(set("; b", "k")...)
	wantText(t, u.Want(exit.Duplicate, set("; a", "k")...), "shop.ark,superseded,4")

	// After somebody else's change, the run can only be a retry.
	u.SetElsewhere("; other\n")
	wantText(t, u.Want(exit.OK, set("; a", "j")...), "shop.ark,superseded,2")
	u.WantVersion(u.Cluster.Client(), 6)
}

func TestAJobFromBeforeTheAmendmentIsNotRepeatedAfterIt(t *testing.T) {
	u := clitest.NewUserBeforeAmendment(t)
	u.Want(exit.OK, "keygen", u.File("bob.key"))
	sale := []string{"--to", u.File("bob.pub"), "--yes", "--job", "j"}
	run(u, exit.OK, "claim", "shop\nblog\nwiki\n", "--job", "j")
	run(u, exit.OK, "transfer", "shop\n", sale...)
	run(u, exit.OK, "set", "name,data\nwiki,; a\n", "--job", "j")
	u.Amend()
	wantText(t, run(u.Elsewhere(), exit.OK, "transfer", "shop\n", sale...), "unchanged")
	u.Want(exit.OK, "transfer", "shop", "--to", u.File("owner.pub"), "--key", u.File("bob.key"), "--yes")
	u.Want(exit.OK, "release", "blog", "--yes")
	u.Want(exit.OK, "set", "wiki", "; b")
	for _, said := range []string{
		run(u.Elsewhere(), exit.Lost, "transfer", "shop\n", sale...),
		run(u.Elsewhere(), exit.Lost, "claim", "blog\n", "--job", "j"),
		run(u.Elsewhere(), exit.Lost, "set", "name,data\nwiki,; a\n", "--job", "j", "--force"),
	} {
		wantText(t, said, "an earlier run may have made this change")
	}
	u.WantVersion(u.Cluster.Client(), 3)
	// Even the home that wrote the old version cannot know that no run elsewhere has found nothing to do there.
	run(u, exit.Lost, "set", "name,data\nwiki,; a\n", "--job", "idle")
	wantText(t, run(u, exit.OK, "set", "name,from,data\nwiki,3,; a\n", "--job", "idle"), "wiki.ark,saved,4")
}

func TestAJobWithADrawnWordWritesNoRowThatHasNothingToDo(t *testing.T) {
	u := clitest.NewUser(t)
	run(u, exit.OK, "claim", "name,data\nshop,; a\nblog,; a\n")
	_, word, _ := strings.Cut(run(u, exit.OK, "set", "name,data\nshop,; a\n"), "--resume ")
	resume := []string{"--resume", strings.Fields(word)[0]}
	wantText(t, run(u, exit.OK, "set", "name,data\nshop,; a\nblog,; a\n", resume...), "shop.ark,unchanged,1", "blog.ark,unchanged,1")
	u.SetElsewhere("; b\n")
	wantText(t, run(u, exit.OK, "set", "name,data\nshop,; a\n", append(resume, "--force")...), "shop.ark,superseded,1")
}

func TestANameThatHasBeenTransferredAlreadyHoldsNoOtherRowBack(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "keygen", u.File("bob.key"))
	sale := []string{"--to", u.File("bob.pub"), "--yes"}
	run(u, exit.OK, "claim", "shop\nblog\n")
	run(u, exit.OK, "transfer", "blog\n", sale...)
	wantText(t, run(u, exit.Refused, "transfer", "blog\nshop\n", append(sale, "--job", "j")...), "blog.ark,refused", "shop.ark,saved,2")
}

func TestARowThatHasLostHereIsToldThatItHasWonElsewhere(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "keygen", u.File("bob.key"))
	u.Elsewhere().Want(exit.OK, "claim", "shop", "--key", u.File("bob.key"))
	run(u, exit.Lost, "claim", "shop\n", "--job", "j")
	u.Elsewhere().Want(exit.OK, "release", "shop", "--yes", "--key", u.File("bob.key"))
	for _, home := range []*clitest.User{u.Elsewhere(), u} {
		wantText(t, run(home, exit.OK, "claim", "shop\n", "--job", "j"), "shop.ark,saved,3")
	}
}

func TestAClaimThatIsRepeatedElsewhereAfterAReleaseIsNotCalledSaved(t *testing.T) {
	u := clitest.NewUser(t)
	run(u, exit.OK, "claim", "shop\n", "--job", "j")
	u.Want(exit.OK, "release", "shop", "--yes")
	wantText(t, run(u.Elsewhere(), exit.OK, "claim", "shop\n", "--job", "j"), "shop.ark,superseded,1")
}

func TestARowThatARescueHasLostIsWrittenAgainOnceItIsGivenUp(t *testing.T) {
	u := clitest.NewUser(t)
	u.Cluster.Stop(0)
	run(u, exit.OK, "claim", "shop\n", "--job", "j")
	u.Rescued("other")
	u.Want(exit.Lost, "renew")
	clitest.Must(0, os.Remove(clitest.Must(filepath.Glob(u.File("*/shop.ark/1.cert")))[0]))
	if said := run(u, exit.OK, "claim", "shop\n", "--job", "j"); strings.Contains(said, "an earlier run") {
		t.Errorf("the row has been written by this run, which says:\n%s", said)
	}
	u.WantVersion(u.Cluster.Client(), 1)
}

func TestARowThatCannotBePinnedIsFoundBeforeAnyIsWritten(t *testing.T) {
	u := clitest.NewUser(t)
	var hosts, servers strings.Builder
	for i := range 16 {
		host := fmt.Sprint(strings.Repeat("h", 60), i)
		fmt.Fprintf(&hosts, "%s,ns A 192.0.2.1\n", host)
		fmt.Fprintf(&servers, "@ NS ns.%s.ark.\n", host)
	}
	run(u, exit.OK, "claim", "name,data\nshop,\nhost,ns1 A 192.0.2.53\n"+hosts.String())
	u.Want(exit.OK, "claim", "delegated", "@ NS ns1.host.ark.")
	u.Want(exit.OK, "release", "host", "--yes")
	u.Want(exit.OK, "claim", "host", "ns1 A 192.0.2.53", "ns2 A 192.0.2.54")
	for _, data := range []string{"@ NS ns1.host.ark.\n@ NS ns2.host.ark.", servers.String()} {
		wantText(t, run(u, exit.Usage, "set", "name,data\ndelegated,\""+data+"\"\nshop,; new\n"), nothingWritten)
	}
	wantText(t, run(u, exit.Usage, "claim", "name,data\nmany,\""+servers.String()+"\"\nplain,\n"), nothingWritten)
	u.WantVersion(u.Cluster.Client(), 1)
	u.Want(exit.NoOwner, "lookup", "plain")
}
