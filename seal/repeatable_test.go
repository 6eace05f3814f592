package seal

import (
	"bytes"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestARepeatableSealerRepeatsOnlyTheEnvelopeOfOneRecordAndSecret(t *testing.T) {
	w := newWorld(13)
	sealed := func(name string, secret byte) Envelope {
		content := record.Content{Name: name, Version: 1, Owner: record.Sole(ownerKey(0).Public())}
		return NewRepeatableSealer(w.id, w.roster, [32]byte{secret}).Seal(must(content.SignWith(w.id, nil, ownerKey(0))))
	}
	first := sealed("shop.ark", 1)
	if !bytes.Equal(first, sealed("shop.ark", 1)) {
		t.Error("a record gets two envelopes")
	}
	for _, other := range []Envelope{sealed("blog.ark", 1), sealed("shop.ark", 2)} {
		if *other.commitment(0) == *first.commitment(0) {
			t.Error("two envelopes have a share in common")
		}
	}
}
