package read

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

// Only a quorum of liars can make rival certificates, or certify a theft, so the files come from the published vectors.
func TestVerifyJudgesEveryPublishedFile(t *testing.T) {
	var published struct {
		Genesis json.RawMessage
		Vectors []struct{ Type, Name, Verdict, Text string }
	}
	text, err := os.ReadFile("../../../docs/vectors.json")
	if err == nil {
		err = json.Unmarshal(text, &published)
	}
	if err != nil {
		t.Fatal(err)
	}
	verify := func(texts ...string) (exit.Code, string) {
		dir := t.TempDir()
		write := func(name string, text []byte) string {
			path := filepath.Join(dir, name)
			if err := os.WriteFile(path, text, 0o644); err != nil {
				t.Fatal(err)
			}
			return path
		}
		write("genesis.json", published.Genesis)
		args := []string{"verify", "--offline", "--home", dir}
		for i, text := range texts {
			args = append(args, write(string(rune('a'+i)), []byte(text)))
		}
		var output strings.Builder
		root := clitest.Root(&home.Home{Shell: &shell.Shell{Stdout: &output, Stderr: &output}})
		root.SetArgs(args)
		if err := root.ExecuteContext(t.Context()); err != nil {
			return exit.Of(err), output.String() + err.Error()
		}
		return exit.OK, output.String()
	}
	t.Setenv("ARK_GENESIS", "")

	codes := map[string]exit.Code{
		"ok": exit.OK, "unsupported": exit.Error, "retired": exit.Retired, "rescued": exit.Retired,
		"malformed": exit.Invalid, "invalid": exit.Invalid, "unknown-roster": exit.Invalid, "not-fresh": exit.Invalid,
	}
	files := map[string]string{}
	for _, vector := range published.Vectors {
		if vector.Type != "file" {
			continue
		}
		files[vector.Name] = vector.Text
		if vector.Name == "no blocks" {
			vector.Verdict = "invalid" // the file is well formed, but a command that was asked for proof must not succeed on none
		}
		if code, output := verify(vector.Text); code != codes[vector.Verdict] || strings.Contains(output, "Valid") != (code == exit.OK) {
			t.Errorf("%s, which is %s: exit code %d, and %q", vector.Name, vector.Verdict, code, output)
		}
	}
	claim, theft := files["a certificate"], files["a theft, which nothing in the file can show"]
	for want, texts := range map[string][]string{
		"does not show who owns the name now": {claim},
		"not signed by the owner":             {claim, theft},
		"rival certificates":                  {files["two versions, the newer first"], theft},
	} {
		if _, output := verify(texts...); !strings.Contains(output, want) {
			t.Errorf("%q does not say %q", output, want)
		}
	}
}

func TestASellersOldProofDoesNotPassForOwnership(t *testing.T) {
	u := clitest.NewUser(t)
	certificate, lookup, absence := u.File("shop.cert"), u.File("shop.proof"), u.File("absent.proof")
	u.Want(exit.NoOwner, "lookup", "shop", "--proof", absence)
	u.Want(exit.OK, "verify", absence)
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.Superseded, "verify", absence)
	u.Want(exit.OK, "lookup", "shop", "--proof", lookup, "--out", certificate)
	u.SetElsewhere("@ A 192.0.2.1\n")
	if output := u.Want(exit.OK, "verify", certificate, lookup); strings.Count(output, "version 2, with the same owner") != 2 {
		t.Errorf("it does not tell of the newer version:\n%s", output)
	}

	c, buyer := u.Cluster.Client(), record.GenerateKey()
	sold := clitest.Must(c.Transfer(t.Context(), clitest.Must(c.Lookup(t.Context(), "shop")).Record, record.Sole(buyer.Public()), clitest.Must(keyfile.Read(u.File("owner.key")))))
	u.Want(exit.OK, "lookup", "shop", "--out", u.File("buyer.cert"))
	u.Want(exit.OK, "verify", u.File("buyer.cert"))
	for _, files := range [][]string{{certificate}, {lookup}, {certificate, u.File("buyer.cert")}} {
		output := u.Want(exit.Superseded, append([]string{"verify"}, files...)...)
		if !strings.HasPrefix(output, "Superseded") || !strings.Contains(output, buyer.Public().Checksummed()) {
			t.Errorf("it does not name the new owner:\n%s", output)
		}
	}
	if output := u.Want(exit.Superseded, "verify", certificate, "--json"); !strings.Contains(output, `"valid": false`) {
		t.Errorf("a script would take it for valid:\n%s", output)
	}
	clitest.Must(c.Release(t.Context(), sold.Certified.Record, buyer))
	u.Want(exit.Superseded, "verify", u.File("buyer.cert"))

	// Whoever can cut the buyer off from the registry must not gain by it.
	u.Cluster.Stop(0, 1, 2, 3)
	if output := u.Want(exit.Unavailable, "verify", certificate, "--timeout", "100ms"); strings.Contains(output, "Valid") {
		t.Error(output)
	}
	u.Want(exit.OK, "verify", certificate, "--offline")
}

func TestVerifyHeedsAChangeOfKeyThatItsLookupBrings(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "--out", u.File("shop.cert"))
	u.Rekey()
	if output := u.Want(exit.OK, "verify", u.File("shop.cert")); !strings.Contains(output, "proven it again") {
		t.Errorf("the retired key passes unnoticed:\n%s", output)
	}
	u.Want(exit.Retired, "verify", "--offline", u.File("shop.cert"))
}

func TestVerifyDoesNotProveAgainWhatARescueHasGivenUp(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "kept", "--out", u.File("kept.cert"))
	auditUntil(u, "1 names")
	u.Cluster.Stop(0)
	u.Want(exit.OK, "claim", "shop", "--out", u.File("shop.cert"))
	u.Rescued("shop")
	u.Elsewhere().Want(exit.Retired, "verify", u.File("shop.cert"))
	u.Elsewhere().Want(exit.OK, "verify", u.File("kept.cert"))
}
