package cert

import (
	"bytes"
	"testing"

	"github.com/ark-registry/ark/internal/codec"
)

// A Verifier keeps the first proof that it is shown of each change, for good, and passes that on. Later versions need no signatures, so
// retired keys could make the proof of a true change too large for any message.
func TestATrueChangeCannotBePaddedForGood(t *testing.T) {
	w := newWorld()
	truth := w.changes[:2]
	padded, last := &Certified{Record: truth[0].Record}, truth[0].Record
	for range 3 {
		next := last.Next()
		next.Data = make([]byte, 60_000)
		last = must(next.With(nil))
		padded.Later = append(padded.Later, last)
	}
	padded.Certificate = w.certificate(last, 1)

	v := must(NewReader(w.genesis))
	_ = v.Follow(padded)
	if err := v.Follow(truth...); err != nil {
		t.Fatal(err)
	}
	if kept, want := codec.Append(nil, v.Changes(0)[0]), codec.Append(nil, truth[0]); !bytes.Equal(kept, want) {
		t.Errorf("the reader passes on %d bytes for a change of %d", len(kept), len(want))
	}
}
