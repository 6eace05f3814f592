package agree

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

func TestARetiredKeysVoteIsNoGrounds(t *testing.T) {
	var s Slot
	s.Init(record.Slot{}, &View{Size: 4}, false)
	a, b, c := record.Digest{1}, record.Digest{2}, record.Digest{3}
	for seat, digest := range []record.Digest{a, b, a, c} {
		s.Hear(&cert.Entry{Kind: cert.Vote, Digest: digest}, &Source{header: &cert.Header{Seat: seat}}, 0)
	}
	if !s.eligible(c) {
		t.Fatal("three different votes should allow any record")
	}
	if s.Retire(3); s.eligible(c) || !s.eligible(a) {
		t.Error("the votes that remain allow only the record that has two")
	}
}
