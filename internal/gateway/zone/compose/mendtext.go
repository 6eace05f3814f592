package compose

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/miekg/dns"
)

const (
	curlyQuotes = "“”„‟″«»＂"
	endOfFile   = '\x1a' // as DOS marks it
)

var (
	// policy matches the start of a text that programs read, such as "v=spf1 mx -all" or "site-verification=abc".
	policy = regexp.MustCompile(`^(?i:v=|[\w.-]*verif[\w.-]*=)`)
	// otherLineEnds are those of Unicode. One that stayed in a comment would make the next record a part of it.
	otherLineEnds = strings.NewReplacer("\u0085", "\n", "\u2028", "\n", "\u2029", "\n")
)

func isOddCharacter(r rune) bool { return r > '~' || r == endOfFile || r == '\f' }

// withNewlines returns text with "\n" in place of each "\r\n" and each lone "\r".
func withNewlines(text []byte) []byte {
	return bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
}

// mendCharacters undoes what word processors and web pages do to text: curly quotes, unbreakable spaces and invisible marks. Comments, and
// quoted text that is meant for people, may hold anything. This comes before all else, since quotes decide where a comment begins.
func (m *mender) mendCharacters(typed []byte, stored map[string]bool) (mended []byte) {
	number := 0
	for given := range bytes.Lines(typed) {
		if !bytes.ContainsFunc(given, isOddCharacter) || stored[strings.TrimSuffix(string(given), "\n")] {
			mended, number = append(mended, given...), number+1
			continue
		}
		for line := range strings.Lines(otherLineEnds.Replace(string(given))) {
			number++
			body, comment, odd := plainCharacters(line)
			s := slip{line: number, entry: fmt.Sprintf("%.300s", strings.TrimSpace(strings.TrimSuffix(line, comment)))}
			switch {
			case odd == utf8.RuneError:
				s.refused, s.why = true, `this is not UTF-8. Save the file as UTF-8, or write each such byte as \DDD`
			case odd != 0 && strings.TrimSpace(body) != "":
				s.mended, s.why = fmt.Sprintf("%.300s", strings.TrimSpace(body)), fmt.Sprintf("the typographic character %#U is not zone-file syntax", odd)
			}
			if s.why != "" {
				m.slips = append(m.slips, s)
			}
			mended = append(append(mended, body...), comment...)
		}
	}
	return mended
}

// plainCharacters returns the mended part of a line before its comment, the rest of the line, and a character that was out of place, or 0.
// That is utf8.RuneError if the line is not UTF-8.
func plainCharacters(line string) (_, comment string, odd rune) {
	var body strings.Builder
	var quoted, curly, forPrograms, escaped bool
	lastQuote := strings.LastIndexByte(line, '"')
	for at, r := range line {
		was := r
		switch _, size := utf8.DecodeRuneInString(line[at:]); {
		case r == utf8.RuneError && size == 1:
			return line, "", r
		case escaped:
			escaped = false
		case r == '\\':
			escaped = true
		case r == ';' && !quoted:
			return body.String(), line[at:], odd
		// Inside straight quotes, a curly quote is ordinary text. It closes the string only if no straight quote
		// follows.
		case r == '"', strings.ContainsRune(curlyQuotes, r) && (!quoted || curly || at > lastQuote):
			quoted, curly, forPrograms = !quoted, r != '"', policy.MatchString(line[at+size:min(len(line), at+100)])
			r = '"'
		case !isOddCharacter(r), quoted && !forPrograms:
		case unicode.IsSpace(r):
			r = ' '
		case r == endOfFile, unicode.Is(unicode.Cf, r):
			odd = r
			continue
		case r == '−' || unicode.Is(unicode.Pd, r) && (quoted || at > 0 && line[at-1] == ' '):
			r = '-'
		}
		if r != was {
			odd = was
		}
		body.WriteRune(r)
	}
	return body.String(), "", odd
}

var (
	// tags matches what follows a semicolon in a list such as DMARC's, and stops at a part that is not a tag.
	tags          = regexp.MustCompile(`^([ \t]*;[ \t]*[\w-]+[ \t]*=[^;\n"]*)+(;[ \t]*(\n|$))?|^;[ \t]*(\n|$)`)
	touchingTag   = regexp.MustCompile(`^;[ \t]*"?[\w-]+=`)
	unspaced      = regexp.MustCompile(`^(;[^\s";]+)+`)
	inApostrophes = regexp.MustCompile(`^['‘’‚]([^"\n]*)['‘’]([ \t]*|[ \t]+;[^\n]*)(\n|$)`)
	quotedTwice   = regexp.MustCompile(`^"(['‘` + curlyQuotes + `]|\\")[\w.-]+=`)
	endsLine      = regexp.MustCompile(`^[ \t]*(;|\n|$)`)
	keyValue      = regexp.MustCompile(`^"?[\w.-]+=`)
	spf           = regexp.MustCompile(`^(?i:v=spf1|spf2\.0/\S+)$`)
)

func isQuoted(word string) bool { return strings.HasPrefix(word, `"`) }

// isTagList reports whether an entry's text is of a kind whose parts are set off by semicolons, as DMARC's, DKIM's and CAA's are. In any
// other text, such as an SPF policy or a site's token, a semicolon after a space begins a comment.
func isTagList(e *typedEntry, first string) bool {
	first, _, _ = strings.Cut(strings.ToLower(strings.Trim(first, `"`)), " ")
	return !spf.MatchString(first) && (strings.HasPrefix(first, "v=") || e.rrtype == dns.TypeCAA || strings.Contains("."+e.host, "._domainkey."))
}

// mendText puts quotes round an unquoted text, which runs from the word at index from to the end of the entry. Without
// them each word would be a string of its own, which readers join with no space, and a semicolon would begin a comment.
func (m *mender) mendText(e *typedEntry, from int) {
	words := e.words[from:]
	if !slices.ContainsFunc(words, func(word string) bool { return !isQuoted(word) }) {
		if len(words) > 0 && isTagList(e, words[0]) && touchingTag.MatchString(e.tail) {
			m.refuseCut(e)
		}
		return
	}
	parts := []string{words[0]}
	for i, word := range words[1:] {
		parts = append(parts, e.gaps[from+1+i], word)
	}
	written := strings.Join(parts, "")
	quote := func(text, tail, why string) {
		typed := fmt.Sprintf("%.300s", strings.TrimSpace(strings.Join(e.words[:from], " ")+" "+strings.TrimSuffix(written+e.tail, tail)))
		e.words, e.gaps, e.tail = append(e.words[:from], `"`+text+`"`), e.gaps[:from+1], tail
		m.slips = append(m.slips, slip{line: e.line, entry: typed, why: why, mended: e.String()})
	}
	if found := inApostrophes.FindStringSubmatch(written + e.tail); found != nil {
		if _, unchecked, _ := strings.Cut(found[1], ";"); strings.ContainsFunc(unchecked, isOddCharacter) {
			m.refuseCut(e) // mendCharacters has taken that part for a comment.
			return
		}
		quote(found[1], found[2]+found[3], "single quotes would be served as a part of the text")
		return
	}
	isSPF, rest := spf.MatchString(words[0]), "" // An SPF policy has no semicolon, so one that follows it does begin a comment.
	if !isSPF && strings.HasPrefix(e.tail, ";") || isTagList(e, words[0]) {
		if rest = tags.FindString(e.tail); rest == "" {
			rest = unspaced.FindString(e.tail)
		}
		rest = strings.TrimRight(rest, " \t\n")
	}
	tail := e.tail[len(rest):]
	// Some types, and DNS-SD, have a string for each item. So has a long key that is spread over lines.
	isList := e.rrtype != dns.TypeTXT && e.rrtype != dns.TypeSPF && e.rrtype != dns.TypeCAA ||
		!policy.MatchString(written) && !slices.ContainsFunc(words, func(word string) bool { return !keyValue.MatchString(word) }) ||
		strings.Contains(written, "\n") && !isSPF && !strings.Contains(written, `"`)
	isWhole := !strings.ContainsAny(written+rest, "\"\n()") && !slices.Contains(words, "#") && !slices.Contains(words, "//")
	switch isCut := !isSPF && (beginsComment(tail) || slices.ContainsFunc(e.gaps[from+1:], beginsComment)); {
	case isCut, rest != "" && (!isWhole || isList && len(words) > 1 || !endsLine.MatchString(tail)), strings.ContainsFunc(rest, isOddCharacter):
		m.refuseCut(e)
	case rest != "":
		quote(written+rest, tail, `without quotes, the ";" starts a comment and the rest is lost`)
	case len(words) == 1, isList:
	case isWhole:
		quote(written, tail, runTogether(words))
	default:
		m.refuse(e, "%s. Put the whole text in double quotes, or each string", runTogether(words))
	}
}

func beginsComment(gap string) bool { return strings.HasPrefix(gap, ";") }

func runTogether(words []string) string {
	return fmt.Sprintf("without quotes this is %d strings, which most programs read as %.300q", len(words), strings.ReplaceAll(strings.Join(words, ""), `"`, ""))
}

func (m *mender) refuseCut(e *typedEntry) {
	m.refuse(e, `without quotes, the ";" starts a comment and the rest is lost. Put the whole text in double quotes, or a space before a comment`)
}
