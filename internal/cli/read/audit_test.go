package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/members"
)

func TestADirectoryIsAuditedByItsOwnRostersWhileTheRegistryIsDown(t *testing.T) {
	d := newDesk(t)
	d.amend()
	claim, _ := d.versions("a.ark")
	d.commit(claim)
	audit := func() (string, error) { return d.ark("audit", "data", "--timeout", "1ns") }
	if _, err := audit(); exitCode(err) != exitUnavailable {
		t.Errorf("with no rosters beside the ledger: %v", err)
	}

	dir := must(disk.OpenDir("data"))
	must(0, errors.Join(members.SaveRosters(dir, d.v.Changes(0)), dir.Close()))
	if output, err := audit(); err != nil || !strings.Contains(output, "is sound") || !strings.Contains(output, "roster 2 is taken from") {
		t.Errorf("%v\n%s", err, output)
	}
	if output, err := d.ark("audit", "data", "--timeout", "1ns", "--json"); err != nil || !strings.Contains(output, `"warning": "too few operators answer`) {
		t.Errorf("a program is not warned: %v\n%s", err, output)
	}
	// Retired keys may have forged them, so an audit must not leave the auditor believing in them.
	if known := must((&app{home: "home", genesisPath: "genesis.json"}).verifier()).Roster().Version(); known != 1 {
		t.Errorf("the home directory now knows roster %d", known)
	}
}
