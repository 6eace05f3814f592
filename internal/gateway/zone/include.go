package zone

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

const includeDirective = "$INCLUDE"

// An Include is the line "$INCLUDE hosting-plan.ark 7". It lets the owner of another name, the manager, supply records without holding a
// key that could give this name away. See Merge for which of them count, and Histories for when the line lapses.
type Include struct {
	Name  string `json:"name"`  // canonical
	Since uint64 `json:"since"` // a version that Name had when the manager was appointed
	// Pin is the tenure that Name must be held under, if it is not zero. It is in the record, and not in the line: see IncludeIn.
	Pin record.Tenure `json:"-"`
}

// String returns the line, without its end.
func (i Include) String() string { return fmt.Sprintf("%s %s %d", includeDirective, i.Name, i.Since) }

// include reads the argument of an $INCLUDE line.
func (p *parser) include(argument string) error {
	name, version := zonetext.CutWord(strings.TrimLeft(argument, " "))
	version = strings.TrimLeft(version, " ")
	since, err := strconv.ParseUint(version, 10, 53) // Every verifier's language has integers of that size.
	switch {
	case !record.WellSpelt(name) || err != nil || version[0] == '0':
		return errors.New(`$INCLUDE reads no file. It takes a .ark name, in lower case and with no final dot, and a version of that name, as in "$INCLUDE hosting-plan.ark 7". "ark appoint" writes the line`)
	case name+"." == p.top:
		return errors.New("a name cannot include itself")
	case p.included != Include{}:
		return errors.New("a name can have only one $INCLUDE line")
	}
	p.included = Include{Name: name, Since: since}
	return nil
}

// cutInclude returns the argument of an entry, if that is an $INCLUDE line.
func cutInclude(entry string) (argument string, found bool) {
	first, rest := zonetext.CutWord(entry)
	return rest, strings.HasPrefix(first, "$") && strings.ToUpper(first) == includeDirective
}

// MayInclude is a quick test of whether data could have an $INCLUDE line. It looks for the directive's first two
// characters, in each spelling that strings.ToUpper accepts. A gateway asks at every query, and to split 4 KiB into
// entries would cost more than all the rest of an answer.
func MayInclude(data []byte) bool {
	return bytes.Contains(data, []byte("$I")) || bytes.Contains(data, []byte("$i")) || bytes.Contains(data, []byte("$\u0131"))
}

// IncludeOf returns the $INCLUDE line that counts in a name's data, if there is one. It parses no records, so it costs far less than Parse.
func IncludeOf(name string, data []byte) (_ Include, found bool) {
	if !MayInclude(data) || name == record.RosterName {
		return Include{}, false
	}
	p, count := newParser(name), 0
	for _, text := range zonetext.Entries(data) {
		if argument, ok := cutInclude(text); ok && p.include(argument) == nil {
			return p.included, true
		}
		if count++; count == MaxEntries {
			break
		}
	}
	return Include{}, false
}

// IncludeIn is IncludeOf with the pin, for whoever is to follow the line.
func IncludeIn(r *record.Record) (_ Include, found bool) {
	if r.Free() {
		return Include{}, false
	}
	include, found := IncludeOf(r.Name, r.Data)
	if found {
		include.Pin = zonetext.ListedPin(r, include.Name)
	}
	return include, found
}

// WithoutInclude returns a name's data without any $INCLUDE line. It also removes the lines that do not count, or the
// second would come into force.
func WithoutInclude(data []byte) []byte {
	lines := slices.Collect(bytes.Lines(data))
	for at, text := range zonetext.Entries(data) {
		if _, ok := cutInclude(text); ok {
			clear(lines[at.First:at.End])
		}
	}
	return bytes.Join(lines, nil)
}

// WithInclude returns a name's data with this $INCLUDE line in place of any other. The line comes first, where no open parenthesis can
// swallow it.
func WithInclude(data []byte, include Include) []byte {
	return append(fmt.Appendln(nil, include), WithoutInclude(data)...)
}
