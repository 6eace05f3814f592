package read

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/gateway/dnstest"
)

func TestAWatchWhoseCommandLineIsEditedDeliversWhatWasWaiting(t *testing.T) {
	u := clitest.NewUser(t)
	thief := u.Elsewhere() // The watch's home has never seen the name.
	thief.Want(exit.OK, "claim", "shop")
	watchUntil(u, "watching", "shop", "--like", "paypal", "--past", "--exec", "false")
	watchUntil(u, "watching", "shop", "--like", "paypal", "--exec", "true # another watch, which works")
	thief.Want(exit.OK, "add", "shop", "@ A 192.0.2.1")
	thief.Want(exit.OK, "claim", "paypa1")
	watchUntil(u, "the command of --exec failed", "shop", "--like", "paypal", "--past", "--exec", "false")
	watchUntil(u, "watching", "shop", "--like", "paypal", "--exec", "true # another watch, which works")

	mail := func(args ...string) string {
		mailbox := u.File("mailbox-" + args[len(args)-1])
		watchUntil(u, "watching", append(args, "--exec", "cat >> "+mailbox)...)
		text, _ := os.ReadFile(mailbox)
		return string(text)
	}
	if got := mail("shop", "other", "--like", "paypal,amazon"); !strings.Contains(got, "shop.ark version 2") || !strings.Contains(got, "paypa1.ark") {
		t.Errorf("the mended command gets:\n%s", got)
	}
	// The broken place may be that of yet another watch, which is still to be mended.
	if got := mail("shop", "--like", "paypal"); !strings.Contains(got, "shop.ark version 2") || !strings.Contains(got, "paypa1.ark") {
		t.Errorf("a third watch gets:\n%s", got)
	}
}

func TestAnEditRepeatsNothingFromAWatchThatStoppedLongAgo(t *testing.T) {
	for _, first := range []string{"true", "false"} {
		t.Run(first, func(t *testing.T) {
			u := clitest.NewUser(t)
			u.Want(exit.OK, "claim", "shop")
			watchUntil(u, "watching", "shop", "--like", "paypal", "--exec", first)
			u.SetElsewhere("; changed\n")
			u.Elsewhere().Want(exit.OK, "claim", "paypa1")
			if first == "false" {
				watchUntil(u, "the command of --exec failed", "shop", "--like", "paypal", "--exec", first)
			}
			clitest.Must(0, os.Chtimes(clitest.Must(filepath.Glob(u.File("*/watch-*")))[0], time.Time{}, time.Now().Add(-stoppedKept)))
			for i, isWanted := range []bool{true, false} {
				mailbox := u.File(fmt.Sprint("mailbox", i))
				watchUntil(u, "watching", "shop", "--like", "paypal", "--exec", "cat >> "+mailbox)
				if got, _ := os.ReadFile(mailbox); isWanted != (len(got) > 0) {
					t.Errorf("after edit %d the command gets:\n%s", i+1, got)
				}
			}
		})
	}
}

func TestATheftWhileTwoWatchesAreStoppedReachesBothHoweverOftenOneIsEdited(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	for _, command := range []string{"true mail", "true page", "true mail"} {
		watchUntil(u, "watching", "shop", "--exec", command)
	}
	for _, place := range clitest.Must(filepath.Glob(u.File("*/watch-*"))) {
		info := clitest.Must(os.Stat(place))
		clitest.Must(0, os.Chtimes(place, time.Time{}, info.ModTime().Add(time.Hour-stoppedKept)))
	}
	u.SetElsewhere("@ A 203.0.113.66\n")
	for _, command := range []string{"true trial", "true final", "cat >> " + u.File("pager")} {
		watchUntil(u, "watching", "shop", "--exec", command)
	}
	if got, _ := os.ReadFile(u.File("pager")); !strings.Contains(string(got), "203.0.113.66") {
		t.Errorf("the pager gets:\n%s", got)
	}
}

func TestALookupHidesNoChangeOfAManagerThatWasAppointedWhileTheWatchWasStopped(t *testing.T) {
	u := clitest.NewUser(t)
	thief, args := u.Elsewhere(), []string{"shop", "--exec", "cat >> " + u.File("pager")}
	thief.Want(exit.OK, "claim", "shop")
	thief.Want(exit.OK, "claim", "edits")
	watchUntil(u, "watching", args...)
	thief.Want(exit.OK, "appoint", "shop", "edits")
	thief.Want(exit.OK, "add", "edits", "www A 203.0.113.66")
	u.Want(exit.OK, "lookup", "edits")
	for range 2 {
		watchUntil(u, "watching", args...)
	}
	if got, _ := os.ReadFile(u.File("pager")); strings.Count(string(got), "edits.ark version 2") != 1 {
		t.Errorf("the pager gets:\n%s", got)
	}
}

func TestEachOfTwoWatchesThatAreMendedInTurnDeliversWhatWasWaiting(t *testing.T) {
	u := clitest.NewUser(t)
	thief := u.Elsewhere()
	thief.Want(exit.OK, "claim", "shop")
	for _, broken := range []string{"false mail", "false page", "false mail"} { // The first runs on, so the second is no edit of it.
		watchUntil(u, "watching", "shop", "--like", "paypal", "--exec", broken)
	}
	thief.Want(exit.OK, "add", "shop", "@ A 192.0.2.1")
	thief.Want(exit.OK, "claim", "paypa1")
	clitest.Must(0, u.Cluster.Client().AwaitCheckpoints(t.Context()))
	for _, mailbox := range []string{u.File("mail"), u.File("pager")} {
		watchUntil(u, "watching", "shop", "--like", "paypal", "--exec", "cat >> "+mailbox)
		if got, _ := os.ReadFile(mailbox); !strings.Contains(string(got), "shop.ark version 2") || !strings.Contains(string(got), "paypa1.ark") {
			t.Errorf("%s gets:\n%s", mailbox, got)
		}
	}
}

func TestACommandThatFailsOnceStillGetsTheWholeReport(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.SetElsewhere("@ A 203.0.113.66\n")
	watchUntil(u, "watching", "shop", "--exec", "! mkdir "+u.File("once")+" 2>/dev/null && cat >> "+u.File("mailbox"))
	if got, _ := os.ReadFile(u.File("mailbox")); !strings.Contains(string(got), "203.0.113.66") {
		t.Errorf("the command gets:\n%s", got)
	}
}

func TestACommandThatRefusesLongReportsHearsOfEveryEvent(t *testing.T) {
	u := clitest.NewUser(t)
	thief, mailbox := u.Elsewhere(), u.File("mailbox")
	thief.Want(exit.OK, "claim", "shop")
	command := `report=$(cat); case $report in *paypal-rude*) exit 1;; esac; test ${#report} -lt 1000 && echo "$report" >> ` + mailbox
	args := []string{"watch", "shop", "--every", "50ms", "--like", "paypal", "--exec", command}
	watchUntil(u, "watching", args[1:]...)
	long := strings.Repeat("; "+strings.Repeat("x", 70)+"\n", 30)
	thief.Want(exit.OK, "claim", "paypa1", long)
	thief.Want(exit.OK, "claim", "paypal-rude")

	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- u.Run(ctx, io.Discard, args...) }()
	defer func() { stop(); <-done }()
	awaitMail := func(text string) {
		dnstest.Eventually(t, "the mail has "+text, func() bool {
			mail, _ := os.ReadFile(mailbox)
			return strings.Contains(string(mail), text)
		})
	}
	awaitMail("paypa1.ark version 1: look-alike claimed")
	thief.Want(exit.OK, "set", "shop", long)
	awaitMail("shop.ark version 2")
}

func TestWatchFollowsAServersManagerAndItsOwnServers(t *testing.T) {
	u := clitest.NewUser(t)
	host := u.Elsewhere()
	host.Want(exit.OK, "claim", "deep", "ns A 192.0.2.53")
	host.Want(exit.OK, "claim", "plan", "@ NS ns.deep.ark.")
	host.Want(exit.OK, "claim", "host")
	host.Want(exit.OK, "appoint", "host", "plan")
	u.Want(exit.OK, "claim", "shop", "@ NS ns.host.ark.")
	args := []string{"shop", "--exec", "true"}
	watchUntil(u, "watching", args...)
	host.Want(exit.OK, "add", "deep", "ns A 192.0.2.66")
	host.Want(exit.OK, "add", "plan", "@ NS ns.example.org.")
	output := watchUntil(u, "watching", args...)
	if !strings.Contains(output, "plan.ark version 2") || !strings.Contains(output, "deep.ark version 2") {
		t.Errorf("the watch says:\n%s", output)
	}
}

// Without the checkpoint, the heartbeat would come at once.
func TestAHeartbeatComesOnlyAfterANewCheckpoint(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	c := u.Cluster.Client()
	before := clitest.Must(c.AwaitCheckpoint(t.Context(), 0))
	began := time.Now()
	watchUntil(u, "heartbeat", "shop", "--heartbeat", "24h")
	if after := clitest.Must(c.NewestCheckpoint(t.Context(), 0)); after.Number == before.Number {
		t.Errorf("a heartbeat came after %v, and rests on a checkpoint from before the watch began", time.Since(began))
	}
}
