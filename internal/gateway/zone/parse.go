// Package zone reads a name's data as DNS records, and writes a checkpoint as a zone file.
//
// Data is zone-file text whose origin is the name. Operators never look at it, so it is hostile input: a line that does
// not parse, or that speaks of anything but the owner's own names, is left out, and the other lines still count.
package zone

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"strings"

	"github.com/miekg/dns"
)

const (
	// Apex is the zone's origin.
	Apex = "ark."
	// DefaultTTL is for records that give none.
	DefaultTTL = 300

	// maxEntries bounds the work that one name's data can cause. It is also the largest RRset that BIND loads by default.
	maxEntries = 100
)

// Check returns an error that names each part of data which Parse would leave out.
func Check(name string, data []byte) error {
	_, err := Parse(name, data)
	return err
}

// Parse returns the DNS records in the data of a canonical name, with names in lower case, no duplicates, and one TTL for
// each RRset. If there is an error it lists what was left out; the records are usable all the same.
func Parse(name string, data []byte) (Records, error) {
	p := newParser(name)
	var problems []error
	count := 0
	for lines, text := range entries(data) {
		line := lines.first + 1
		count++
		if count > maxEntries {
			problems = append(problems, fmt.Errorf("line %d and after: a name has at most %d records", line, maxEntries))
			break
		}
		if err := p.entry(text); err != nil {
			problems = append(problems, fmt.Errorf("line %d: %w", line, err))
		}
	}
	records, hidden := p.records.visible()
	return records, errors.Join(append(problems, hidden...)...)
}

// A span is the indexes of an entry's first line, and of the line after its last.
type span struct {
	first, end int
	comments   [][]byte // on those lines, each from its semicolon on
}

// entries yields each record or directive as one line, without comments or parentheses, and the lines that it came from.
// Splitting here lets one bad entry fail alone, and leaves no way to disguise a directive.
func entries(data []byte) iter.Seq2[span, string] {
	return func(yield func(span, string) bool) {
		var text []byte
		var comments [][]byte
		var quoted, escaped, comment bool
		start, line, depth := 0, 0, 0 // line counts those that have ended
		flush := func() bool {
			entry := strings.TrimRight(string(text), " ")
			return entry == "" || yield(span{start, line, comments}, entry)
		}
		for at, b := range data {
			switch {
			case b == '\n':
				line, quoted, escaped, comment = line+1, false, false, false
				if depth > 0 {
					text = append(text, ' ')
					continue
				}
				more := flush()
				if !more {
					return
				}
				text, start, comments = text[:0], line, nil
				continue
			case comment:
				continue
			case escaped:
				escaped = false
			case b == '\\':
				escaped = true
			case b == '"':
				quoted = !quoted
			case quoted:
			case b == ';':
				rest, _, _ := bytes.Cut(data[at:], []byte("\n"))
				comment, comments = true, append(comments, bytes.TrimSpace(rest))
				continue
			case b == '(':
				depth, b = depth+1, ' '
			case b == ')' && depth > 0:
				depth, b = depth-1, ' '
			case b == '\t' || b == '\r':
				b = ' '
			}
			text = append(text, b)
		}
		if !bytes.HasSuffix(data, []byte("\n")) {
			line++
		}
		if depth > 0 {
			text = append(text, '(') // still open, for the record's parser to object to
		}
		flush()
	}
}

// A parser holds what one entry hands on to the next.
type parser struct {
	top, origin, owner string
	ttl                uint32
	records            Records
	rdata              map[dns.RR][]byte // of the records
}

func (p *parser) entry(text string) error {
	first, rest, _ := strings.Cut(text, " ")
	if strings.HasPrefix(first, "$") {
		return p.directive(strings.ToUpper(first), strings.TrimSpace(rest))
	}
	if first != "" {
		p.owner = p.absolute(first)
	}
	if !plain(p.owner) || !Within(p.owner, p.top) {
		return fmt.Errorf("%.255q is not %s or a name under it, spelled in ASCII", p.owner, p.top)
	}
	rr, err := p.scan(withExactSeconds(rest))
	if err != nil {
		return fmt.Errorf(`%w (write records like "www A 192.0.2.1", and start free text with ";")`, err)
	}
	rr.Header().Name = p.owner
	if err := Normalize(rr); err != nil {
		return err
	}
	return p.records.add(rr, p.rdata)
}

func (p *parser) directive(name, argument string) error {
	switch name {
	case "$ORIGIN":
		p.origin = p.absolute(argument)
		return nil
	case "$TTL":
		rr, err := p.scan(argument + " A 0.0.0.0")
		if err != nil || argument == "" {
			return fmt.Errorf("bad TTL %q", argument)
		}
		p.ttl = rr.Header().Ttl
		return nil
	}
	return fmt.Errorf("%q is not allowed: the only directives are $ORIGIN and $TTL", name)
}

func (p *parser) absolute(name string) string {
	name = strings.ToLower(name)
	switch {
	case name == "@":
		return p.origin
	case strings.HasSuffix(name, "."):
		return name
	}
	return name + "." + p.origin
}

// scan reads all of a record but its owner.
func (p *parser) scan(text string) (dns.RR, error) {
	scanner := dns.NewZoneParser(strings.NewReader("@ "+text+"\n"), p.origin, "")
	scanner.SetDefaultTTL(p.ttl)
	if rr, ok := scanner.Next(); ok {
		return rr, nil
	}
	if err := scanner.Err(); err != nil {
		return nil, withoutPosition(err)
	}
	return nil, errors.New("not a record")
}

var fractionOfASecond = regexp.MustCompile(`(?i)\.\d{1,3} +[NSEW] `)

// withExactSeconds takes all of a record but its owner, and adds half a thousandth to the seconds of a LOC record. The library rounds them
// down from floating point, and would read 8.001 as 8.000.
func withExactSeconds(text string) string {
	if rrtype := typeWord(text); rrtype != "LOC" && rrtype != "TYPE29" {
		return text
	}
	return fractionOfASecond.ReplaceAllStringFunc(text, func(found string) string {
		fraction, direction, _ := strings.Cut(found, " ")
		return (fraction + "00")[:len(".000")] + "5 " + direction
	})
}

// withoutPosition takes the line and column out of the library's error. They are wrong, since it was given a single entry.
func withoutPosition(err error) error {
	why, _, _ := strings.Cut(strings.TrimPrefix(err.Error(), "dns: "), " at line: ")
	return errors.New(why)
}
