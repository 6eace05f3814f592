package disk

import (
	"cmp"
	"regexp"
	"strings"
)

// An administrator may leave any file beside a program's own, such as a copy whose name ends in ".bak". A program that
// went by the beginning of a name would read or delete those, so each package recognises its files by their whole names.

// Finished returns the name that a file will have once Replace has finished it, or its own if it is not being written.
func Finished(name string) string { return strings.TrimSuffix(name, unfinished) }

var asideName = regexp.MustCompile(`^` + asidePrefix + `[0-9]+-(.+?)(-from-[0-9]+)?$`)

// OriginalName returns the name of the file that was set aside, whole or in part, as this one. Any other file has its own.
func OriginalName(name string) string {
	if parts := asideName.FindStringSubmatch(name); parts != nil {
		return parts[1]
	}
	return name
}

// RemoveAll removes the files whose names pass a test.
func RemoveAll(dir FS, isMeant func(name string) bool) error {
	names, err := dir.List()
	for _, name := range names {
		if isMeant(name) {
			err = cmp.Or(err, dir.Remove(name))
		}
	}
	return err
}
