package epp

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxDepth is twice the nesting of the deepest command.
const maxDepth = 16

// maxParts bounds the elements and attributes of a command together, at some five times those of the largest. Four bytes of a frame can
// take 150 of memory, so the sessions could otherwise hold gigabytes.
const maxParts = 2000

// A field is an element of a command. A handler asks for the fields that it knows, and document.check refuses the
// command if any other is left. Unmarshalling into a struct would silently skip an element that is misspelt, repeated
// or in another namespace. The client would then be told that its command had succeeded, although a part was ignored.
//
// A field that the command lacks is not nil. It is only absent, and has no text and no children.
type field struct {
	doc      *document
	name     xml.Name
	attrs    []xml.Attr
	content  []byte
	children []*field

	present bool
	// asked is set once a handler has asked for the field, and read once it has taken the text.
	asked, read bool
}

// A document is a parsed frame, with the first fault that has been found in its fields.
type document struct {
	root  *field
	fault error
}

func parse(frame []byte) (*document, error) {
	decoder := xml.NewDecoder(transform.NewReader(bytes.NewReader(frame), unicode.BOMOverride(transform.Nop)))
	decoder.CharsetReader = decodeAs
	doc := new(document)
	top := &field{doc: doc}
	open := []*field{top}
	for isDeclared, parts := false, 0; ; {
		token, err := decoder.Token()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, refuse(syntaxError, "%v", err)
		}
		switch parent := open[len(open)-1]; token := token.(type) {
		case xml.StartElement:
			if len(open) > maxDepth {
				return nil, refuse(syntaxError, "elements are nested more than %d deep", maxDepth)
			}
			if parts += 1 + len(token.Attr); parts > maxParts {
				return nil, refuse(againstPolicy, "a command can have at most %d elements and attributes", maxParts)
			}
			if hasRepeat(token.Attr) {
				return nil, refuse(syntaxError, "<%s> has an attribute twice", token.Name.Local)
			}
			f := &field{doc: doc, name: token.Name, attrs: token.Attr, present: true}
			parent.children, open = append(parent.children, f), append(open, f)
		case xml.EndElement:
			open = open[:len(open)-1]
		case xml.CharData:
			parent.content = append(parent.content, token...)
		case xml.ProcInst:
			// Refuse a second XML declaration. The decoder converts the rest of the frame anew at each one, and a
			// conversion can double a byte, so forty of them would fill any memory.
			if token.Target == "xml" && (isDeclared || len(top.children) > 0) {
				return nil, refuse(syntaxError, "an XML declaration can stand only at the start of a frame")
			}
			isDeclared = isDeclared || token.Target == "xml"
		case xml.Directive:
			return nil, refuse(syntaxError, "a command cannot declare a document type or entities")
		}
	}
	if len(top.children) != 1 || top.children[0].name != (xml.Name{Space: eppSpace, Local: "epp"}) || top.token() != "" {
		return nil, refuse(syntaxError, "a frame must hold one <epp> element, in the namespace %s", eppSpace)
	}
	doc.root = top.children[0]
	return doc, nil
}

// hasRepeat reports whether two attributes have one name. The decoder allows that, and the second would be ignored.
func hasRepeat(attrs []xml.Attr) bool {
	names := map[xml.Name]bool{}
	for _, a := range attrs {
		names[a.Name] = true
	}
	return len(names) < len(attrs)
}

// ianaNames translates what XML libraries declare if they are given Python's name for an encoding.
var ianaNames = map[string]string{"ascii": "US-ASCII", "utf8": "UTF-8", "utf_8": "UTF-8", "latin-1": "ISO-8859-1", "latin_1": "ISO-8859-1", "cp1252": "windows-1252"}

// decodeAs reads the rest of a frame in the encoding that it declares. UTF-16 has been decoded already, by its byte order mark.
func decodeAs(label string, rest io.Reader) (io.Reader, error) {
	if strings.HasPrefix(strings.ToUpper(label), "UTF-16") {
		return rest, nil
	}
	encoding, err := ianaindex.IANA.Encoding(cmp.Or(ianaNames[strings.ToLower(label)], label))
	if err != nil || encoding == nil {
		return nil, errors.New("that encoding is not known: use UTF-8")
	}
	return encoding.NewDecoder().Reader(rest), nil
}

// check returns the first fault in the fields that have been asked for, or else names a field that has not been.
func (d *document) check() error { return cmp.Or(d.fault, d.root.leftOver()) }

func (f *field) leftOver() error {
	if !f.read && f.token() != "" {
		return refuse(syntaxError, "%v cannot hold text", f)
	}
	for _, child := range f.children {
		switch {
		case child.asked:
		case f.name == xml.Name{Space: eppSpace, Local: "extension"}:
			return refuse(unimplementedExtension, "%v of %s is not taken with this command", child, child.name.Space)
		default:
			return refuse(syntaxError, "%v of %q is not expected in %v", child, child.name.Space, f)
		}
		if err := child.leftOver(); err != nil {
			return err
		}
	}
	return nil
}

func (f *field) String() string { return "<" + f.name.Local + ">" }

// reject notes a fault in the field.
func (f *field) reject(c code, format string, args ...any) {
	f.doc.fault = cmp.Or(f.doc.fault, refuse(c, "%v %s", f, fmt.Sprintf(format, args...)))
}

// allIn returns the children that have a name.
func (f *field) allIn(space, local string) (found []*field) {
	for _, child := range f.children {
		if child.name == (xml.Name{Space: space, Local: local}) {
			child.asked, found = true, append(found, child)
		}
	}
	return found
}

// maybeIn returns a child that may be absent.
func (f *field) maybeIn(space, local string) *field {
	found := f.allIn(space, local)
	if len(found) == 0 {
		return &field{doc: f.doc, name: xml.Name{Space: space, Local: local}}
	} else if len(found) > 1 {
		f.reject(syntaxError, "has more than one %v", found[0])
	}
	return found[0]
}

// all and maybe look in the field's own namespace.
func (f *field) all(local string) []*field { return f.allIn(f.name.Space, local) }
func (f *field) maybe(local string) *field { return f.maybeIn(f.name.Space, local) }

// one returns a child that must be there if the field itself is.
func (f *field) one(local string) *field {
	child := f.maybe(local)
	if f.present && !child.present {
		f.reject(missingParameter, "needs %v", child)
	}
	return child
}

// requireSome insists that the field has a child of some name, and not too many.
func (f *field) requireSome(local string, most int) {
	if n := len(f.all(local)); n == 0 {
		f.reject(missingParameter, "needs <%s>", local)
	} else if n > most {
		f.reject(againstPolicy, "can have at most %d of <%s>", most, local)
	}
}

// first returns the first child, whatever its name.
func (f *field) first() *field {
	if len(f.children) == 0 {
		f.reject(syntaxError, "is empty")
		return &field{doc: f.doc}
	}
	f.children[0].asked = true
	return f.children[0]
}

// token returns the text with its white space collapsed, as XML Schema reads a token.
func (f *field) token() string {
	f.read = true
	return strings.Join(strings.FieldsFunc(string(f.content), func(r rune) bool { return r <= ' ' }), " ")
}

// ignore accepts some children that mean nothing here, whatever their text.
func (f *field) ignore(locals ...string) {
	for _, local := range locals {
		f.maybe(local).read = true
	}
}

// text returns the token, which must have so many characters if the field is present.
func (f *field) text(least, most int) string { return f.within(f.token(), least, most) }

// line is text for what the schemas call a normalizedString, such as a street, in which a run of spaces stays as long as it is.
func (f *field) line(least, most int) string {
	f.read = true
	return f.within(strings.Trim(strings.Map(func(r rune) rune { return max(r, ' ') }, string(f.content)), " "), least, most)
}

func (f *field) within(text string, least, most int) string {
	if length := utf8.RuneCountInString(text); f.present && (length < least || length > most) {
		f.reject(outOfRange, "must have %d to %d characters", least, most)
		return ""
	}
	return text
}

// number reads an unsigned number of so many bits.
func (f *field) number(bits int) uint64 {
	n, err := strconv.ParseUint(f.token(), 10, bits)
	if errors.Is(err, strconv.ErrRange) {
		f.reject(outOfRange, "must be below %d", 1<<bits)
	} else if f.present && err != nil {
		f.reject(badValue, "must be a number below %d", 1<<bits)
	}
	return n
}

var booleans = []string{"0", "1", "false", "true"}

func isTrue(boolean string) bool { return boolean == "1" || boolean == "true" }

// attr returns an attribute, or "" if it is not given.
func (f *field) attr(local string) string {
	for _, a := range f.attrs {
		if a.Name == (xml.Name{Local: local}) {
			return strings.TrimSpace(a.Value)
		}
	}
	return ""
}

// choice returns an attribute that must have one of some values. It must be given unless it has a default.
func (f *field) choice(local, byDefault string, values ...string) string {
	value := cmp.Or(f.attr(local), byDefault)
	if f.present && !slices.Contains(values, value) {
		fault := badValue
		if value == "" {
			fault = missingParameter
		}
		f.reject(fault, "needs the attribute %s to be one of %s", local, strings.Join(values, ", "))
	}
	return value
}

// each converts every item of a list.
func each[From, To any](items []From, convert func(From) To) (converted []To) {
	for _, item := range items {
		converted = append(converted, convert(item))
	}
	return converted
}
