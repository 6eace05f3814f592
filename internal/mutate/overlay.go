package mutate

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// Every file imports package live, and uses it even if it has no rule.
const (
	liveImport = `; import _live "github.com/ark-registry/ark/internal/mutate/live"`
	liveUse    = "\nvar _ = _live.None\n"
)

type insertion struct {
	offset int
	text   string
}

func withInsertions(source []byte, insertions []insertion) (text []byte) {
	slices.SortStableFunc(insertions, func(a, b insertion) int { return cmp.Compare(a.offset, b.offset) })
	copied := 0
	for _, in := range insertions {
		text = append(append(text, source[copied:in.offset]...), in.text...)
		copied = in.offset
	}
	return append(text, source[copied:]...)
}

// WriteOverlay takes the new text for each of some paths, and writes it into dir. It returns the file to give to -overlay.
func WriteOverlay(dir string, files map[string]string) (string, error) {
	replace := map[string]string{}
	for path, text := range files {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), "-", filepath.Base(path)))
		if err := os.WriteFile(replace[path], []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": replace})
	return overlay, os.WriteFile(overlay, text, 0o644)
}
