package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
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
		args := []string{"verify", "--home", home}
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
