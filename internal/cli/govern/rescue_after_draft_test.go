package govern

import (
	"fmt"
	"io"
	"regexp"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/roster"
)

func TestAKeyDoesNotUnwittinglySignARescueThatUndoesItsChangeOfRoster(t *testing.T) {
	p, genesis := newParties(t), new(roster.Genesis)
	clitest.Must(0, files.ReadJSON("genesis.json", genesis))
	drafter := own.New(&home.Home{Shell: &shell.Shell{Stdout: io.Discard, Stderr: io.Discard}})
	change := clitest.Must(genesis.Roster.Amend(roster.DefaultRules()))
	clitest.Must(0, drafter.Propose(cert.NewVerifier(genesis), "change", change, genesis.Roster.Record, nil))
	p.do("roster sign change --key offline0 --yes")
	p.halt("s")
	p.do("rescue plan s0 s1 s2 s3 --ledger data0 --out plan")

	sign := "rescue sign plan --key offline0 --halt-code " + p.codes["s0"]
	p.refused("would undo", "rescue sign plan --review --key offline0")
	p.refused("would undo", "%s", sign)
	p.refused("would undo", "%s --instead-of 0000000000000000", sign)
	_, refusal := p.try("%s", sign)
	p.do("%s %s", sign, regexp.MustCompile(`--instead-of \w+`).FindString(fmt.Sprint(refusal)))
}
