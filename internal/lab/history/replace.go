package history

import (
	"fmt"
	"os"
)

// CheckReplaceable fails if path is a file that holds anything but JSON, so that a mistyped path cannot put results in
// the place of a key. A run may replace the history, report or genesis file of the run before, and those are all JSON.
func CheckReplaceable(path string) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	var first [1]byte
	if _, err := f.Read(first[:]); err != nil || first[0] == '{' {
		return err
	}
	return fmt.Errorf("%s exists and holds something else, so it is never overwritten; choose another name", path)
}
