package keyindex

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestAnIndexThatIsGivenUpLeavesOnlyAnAdministratorsFiles(t *testing.T) {
	dir := t.TempDir()
	s, err := openStore(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	if err := cmp.Or(s.db.Set(markKey, nil, pebble.NoSync), s.db.Flush()); err != nil {
		t.Fatal(err)
	}
	s.close()
	if err := cmp.Or(os.WriteFile(filepath.Join(dir, "MANIFEST-000001.bak"), nil, 0o600), removeStore(dir)); err != nil {
		t.Fatal(err)
	}
	if left, _ := os.ReadDir(dir); len(left) != 1 || left[0].Name() != "MANIFEST-000001.bak" {
		t.Errorf("the directory has %v", left)
	}
}
