package compose

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
)

// Rewrite returns a name's data, changed so that it serves exactly the records in want, which must be normalized. The lines
// of records that stay as they are, and all other text, are kept. It is an error if the change would have any other effect,
// as when a new delegation would hide records, or when a line that was left out would come into force.
func Rewrite(name string, data []byte, want zone.Records) ([]byte, error) {
	original := data
	had, _ := zone.Parse(name, data)
	gone, added := missingFrom(had, want), missingFrom(want, had)
	_, before := zone.FindEntries(name, data, math.MaxInt)
	entriesOf := func(rr dns.RR) []zone.Entry { // A record may be written more than once.
		return slices.DeleteFunc(slices.Clone(before), func(e zone.Entry) bool { return e.RR == nil || !zone.SameRecord(e.RR, rr) })
	}
	data, _ = without(name, data, func(rr dns.RR) bool {
		h := rr.Header()
		if len(gone.Set(h.Name, h.Rrtype)) == 0 || !had.Has(rr) {
			return false
		}
		// An RRset has the TTL of its first line, which may be going. So a line that stays must give the right TTL itself.
		i := slices.IndexFunc(want, func(kept dns.RR) bool { return zone.SameRecord(rr, kept) })
		if i < 0 {
			return true
		}
		outdated := slices.ContainsFunc(entriesOf(rr), func(e zone.Entry) bool { return e.RR.Header().Ttl != want[i].Header().Ttl })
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
	got, problems := zone.Parse(name, data)
	if lost := missingFrom(want, got); len(lost) > 0 {
		return nil, cmp.Or(problems, fmt.Errorf("%v would not be served as it is", lost[0]))
	}
	if len(missingFrom(got, want)) > 0 {
		return nil, errComesIntoForce
	} else if err := checkSameManager(name, original, data); err != nil {
		return nil, err
	}
	return data, nil
}

// missingFrom returns the records that others does not have, or has with another TTL.
func missingFrom(rs zone.Records, others zone.Records) zone.Records {
	return slices.DeleteFunc(slices.Clone(rs), func(rr dns.RR) bool {
		return slices.ContainsFunc(others, func(other dns.RR) bool { return zone.SameRecord(rr, other) && rr.Header().Ttl == other.Header().Ttl })
	})
}

// lineOf writes a record as a line of a name's data. Some records have no text that reads back the same, and those are
// written as bytes (RFC 3597).
func lineOf(name string, rr dns.RR) string {
	h, rdata := rr.Header(), rrtext.Rdata(rr)
	start := fmt.Sprintf("%s %d %s ", movedHost(rrtext.Spell(h.Name), name+".", name+"."), h.Ttl, rrtext.TypeName(h.Rrtype))
	if text := rrtext.ValueOf(rr); !strings.Contains(text, "\n") {
		if again, err := zone.ParseOne(name, start+text); err == nil && zone.SameRecord(again, rr) {
			return start + text
		}
	}
	return fmt.Sprintf(`%s\# %d %x`, start, len(rdata), rdata)
}

// Absorbed returns data with no $INCLUDE line that serves what the name serves now, with the included text.
func Absorbed(data []byte, served *zone.Served) ([]byte, error) {
	name := served.Name
	want, err := served.Absorbed()
	if err == nil {
		data, err = Rewrite(name, zone.WithoutInclude(data), want)
	}
	if err != nil {
		return nil, fmt.Errorf("the records that %s includes cannot be made its own: %w", name, err)
	}
	return data, nil
}
