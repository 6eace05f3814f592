package cert

import "github.com/ark-registry/ark/roster"

type openingCase struct {
	name, verdict string
	rules         roster.Opening
}

// openingCases are tried both in a genesis file and in a change of roster.
func openingCases() (cases []openingCase) {
	add := func(name, verdict string, opens, until int64, window, perDay, burst int) {
		cases = append(cases, openingCase{name, verdict, roster.Opening{OpensAt: opens, DrawUntil: until, DrawCheckpoints: window, ClaimsPerDay: perDay, ClaimsBurst: burst}})
	}
	const most, last = 1<<31 - 1, 253_402_300_799
	add("an allowance alone", ok, 0, 0, 0, 2, 1)
	add("draws with no opening time", ok, 0, 1, 1, 1, 1)
	add("the highest rules of an opening", ok, last, last, 60, most, most)
	add("an opening after its draws", invalid, 2, 1, 1, 1, 1)
	add("draws beyond the year 9999", invalid, 1, last+1, 1, 1, 1)
	add("draws with no window", invalid, 0, 1, 0, 1, 1)
	add("a window with no draws", invalid, 0, 0, 1, 1, 1)
	add("a window of 61 checkpoints", invalid, 0, 1, 61, 1, 1)
	add("draws with no allowance", invalid, 0, 1, 1, 0, 0)
	add("an allowance with no burst", invalid, 0, 0, 0, 1, 0)
	add("a burst with no allowance", invalid, 0, 0, 0, 0, 1)
	add("2147483648 claims a day", invalid, 0, 0, 0, most+1, 1)
	return cases
}
