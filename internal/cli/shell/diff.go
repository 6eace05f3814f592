package shell

import (
	"slices"
	"strings"

	"github.com/aymanbagabas/go-udiff"
)

// Diff returns the lines that differ, with one line around them, marked as a unified diff marks them.
func Diff(before, after []byte) string {
	unified, _ := udiff.ToUnified("", "", string(before), udiff.Lines(string(before), string(after)), 1)
	var kept strings.Builder
	for i, line := range slices.Collect(strings.Lines(unified)) {
		if isHeading := i < 2 || strings.HasPrefix(line, "@@"); !isHeading && !strings.HasPrefix(line, `\`) {
			kept.WriteString(line[:1] + " " + line[1:])
		}
	}
	return kept.String()
}
