// Package compose makes the data that an owner is about to sign: from typed text, from a provider's export, or by
// changing some records of the data that the name has. It guesses what was meant, and warns of what may not work.
//
// Nothing here is used to serve a name. So its rules may change from one release to the next, unlike those of package
// zone, which must always read signed data in the same way.
package compose

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/internal/zonetext"
)

// Zone-file syntax gives many typing mistakes, here called slips, a lawful meaning: a target with no final dot is a
// subdomain, and a semicolon ends a mail policy. Such a record would be served, and would not work. So text is mended
// before it is signed. Where the intent is plain, the entry is rewritten and its owner is told. Where there are two
// readings, the entry is refused. The owner's layout, comments and line numbers are kept.

// Mend corrects the mistakes in typed text, and returns the data with a warning for each correction. The text is to
// replace the data in before, and any entry that it repeats from there keeps its meaning. The error lists all that
// cannot be served, or is too unclear to mend.
func Mend(name string, before, typed []byte) (data []byte, warnings []string, err error) {
	m, err := newMender(name, before, typed, zone.MaxEntries)
	if err != nil {
		return nil, nil, err
	}
	m.had, _ = zone.Parse(name, before)
	m.mend()
	m.keepTTLs(name, before)
	warnings, unclear := m.report()
	if unclear != nil {
		return nil, warnings, unclear
	}
	data = m.bytes()
	more, err := Review(name, before, data)
	return data, append(warnings, more...), err
}

// MendLines is Mend for records that are to be added to a name's data. It does not check that they can be served.
func MendLines(name string, data []byte, lines []string) (mended, warnings []string, err error) {
	if len(lines) > zone.MaxEntries {
		return nil, nil, errTooMany
	}
	mended = make([]string, len(lines))
	for i, line := range lines {
		m, err := newMender(name, nil, []byte(strings.TrimSpace(line)), zone.MaxEntries)
		if err != nil {
			return nil, nil, err
		}
		m.had = m.learnHosts(data)
		m.learnHosts([]byte(strings.Join(lines, "\n")))
		m.mend()
		told, unclear := m.report()
		if warnings = append(warnings, told...); unclear != nil {
			return nil, warnings, unclear
		}
		mended[i] = string(m.bytes())
	}
	return mended, warnings, nil
}

// Slips describes the records in a name's data that Mend would change or refuse, for a caller that saves the data as it is.
func Slips(name string, data []byte) (slips []string) {
	m, err := newMender(name, nil, data, zone.MaxEntries)
	if err != nil {
		return nil // Check reports such data.
	}
	m.mend()
	for _, s := range m.slips {
		if s.mended != "" {
			s.why += ". You may want: " + s.mended
		}
		slips = append(slips, s.entry+": "+s.why)
	}
	records, _ := zone.Parse(name, m.bytes())
	for _, f := range flawsOf(records, name+".") {
		slips = append(slips, f.why)
	}
	if len(m.slips) > 0 {
		return slips // A mistyped line would be reported twice, the second time for what it does not mean.
	}
	_, includes := zone.IncludeOf(name, data)
	return append(slips, pitfalls(records, name+".", includes)...)
}

// A slip is a typing mistake: an entry that does not say what it seems to. It has nothing to do with an envelope's
// slip.
type slip struct {
	line    int
	entry   string // as it was typed
	why     string
	mended  string // the entry in its place, or "" if it stays
	refused bool
}

func (s slip) told() string {
	if s.mended == "" {
		return s.entry + ": " + s.why
	}
	return fmt.Sprintf("%s: %s. It is read as: %s", s.entry, s.why, s.mended)
}

// A typedEntry is an entry cut into words, so that one can change and the layout stay.
type typedEntry struct {
	line   int
	words  []string
	gaps   []string // what stands before each word
	tail   string   // what follows the last word, to the end of its line
	blank  string   // the lines of space and comments that come before the entry
	stored bool     // the entry is in the data that is being replaced
	origin string   // in force for it
	host   string   // whole, be it written or inherited

	hostAt, typeAt int // indexes of words; -1 if there is none
	rrtype         uint16
}

func (e *typedEntry) String() string { return fmt.Sprintf("%.300s", strings.Join(e.words, " ")) }

// value returns the words after the type.
func (e *typedEntry) value() []string { return e.words[e.typeAt+1:] }

// A mender mends one text.
type mender struct {
	top     string // the name
	domain  string // that the text is written for, which in an import is the provider's
	entries []*typedEntry
	rest    string // what follows the last entry
	slips   []slip

	had     zone.Records    // of the data that the text replaces, or is added to
	hosts   map[string]bool // the hosts that have records, and their ancestors
	open    map[string]bool // the hosts under which any name may exist, by a wildcard, a delegation or a DNAME
	octal   bool            // the text comes from Route 53
	foreign bool            // the text has hosts of a domain that it does not name

	baseUnknown bool // the text is a provider's file, which does not show whether its escapes are decimal or octal
}

// newMender cuts a text into entries, of which there may be at most limit.
func newMender(name string, before, typed []byte, limit int) (*mender, error) {
	if bytes.IndexByte(typed, 0) >= 0 && bytes.IndexByte(before, 0) < 0 {
		return nil, errors.New("this has zero bytes, so it is not text, or is UTF-16 with no byte-order mark: save it as UTF-8")
	}
	m := &mender{top: name + ".", domain: name + ".", hosts: map[string]bool{}, open: map[string]bool{}}
	stored := map[string]bool{}
	for line := range bytes.Lines(withNewlines(before)) {
		stored[string(bytes.TrimSuffix(line, []byte("\n")))] = true
	}
	typed = m.mendCharacters(withNewlines(typed), stored)
	m.rest = string(typed)
	for at, entry := range zonetext.Split(typed, true) {
		if len(m.entries) == limit {
			return nil, errTooMany
		}
		// at.Source is a slice of typed, so the difference of their capacities is its offset.
		start, done := cap(typed)-cap(at.Source), len(typed)-len(m.rest)
		e := &typedEntry{line: at.First + 1, blank: m.rest[:start-done], tail: string(at.Source), stored: true}
		m.rest = m.rest[start-done+len(at.Source):]
		for line := range strings.Lines(e.tail) {
			e.stored = e.stored && stored[strings.TrimSuffix(line, "\n")]
		}
		for entry = entry[:min(len(entry), len(e.tail))]; strings.TrimLeft(entry, " ") != ""; {
			gap := len(entry) - len(strings.TrimLeft(entry, " "))
			word, _ := zonetext.CutWord(entry[gap:])
			e.gaps, e.words = append(e.gaps, e.tail[:gap]), append(e.words, e.tail[gap:gap+len(word)])
			entry, e.tail = entry[gap+len(word):], e.tail[gap+len(word):]
		}
		m.entries = append(m.entries, e)
		m.mendLayout(e)
	}
	m.octal = bytes.Contains(typed, []byte(".awsdns-")) || bytes.Contains(typed, []byte("; AWS "))
	return m, nil
}

func (m *mender) bytes() (data []byte) {
	for _, e := range m.entries {
		data = append(data, e.blank...)
		for i, word := range e.words {
			data = append(append(data, e.gaps[i]...), word...)
		}
		data = append(data, e.tail...)
	}
	return append(data, m.rest...)
}

// mend takes the hosts first, since a target's meaning depends on which of them exist.
func (m *mender) mend() {
	m.mendHosts()
	for _, e := range m.entries {
		if !e.stored && e.typeAt >= 0 && !slices.Contains(providersOwn, e.rrtype) {
			m.mendValue(e)
		}
	}
	slices.SortStableFunc(m.slips, func(s, t slip) int { return cmp.Compare(s.line, t.line) })
}

func (m *mender) report() (warnings []string, unclear error) {
	for _, s := range m.slips {
		if s.refused {
			unclear = errors.Join(unclear, fmt.Errorf("line %d: %s", s.line, s.told()))
		} else {
			warnings = append(warnings, s.told())
		}
	}
	return warnings, unclear
}

// change lets edit rewrite an entry, and tells the owner why.
func (m *mender) change(e *typedEntry, edit func(), format string, args ...any) {
	s := slip{line: e.line, entry: e.String(), why: fmt.Sprintf(format, args...)}
	edit()
	if s.mended = e.String(); !slices.Contains(providersOwn, e.rrtype) {
		m.slips = append(m.slips, s)
	}
}

// replace changes one word.
func (m *mender) replace(e *typedEntry, at int, word, format string, args ...any) {
	m.change(e, func() { e.words[at] = word }, format, args...)
}

func (m *mender) warn(e *typedEntry, format string, args ...any) {
	m.slips = append(m.slips, slip{line: e.line, entry: e.String(), why: fmt.Sprintf(format, args...)})
}

func (m *mender) refuse(e *typedEntry, format string, args ...any) {
	m.warn(e, format, args...)
	m.slips[len(m.slips)-1].refused = true
}

var (
	ageStamp = regexp.MustCompile(`(?i)^\[(age|aging):\d+\]$`)
	ttlWord  = regexp.MustCompile(`(?i)^(\d{1,10}[smhdw]){0,5}\d{0,10}$`)
	// The library reads any word of these letters as a TTL of 0, as it does "www".
	unitsOnly = regexp.MustCompile(`(?i)^[smhdw][smhdw0-9]*$`)
)

// mendLayout finds an entry's host and type, and mends what would keep a parser from finding them.
func (m *mender) mendLayout(e *typedEntry) {
	e.hostAt, e.typeAt = -1, -1
	if at := slices.IndexFunc(e.words[:min(len(e.words), 3)], ageStamp.MatchString); at >= 0 && at+1 < len(e.words) && !e.stored {
		// Windows DNS notes when a host last registered itself, which means nothing elsewhere.
		e.gaps[at+1] = e.gaps[at] + strings.TrimLeft(e.gaps[at+1], " \t")
		e.words, e.gaps = slices.Delete(e.words, at, at+1), slices.Delete(e.gaps, at, at+1)
	}
	if len(e.words) == 0 {
		return
	}
	typeFrom := func(start int) int {
		if at := start + rrtext.TypeIndex(e.words[start:]); at < len(e.words) && rrtext.TypeNumber(e.words[at]) != 0 {
			return at
		}
		return -1
	}
	first := e.words[0]
	isHost := rrtext.TypeNumber(first) == 0 && (rrtext.TypeIndex(e.words) == 0 || rrtext.BeginsWithDigit(first) && !ttlWord.MatchString(first)) && typeFrom(1) >= 0
	if e.gaps[0] != "" && strings.Trim(e.gaps[0], " \t") == "" && !e.stored && (isHost || strings.HasPrefix(first, "$")) {
		m.change(e, func() { e.gaps[0] = "" }, "a line that begins with a space would belong to the host before it")
	}
	start := 0
	switch {
	case e.gaps[0] != "":
	case strings.EqualFold(first, "$GENERATE") && len(e.words) > 3:
		e.hostAt, start = 2, 3
	case strings.HasPrefix(first, "$"):
		if strings.EqualFold(first, "$TTL") && !e.stored {
			m.checkTTLs(e, e.words[1:])
			if len(e.words) > 2 {
				m.refuse(e, "$TTL takes one number, such as 3600 or 1h")
			}
		}
		return
	default:
		e.hostAt, start = 0, 1
	}
	if e.typeAt = typeFrom(start); e.typeAt >= 0 {
		e.rrtype = rrtext.TypeNumber(e.words[e.typeAt])
	}
	if !e.stored {
		m.checkTTLs(e, e.words[start:min(len(e.words), start+rrtext.TypeIndex(e.words[start:])+1)])
	}
}

// checkTTLs refuses a word that is not meant as a TTL, but that the library would read as one.
func (m *mender) checkTTLs(e *typedEntry, words []string) {
	for _, word := range words {
		if unitsOnly.MatchString(word) && rrtext.TypeNumber(word) == 0 && !strings.EqualFold(word, "HS") || rrtext.BeginsWithDigit(word) && !ttlWord.MatchString(word) {
			m.refuse(e, "%.80s stands where a TTL or a type belongs. A TTL is a number of seconds, such as 3600 or 1h, and a record begins with one host", word)
			return
		}
	}
}

// BeginsWithHost reports whether some words that a person has typed begin with a host and a type. A first word that could be a TTL, a class
// or a type is not taken for a host.
func BeginsWithHost(words []string) bool {
	return len(words) > 1 && rrtext.TypeIndex(words) == 0 && rrtext.TypeNumber(words[0]) == 0 && rrtext.TypeNumber(words[1]) != 0
}
