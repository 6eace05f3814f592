package node

import (
	"go/build"
	"path"
	"path/filepath"
	"slices"
	"testing"
)

// What bears on safety can be read without what serves progress, and the policies of progress reach neither the key nor the log.
func TestImports(t *testing.T) {
	progress, outside := []string{"node", "slots", "checkpoint", "desk", "lanes", "world"}, []string{"net", "os", "transport"}
	for name, forbidden := range map[string][]string{
		"agree":      append(progress, "signer", "wal"),
		"signer":     progress,
		"membership": progress,
		"lanes":      {"signer", "wal", "membership"},
		"desk":       {"signer", "wal", "membership"},
		"slots":      {"wal"},
		"checkpoint": {"wal"},
	} {
		for _, imported := range must(build.ImportDir(filepath.Join("..", name), 0)).Imports {
			if base := path.Base(imported); slices.Contains(forbidden, base) || slices.Contains(outside, base) {
				t.Errorf("package %s imports %s", name, imported)
			}
		}
	}
}
