package keyfile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"filippo.io/age/armor"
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

func TestAPassphraseOpensItsKeyHoweverItsAccentsAreTyped(t *testing.T) {
	const composed, combining = "caf\u00e9", "cafe\u0301"
	for chosen, typed := range map[string]string{composed: combining, combining: composed} {
		recipient, _ := age.NewScryptRecipient(chosen)
		recipient.SetWorkFactor(10)
		var text bytes.Buffer
		armored := armor.NewWriter(&text)
		w, err := age.Encrypt(armored, recipient)
		if err != nil || w.Close() != nil || armored.Close() != nil {
			t.Fatal("not encrypted:", err)
		}
		if _, err := (&file{text: text.Bytes()}).decrypt(func(string) (string, error) { return typed, nil }); err != nil {
			t.Errorf("%+q does not open a key that has %+q: %v", typed, chosen, err)
		}
	}
}
