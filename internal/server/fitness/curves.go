package fitness

import (
	"errors"
	"fmt"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/simd/curve"
)

// Curves returns the elliptic-curve code for an operator, given its setting vector_curves. If the processor lacks the
// vector instructions, it warns and returns the standard libraries' code, so that a virtual machine which has been
// moved still starts. It returns an error if a self-test fails.
func Curves(vector bool, warn func(string)) (world.Curves, error) {
	if !vector {
		return world.Curves{}, nil
	}
	switch err := curve.SelfTest(); {
	case errors.Is(err, curve.ErrUnavailable):
		warn("vector_curves has no effect on this machine: " + err.Error())
		return world.Curves{}, nil
	case err != nil:
		return world.Curves{}, fmt.Errorf("vector_curves has failed its self-test, so turn it off, have the processor checked, and report this: %w", err)
	}
	return world.Curves{Check: curve.Check, Exchange: curve.Exchange}, nil
}
