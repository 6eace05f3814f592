package heard

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAUsersCopyIsNoPartOfTheMemory(t *testing.T) {
	m := &Memory{dir: t.TempDir()}
	for _, name := range []string{"heard-ABCDEFGHIJKLMNOPQRSTUVWXYZ.rosters", "heard-ABCDEFGHIJKLMNOPQRSTUVWXYZ copy.rosters", "heard-old.rosters", "old.rosters"} {
		if err := os.WriteFile(filepath.Join(m.dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if own, err := m.list(); len(own) != 1 {
		t.Errorf("it would read, and then delete, %q: %v", own, err)
	}
}
