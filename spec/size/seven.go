//go:build seven

package size

// Liars is how many of the operators may lie. The tag "seven" checks the rules against two liars at once. It is off by
// default because only the smallest worlds can then be searched in full: one of 26,308 states at four operators was
// given up at 25 million (journal/model.md). Give it, with -states and -walks, after a change to what a quorum must
// show.
const Liars = 2
