package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

// giveUp makes some writes while operator 0 is down, and then rescues the registry from that operator's disk alone.
func (u *user) giveUp(writes func()) {
	u.Helper()
	u.cluster.Stop(0)
	writes()
	for seat := 1; seat < 4; seat++ {
		u.cluster.Wipe(seat)
	}
	u.rescue()
}

// rescue returns once the rescued registry answers. The user's home has yet to hear of it.
func (u *user) rescue() {
	u.cluster.Stop(3)
	u.cluster.Rescue(0, 1, 2)
	for c := u.cluster.Client(); ; time.Sleep(50 * time.Millisecond) {
		if _, err := c.Lookup(u.Context(), "other"); err == nil {
			return
		}
	}
}

// awaitCheckpoint returns once operator 0 has a checkpoint with a name in it.
func (u *user) awaitCheckpoint() {
	c := u.cluster.Client()
	for {
		if kept := c.Status(u.Context())[0].Checkpoint; kept != nil && kept.Names > 0 {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// setElsewhere writes the next version of shop.ark as another machine would.
func (u *user) setElsewhere(data string) {
	c, key := u.cluster.Client(), must(keyfile.Read(u.file("owner.key")))
	must(c.Set(u.Context(), must(c.Lookup(u.Context(), "shop")).Record, []byte(data), key))
}

func TestRenewNamesAWriteThatWasGivenUpThoughAnotherHasTakenItsVersion(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.awaitCheckpoint()
	u.giveUp(func() { u.want(exitOK, "add", "shop", "www A 192.0.2.1") })
	u.want(exitOK, "add", "shop", "mail A 192.0.2.2")
	if output := u.want(exitLost, "renew"); !strings.Contains(output, "shop.ark version 2 was given up") {
		t.Errorf("it does not name the write:\n%s", output)
	}
	u.want(exitOK, "verify", must(filepath.Glob(u.file("*/shop.ark/2.cert")))[0])
}

func TestARepeatedCommandDoesNotCallAWriteSavedThatWasGivenUp(t *testing.T) {
	for name, laterWrites := range map[string][]string{"its version is free": nil, "its version is another's": {"@ A 192.0.2.3\n"}} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			u.want(exitOK, "claim", "shop")
			u.awaitCheckpoint()
			u.giveUp(func() {
				u.leavePending("add", "shop", "www A 192.0.2.1")
				u.want(exitOK, "add", "shop", "mail A 192.0.2.2")
			})
			for _, data := range laterWrites {
				u.setElsewhere(data)
			}
			if len(laterWrites) > 0 {
				u.want(exitLost, "add", "shop", "www A 192.0.2.1", "--from", "1")
			}
			u.want(exitOK, "add", "shop", "www A 192.0.2.1")
			if now := must(u.cluster.Client().Lookup(t.Context(), "shop")).Record; !strings.Contains(string(now.Data), "www") {
				t.Errorf("the change is called saved, and the name has %q", now.Data)
			}
		})
	}
}

func TestARepeatedCommandIsNotAppliedAgainIfARescueHasKeptItsWrite(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.leavePending("add", "shop", "www A 192.0.2.1")
	u.want(exitOK, "remove", "shop", "www")
	u.awaitCheckpoint()
	u.rescue()
	if output := u.want(exitOK, "add", "shop", "www A 192.0.2.1", "--from", "1"); !strings.Contains(output, "Saved: shop.ark version 2") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.wantVersion(u.cluster.Client(), 3)
}

func TestARepeatedClaimThatWasGivenUpLosesToWhoeverHasTheNameNow(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "other")
	u.awaitCheckpoint()
	u.giveUp(func() {
		u.leavePending("claim", "shop")
		u.want(exitOK, "add", "shop", "www A 192.0.2.1")
	})
	rival := record.GenerateKey()
	must(u.cluster.Client().Claim(t.Context(), "shop", record.Sole(rival.Public()), nil, rival))
	if output := u.want(exitLost, "claim", "shop"); strings.Contains(output, "is saved") {
		t.Errorf("it calls the first run saved:\n%s", output)
	}
}

func TestAChangeFromAVersionThatWasGivenUpDoesNotReplaceAnotherOfThatNumber(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.awaitCheckpoint()
	u.giveUp(func() { u.want(exitOK, "add", "shop", "www A 192.0.2.1") })
	u.setElsewhere("mail A 192.0.2.2\n")
	u.want(exitLost, "set", "shop", "@ A 192.0.2.3", "--from", "2")
	if output := u.want(exitLost, "add", "shop", "@ A 192.0.2.3", "--from", "2"); strings.Contains(output, "--force") {
		t.Errorf("it advises a flag that cannot be given:\n%s", output)
	}
	u.want(exitOK, "lookup", "shop")
	u.want(exitOK, "set", "shop", "@ A 192.0.2.3", "--from", "2")
}

func TestAChangeFromTheHomesOwnVersionIsSavedThoughAnotherOfThatNumberWasGivenUp(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.awaitCheckpoint()
	u.giveUp(func() { u.want(exitOK, "add", "shop", "www A 192.0.2.1") })
	u.want(exitOK, "add", "shop", "mail A 192.0.2.2", "--from", "1")
	u.want(exitOK, "add", "shop", "ftp A 192.0.2.3", "--from", "2")
}

func TestRenewSaysHowToStopItNamingAWriteThatWasGivenUp(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.awaitCheckpoint()
	u.giveUp(func() { u.want(exitOK, "add", "shop", "www A 192.0.2.1") })
	u.want(exitOK, "add", "shop", "mail A 192.0.2.2")
	setAside := must(filepath.Glob(u.file("*/shop.ark/2.*.cert")))[0]
	if output := u.want(exitLost, "renew"); !strings.Contains(output, filepath.Base(setAside)) || !strings.Contains(output, "remove that file") {
		t.Errorf("it does not say which file to remove:\n%s", output)
	}
	must(0, os.Remove(setAside))
	u.want(exitOK, "renew")
}

func TestARepeatedClaimThatAnotherCommandHasFinishedSucceedsThoughItsCertificateIsRetired(t *testing.T) {
	u := newUser(t)
	u.leavePending("claim", "shop", "www A 192.0.2.1")
	u.want(exitOK, "add", "shop", "www A 192.0.2.1", "--propose", u.file("draft.json"))
	u.awaitCheckpoint()
	u.rescue()
	if output := u.want(exitOK, "claim", "shop", "www A 192.0.2.1"); !strings.Contains(output, "Saved: shop.ark version 1") {
		t.Errorf("it does not say what became of the first run:\n%s", output)
	}
	u.want(exitOK, "verify", must(filepath.Glob(u.file("*/shop.ark/1.cert")))[0])
}

func TestARepeatedWriteEndsIfTheVersionBeforeItWasGivenUp(t *testing.T) {
	for _, command := range []string{"add shop mail A 192.0.2.2", "release shop --yes"} {
		t.Run(command, func(t *testing.T) {
			u, args := newUser(t), strings.Fields(command)
			u.want(exitOK, "claim", "shop")
			u.awaitCheckpoint()
			u.giveUp(func() {
				u.want(exitOK, "add", "shop", "www A 192.0.2.1")
				u.leavePending(args...)
			})
			if output := u.want(exitLost, append(args, "--from", "2")...); !strings.Contains(output, "follows a version which the registry does not have") {
				t.Errorf("it does not say what became of the first run:\n%s", output)
			}
			u.wantVersion(u.cluster.Client(), 1)
			u.want(exitOK, args...) // The owner has been told, and means it.
		})
	}
}
