package rrtext

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"sync"

	"github.com/miekg/dns"
)

// This file converts domain names between text and their canonical form. A label may hold any byte (RFC 2181, section
// 11).
//
// In a parsed record, a name is canonical: in lower case, and escaped as the library escapes a name that it has
// decoded, so that it equals the name in a query.
//
// In a name's data, every unusual byte must be escaped, since otherwise a URL or a line of free text would pass for a
// name. An ordinary byte of a host must not be: \052 is "4", but was surely meant for "*".

// MaxSpelled is the length of the longest name's text, when each of its bytes is escaped.
const MaxSpelled = 4 * 255

// IsPlain reports whether name is absolute, fits in a message, and has only characters that need no escape.
func IsPlain(name string) bool {
	label := 0 // the length so far
	for _, b := range []byte(strings.TrimPrefix(name, "*.")) {
		switch {
		case b == '.' && label > 0:
			label = 0
		case IsUnusual(rune(b)) || label == 63:
			return false
		default:
			label++
		}
	}
	return label == 0 && name != "" && name != "*." && len(name) <= 254
}

// IsUnusual reports whether a character of a label in lower case needs an escape.
func IsUnusual(r rune) bool {
	return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '-' && r != '_'
}

var spelledName = regexp.MustCompile(`^(\*\.|\*$)?([a-z0-9_.-]|\\([01]\d\d|2[0-4]\d|25[0-5]|[ -/:-~]))*$`)

// IsSpelled reports whether each unusual byte of a name in lower case is escaped.
func IsSpelled(name string) bool {
	return len(name) <= MaxSpelled && (IsPlain(name) || spelledName.MatchString(name))
}

// Misspelled returns the error for a name that is not valid.
func Misspelled(name string) error {
	return fmt.Errorf(`%.255q is not a valid name: a label has 1 to 63 letters, digits, hyphens and underscores, and any other byte is written as \DDD`, name)
}

// Spell escapes each unusual byte of a name in lower case that is not escaped yet.
func Spell(name string) string {
	rest := strings.TrimPrefix(name, "*.")
	text := []byte(name[:len(name)-len(rest)])
	for at := 0; at < len(rest); at++ {
		switch b := rest[at]; {
		case b == '\\' && at+1 < len(rest) && rest[at+1] == ' ':
			text, at = append(text, `\032`...), at+1
		case b == '\\' && at+1 < len(rest):
			text, at = append(text, rest[at:at+2]...), at+1
		case b != '.' && IsUnusual(rune(b)):
			text = fmt.Appendf(text, `\%03d`, b)
		default:
			text = append(text, b)
		}
	}
	return string(text)
}

// Canonical returns the canonical form of an absolute name, and whether the name is valid.
func Canonical(name string) (string, bool) {
	if len(name) > MaxSpelled {
		return name, false
	}
	if name = strings.ToLower(name); name == "." || IsPlain(name) {
		return name, true
	}
	var wire [256]byte
	end, err := dns.PackDomainName(name, wire[:], 0, nil, false)
	if err != nil || end == 0 {
		return name, false
	}
	decoded, _, err := dns.UnpackDomainName(wire[:end], 0)
	if err != nil {
		return name, false
	}
	return strings.ToLower(decoded), true
}

// Absolute returns a name as it is written under an origin, whole and in lower case.
func Absolute(name, origin string) string {
	name = strings.ToLower(name)
	switch {
	case name == "@":
		return origin
	case dns.IsFqdn(name):
		return name
	case origin == ".":
		return name + "."
	}
	return name + "." + origin
}

// nameIndexes holds the indexes of the fields that NamesIn returns, by the record's Go type. Finding them costs more than parsing a record.
var nameIndexes sync.Map

// NamesIn returns the domain names in a record's data. The library marks those fields, for every type that it knows.
func NamesIn(rr dns.RR) (names []*string) {
	value := reflect.ValueOf(rr).Elem()
	indexes, known := nameIndexes.Load(value.Type())
	if !known {
		var found [][]int
		for _, field := range reflect.VisibleFields(value.Type()) {
			if field.Type.Kind() == reflect.String && strings.HasSuffix(field.Tag.Get("dns"), "domain-name") {
				found = append(found, field.Index)
			}
		}
		indexes, _ = nameIndexes.LoadOrStore(value.Type(), found)
	}
	for _, index := range indexes.([][]int) {
		names = append(names, value.FieldByIndex(index).Addr().Interface().(*string))
	}
	return names
}
