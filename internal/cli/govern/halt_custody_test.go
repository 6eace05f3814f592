package govern

import (
	"errors"
	"os"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/serve"
	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/members"
)

func TestADirectoryThatWasAbsentAtTheHaltIsHaltedWhenItReturns(t *testing.T) {
	p := newParties(t)
	p.do("operator move in --config 0.toml")
	isHalted := func() bool {
		s := clitest.Must(serve.ReadOperatorSetup("0.toml"))
		data := clitest.Must(custody.Open(s.Paths(), clitest.Must(disk.OpenDir(s.Data)), s.PrivateKey.Public()))
		defer data.Close()
		if data.Verdict() != custody.Current {
			t.Fatal("the true directory counts as lost, since", data.Restored)
		}
		return errors.Is(members.CheckNotHalted(data), members.ErrHalted)
	}
	clitest.Must(0, os.Rename("data0", "unmounted"))
	p.do("rescue halt --collect 0 --config 0.toml --out survey")
	clitest.Must(0, errors.Join(os.RemoveAll("data0"), os.Rename("unmounted", "data0")))
	if !isHalted() {
		t.Fatal("the key has given a survey, and could run on")
	}
	if clitest.Must(0, os.Remove("data0/halted")); isHalted() {
		t.Error("the halt cannot be called off")
	}
}

// The rollback guard has no note of a run since the rescue, as when it has been restored too.
func TestAPlanIsNotAppliedAgainToARestoredDirectory(t *testing.T) {
	p := newParties(t)
	p.halt("at")
	clitest.Must(0, os.CopyFS("backup", os.DirFS("data0")))
	p.do("rescue plan at0 at1 at2 at3 --ledger data1 --out plan")
	p.sign("plan", "at")
	p.do("rescue apply plan --config 0.toml")
	clitest.Must(0, errors.Join(os.RemoveAll("data0"), os.Rename("backup", "data0")))
	for range 2 {
		p.refused("from a backup", "rescue apply plan --config 0.toml")
	}
}
