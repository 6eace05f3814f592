package keyfile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestAKeyWithoutACheckLineGainsOneWhenItIsRewritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a.key")
	if _, err := Generate(path); err != nil {
		t.Fatal(err)
	}
	whole, _ := os.ReadFile(path)
	block, _, _ := bytes.Cut(whole, []byte("\nPublic key:"))
	for ending, note := range map[string]string{"": "", "\n": "", "\na note\n": "a note\n"} {
		if err := os.WriteFile(path, []byte(string(block)+ending), 0o600); err != nil {
			t.Fatal(err)
		}
		err := ChangePassphrase(path, noPrompt, func(string) (string, error) { return "", nil })
		if text, _ := os.ReadFile(path); err != nil || string(text) != string(whole)+note {
			t.Errorf("the file holds\n%s%v", text, err)
		}
	}
}
