package compose

import (
	"bytes"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// Records are compared, signed and served with their names in lower case. But a tool such as Terraform reads back what
// it has written, and treats a change of case as a change of value. So the text of a name's data keeps the case of each
// target.

// A Spelling is the names in a record's data, as somebody has typed them.
type Spelling []string

// SpellingOf must be given a record that has not been normalized.
func SpellingOf(rr dns.RR) (typed Spelling) {
	for _, name := range rrtext.NamesIn(rr) {
		typed = append(typed, *name)
	}
	return typed
}

// Respell returns a name's data with the targets of a record in some case. The data serves the same records as before.
func Respell(name string, data []byte, rr dns.RR, typed Spelling) []byte {
	if len(typed) == 0 {
		return data
	}
	lines, found := zone.FindEntries(name, data, zone.MaxEntries)
	for _, e := range found {
		if e.RR == nil || !zone.SameRecord(e.RR, rr) || e.End != e.First+1 {
			continue
		}
		line := bytes.Clone(lines[e.First])
		for _, target := range typed {
			if at := e.FindWord(target); at >= 0 {
				copy(line[at:], target)
			}
		}
		if again, err := zone.ParseOne(name, string(line)); err == nil && bytes.Equal(rrtext.Rdata(again), rrtext.Rdata(rr)) {
			lines[e.First] = line
		}
	}
	return bytes.Join(lines, nil)
}
