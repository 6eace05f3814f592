//go:build !linux

package fitness

// Memory returns 0, since only Linux is asked how much it has.
func Memory() uint64 { return 0 }

func fileSystem(string) (free, device uint64) { return 0, 0 }
