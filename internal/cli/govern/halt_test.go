package govern

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/serve"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/custody"
	"github.com/ark-registry/ark/internal/store/files"
)

// preparedOperator returns the setup of an operator whose directory has a log, and a way to run a command on it.
func preparedOperator(t *testing.T) (*serve.OperatorSetup, func(args ...string) error) {
	dir := t.TempDir()
	config := filepath.Join(dir, "operator.toml")
	clitest.Must(keyfile.Generate(filepath.Join(dir, "operator.key")))
	clitest.Must(0, files.WriteJSON(files.Create, filepath.Join(dir, "genesis.json"), clitest.NewCeremony().V.Genesis()))
	clitest.Must(0, os.WriteFile(config, fmt.Appendln(nil, "genesis = 'genesis.json'\nkey = 'operator.key'\ndata = 'data'\nlisten = '127.0.0.1:1'"), 0o600))
	ark := func(args ...string) error {
		root := clitest.Root(&home.Home{Shell: &shell.Shell{Stdout: io.Discard, Stderr: io.Discard}})
		root.SetArgs(append(args, "--config", config, "--home", dir))
		return root.ExecuteContext(t.Context())
	}
	clitest.Must(0, ark("operator", "init"))
	return clitest.Must(serve.ReadOperatorSetup(config)), ark
}

// Its survey would say that the key has halted, and show all that it has said, while the key went on at its new place.
func TestAPlaceThatAnOperatorHasLeftGivesNoSurvey(t *testing.T) {
	_, ark := preparedOperator(t)
	survey := filepath.Join(t.TempDir(), "survey")
	clitest.Must(0, ark("operator", "move", "out"))
	if err := ark("rescue", "halt", "--collect=0", "--out", survey); exit.Of(err) != exit.Usage {
		t.Fatalf("it ends with %v", err)
	}
	clitest.Must(0, ark("operator", "move", "in"))
	clitest.Must(0, ark("rescue", "halt", "--collect=0", "--out", survey))
}

// The snapshot has the whole log, but not the halt. An operator that ran from it would vote on after it had given its survey.
func TestASnapshotFromBeforeAHaltIsAnOldOne(t *testing.T) {
	s, ark := preparedOperator(t)
	stamp := filepath.Join(s.Data, "stamp")
	before := clitest.Must(os.ReadFile(stamp))
	clitest.Must(0, ark("rescue", "halt", "--collect=0", "--out", filepath.Join(t.TempDir(), "survey")))
	if found := clitest.Must(custody.Inspect(s.Paths(), s.PrivateKey.Public())); found.Restored != "" {
		t.Fatal("the halt itself is taken for a restore, since", found.Restored)
	}
	clitest.Must(0, os.Remove(filepath.Join(s.Data, "halted")))
	clitest.Must(0, os.WriteFile(stamp, before, 0o600))
	if clitest.Must(custody.Inspect(s.Paths(), s.PrivateKey.Public())).Restored == "" {
		t.Error("the snapshot is not recognised")
	}
}

// The command tells whoever has named the wrong directory to halt again.
func TestHaltingAnEmptyDirectoryByMistakeCostsTheRightOneNothing(t *testing.T) {
	s, ark := preparedOperator(t)
	clitest.Must(0, ark("operator", "move", "in"))
	clitest.Must(0, os.Rename(s.Data, s.Data+"-unmounted"))
	clitest.Must(0, ark("rescue", "halt", "--collect=0", "--out", filepath.Join(t.TempDir(), "survey")))
	s.Data += "-unmounted"
	if found := clitest.Must(custody.Inspect(s.Paths(), s.PrivateKey.Public())); found.Restored != "" {
		t.Error("it is taken for a restore, since", found.Restored)
	}
}

// Root halts on a new machine, and then gives the data directory to the operator's user, who must be able to get to it.
func TestOnlyTheDataDirectoryItselfIsMadePrivate(t *testing.T) {
	s, _ := preparedOperator(t)
	ordinary, parent := filepath.Join(t.TempDir(), "ordinary"), filepath.Join(t.TempDir(), "ark")
	clitest.Must(0, os.Mkdir(ordinary, 0o755))
	s.Data = filepath.Join(parent, "0")
	clitest.Must(0, New(&home.Home{Shell: &shell.Shell{Stdout: io.Discard, Stderr: io.Discard}}).halt(t.Context(), serve.Setups{s}, filepath.Join(t.TempDir(), "survey"), 0))
	mode := func(path string) os.FileMode { return clitest.Must(os.Stat(path)).Mode().Perm() }
	if mode(parent) != mode(ordinary) || mode(s.Data) != 0o700 {
		t.Errorf("its mode is %v, and its parent's %v", mode(s.Data), mode(parent))
	}
}
