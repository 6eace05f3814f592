package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

// Only a quorum of liars can make rival certificates, or certify a theft, so the files come from the published vectors.
func TestVerifyJudgesEveryPublishedFile(t *testing.T) {
	var published struct {
		Genesis json.RawMessage
		Vectors []struct{ Type, Name, Verdict, Text string }
	}
	text, err := os.ReadFile("../../docs/vectors.json")
	if err == nil {
		err = json.Unmarshal(text, &published)
	}
	if err != nil {
		t.Fatal(err)
	}
	verify := func(texts ...string) (exit, string) {
		home := t.TempDir()
		write := func(name string, text []byte) string {
			path := filepath.Join(home, name)
			if err := os.WriteFile(path, text, 0o644); err != nil {
				t.Fatal(err)
			}
			return path
		}
		write("genesis.json", published.Genesis)
		args := []string{"verify", "--offline", "--home", home}
		for i, text := range texts {
			args = append(args, write(string(rune('a'+i)), []byte(text)))
		}
		var output strings.Builder
		root := (&app{stdout: &output, stderr: &output}).root()
		root.SetArgs(args)
		if err := root.ExecuteContext(t.Context()); err != nil {
			return exitCode(err), output.String() + err.Error()
		}
		return exitOK, output.String()
	}
	t.Setenv("ARK_GENESIS", "")

	codes := map[string]exit{
		"ok": exitOK, "unsupported": exitError, "retired": exitRetired, "rescued": exitRetired,
		"malformed": exitInvalid, "invalid": exitInvalid, "unknown-roster": exitInvalid, "not-fresh": exitInvalid,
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
		if code, output := verify(vector.Text); code != codes[vector.Verdict] || strings.Contains(output, "Valid") != (code == exitOK) {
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
	u := newUser(t)
	certificate, lookup, absence := u.file("shop.cert"), u.file("shop.proof"), u.file("absent.proof")
	u.want(exitNoOwner, "lookup", "shop", "--proof", absence)
	u.want(exitOK, "verify", absence)
	u.want(exitOK, "claim", "shop")
	u.want(exitSuperseded, "verify", absence)
	u.want(exitOK, "lookup", "shop", "--proof", lookup, "--out", certificate)
	u.setElsewhere("@ A 192.0.2.1\n")
	if output := u.want(exitOK, "verify", certificate, lookup); strings.Count(output, "version 2, with the same owner") != 2 {
		t.Errorf("it does not tell of the newer version:\n%s", output)
	}

	c, buyer := u.cluster.Client(), record.GenerateKey()
	sold := must(c.Transfer(t.Context(), must(c.Lookup(t.Context(), "shop")).Record, record.Sole(buyer.Public()), must(keyfile.Read(u.file("owner.key")))))
	u.want(exitOK, "lookup", "shop", "--out", u.file("buyer.cert"))
	u.want(exitOK, "verify", u.file("buyer.cert"))
	for _, files := range [][]string{{certificate}, {lookup}, {certificate, u.file("buyer.cert")}} {
		output := u.want(exitSuperseded, append([]string{"verify"}, files...)...)
		if !strings.HasPrefix(output, "Superseded") || !strings.Contains(output, buyer.Public().Checksummed()) {
			t.Errorf("it does not name the new owner:\n%s", output)
		}
	}
	if output := u.want(exitSuperseded, "verify", certificate, "--json"); !strings.Contains(output, `"valid": false`) {
		t.Errorf("a script would take it for valid:\n%s", output)
	}
	must(c.Release(t.Context(), sold.Certified.Record, buyer))
	u.want(exitSuperseded, "verify", u.file("buyer.cert"))

	// Whoever can cut the buyer off from the registry must not gain by it.
	u.cluster.Stop(0, 1, 2, 3)
	if output := u.want(exitUnavailable, "verify", certificate, "--timeout", "100ms"); strings.Contains(output, "Valid") {
		t.Error(output)
	}
	u.want(exitOK, "verify", certificate, "--offline")
}

func TestVerifyHeedsAChangeOfKeyThatItsLookupBrings(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop", "--out", u.file("shop.cert"))
	u.rekey()
	u.want(exitRetired, "verify", u.file("shop.cert"))
}

// rekey gives an operator a new key, and returns once the registry answers again. The user's home has yet to hear of it.
func (u *user) rekey() {
	c := u.cluster.Client()
	u.cluster.Rekey(u.Context(), c, 1)
	for {
		if _, err := c.Lookup(u.Context(), "other"); err == nil {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}
