package seal

import (
	"bytes"
	"testing"

	"github.com/ark-registry/ark/internal/codec"
)

func TestABasisOpensEveryFormOfItsEnvelopeAndAFalseOneNone(t *testing.T) {
	w := newWorld(4)
	claim := w.typical()
	sound, opener := w.sealer.Seal(claim), w.openers[shardOf(claim)][0]
	shares, _ := w.unwrap(sound, shardOf(claim))
	misdealt := Envelope(bytes.Clone(sound))
	misdealt.commitment(3)[0] ^= 1
	for name, e := range map[string]Envelope{"sound": sound, "misdealt": misdealt} {
		original := opener.Begin(e)
		original.Offer(1, shares[1])
		original.Offer(2, shares[2])
		basis, want := original.AppendBasis(nil), opener.Open([]Opening{original})[0]
		if (want == nil) != (name == "misdealt") {
			t.Fatalf("the %s envelope holds %v", name, want)
		}
		for _, form := range []Envelope{e, e.CopyFor(0), w.bare(e)} {
			g := opener.Begin(form)
			if rest := g.Settle(append(basis, 7)); !g.Enough() || len(rest) != 1 || !same(opener.Open([]Opening{g})[0], want) {
				t.Errorf("the basis does not open a form of the %s envelope", name)
			}
			for at := range basis {
				spoilt := bytes.Clone(basis)
				spoilt[at] ^= 0x0c
				for _, lie := range [][]byte{spoilt, basis[:at]} {
					g := opener.Begin(form)
					if g.Settle(lie); g.Enough() && !same(opener.Open([]Opening{g})[0], want) {
						t.Errorf("a false basis makes something else of the %s envelope", name)
					}
				}
			}
		}
	}
	stranger, g := Opening{proven: []provenShare{{seat: 15}}}, opener.Begin(sound[:bodyAt(4)+lengthSize])
	if g.Settle(codec.Append(nil, codec.Func(stranger.codeProven))); g.Enough() {
		t.Error("a seat that does not exist has settled it")
	}
}
