package rig

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
)

// A Disk is the path of a server's data directory. Only Snapshot may be used while that server is alive.
type Disk string

// IntactPath returns the file by which "arklab node" knows that nobody has wiped the disk or rolled it back.
func (d Disk) IntactPath() string { return filepath.Clean(string(d)) + ".intact" }

// remove also removes the file at IntactPath, so that nothing speaks for the disk that takes this one's place.
func (d Disk) remove() error {
	return errors.Join(os.RemoveAll(d.IntactPath()), os.RemoveAll(string(d)))
}

// Wipe puts an empty disk in this one's place.
func (d Disk) Wipe() error { return errors.Join(d.remove(), os.Mkdir(string(d), 0o700)) }

// Snapshot replaces whatever is at a path with a copy of the disk. The server must be paused meanwhile, or the copy is of no one moment.
func (d Disk) Snapshot(path string) error {
	return errors.Join(os.RemoveAll(path), copyDir(string(d), path))
}

// Restore puts a copy of a snapshot in this disk's place.
func (d Disk) Restore(snapshot string) error {
	return errors.Join(d.remove(), copyDir(snapshot, string(d)))
}

// copyDir keeps the files' times, as an administrator's backup does. An operator reads those to tell that it has been restored.
func copyDir(from, to string) error { return Run(exec.Command("cp", "-a", from, to)) }
