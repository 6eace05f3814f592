package files

import "os"

// keepOwner has nothing to do, since a new file inherits its directory's permissions.
func keepOwner(*os.File, string) {}

// makeDir has no owner to hand on, since a new directory inherits its parent's permissions.
func makeDir(dir string) error { return os.MkdirAll(dir, 0o700) }
