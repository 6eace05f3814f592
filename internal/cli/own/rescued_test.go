package own

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
)

// giveUp makes some writes while operator 0 is down, and then rescues the registry from that operator's disk alone.
func giveUp(u *clitest.User, writes func()) {
	u.Helper()
	u.Cluster.Stop(0)
	writes()
	for seat := 1; seat < 4; seat++ {
		u.Cluster.Wipe(seat)
	}
	rescueRegistry(u)
}

// forgetLost removes the certificates of lost writes, as "ark renew" advises.
func forgetLost(u *clitest.User) {
	for line := range strings.Lines(u.Want(exit.Lost, "renew")) {
		if path, isAdvice := strings.CutPrefix(line, "To give it up, remove "); isAdvice {
			clitest.Must(0, os.Remove(strings.TrimSpace(path)))
		}
	}
}

// rescueRegistry returns once the rescued registry answers. The user's home has yet to hear of it.
func rescueRegistry(u *clitest.User) {
	u.Cluster.Stop(3)
	u.Cluster.Rescue(0, 1, 2)
	for c := u.Cluster.Client(); ; time.Sleep(50 * time.Millisecond) {
		if _, err := c.Lookup(u.Context(), "other"); err == nil {
			return
		}
	}
}

// awaitCheckpoint returns once operator 0 has a checkpoint with a name in it.
func awaitCheckpoint(u *clitest.User) {
	c := u.Cluster.Client()
	for {
		if kept := c.Status(u.Context())[0].Checkpoint; kept != nil && kept.Names > 0 {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// takeVersion has another home write version 2, and then gets the user's home a certificate of that, by a change that it has already.
func takeVersion(u *clitest.User) {
	u.SetElsewhere("mail A 192.0.2.2\n")
	u.Want(exit.OK, "add", "shop", "mail A 192.0.2.2")
}

func TestRenewNamesAWriteThatWasGivenUpThoughAnotherHasTakenItsVersion(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	awaitCheckpoint(u)
	giveUp(u, func() { u.Want(exit.OK, "add", "shop", "www A 192.0.2.1") })
	takeVersion(u)
	if output := u.Want(exit.Lost, "renew"); !strings.Contains(output, "shop.ark version 2 was lost") {
		t.Errorf("it does not name the write:\n%s", output)
	}
	u.Want(exit.OK, "verify", clitest.Must(filepath.Glob(u.File("*/shop.ark/2.cert")))[0])
}

func TestARepeatedCommandDoesNotCallAWriteSavedThatWasGivenUp(t *testing.T) {
	for name, laterWrites := range map[string][]string{"its version is free": nil, "its version is another's": {"@ A 192.0.2.3\n"}} {
		t.Run(name, func(t *testing.T) {
			u := clitest.NewUser(t)
			u.Want(exit.OK, "claim", "shop")
			awaitCheckpoint(u)
			giveUp(u, func() {
				u.LeavePending("add", "shop", "www A 192.0.2.1")
				u.Want(exit.OK, "add", "shop", "mail A 192.0.2.2")
			})
			for _, data := range laterWrites {
				u.SetElsewhere(data)
			}
			// A copy of the home keeps the lost writes' certificates. Neither it nor the home has heard of the rescue.
			keeping := &clitest.User{T: t, Cluster: u.Cluster, Dir: t.TempDir()}
			clitest.Must(0, os.CopyFS(keeping.Dir, os.DirFS(u.Dir)))
			clitest.Must(0, os.Chmod(keeping.File("owner.key"), 0o600))
			for _, from := range [][]string{{"--from", "1"}, nil} {
				keeping.Want(exit.Lost, append([]string{"add", "shop", "www A 192.0.2.1"}, from...)...)
			}
			for _, lost := range []string{"2.cert", "3.cert"} {
				clitest.Must(0, os.Remove(certificateOf(u, "shop.ark/"+lost)))
			}
			if len(laterWrites) > 0 {
				u.Want(exit.Lost, "add", "shop", "www A 192.0.2.1", "--from", "1")
				u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
			} else {
				u.Want(exit.OK, "add", "shop", "www A 192.0.2.1", "--from", "1")
			}
			if now := clitest.Must(u.Cluster.Client().Lookup(t.Context(), "shop")).Record; !strings.Contains(string(now.Data), "www") {
				t.Errorf("the change is called saved, and the name has %q", now.Data)
			}
		})
	}
}

func TestARepeatedCommandIsNotAppliedAgainIfARescueHasKeptItsWrite(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.LeavePending("add", "shop", "www A 192.0.2.1")
	u.Want(exit.OK, "remove", "shop", "www")
	awaitCheckpoint(u)
	rescueRegistry(u)
	if output := u.Want(exit.OK, "add", "shop", "www A 192.0.2.1", "--from", "1"); !strings.Contains(output, "Saved: shop.ark version 2") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.WantVersion(u.Cluster.Client(), 3)
}

func TestARepeatedClaimThatWasGivenUpLosesToWhoeverHasTheNameNow(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "other")
	awaitCheckpoint(u)
	giveUp(u, func() {
		u.LeavePending("claim", "shop")
		u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
	})
	rival := record.GenerateKey()
	clitest.Must(u.Cluster.Client().Claim(t.Context(), "shop", record.Sole(rival.Public()), nil, rival))
	if output := u.Want(exit.Lost, "claim", "shop"); strings.Contains(output, "is saved") {
		t.Errorf("it calls the first run saved:\n%s", output)
	}
}

func TestAChangeFromAVersionThatWasGivenUpDoesNotReplaceAnotherOfThatNumber(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	awaitCheckpoint(u)
	giveUp(u, func() { u.Want(exit.OK, "add", "shop", "www A 192.0.2.1") })
	u.SetElsewhere("mail A 192.0.2.2\n")
	u.Want(exit.Lost, "set", "shop", "@ A 192.0.2.3", "--from", "2")
	if output := u.Want(exit.Lost, "add", "shop", "@ A 192.0.2.3", "--from", "2"); strings.Contains(output, "--force") {
		t.Errorf("it advises a flag that cannot be given:\n%s", output)
	}
	u.Want(exit.OK, "lookup", "shop")
	u.Want(exit.OK, "set", "shop", "@ A 192.0.2.3", "--from", "2")
}

func TestAChangeFromTheHomesOwnVersionIsSavedThoughAnotherOfThatNumberWasGivenUp(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	awaitCheckpoint(u)
	giveUp(u, func() { u.Want(exit.OK, "add", "shop", "www A 192.0.2.1") })
	forgetLost(u)
	u.Want(exit.OK, "add", "shop", "mail A 192.0.2.2", "--from", "1")
	u.Want(exit.OK, "add", "shop", "ftp A 192.0.2.3", "--from", "2")
}

func TestRenewSaysHowToStopItNamingAWriteThatWasGivenUp(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	awaitCheckpoint(u)
	giveUp(u, func() { u.Want(exit.OK, "add", "shop", "www A 192.0.2.1") })
	takeVersion(u)
	setAside := clitest.Must(filepath.Glob(u.File("*/shop.ark/2.*.cert")))[0]
	if output := u.Want(exit.Lost, "renew"); !strings.Contains(output, "remove "+setAside) || strings.Contains(output, "ark submit") {
		t.Errorf("it does not say which file to remove:\n%s", output)
	}
	clitest.Must(0, os.Remove(setAside))
	u.Want(exit.OK, "renew")
}

func TestARepeatedClaimThatAnotherCommandHasFinishedSucceedsThoughItsCertificateIsRetired(t *testing.T) {
	u := clitest.NewUser(t)
	u.LeavePending("claim", "shop", "www A 192.0.2.1")
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.1", "--propose", u.File("draft.json"))
	awaitCheckpoint(u)
	rescueRegistry(u)
	if output := u.Want(exit.OK, "claim", "shop", "www A 192.0.2.1"); !strings.Contains(output, "Saved: shop.ark version 1") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.Want(exit.OK, "verify", clitest.Must(filepath.Glob(u.File("*/shop.ark/1.cert")))[0])
}

func TestARepeatedWriteEndsIfTheVersionBeforeItWasGivenUp(t *testing.T) {
	for _, command := range []string{"add shop mail A 192.0.2.2", "release shop --yes"} {
		t.Run(command, func(t *testing.T) {
			u, args := clitest.NewUser(t), strings.Fields(command)
			u.Want(exit.OK, "claim", "shop")
			awaitCheckpoint(u)
			giveUp(u, func() {
				u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
				u.LeavePending(args...)
			})
			if output := u.Want(exit.Lost, append(args, "--from", "2")...); !strings.Contains(output, "follows a version which the registry does not have") {
				t.Errorf("it does not say what became of the first run:\n%s", output)
			}
			u.WantVersion(u.Cluster.Client(), 1)
			forgetLost(u)
			u.Want(exit.OK, append(args, "--from", "1")...)
		})
	}
}
