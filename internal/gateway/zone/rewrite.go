package zone

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// Rewrite returns a name's data, changed so that it serves exactly the records in want, which must be normalized. The lines
// of records that stay as they are, and all other text, are kept. It is an error if the change would have any other effect,
// as when a new delegation would hide records, or when a line that was left out would come into force.
func Rewrite(name string, data []byte, want Records) ([]byte, error) {
	original := data
	had, _ := Parse(name, data)
	gone, added := had.missingFrom(want), want.missingFrom(had)
	_, before := findEntries(name, data, math.MaxInt)
	entriesOf := func(rr dns.RR) []dataEntry { // A record may be written more than once.
		return slices.DeleteFunc(slices.Clone(before), func(e dataEntry) bool { return e.rr == nil || !SameRecord(e.rr, rr) })
	}
	data, _ = without(name, data, func(rr dns.RR) bool {
		h := rr.Header()
		if len(gone.Set(h.Name, h.Rrtype)) == 0 || !had.Has(rr) {
			return false
		}
		// An RRset has the TTL of its first line, which may be going. So a line that stays must give the right TTL itself.
		i := slices.IndexFunc(want, func(kept dns.RR) bool { return SameRecord(rr, kept) })
		if i < 0 {
			return true
		}
		outdated := slices.ContainsFunc(entriesOf(rr), func(e dataEntry) bool { return e.rr.Header().Ttl != want[i].Header().Ttl })
		if outdated {
			added = append(added, want[i])
		}
		return outdated
	})
	for _, rr := range added {
		line := lineOf(name, rr)
		for _, e := range entriesOf(rr) {
			for _, comment := range e.Comments {
				line = fmt.Sprintf("%s %s", line, comment)
			}
		}
		var err error
		if data, err = Add(name, data, line); err != nil {
			return nil, err
		}
	}
	got, problems := Parse(name, data)
	if lost := want.missingFrom(got); len(lost) > 0 {
		return nil, cmp.Or(problems, fmt.Errorf("%v would not be served as it is", lost[0]))
	}
	if len(got.missingFrom(want)) > 0 {
		return nil, errComesIntoForce
	} else if err := checkSameManager(name, original, data); err != nil {
		return nil, err
	}
	return data, nil
}

// Has reports whether rr is among the records, whatever its TTL.
func (rs Records) Has(rr dns.RR) bool {
	return slices.ContainsFunc(rs, func(other dns.RR) bool { return SameRecord(rr, other) })
}

// missingFrom returns the records that others does not have, or has with another TTL.
func (rs Records) missingFrom(others Records) Records {
	return slices.DeleteFunc(slices.Clone(rs), func(rr dns.RR) bool {
		return slices.ContainsFunc(others, func(other dns.RR) bool { return SameRecord(rr, other) && rr.Header().Ttl == other.Header().Ttl })
	})
}

// lineOf writes a record as a line of a name's data. Some records have no text that reads back the same, and those are
// written as bytes (RFC 3597).
func lineOf(name string, rr dns.RR) string {
	h, rdata := rr.Header(), Rdata(rr)
	start := fmt.Sprintf("%s %d %s ", movedHost(spell(h.Name), name+".", name+"."), h.Ttl, typeName(h.Rrtype))
	if text := valueOf(rr); !strings.Contains(text, "\n") {
		if again, err := parseOne(name, start+text); err == nil && SameRecord(again, rr) {
			return start + text
		}
	}
	return fmt.Sprintf(`%s\# %d %x`, start, len(rdata), rdata)
}
