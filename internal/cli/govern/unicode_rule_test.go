package govern

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// An operator whose release has another version of Unicode than the roster stops. If no release has that version, all stop, and
// neither a further change nor a rescue can put the rule back. So a slip in it must be caught before the change is sent.
func TestAVersionOfUnicodeThatThisReleaseLacksIsNotPutInTheRoster(t *testing.T) {
	cluster := inproc.Start(t, inproc.Options{})
	t.Setenv("ARK_GENESIS", "")
	dir := t.TempDir()
	if err := files.WriteJSON(files.Create, filepath.Join(dir, "genesis.json"), cluster.Genesis); err != nil {
		t.Fatal(err)
	}
	ark := func(args ...string) (exit.Code, string) {
		var output strings.Builder
		root := clitest.Root(&home.Home{Shell: &shell.Shell{Stdout: &output, Stderr: &output}})
		root.SetArgs(append(args, "--home", dir))
		if err := root.ExecuteContext(t.Context()); err != nil {
			return exit.Of(err), output.String() + err.Error()
		}
		return exit.OK, output.String()
	}
	want := func(code exit.Code, args ...string) string {
		t.Helper()
		got, output := ark(args...)
		if got != code {
			t.Fatalf("ark %s: exit code %d, want %d:\n%s", strings.Join(args, " "), got, code, output)
		}
		return output
	}
	want(exit.OK, "keygen")
	slip := strings.TrimSuffix(record.UnicodeVersion, ".0")

	if code, output := ark("roster", "amend", "--unicode", slip, "--out", filepath.Join(dir, "typed.json")); code != exit.Usage {
		t.Errorf("the draft is made, with exit code %d:\n%s", code, output)
	}

	// The draft may also come from elsewhere, with a version that is well formed.
	first, rules, path := cluster.Genesis.Roster, cluster.Genesis.Roster.Rules, filepath.Join(dir, "change.json")
	rules.Unicode = "99.0.0"
	next, err := first.Amend(rules)
	if err != nil {
		t.Fatal(err)
	}
	var signers []record.Signer
	for _, key := range cluster.OfflineKeys {
		signers = append(signers, key)
	}
	elsewhere := own.New(&home.Home{Dir: t.TempDir(), Shell: &shell.Shell{Stdout: new(strings.Builder), Stderr: new(strings.Builder)}})
	if err := elsewhere.Propose(cert.NewVerifier(cluster.Genesis), path, next, first.Record, signers); err != nil {
		t.Fatal(err)
	}
	if code, output := ark("roster", "submit", path); code != exit.Usage {
		t.Errorf("the change is sent, with exit code %d: %.30s", code, output)
	}
	if code, output := ark("claim", "shop", "--timeout", "8s"); code != exit.OK {
		t.Errorf("the registry has stopped:\n%s", output)
	}
}
