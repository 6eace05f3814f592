// Package live holds the switches that package mutate builds into a program. They are for one goroutine.
package live

import (
	"os"
	"strconv"
)

// Variable is the environment variable that switches a mutant on from the start.
const Variable = "ARK_MUTANT"

// None stands for the program as it was written.
const None = -1

var (
	// Active is the number of the one mutant that is switched on.
	Active = fromEnvironment()
	// Reached collects the mutants that could have changed what the program did, had they been switched on.
	Reached = map[int]bool{}
)

func fromEnvironment() int {
	if mutant, err := strconv.Atoi(os.Getenv(Variable)); err == nil {
		return mutant
	}
	return None
}

// Bool stands in for a condition, which the mutant forces.
func Bool(mutant int, forced, value bool) bool {
	if value != forced {
		Reached[mutant] = true
	}
	if mutant == Active {
		return forced
	}
	return value
}

// Err stands in for the error from a call, which the mutant ignores.
func Err(mutant int, err error) error {
	if Bool(mutant, false, err != nil) {
		return err
	}
	return nil
}

// Limit stands in for a limit, which the mutant raises by one.
func Limit[T ~int | ~uint8 | ~uint16 | ~uint32 | ~uint64](mutant int, limit T) T {
	if Bool(mutant, true, false) {
		return limit + 1
	}
	return limit
}
