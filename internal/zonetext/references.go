package zonetext

import (
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"strings"

	"github.com/ark-registry/ark/record"
)

// A line is an entry that has a record or a directive, in lower case.
type line struct {
	number int
	kind   string // the record's type, or the directive
	values []string
	origin string // absolute
}

// linesOf yields each entry of a name's data with its type and values. It checks nothing, so it also yields lines that
// a gateway would leave out.
func linesOf(name string, data []byte) iter.Seq[line] {
	return func(yield func(line) bool) {
		origin := name + "."
		for at, entry := range Entries(data) {
			first, rest := CutWord(strings.ToLower(entry))
			l := line{at.First + 1, first, Words(rest), origin}
			if !strings.HasPrefix(first, "$") {
				typeAt := slices.IndexFunc(l.values, func(word string) bool { return !isTTLOrClass(word) })
				if typeAt < 0 {
					continue
				}
				l.kind, l.values = l.values[typeAt], l.values[typeAt+1:]
			}
			if l.kind == "$origin" && len(l.values) == 1 {
				origin = l.absolute(l.values[0])
			}
			if !yield(l) {
				return
			}
		}
	}
}

func isTTLOrClass(word string) bool {
	return word == "in" || strings.HasPrefix(word, "class") || '0' <= word[0] && word[0] <= '9'
}

func (l line) absolute(host string) string {
	switch host = respelt(host); {
	case host == "@":
		return l.origin
	case strings.HasSuffix(host, "."):
		return host
	}
	return host + "." + strings.TrimPrefix(l.origin, ".")
}

// A Reference is an NS record or an $INCLUDE line, by which the holder of another .ark name gets a say in this one.
type Reference struct {
	Target string // that name
	Text   string // the name server, or the whole $INCLUDE line
}

// References returns the references to other names in a name's data.
func References(name string, data []byte) (found []Reference) {
	for l := range linesOf(name, data) {
		var r Reference
		switch {
		case l.kind == "$include" && len(l.values) == 2:
			r = Reference{l.values[0], "$INCLUDE " + strings.Join(l.values, " ")}
		case isNS(l.kind):
			host := l.server()
			labels := strings.Split(strings.TrimSuffix(host, "."), ".")
			r = Reference{strings.Join(labels[max(0, len(labels)-2):], "."), host}
		}
		isOtherName := record.WellSpelt(r.Target) && r.Target != name
		if isOtherName && !slices.Contains(found, r) {
			found = append(found, r)
		}
	}
	return found
}

// CheckAddresses returns an error if data has a new A or AAAA record whose value is not such an address, since gateways
// would leave that line out. Other text passes, since a program may keep what it likes in a name.
func CheckAddresses(name string, before, data []byte) error {
	old := badAddresses(name, before)
	for _, l := range badAddresses(name, data) {
		if !slices.ContainsFunc(old, func(o line) bool { return o.kind == l.kind && o.values[0] == l.values[0] }) {
			return fmt.Errorf("%w: line %d: %q is no address for an %s record",
				record.ErrMalformed, l.number, l.values[0], strings.ToUpper(l.kind))
		}
	}
	return nil
}

func badAddresses(name string, data []byte) (bad []line) {
	for l := range linesOf(name, data) {
		if isAddress := l.kind == "a" || l.kind == "aaaa"; !isAddress || len(l.values) != 1 {
			continue
		}
		if addr, err := netip.ParseAddr(l.values[0]); err != nil || addr.Zone() != "" || addr.Is4() != (l.kind == "a") {
			bad = append(bad, l)
		}
	}
	return bad
}
