package files

import "os"

// makeDir has no owner to hand on, since a new directory inherits its parent's permissions.
func makeDir(dir string) error { return os.MkdirAll(dir, 0o700) }
