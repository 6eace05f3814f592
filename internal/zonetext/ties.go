package zonetext

import (
	"slices"
	"strings"

	"github.com/ark-registry/ark/record"
)

// A Tie says that the NS records which name Host are served only while Target is held under Tenure.
type Tie struct {
	Host, Target string
	Tenure       record.Tenure
}

// Ties returns the ties of the name servers in a name's record and in the record that it includes, which may be nil. If
// both have the same server, the owner's pin counts.
func Ties(own, included *record.Record) (ties []Tie) {
	var seen []Reference
	for _, r := range []*record.Record{own, included} {
		if r == nil || !MayName(r.Data, 1) {
			continue
		}
		for _, ref := range References(own.Name, r.Data) {
			// A server inside the included name itself needs no tie, since it lapses with the $INCLUDE line.
			if ref.isInclude() || ref.Target == r.Name || slices.Contains(seen, ref) {
				continue
			}
			seen = append(seen, ref)
			ties = append(ties, Tie{ref.Text, ref.Target, ServerPin(r, ref.Target)})
		}
	}
	return ties
}

func (r Reference) isInclude() bool { return strings.HasPrefix(r.Text, "$INCLUDE ") }

// MayName reports whether text has "ark" so many times, in any case, or an escape that could hide it. Most data refers to no other name, and this shows it quickly.
func MayName(text []byte, times int) bool {
	const lowerCase = 0x20
	for at := 2; at < len(text) && times > 0; at++ {
		if text[at]|lowerCase == 'k' && text[at-1]|lowerCase == 'r' && text[at-2]|lowerCase == 'a' {
			times--
		} else if text[at-1] == '\\' && strings.IndexByte("#01arkARK", text[at]) >= 0 {
			return true
		}
	}
	return times == 0
}
