package compose

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/internal/zonetext"
)

// The functions here change some records of a name's data, and leave the owner's layout and comments as they are.

// Add returns a name's data with one more record, whose host is relative to the name. If the record is there already,
// the data is returned as it is. All the records of one host and type are served with the TTL of their first line, so it is an error
// if the line asks for another.
func Add(name string, data []byte, line string) ([]byte, error) {
	line = strings.TrimSpace(line)
	rr, err := zone.ParseOne(name, line)
	if err != nil {
		return nil, err
	}
	_, found := zone.FindEntries(name, data, math.MaxInt)
	if first := slices.IndexFunc(found, func(e zone.Entry) bool { return e.RR != nil && zone.SameSet(e.RR, rr) }); first >= 0 {
		if set := found[first].RR.Header(); set.Ttl != rr.Header().Ttl && givesTTL(name, line, rr) {
			return nil, fmt.Errorf("%q: the %v records of %s share a TTL of %d; leave the TTL out, or change theirs with \"ark edit\"",
				line, dns.Type(set.Rrtype), set.Name, set.Ttl)
		}
	}
	if slices.ContainsFunc(found, func(e zone.Entry) bool { return e.RR != nil && zone.SameRecord(e.RR, rr) }) {
		return data, nil
	}
	data = bytes.Clone(data)
	if len(data) > 0 && !bytes.HasSuffix(data, []byte("\n")) {
		data = append(data, '\n')
	}
	if len(found) > 0 && found[len(found)-1].Origin != name+"." {
		data = fmt.Appendf(data, "$ORIGIN %s.\n", name)
	}
	return fmt.Appendln(data, line), nil
}

// givesTTL reports whether the line that rr was parsed from has a TTL of its own. It finds out by parsing the line
// again under another default.
func givesTTL(name, line string, rr dns.RR) bool {
	_, found := zone.FindEntries(name, fmt.Appendf(nil, "$TTL %d\n%s", zone.DefaultTTL+1, line), 2)
	return found[1].RR.Header().Ttl == rr.Header().Ttl
}

// Remove returns a name's data without the records that match pattern, which is a host, or a host and a type, or a whole
// record. If none does, the pattern is read as Mend would read it, so that the words which added a record also remove it. It is an error if
// none matches that either.
func Remove(name string, data []byte, pattern string) ([]byte, error) {
	rest, err := remove(name, data, pattern)
	if err == nil {
		return rest, nil
	}
	if meant, _, unclear := MendLines(name, data, []string{pattern}); unclear == nil && meant[0] != pattern {
		return remove(name, data, meant[0])
	}
	return nil, err
}

func remove(name string, data []byte, pattern string) ([]byte, error) {
	matches, err := matcher(name, strings.TrimSpace(pattern))
	if err != nil {
		return nil, err
	}
	if rest, removed := without(name, handOnTTLs(name, data, matches), matches); removed > 0 {
		if err := cmp.Or(checkSameManager(name, data, rest), checkNoneMovesUp(name, data, rest)); err != nil {
			return nil, err
		}
		return rest, nil
	}
	if _, err := zone.Parse(name, data); err != nil {
		return nil, fmt.Errorf("%s has no record that matches %q. Some of its lines cannot be read, and \"ark edit\" can remove those", name, pattern)
	}
	return nil, fmt.Errorf("%s has %w %q", name, ErrNoMatch, pattern)
}

// checkNoneMovesUp returns an error if a removal would bring into force a record that was ignored for standing beyond
// zone.MaxEntries.
func checkNoneMovesUp(name string, before, after []byte) error {
	_, counted := zone.FindEntries(name, before, zone.MaxEntries)
	served, _ := zone.Parse(name, after)
	for _, rr := range served {
		if !slices.ContainsFunc(counted, func(e zone.Entry) bool { return e.RR != nil && zone.SameRecord(e.RR, rr) }) {
			return errComesIntoForce
		}
	}
	return nil
}

// ErrNoMatch means that a name certainly has no record of the kind that was to be removed.
var ErrNoMatch = errors.New("no record that matches")

var entryWithTTL = regexp.MustCompile(`(?i)^(\\.|[^ \\])* +((IN|CLASS0*1) +)?\d`)

// handOnTTLs prepares a name's data for the removal of some records. An RRset is served with the TTL of its first line.
// If that line is to go, its TTL is written into the first line that stays, unless that has one of its own.
func handOnTTLs(name string, data []byte, goes func(dns.RR) bool) []byte {
	lines, found := zone.FindEntries(name, data, math.MaxInt)
	found = slices.DeleteFunc(found, func(e zone.Entry) bool { return e.RR == nil })
	for i, e := range found {
		first := slices.IndexFunc(found, func(other zone.Entry) bool { return zone.SameSet(other.RR, e.RR) })
		heir := slices.IndexFunc(found, func(other zone.Entry) bool { return zone.SameSet(other.RR, e.RR) && !goes(other.RR) })
		if ttl := found[first].RR.Header().Ttl; i == heir && ttl != e.RR.Header().Ttl && !entryWithTTL.MatchString(e.Text) {
			host, _ := zonetext.CutWord(e.Text)
			lines[e.First] = fmt.Appendf(nil, "%s %d%s", host, ttl, lines[e.First][len(host):])
		}
	}
	return bytes.Join(lines, nil)
}

// without returns a name's data less the records that match, and how many those were.
func without(name string, data []byte, matches func(dns.RR) bool) (_ []byte, removed int) {
	lines, found := zone.FindEntries(name, data, math.MaxInt)
	hostRemoved := false
	for _, e := range found {
		switch {
		case e.Host == "":
		case e.RR != nil && matches(e.RR):
			clear(lines[e.First:e.End])
			removed++
			hostRemoved = hostRemoved || !e.Inherits()
		case hostRemoved && e.Inherits():
			// The line that named this entry's host has gone, so it must name the host itself.
			lines[e.First] = append([]byte(zone.Relative(e.Host, e.Origin)), lines[e.First]...)
			hostRemoved = false
		default:
			hostRemoved = false
		}
	}
	return bytes.Join(lines, nil), removed
}

func matcher(name, pattern string) (func(dns.RR) bool, error) {
	words := zonetext.Words(strings.ReplaceAll(pattern, "\t", " "))
	if len(words) == 0 || len(words) > 2 {
		want, err := zone.ParseOne(name, pattern)
		return func(rr dns.RR) bool { return zone.SameRecord(rr, want) }, err
	}
	host, valid := rrtext.Canonical(rrtext.Absolute(words[0], name+"."))
	switch {
	case !valid:
		return nil, rrtext.Misspelled(host)
	case len(words) == 2 && rrtext.TypeNumber(words[1]) == 0:
		return nil, fmt.Errorf("%q is not a type of record; give a host, and then perhaps a type and a value", words[1])
	}
	return func(rr dns.RR) bool {
		h := rr.Header()
		return h.Name == host && (len(words) == 1 || rrtext.TypeNumber(words[1]) == h.Rrtype)
	}, nil
}

// errComesIntoForce refuses an edit that would activate a line which is ignored so far. A former owner may have hidden
// it there.
var errComesIntoForce = errors.New(`a line that is left out now would come into force: remove it with "ark edit"`)

// checkSameManager returns an error if an edit of a name's records changes which $INCLUDE line counts.
func checkSameManager(name string, before, after []byte) error {
	was, _ := zone.IncludeOf(name, before)
	if is, _ := zone.IncludeOf(name, after); is != was {
		return errComesIntoForce
	}
	return nil
}
