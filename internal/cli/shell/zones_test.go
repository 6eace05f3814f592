package shell

import (
	"go/build"
	"slices"
	"testing"
)

// Go falls back on the zones of its own installation, so no test that it runs can be without them, as the container's image is.
func TestTheTimeZonesAreBuiltIn(t *testing.T) {
	if p, err := build.ImportDir(".", 0); err != nil || !slices.Contains(p.Imports, "time/tzdata") {
		t.Errorf("the package does not import time/tzdata (%v)", err)
	}
}
