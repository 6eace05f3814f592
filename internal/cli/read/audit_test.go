package read

import (
	"errors"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/members"
)

func TestADirectoryIsAuditedByItsOwnRostersWhileTheRegistryIsDown(t *testing.T) {
	d := clitest.NewDesk(t)
	d.Amend()
	claim, _ := d.Versions("a.ark")
	d.Commit(claim)
	audit := func() (string, error) { return d.Ark("audit", "data", "--timeout", "1ns") }
	if _, err := audit(); exit.Of(err) != exit.Unavailable {
		t.Errorf("with no rosters beside the ledger: %v", err)
	}

	dir := clitest.Must(disk.OpenDir("data"))
	clitest.Must(0, errors.Join(members.SaveRosters(dir, d.V.Changes(0)), dir.Close()))
	if output, err := audit(); err != nil || !strings.Contains(output, "is sound") || !strings.Contains(output, "roster 2 is taken from") {
		t.Errorf("%v\n%s", err, output)
	}
	if output, err := d.Ark("audit", "data", "--timeout", "1ns", "--json"); err != nil || !strings.Contains(output, `"warning": "too few operators answer`) {
		t.Errorf("a program is not warned: %v\n%s", err, output)
	}
	// Retired keys may have forged them, so an audit must not leave the auditor believing in them.
	if known := clitest.Must(New(&home.Home{Dir: "home", GenesisPath: "genesis.json", Shell: &shell.Shell{}}).Verifier()).Roster().Version(); known != 1 {
		t.Errorf("the home directory now knows roster %d", known)
	}
}
