package read

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestRenewingAHomeLeavesAUsersCopyOfACertificateAlone(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	own := clitest.Must(filepath.Glob(u.File("*/shop.ark/1.cert")))[0]
	copied, before := filepath.Join(filepath.Dir(own), "1.backup.cert"), clitest.Must(os.ReadFile(own))
	clitest.Must(0, os.WriteFile(copied, before, 0o644))
	u.Rekey()
	u.Want(exit.OK, "renew")
	if u.Want(exit.OK, "verify", "--offline", own); string(clitest.Must(os.ReadFile(copied))) != string(before) {
		t.Error("the copy has been rewritten")
	}
}
