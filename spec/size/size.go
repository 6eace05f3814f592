// Package size says how many operators the models have: four, or seven in a build with the tag "seven". It is chosen in the build
// because a state is an array of operators, and room for seven would slow every search of four.
package size

const (
	Operators = 3*Liars + 1
	Quorum    = 2*Liars + 1 // It stands for the protocol's nine.
)

// Seats has the operators' names, for traces.
var Seats = [...]string{"operator 0", "operator 1", "operator 2", "operator 3", "operator 4", "operator 5", "operator 6"}
