package signer_test

import (
	"bytes"
	"testing"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestAFrameHoldsAnUpdateOnceForItsBundleAndItsMarks(t *testing.T) {
	r := coretest.New(t, 0)
	var updates []*record.Record
	for i := range 4 {
		updates = append(updates, r.Update(r.Claim("example"), i))
	}
	written := &signer.Frame{
		Bundles: []*wire.Bundle{{Updates: updates[:1]}, {Updates: updates[1:3]}},
		Marks:   []signer.Mark{{Record: updates[2], First: true}, {Record: updates[3], FastPath: true}, {Record: updates[0]}},
	}
	encoded, read := codec.Append(nil, written), new(signer.Frame)
	if err := codec.Decode(encoded, read); err != nil {
		t.Fatal(err)
	}
	for i, want := range written.Marks {
		got, copies := read.Marks[i], bytes.Count(encoded, want.Record.Bytes())
		if got.Record.Digest() != want.Record.Digest() || got.First != want.First || got.FastPath != want.FastPath || copies != 1 {
			t.Errorf("mark %d is read as %+v, and the frame has its record %d times", i, got, copies)
		}
	}
	for end := range encoded {
		if codec.Decode(encoded[:end], new(signer.Frame)) == nil {
			t.Errorf("a frame that is cut after %d of its %d bytes is read", end, len(encoded))
		}
	}
}
