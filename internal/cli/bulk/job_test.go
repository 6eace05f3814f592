package bulk

import (
	"fmt"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestARowThatAnOverlappingRunHasDoneIsNotWrittenAgain(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	set := command(u, "set", "name,data\nshop,; bulk\n", "--job", "j")
	u.LeavePending(set...)
	output := &clitest.TriggeredOutput{Text: "If this run is cut short", Act: func() {
		wantText(t, u.Want(exit.OK, set...), "shop.ark,saved,2")
		u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
	}}
	clitest.Must(0, u.Run(t.Context(), output, set...))
	wantText(t, output.String(), "shop.ark,saved,2")
	u.WantVersion(u.Cluster.Client(), 3)
}

func TestOneJobWithTwoFilesMakesEachChangeOnce(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	set := func(u *clitest.User, data string) []string {
		return command(u, "set", "name,data\nshop,"+data, "--job", "j", "--force")
	}
	u.LeavePending(set(u, "; a")...)
	wantText(t, u.Want(exit.OK, set(u, "; b")...), "shop.ark,saved,3")
	for _, home := range []*clitest.User{u, u, u.Elsewhere()} {
		wantText(t, home.Want(exit.Duplicate, set(home, "; a")...), "shop.ark,superseded,2")
		wantText(t, home.Want(exit.OK, set(home, "; b")...), "shop.ark,saved,3", "an earlier run")
	}
	u.WantVersion(u.Cluster.Client(), 3)
}

func TestAJobThatIsRunOnAnotherMachineRepeatsNoClaimOrTransfer(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "keygen", u.File("bob.key"))
	for result, home := range []*clitest.User{u, u.Elsewhere()} {
		wantText(t, run(home, exit.OK, "claim", "shop\n", "--job", "j"), "shop.ark,saved,1")
		wantText(t, run(home, exit.OK, "transfer", "shop\n", "--to", u.File("bob.pub"), "--yes", "--job", "j"),
			[]string{"shop.ark,saved,2", "shop.ark,superseded,2"}[result])
		u.Want(exit.OK, "transfer", "shop", "--to", u.File("owner.pub"), "--key", u.File("bob.key"), "--yes")
	}
	u.WantVersion(u.Cluster.Client(), 3)
}

func TestTwoCommandsOfOneJobKeepTheirOwnResults(t *testing.T) {
	u := clitest.NewUser(t)
	for range 2 {
		wantText(t, run(u, exit.OK, "claim", "shop\n", "--job", "j"), "shop.ark,saved,1")
		wantText(t, run(u, exit.OK, "set", "name,data\nshop,; a\n", "--job", "j"), "shop.ark,saved,2")
	}
}

func TestOfAJobAndACommandThatFollowOneVersionOnlyOneIsToldSaved(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	for first := range 2 {
		from := fmt.Sprint(first + 1)
		runs := [][]string{{"set", "shop", "; " + from, "--from", from}, command(u, "set", "name,from,data\nshop,"+from+",; "+from, "--job", from)}
		u.LeavePending(runs[1]...)
		for _, i := range []int{first, 1 - first} { // The record has the job's id, whichever of them sends it.
			u.Want([]exit.Code{exit.Duplicate, exit.OK}[i], runs[i]...)
		}
	}
}

func TestAnAbandonedJobSparesNoLaterRowItsChecks(t *testing.T) {
	u := clitest.NewUser(t)
	run(u, exit.OK, "claim", "shop\nother\n")
	u.LeavePending(command(u, "set", "name,data\nother,@ A 192.0.2.1\n")...)
	run(u, exit.OK, "set", "name,data\nother,@ A 192.0.2.1\n")
	run(u, exit.Usage, "set", "name,data\nshop,; new\nother,\n")
	u.WantVersion(u.Cluster.Client(), 1)
}
