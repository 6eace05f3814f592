package read

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
)

// Such an operator shows the empty checkpoint 0, which is the newest if nobody else answers.
func TestAnOperatorThatHasLostItsLedgerIsNotCalledUpToDate(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.Cluster.Stop(0, 1, 2, 3)
	u.Cluster.Wipe(0)
	u.Cluster.Restart(0)
	if output := u.Want(exit.Unavailable, "status"); !strings.Contains(output, "0 of 4 live, so none is known to be up to date") {
		t.Error(output)
	}
}

// The runbook has an outgoing operator look for the new epoch. Its own key has then signed every checkpoint, so none is shown.
func TestTheEpochIsShownThoughNoCheckpointIs(t *testing.T) {
	var output strings.Builder
	New(&home.Home{Shell: &shell.Shell{Stdout: &output}}).printShard(shardView{Live: 1, Log: &logView{Epoch: 20}, Operators: []operatorView{{State: "live", Epoch: 20}}})
	if !strings.Contains(output.String(), "of epoch 20") {
		t.Error(&output)
	}
}
