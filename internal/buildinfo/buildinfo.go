// Package buildinfo says which version of the software is running.
package buildinfo

import (
	"runtime/debug"
	"sync"
)

// version is set by the linker in a release.
var version string

// Version returns the release's version. Any other build reports the version that Go has recorded.
func Version() string { return read() }

// read is done once, since every client asks an operator for its status.
var read = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
})
