package handover

import (
	"fmt"
	"iter"
	"regexp"

	"github.com/ark-registry/ark/record"
)

// A note is a comment in a name's data, in which a gateway keeps what must outlive its disk. It begins with the registrar's key, so that it
// means nothing to the name's next owner.
var noteLine = regexp.MustCompile(`(?m)^; epp (\w{16}) (\{.*\})\r?(\n|\z)`)

func tagOf(registrar record.PublicKey) string { return registrar.Checksummed()[:16] }

// Notes yields the text of each note in some data, and whether it begins with a registrar's key.
func Notes(data []byte, registrar record.PublicKey) iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		for _, match := range noteLine.FindAllSubmatch(data, -1) {
			if !yield(match[2], string(match[1]) == tagOf(registrar)) {
				return
			}
		}
	}
}

// WithNote returns data with a JSON object as a registrar's note, in place of its last.
func WithNote(data []byte, registrar record.PublicKey, text []byte) []byte {
	rest := noteLine.ReplaceAllFunc(data, func(line []byte) []byte {
		if string(noteLine.FindSubmatch(line)[1]) == tagOf(registrar) {
			return nil
		}
		return line
	})
	return fmt.Appendf(nil, "; epp %s %s\n%s", tagOf(registrar), text, rest)
}

// WithoutNotes returns data without the note of any registrar.
func WithoutNotes(data []byte) []byte { return noteLine.ReplaceAll(data, nil) }
