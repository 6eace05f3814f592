package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// An operator whose release has another version of Unicode than the roster stops. If no release has that version, all stop, and
// neither a further change nor a rescue can put the rule back. So a slip in it must be caught before the change is sent.
func TestAVersionOfUnicodeThatThisReleaseLacksIsNotPutInTheRoster(t *testing.T) {
	cluster := inproc.Start(t, inproc.Options{})
	t.Setenv("ARK_GENESIS", "")
	home := t.TempDir()
	if err := files.WriteJSON(files.Create, filepath.Join(home, "genesis.json"), cluster.Genesis); err != nil {
		t.Fatal(err)
	}
	ark := func(args ...string) (exit, string) {
		var output strings.Builder
		root := (&app{stdout: &output, stderr: &output, opened: map[string]record.Signer{}}).root()
		root.SetArgs(append(args, "--home", home))
		if err := root.ExecuteContext(t.Context()); err != nil {
			return exitCode(err), output.String() + err.Error()
		}
		return exitOK, output.String()
	}
	want := func(code exit, args ...string) string {
		t.Helper()
		got, output := ark(args...)
		if got != code {
			t.Fatalf("ark %s: exit code %d, want %d:\n%s", strings.Join(args, " "), got, code, output)
		}
		return output
	}
	want(exitOK, "keygen")
	slip := strings.TrimSuffix(record.UnicodeVersion, ".0")

	if code, output := ark("roster", "amend", "--unicode", slip, "--out", filepath.Join(home, "typed.json")); code != exitUsage {
		t.Errorf("the draft is made, with exit code %d:\n%s", code, output)
	}

	// The draft may also come from elsewhere, with a version that is well formed.
	first, rules, path := cluster.Genesis.Roster, cluster.Genesis.Roster.Rules, filepath.Join(home, "change.json")
	rules.Unicode = "99.0.0"
	next, err := first.Amend(rules)
	if err != nil {
		t.Fatal(err)
	}
	var signers []record.Signer
	for _, key := range cluster.OfflineKeys {
		signers = append(signers, key)
	}
	elsewhere := &app{home: t.TempDir(), stdout: new(strings.Builder), stderr: new(strings.Builder)}
	if err := elsewhere.propose(cert.NewVerifier(cluster.Genesis), path, next, first.Record, signers); err != nil {
		t.Fatal(err)
	}
	if code, output := ark("roster", "submit", path); code != exitUsage {
		t.Errorf("the change is sent, with exit code %d: %.30s", code, output)
	}
	if code, output := ark("claim", "shop", "--timeout", "8s"); code != exitOK {
		t.Errorf("the registry has stopped:\n%s", output)
	}
}
