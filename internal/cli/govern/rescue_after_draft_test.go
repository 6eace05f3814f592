package govern

import (
	"fmt"
	"io"
	"regexp"
	"strings"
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
	rules := genesis.Roster.Rules
	rules.ClaimBytes++
	change := clitest.Must(genesis.Roster.Amend(rules))
	clitest.Must(0, drafter.Propose(cert.NewVerifier(genesis), "change", change, genesis.Roster.Record, nil))
	p.do("roster sign change --key offline0 --yes")
	p.halt("s")
	p.do("rescue plan s0 s1 s2 s3 --ledger data0 --out plan")

	sign := "rescue sign plan --key offline0 --halt-code " + p.codes["s0"]
	p.refused("would undo", "rescue sign plan --review --key offline0")
	p.refused("would undo", "%s", sign)
	p.refused("would undo", "%s --instead-of 0000000000000000", sign)
	p.do("rescue plan s0 s1 s2 s3 --ledger data0 --draft change --out amending")
	if shown := p.do("rescue sign amending --review --key offline0"); !strings.Contains(shown, fmt.Sprint(rules.ClaimBytes)) {
		t.Errorf("the signers are not shown the change:\n%s", shown)
	}
	_, refusal := p.try("%s", sign)
	p.do("%s %s", sign, regexp.MustCompile(`--instead-of \w+`).FindString(fmt.Sprint(refusal)))
}
