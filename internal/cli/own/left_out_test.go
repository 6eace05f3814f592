package own

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestRenewPutsBackWritesThatNoSurveyShowed(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "other")
	awaitCheckpoint(u)
	giveUp(u, func() {
		u.Want(exit.OK, "claim", "shop")
		u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
	})
	files := clitest.Must(filepath.Glob(u.File("*/shop.ark/?.cert")))
	if output := u.Want(exit.Unavailable, "renew", files[1]); strings.Contains(output, "remove") || !strings.Contains(output, "Keep") {
		t.Errorf("it gives up a write that can still come back:\n%s", output)
	}
	u.Want(exit.OK, "keygen", u.File("sponsor.key"))
	u.Want(exit.OK, "renew", files[1], files[0], "--sponsor", u.File("sponsor.key"), "--sponsor-seats", "0")
	u.WantVersion(u.Cluster.Client(), 2)
}
