package govern

import (
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
)

func TestAPlanIsInAFormatThatTheLastReleaseRefusesAndItsPlansAreRead(t *testing.T) {
	p := newParties(t)
	p.halt("s")
	p.do("rescue plan s0 s1 s2 s3 --ledger data0 --out plan")
	made := contentsOf("plan")[0]
	if strings.Contains(made, `"ark/rescue/1"`) {
		t.Error("a release that ignores debts would apply it")
	}
	clitest.Must(0, os.WriteFile("plan", []byte(strings.Replace(made, planFormat, "ark/rescue/1", 1)), 0o600))
	p.sign("plan", "s")
	p.do("rescue apply plan --config 0.toml")
}
