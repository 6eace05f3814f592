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

// A record that follows a version which the registry does not have never gets an outcome. That is so of a draft or a pending write
// whose base a rescue has given up, and of a draft that a stranger has made up. It must not keep the owner from writing.
func TestAWriteThatFollowsNothingDoesNotBlockTheName(t *testing.T) {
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
	want(exitOK, "claim", "shop", "@ A 192.0.2.1")

	stranger, path := record.GenerateKey(), filepath.Join(home, "draft.json")
	invented, err := record.Content{Name: "shop.ark", Version: 7, Prev: record.Digest{1}, Owner: record.Sole(stranger.Public())}.With(nil)
	if err != nil {
		t.Fatal(err)
	}
	theirs := &app{home: t.TempDir(), stdout: new(strings.Builder), stderr: new(strings.Builder)}
	if err := theirs.propose(cert.NewVerifier(cluster.Genesis), path, invented.Next(), invented, []record.Signer{stranger}); err != nil {
		t.Fatal(err)
	}
	if code, output := ark("submit", path, "--timeout", "3s"); code == exitOK {
		t.Fatal(output)
	}

	// Every operator is live and honest, and the name is at version 1.
	want(exitOK, "set", "shop", "@ A 192.0.2.2")
	want(exitOK, "add", "shop", "www CNAME @")
}
