//go:build !linux

package operator

// PutVotesFirst does nothing, since only Linux gives each thread a priority of its own.
func PutVotesFirst() {}
