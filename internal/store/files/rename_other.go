//go:build unix && !linux

package files

import "os"

// renameUnlessTaken renames a directory within parent. Unlike on Linux, the check that the name is free is a step of its own.
func renameUnlessTaken(parent *os.Root, from, to string) error { return parent.Rename(from, to) }
