// Package buildinfo says which version of the software is running.
package buildinfo

import "runtime/debug"

// version is set by the linker in a release.
var version string

// Version returns the release's version. Any other build reports the version that Go has recorded.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}
