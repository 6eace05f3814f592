package fitness

import (
	"errors"
	"fmt"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/simd/curve"
)

// Curves returns the arithmetic for an operator whose vector_curves is as given. If the processor lacks the instructions, it warns and
// returns the libraries', so that a virtual machine which has been moved still starts. A self-test that fails is an error.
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
