// Package zonetext has what a writer needs to know of a name's data: its entries, the other names that it refers to, and the pins that
// tie those references to their holders. It does not depend on the DNS library, so that package client need not. The gateways' package
// zone reads the records themselves.
package zonetext

import (
	"bytes"
	"iter"
	"strings"
)

// A Span is the indexes of an entry's first line, and of the line after its last.
type Span struct {
	First, End int
	Source     []byte   // those lines
	Comments   [][]byte // on those lines, each from its semicolon on
}

// Entries yields each record or directive as one line, without comments or parentheses, and the lines that it came
// from. Splitting the text before it is parsed lets one bad entry fail alone, and leaves no way to disguise a
// directive.
func Entries(data []byte) iter.Seq2[Span, string] { return Split(data, false) }

// Split is Entries. If aligned is set, comments become spaces, so that each word has the same offset in the entry as in its source.
func Split(data []byte, aligned bool) iter.Seq2[Span, string] {
	return func(yield func(Span, string) bool) {
		text := make([]byte, 0, 128)
		var comments [][]byte
		var quoted, escaped, comment bool
		start, line, depth := 0, 0, 0 // line counts those that have ended
		offset := 0                   // of the line called start
		flush := func(end int) bool {
			entry := strings.TrimRight(string(text), " ")
			return entry == "" || yield(Span{start, line, data[offset:end], comments}, entry)
		}
		for at, b := range data {
			switch {
			case b == '\n':
				line, quoted, escaped, comment = line+1, false, false, false
				if depth > 0 {
					text = append(text, ' ')
					continue
				}
				more := flush(at + 1)
				if !more {
					return
				}
				text, start, offset, comments = text[:0], line, at+1, nil
				continue
			case comment:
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
			case b == '(':
				depth, b = depth+1, ' '
			case b == ')' && depth > 0:
				depth, b = depth-1, ' '
			case b == '\t' || b == '\r':
				b = ' '
			}
			if !comment {
				text = append(text, b)
			} else if aligned {
				text = append(text, ' ')
			}
		}
		if !bytes.HasSuffix(data, []byte("\n")) {
			line++
		}
		if depth > 0 {
			text = append(text, '(') // still open, for the record's parser to object to
		}
		flush(len(data))
	}
}

// CutWord splits an entry at its first space that is neither quoted nor escaped.
func CutWord(text string) (word, rest string) {
	quoted := false
	for at := 0; at < len(text); at++ {
		switch b := text[at]; {
		case b == '\\':
			at++
		case b == '"':
			quoted = !quoted
		case b == ' ' && !quoted:
			return text[:at], text[at+1:]
		}
	}
	return text, ""
}

// Words returns the words of an entry. A quoted string is one word, with its quotes.
func Words(text string) (words []string) {
	for text != "" {
		var word string
		if word, text = CutWord(text); word != "" {
			words = append(words, word)
		}
	}
	return words
}
