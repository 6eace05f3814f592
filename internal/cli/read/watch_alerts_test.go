package read

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

// watchUntil runs a watch until it has said some text, and returns all that it said.
func watchUntil(u *clitest.User, text string, args ...string) string {
	u.Helper()
	ctx, stop := context.WithTimeout(u.Context(), time.Minute)
	defer stop()
	output := &clitest.TriggeredOutput{Text: text, Act: stop}
	if err := u.Run(ctx, output, append([]string{"watch", "--every", "50ms"}, args...)...); err != nil || !strings.Contains(output.String(), text) {
		u.Fatalf("the watch did not say %q: %v\n%s", text, err, output)
	}
	return output.String()
}

func TestWatchReportsLookAlikesThatWereClaimedWhileItWasDown(t *testing.T) {
	u := clitest.NewUser(t)
	thief := u.Elsewhere()
	thief.Want(exit.OK, "claim", "old-paypal")
	watchUntil(u, "old-paypal.ark version 1: look-alike claimed", "--like", "paypal", "--past")
	watchUntil(u, "watching", "--like", "paypal")

	thief.Want(exit.OK, "add", "old-paypal", "@ A 192.0.2.1")
	for _, name := range []string{"payroll", "раураӏ", "paypa1"} {
		thief.Want(exit.OK, "claim", name)
	}
	output := watchUntil(u, "paypa1.ark looks like paypal", "--like", "paypal")
	if !strings.Contains(output, "раураӏ.ark looks like paypal") || strings.Count(output, "look-alike claimed") != 2 {
		t.Errorf("two claims should be reported:\n%s", output)
	}

	thief.Want(exit.OK, "release", "paypa1", "--yes")
	thief.Want(exit.OK, "claim", "paypa1", "--from", "2")
	watchUntil(u, "paypa1.ark version 3: look-alike claimed", "--like", "paypal")
	u.Want(exit.Usage, "watch", "--like", "two words")
}

func TestAWatchThatHasNeverDeliveredAReportKeepsThePlaceWhereItBegan(t *testing.T) {
	u := clitest.NewUser(t)
	thief := u.Elsewhere() // The watch's home has never seen the name.
	thief.Want(exit.OK, "claim", "shop")
	args := []string{"shop", "--like", "paypal", "--heartbeat", "24h", "--exec", "false"}
	watchUntil(u, "the command of --exec failed", args...)

	thief.Want(exit.OK, "claim", "paypa1")
	thief.Want(exit.OK, "add", "shop", "@ A 192.0.2.1")
	auditUntil(thief, "2 names")
	watchUntil(u, "shop.ark version 2", args...)
	watchUntil(u, "paypa1.ark version 1: look-alike claimed", args...)
}

func TestWatchGivesEachEventToItsCommandUntilThatSucceeds(t *testing.T) {
	u := clitest.NewUser(t)
	owner := u.Elsewhere() // The watch's home has never seen the name.
	owner.Want(exit.OK, "claim", "shop")
	mailbox, broken, injected := u.File("mailbox"), u.File("broken"), u.File("injected")
	args := []string{"shop", "--heartbeat", "24h", "--exec", "test ! -e " + broken + " && cat >> " + mailbox}
	wantMail := func(heartbeats, changes int) {
		t.Helper()
		mail := string(clitest.Must(os.ReadFile(mailbox)))
		if strings.Count(mail, "heartbeat") != heartbeats || strings.Count(mail, "shop.ark version 2") != changes {
			t.Errorf("there should be %d heartbeats and %d changes in:\n%s", heartbeats, changes, mail)
		}
	}
	watchUntil(u, "watching", args...)
	wantMail(1, 0)

	owner.Want(exit.OK, "add", "shop", `@ TXT "$(touch `+injected+`)"`)
	clitest.Must(0, os.WriteFile(broken, nil, 0o600))
	watchUntil(u, "the command of --exec failed", args...)
	wantMail(1, 0)

	clitest.Must(0, os.Remove(broken))
	watchUntil(u, "watching", args...)
	wantMail(2, 1)
	watchUntil(u, "watching", args...)
	wantMail(3, 1)
	if _, err := os.Stat(injected); err == nil {
		t.Error("a name's data ran as a command")
	}

	places := clitest.Must(filepath.Glob(u.File("*/watch-*")))
	if len(places) != 1 {
		t.Fatalf("the places are %q", places)
	}
	clitest.Must(0, os.WriteFile(places[0], []byte("{"), 0o600))
	if err := u.Run(t.Context(), new(strings.Builder), append([]string{"watch"}, args...)...); err == nil || !strings.Contains(err.Error(), places[0]) {
		t.Errorf("with a damaged place: %v", err)
	}
}
