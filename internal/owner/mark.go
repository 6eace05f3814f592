package owner

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"regexp"

	"github.com/ark-registry/ark/record"
)

// A key in an SSH agent or a token always makes the same signature. Two writers that made one change with it would send the same record,
// and each would take that for its own. So their data begins with a mark: a comment with a random word, which only one of them has.

var markLine = regexp.MustCompile(`(?m)^; write [0-9a-f]{24}\n`)

// Unmarked returns data without any mark.
func Unmarked(data []byte) []byte { return markLine.ReplaceAll(data, nil) }

// mark makes the complete data of a Set that has a From differ from any other writer's, unless its signatures will.
func (ch *Change) mark(from *record.Record) {
	if _, unique := record.Uniquely(ch.Keys...); unique || !ch.mayBeMarked() || from.Free() {
		return
	}
	data := Unmarked(ch.Data)
	if bytes.Equal(data, Unmarked(from.Data)) {
		ch.Data = from.Data // A new mark is no change.
		return
	}
	var word [12]byte
	rand.Read(word[:])
	// Data that is meant to be empty goes without, and so does data that leaves no room.
	if marked := fmt.Appendf(nil, "; write %x\n%s", word, data); len(data) > 0 && len(marked) <= record.MaxData {
		ch.Data = marked
	}
}

func (ch *Change) mayBeMarked() bool { return ch.Verb == Set && ch.From != 0 && !ch.Exact }

// isMadeBy reports whether r has the content that the change asks for, whichever writer has marked it.
func (ch *Change) isMadeBy(r *record.Record, next record.Content) bool {
	if ch.mayBeMarked() && bytes.Equal(Unmarked(r.Data), Unmarked(next.Data)) {
		next.Data = r.Data
	}
	return r.SameContent(&next)
}
