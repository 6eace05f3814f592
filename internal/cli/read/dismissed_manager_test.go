package read

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/knownbug"
)

func TestWatchReportsWhatAManagerDidBeforeItWasDismissed(t *testing.T) {
	knownbug.Expect(t, "watch-skips-a-dismissed-manager", "the manager's change is not reported")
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
