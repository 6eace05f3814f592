package keyfile

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/ark-registry/ark/internal/knownbug"
)

func TestAKeyThatEveryoneMayReadIsRefused(t *testing.T) {
	knownbug.Expect(t, "windows-keys-unguarded", "is used all the same")
	path := filepath.Join(t.TempDir(), "a.key")
	if _, err := Generate(path); err != nil {
		t.Fatal(err)
	}
	const everyone = "*S-1-1-0"
	if output, err := exec.Command("icacls", path, "/grant", everyone+":R").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	if _, err := Read(path); err == nil {
		t.Error("a key that everyone may read is used all the same")
	}
}
