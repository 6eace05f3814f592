package govern

import (
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
)

func TestThePartiesSeeAndChangeTheDailyBudget(t *testing.T) {
	u := clitest.NewUserBeforeAmendment(t)
	draft, file := u.File("change.json"), u.File("offline.key")
	wantSaid(t, u.Want(exit.Usage, "roster", "amend", "--daily-mb", "2000", "--out", draft), "Add --revision 3")
	for _, wrong := range []string{"0", "-5", "999", "6400000000"} {
		wantSaid(t, u.Want(exit.Usage, "roster", "amend", "--revision", "3", "--daily-mb", wrong, "--out", draft), "from 1000 to")
	}
	u.Want(exit.OK, "roster", "amend", "--revision", "3", "--daily-mb", "2000", "--out", draft)
	u.Opened = map[string]record.Signer{}
	for _, key := range u.Cluster.OfflineKeys[:3] {
		u.Opened[file] = key
		wantSaid(t, u.Want(exit.OK, "roster", "sign", draft, "--yes", "--key", file), "2000 MB")
	}
	u.Want(exit.OK, "roster", "submit", draft)
	wantSaid(t, statusAfterAChange(u), "each seat may add 2000 MB to a shard's ledger in a day")
}
