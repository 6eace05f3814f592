package node

import (
	"go/build"
	"path"
	"path/filepath"
	"slices"
	"testing"
)

// No part imports one that comes after it, and none can reach a socket or a file of its own accord.
func TestImports(t *testing.T) {
	parts := []string{"limits", "world", "ballot", "signer", "peers", "lanes", "order", "epoch", "executor", "fastpath", "notifier", "admission", "node"}
	for i, part := range parts {
		pkg, err := build.ImportDir(filepath.Join("..", part), 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, imported := range pkg.Imports {
			if slices.Contains(append(parts[i:], "net", "os", "transport"), path.Base(imported)) {
				t.Errorf("package %s imports %s", part, imported)
			}
		}
	}
}
