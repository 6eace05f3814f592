package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

// elsewhere returns the same owner on another machine, whose home has nothing but the key.
func (u *user) elsewhere() *user {
	other := &user{T: u.T, cluster: u.cluster, home: u.TempDir()}
	for _, name := range []string{"genesis.json", "owner.key"} {
		must(0, files.Create(other.file(name), must(os.ReadFile(u.file(name))), 0o600))
	}
	return other
}

func TestEveryCommandThatTakesFromFindsItsEarlierRun(t *testing.T) {
	buyer := record.GenerateKey()
	for _, command := range []string{
		"set shop --file /dev/null", "add shop mail A 192.0.2.3", "remove shop www", "revert shop", "revert shop 1",
		"release shop --yes", "transfer shop --yes --unproven --to " + buyer.Public().Checksummed(),
	} {
		t.Run(fmt.Sprintf("%.13s", command), func(t *testing.T) {
			u, args := newUser(t), strings.Fields(command+" --from 2")
			u.want(exitOK, "claim", "shop", "@ A 192.0.2.1")
			u.want(exitOK, "add", "shop", "www A 192.0.2.2")
			u.leavePending(args...)
			repeat := func(u *user, code exit, headline string, overtaken bool) {
				t.Helper()
				output := u.want(code, args...)
				if !strings.Contains(output, headline+": shop.ark version 3") || strings.Contains(output, "have written") != overtaken {
					t.Errorf("it says:\n%s", output)
				}
				u.want(exitOK, "verify", "--offline", must(filepath.Glob(u.file("*/shop.ark/3.cert")))[0])
			}
			repeat(u, exitOK, "Saved", false)
			repeat(u, exitDuplicate, "Made already", false)

			c, key := u.cluster.Client(), must(keyfile.Read(u.file("owner.key")))
			if third := must(c.Lookup(t.Context(), "shop")).Record; third.Owner.IsNobody() {
				must(c.Claim(t.Context(), "shop", record.Sole(buyer.Public()), nil, buyer))
			} else {
				must(c.Set(t.Context(), third, []byte("www A 192.0.2.4\n"), key, buyer))
			}
			repeat(u, exitDuplicate, "Made already", true)
			repeat(u.elsewhere(), exitDuplicate, "Made already", true)
			u.wantVersion(c, 4)
		})
	}
}

// The second writer has read the name and signed by the time that the first runs, so the two records compete for one version.
func TestOfTwoWritersOfOneChangeToOneVersionOnlyOneIsToldSaved(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	rival, lock := u.elsewhere(), []string{"set", "shop", "; locked", "--from", "1"}
	output := &triggeredOutput{text: "+ ; locked", act: func() { rival.want(exitOK, lock...) }}
	if err := u.run(t.Context(), output, lock...); exitCode(err) != exitDuplicate || strings.Contains(output.String(), "Saved:") {
		t.Errorf("the second writer ends with %v:\n%s", err, output)
	}

	// So it is if the second's record was left pending, and the rival's took its place.
	lock = []string{"set", "shop", "; locked again", "--from", "2"}
	u.leavePending(lock...)
	rival.want(exitOK, lock...)
	u.want(exitDuplicate, lock...)
	u.wantVersion(u.cluster.Client(), 3)
}

func TestAChangeFromAVersionThatAnotherCommandHasFinishedIsSaved(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	change := []string{"set", "shop", "www A 192.0.2.1", "--from", "1"}
	u.leavePending(change...)
	u.want(exitOK, "remove", "shop", "www")
	u.want(exitOK, change...)
	u.wantVersion(u.cluster.Client(), 3)
	u.want(exitOK, "set", "shop", "@ A 192.0.2.2") // The home has still seen version 3.
}

// A script that uses --from to compare and swap must learn that a rival came first, whatever has become of the name since.
func TestAChangeFromAVersionIsLostIfAnotherChangeFollowedThatVersion(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.setElsewhere("www A 192.0.2.1\nmail A 192.0.2.2\n")
	u.want(exitLost, "add", "shop", "www A 192.0.2.1", "--from", "1")
	u.want(exitLost, "remove", "shop", "www", "--from", "1")
	u.want(exitLost, "release", "shop", "--yes", "--from", "1")
	u.setElsewhere("www A 192.0.2.1\n")
	u.want(exitLost, "set", "shop", "www A 192.0.2.1", "--from", "1")
	u.wantVersion(u.cluster.Client(), 3)
}

func TestAChangeIsNotCalledSavedToACommandThatCouldNotHaveMadeIt(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	change := []string{"set", "shop", "www A 192.0.2.1", "--from", "1"}
	u.want(exitOK, change...)
	u.setElsewhere("")
	u.want(exitOK, "keygen", u.file("stranger.key"))
	u.want(exitRefused, append(change, "--key", u.file("stranger.key"))...)
	u.want(exitLost, append(change, "--propose", u.file("draft.json"))...)
}

func TestAChangeFromAVersionHasNoOutcomeWhileTheHistoryCannotBeRead(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	change := []string{"set", "shop", "www A 192.0.2.1", "--from", "1"}
	u.want(exitOK, change...)
	u.setElsewhere("")

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	u.withholding.Store(new(func() { interrupt() }))
	var output strings.Builder
	if err := u.run(ctx, &output, change...); exitCode(err) != exitUnknown {
		t.Errorf("the exit code is %d:\n%s%v", exitCode(err), &output, err)
	}
	u.withholding.Store(nil)
	u.want(exitDuplicate, change...)
}

func TestARepeatedChangeFromAVersionIsNotCalledSavedIfARescueHasGivenItUp(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.awaitCheckpoint()
	change := []string{"set", "shop", "www A 192.0.2.1", "--from", "1"}
	u.giveUp(func() { u.want(exitOK, change...) })
	u.setElsewhere("mail A 192.0.2.2\n")
	u.want(exitLost, change...)
}

func TestAChangeFromAVersionThatWasGivenUpIsNotFoundAfterAnotherOfThatNumber(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.awaitCheckpoint()
	u.giveUp(func() { u.want(exitOK, "add", "shop", "www A 192.0.2.1") })
	u.setElsewhere("mail A 192.0.2.2\n")
	u.setElsewhere("@ A 192.0.2.3\n")
	u.want(exitLost, "set", "shop", "@ A 192.0.2.3", "--from", "2")
}

// The other write comes between the command's lookup and the one with which the client confirms that there is nothing to do.
func TestACommandThatHasNothingToDoIsNotCalledLostIfAnotherWritesMeanwhile(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop", "@ A 192.0.2.1")
	u.want(exitOK, "set", "shop", "@ A 192.0.2.2")
	output := &triggeredOutput{text: "bringing back", act: func() { u.setElsewhere("") }}
	err := u.run(t.Context(), output, "revert", "shop", "2")
	if said := output.String(); err != nil || !strings.Contains(said, "already as you asked, at version 2") || !strings.Contains(said, "have written") {
		t.Errorf("it says:\n%s%v", output, err)
	}
	u.wantVersion(u.cluster.Client(), 3)
}

func TestAChangeFromAVersionThatTheNameHasNeverHadFails(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop", "@ A 192.0.2.1")
	if code, output := u.ark("release", "shop", "--yes", "--from", "0"); code == exitOK || !strings.Contains(output, "from 1 up") {
		t.Errorf("--from 0 exits with %d:\n%s", code, output)
	}
	u.want(exitLost, "add", "shop", "@ A 192.0.2.1", "--from", "2")
	u.wantVersion(u.cluster.Client(), 1)
}
