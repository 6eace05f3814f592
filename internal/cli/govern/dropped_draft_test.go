package govern

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
)

func TestSubmittingOneChangeOfRosterNeverEnactsAnother(t *testing.T) {
	u := clitest.NewUser(t)
	draft := func(claimsPerDay string) string {
		path, signers := u.File(claimsPerDay+".json"), u.Elsewhere()
		u.Want(exit.OK, "roster", "amend", "--claims-per-day", claimsPerDay, "--out", path)
		for seat, key := range u.Cluster.OfflineKeys {
			file := signers.File(fmt.Sprint(seat, ".key"))
			signers.Opened = map[string]record.Signer{file: key}
			signers.Want(exit.OK, "roster", "sign", path, "--key", file, "--yes")
		}
		return path
	}
	dropped, wanted := draft("111"), draft("222")
	u.LeavePending("roster", "submit", dropped)
	u.Want(exit.OK, "roster", "submit", wanted)
	if shown := u.Want(exit.OK, "roster", "show"); !strings.Contains(shown, "222 claims a day") {
		t.Errorf("the dropped draft is in force:\n%s", shown)
	}
}
