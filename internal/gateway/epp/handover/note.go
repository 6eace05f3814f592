package handover

import (
	"fmt"
	"regexp"

	"github.com/ark-registry/ark/record"
)

// A note is a comment in a name's data, in which a gateway keeps what must outlive its disk. It begins with the registrar's key, so that it
// means nothing to the name's next owner.
var noteLine = regexp.MustCompile(`(?m)^; epp (\w{16}) (\{.*\})\r?(\n|\z)`)

func tagOf(registrar record.PublicKey) string { return registrar.Checksummed()[:16] }

// NoteOf returns the text of a registrar's note, or nil if the data has none.
func NoteOf(data []byte, registrar record.PublicKey) []byte {
	for _, match := range noteLine.FindAllSubmatch(data, -1) {
		if string(match[1]) == tagOf(registrar) {
			return match[2]
		}
	}
	return nil
}

// WithNote returns data with a JSON object as a registrar's note, in place of its last.
func WithNote(data []byte, registrar record.PublicKey, text []byte) []byte {
	rest := noteLine.ReplaceAllFunc(data, func(line []byte) []byte {
		if NoteOf(line, registrar) != nil {
			return nil
		}
		return line
	})
	return fmt.Appendf(nil, "; epp %s %s\n%s", tagOf(registrar), text, rest)
}

// WithoutNotes returns data without the note of any registrar.
func WithoutNotes(data []byte) []byte { return noteLine.ReplaceAll(data, nil) }
