package own

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

func TestEveryCommandThatTakesFromFindsItsEarlierRun(t *testing.T) {
	buyer := record.GenerateKey()
	for _, command := range []string{
		"set shop --file /dev/null", "add shop mail A 192.0.2.3", "remove shop www", "revert shop", "revert shop 1",
		"release shop --yes", "transfer shop --yes --unproven --to " + buyer.Public().Checksummed(),
	} {
		t.Run(fmt.Sprintf("%.13s", command), func(t *testing.T) {
			u, args := clitest.NewUser(t), strings.Fields(command+" --from 2")
			u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
			u.Want(exit.OK, "add", "shop", "www A 192.0.2.2")
			u.LeavePending(args...)
			repeat := func(u *clitest.User, code exit.Code, headline string, overtaken bool) {
				t.Helper()
				output := u.Want(code, args...)
				if !strings.Contains(output, headline+": shop.ark version 3") || strings.Contains(output, "have written") != overtaken {
					t.Errorf("it says:\n%s", output)
				}
				u.Want(exit.OK, "verify", "--offline", clitest.Must(filepath.Glob(u.File("*/shop.ark/3.cert")))[0])
			}
			repeat(u, exit.OK, "Saved", false)
			repeat(u, exit.Duplicate, "Made already", false)

			c, key := u.Cluster.Client(), clitest.Must(keyfile.Read(u.File("owner.key")))
			if third := clitest.Must(c.Lookup(t.Context(), "shop")).Record; third.Owner.IsNobody() {
				clitest.Must(c.Claim(t.Context(), "shop", record.Sole(buyer.Public()), nil, buyer))
			} else {
				clitest.Must(c.Set(t.Context(), third, []byte("www A 192.0.2.4\n"), key, buyer))
			}
			repeat(u, exit.Duplicate, "Made already", true)
			repeat(u.Elsewhere(), exit.Duplicate, "Made already", true)
			u.WantVersion(c, 4)
		})
	}
}

// The second writer has read the name and signed by the time that the first runs, so the two records compete for one version.
func TestOfTwoWritersOfOneChangeToOneVersionOnlyOneIsToldSaved(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	rival, lock := u.Elsewhere(), []string{"set", "shop", "; locked", "--from", "1"}
	output := &clitest.TriggeredOutput{Text: "+ ; locked", Act: func() { rival.Want(exit.OK, lock...) }}
	if err := u.Run(t.Context(), output, lock...); exit.Of(err) != exit.Duplicate || strings.Contains(output.String(), "Saved:") {
		t.Errorf("the second writer ends with %v:\n%s", err, output)
	}

	// So it is if the second's record was left pending, and the rival's took its place.
	lock = []string{"set", "shop", "; locked again", "--from", "2"}
	u.LeavePending(lock...)
	rival.Want(exit.OK, lock...)
	u.Want(exit.Duplicate, lock...)
	u.WantVersion(u.Cluster.Client(), 3)
}

func TestAChangeFromAVersionThatAnotherCommandHasFinishedIsSaved(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	change := []string{"set", "shop", "www A 192.0.2.1", "--from", "1"}
	u.LeavePending(change...)
	u.Want(exit.OK, "remove", "shop", "www")
	u.Want(exit.OK, change...)
	u.WantVersion(u.Cluster.Client(), 3)
	u.Want(exit.OK, "set", "shop", "@ A 192.0.2.2") // The home has still seen version 3.
}

// A script that uses --from to compare and swap must learn that a rival came first, whatever has become of the name since.
func TestAChangeFromAVersionIsLostIfAnotherChangeFollowedThatVersion(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.SetElsewhere("www A 192.0.2.1\nmail A 192.0.2.2\n")
	u.Want(exit.Lost, "add", "shop", "www A 192.0.2.1", "--from", "1")
	u.Want(exit.Lost, "remove", "shop", "www", "--from", "1")
	u.Want(exit.Lost, "release", "shop", "--yes", "--from", "1")
	u.SetElsewhere("www A 192.0.2.1\n")
	u.Want(exit.Lost, "set", "shop", "www A 192.0.2.1", "--from", "1")
	u.WantVersion(u.Cluster.Client(), 3)
}

func TestAChangeIsNotCalledSavedToACommandThatCouldNotHaveMadeIt(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	change := []string{"set", "shop", "www A 192.0.2.1", "--from", "1"}
	u.Want(exit.OK, change...)
	u.SetElsewhere("")
	u.Want(exit.OK, "keygen", u.File("stranger.key"))
	u.Want(exit.Refused, append(change, "--key", u.File("stranger.key"))...)
	u.Want(exit.Lost, append(change, "--propose", u.File("draft.json"))...)
}

func TestAChangeFromAVersionHasNoOutcomeWhileTheHistoryCannotBeRead(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	change := []string{"set", "shop", "www A 192.0.2.1", "--from", "1"}
	u.Want(exit.OK, change...)
	u.SetElsewhere("")

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	u.Withholding.Store(new(func() { interrupt() }))
	var output strings.Builder
	if err := u.Run(ctx, &output, change...); exit.Of(err) != exit.Unknown {
		t.Errorf("the exit code is %d:\n%s%v", exit.Of(err), &output, err)
	}
	u.Withholding.Store(nil)
	u.Want(exit.Duplicate, change...)
}

func TestARepeatedChangeFromAVersionIsNotCalledSavedIfARescueHasGivenItUp(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	awaitCheckpoint(u)
	change := []string{"set", "shop", "www A 192.0.2.1", "--from", "1"}
	giveUp(u, func() { u.Want(exit.OK, change...) })
	u.SetElsewhere("mail A 192.0.2.2\n")
	u.Want(exit.Lost, change...)
}

func TestAChangeFromAVersionThatWasGivenUpIsNotFoundAfterAnotherOfThatNumber(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	awaitCheckpoint(u)
	giveUp(u, func() { u.Want(exit.OK, "add", "shop", "www A 192.0.2.1") })
	u.SetElsewhere("mail A 192.0.2.2\n")
	u.SetElsewhere("@ A 192.0.2.3\n")
	u.Want(exit.Lost, "set", "shop", "@ A 192.0.2.3", "--from", "2")
}

// The other write comes after the command's lookup.
func TestACommandThatHasNothingToDoIsNotCalledLostIfAnotherWritesMeanwhile(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
	u.Want(exit.OK, "set", "shop", "@ A 192.0.2.2")
	output := &clitest.TriggeredOutput{Text: "bringing back", Act: func() { u.SetElsewhere("") }}
	err := u.Run(t.Context(), output, "revert", "shop", "2")
	if said := output.String(); err != nil || !strings.Contains(said, "already as you asked, at version 2") {
		t.Errorf("it says:\n%s%v", output, err)
	}
	u.WantVersion(u.Cluster.Client(), 3)
}

func TestAChangeFromAVersionThatTheNameHasNeverHadFails(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1")
	if code, output := u.Ark("release", "shop", "--yes", "--from", "0"); code == exit.OK || !strings.Contains(output, "from 1 up") {
		t.Errorf("--from 0 exits with %d:\n%s", code, output)
	}
	u.Want(exit.Lost, "add", "shop", "@ A 192.0.2.1", "--from", "2")
	u.WantVersion(u.Cluster.Client(), 1)
}
