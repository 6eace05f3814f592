package govern

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestTheFoundersOfAPublicRegistryMustChooseHowFastItsLedgerMayGrow(t *testing.T) {
	u := &clitest.User{T: t, Dir: t.TempDir()}
	create := []string{"genesis", "create", "--label", "test", "--out", u.File("new.json"), "--claim-bytes", "100000"}
	for seat := range 13 {
		file := func(suffix string) string { return u.File(fmt.Sprint(seat, suffix)) }
		u.Want(exit.OK, "keygen", file(".key"))
		u.Want(exit.OK, "keygen", file("-offline.key"))
		u.Want(exit.OK, "operator", "seat", "--name", fmt.Sprint("party-", seat), "--country", "NO", "--addr", fmt.Sprintf("ark%d.example:7400", seat),
			"--key", file(".key"), "--offline-key", file("-offline.pub"), "--out", file(".json"))
		create = append(create, file(".json"))
	}
	if output := u.Want(exit.Usage, create...); !strings.Contains(output, "4 lying seats can send 15724 GB") || !strings.Contains(output, "send 483 GB") {
		t.Errorf("the founders are not told what is at stake:\n%s", output)
	}
	u.Want(exit.OK, append(create, "--update-bytes", "100000")...)
}
