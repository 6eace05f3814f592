package cli

import (
	"strings"
	"testing"
)

// Such an operator shows the empty checkpoint 0, which is the newest if nobody else answers.
func TestAnOperatorThatHasLostItsLedgerIsNotCalledUpToDate(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.cluster.Stop(0, 1, 2, 3)
	u.cluster.Wipe(0)
	u.cluster.Restart(0)
	if output := u.want(exitUnavailable, "status"); !strings.Contains(output, "0 of 4 live, so none is known to be up to date") {
		t.Error(output)
	}
}

// The runbook has an outgoing operator look for the new epoch. Its own key has then signed every checkpoint, so none is shown.
func TestTheEpochIsShownThoughNoCheckpointIs(t *testing.T) {
	var output strings.Builder
	(&app{stdout: &output}).printShard(shardView{Live: 1, Log: &logView{Epoch: 20}, Operators: []operatorView{{State: "live", Epoch: 20}}})
	if !strings.Contains(output.String(), "of epoch 20") {
		t.Error(&output)
	}
}
