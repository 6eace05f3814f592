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
