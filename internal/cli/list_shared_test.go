package cli

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/files"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// Anyone can name anyone's public key in an owner of "any 1 of 2". The seller below keeps the power to take the name back, and
// the buyer must not be told simply that the name is theirs.
func TestListSaysWhenOthersCanTakeTheNameAlone(t *testing.T) {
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
	buyer, err := keyfile.Public(filepath.Join(home, "owner.pub"))
	if err != nil {
		t.Fatal(err)
	}
	want(exitOK, "request", "shop", "--out", filepath.Join(home, "shop.request"))

	seller, c := record.GenerateKey(), cluster.Client()
	first, err := c.Claim(t.Context(), "shop", record.Sole(seller.Public()), nil, seller)
	if err != nil {
		t.Fatal(err)
	}
	both := record.Owner{Threshold: 1, Keys: []record.PublicKey{buyer, seller.Public()}}
	if _, err := c.Transfer(t.Context(), first.Certified.Record, both, seller); err != nil {
		t.Fatal(err)
	}

	if output := want(exitOK, "list"); !regexp.MustCompile(`shop.ark .*without you`).MatchString(output) {
		t.Errorf("the seller can still take the name, and the buyer is told:\n%s", output)
	}
}
