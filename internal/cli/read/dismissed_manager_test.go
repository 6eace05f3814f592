package read

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestWatchReportsWhatAManagerDidBeforeItWasDismissed(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "claim", "plan")
	u.Want(exit.OK, "appoint", "shop", "plan")
	other := u.Elsewhere()
	other.Want(exit.OK, "add", "plan", "evil A 192.0.2.66")
	other.Want(exit.OK, "dismiss", "shop")
	if output := u.WatchOnce("shop"); !strings.Contains(output, "plan.ark version 2") {
		t.Errorf("the manager's change is not reported:\n%s", output)
	}
}

func TestWatchFollowsAManagerThatCameAndWentOnlyOnce(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	other := u.Elsewhere()
	other.Want(exit.OK, "claim", "plan")
	other.Want(exit.OK, "appoint", "shop", "plan")
	other.Want(exit.OK, "add", "plan", "evil A 192.0.2.66")
	other.Want(exit.OK, "dismiss", "shop")

	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	output := &clitest.TriggeredOutput{Text: "watching"}
	output.Act = func() {
		output.Text, output.Act = "192.0.2.68", stop
		other.Want(exit.OK, "add", "plan", "later A 192.0.2.67")
		other.Want(exit.OK, "add", "shop", "@ A 192.0.2.68")
	}
	clitest.Must(0, u.Run(ctx, output, "watch", "shop", "--every", "100ms"))
	for text, want := range map[string]bool{"192.0.2.66": true, "192.0.2.67": false, "192.0.2.68": true} {
		if strings.Contains(output.String(), text) != want {
			t.Errorf("that the watch shows %s should be %t:\n%s", text, want, output)
		}
	}
}
