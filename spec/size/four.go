//go:build !seven

package size

// Liars is how many of the operators may lie.
const Liars = 1
