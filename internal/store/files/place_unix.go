//go:build unix

package files

import (
	"os"
	"path/filepath"
)

// The ways to give a finished file its name.
var placeUnlessTaken, placeOver = placeNew(os.Link), os.Rename

// createTemp opens a new file that is to become path. Only its owner can read it.
func createTemp(path string, _ os.FileMode) (*os.File, error) {
	return os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
}
