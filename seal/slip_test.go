package seal

import (
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/roster"
)

func (w *world) slips(e Envelope) (slips []Envelope) {
	for seat := range int(w.size) {
		slips = append(slips, Slips(Hash(e), seat)[0])
	}
	return slips
}

func (w *world) bare(e Envelope) Envelope { return e.CopyFor(0).CopyFor(1) }

func TestEveryFormOfAnEnvelopeHasOneIdentityAndCost(t *testing.T) {
	for size := roster.Size(4); size <= roster.MaxSeats; size++ {
		w := newWorld(size)
		for signatures := 1; signatures <= 2; signatures++ {
			e := w.sealer.Seal(w.claim("example.ark", signatures, 700))
			for _, cut := range append(w.slips(e), w.bare(e), e.CopyFor(1)) {
				if cut.Identity() != e.Identity() || cut.Cost() != e.Cost() || cut.Roster() != 1 || cut.CheckAnyForm(size) != nil || len(cut) >= len(e) {
					t.Fatalf("with %d seats, the form %d differs from the whole", size, cut[0])
				}
				if cut.Check(size) == nil {
					t.Fatalf("a claimant may hand in the form %d, which no seat could deal", cut[0])
				}
			}
		}
	}
}

func TestASlipIsGoodOnlyForItsSeatAndUnchanged(t *testing.T) {
	w := newWorld(13)
	shard := shardOf(w.typical())
	e := w.sealer.Seal(w.typical())
	if _, good := w.unwrap(w.bare(e), shard); good != 0 {
		t.Errorf("a bare envelope is good for the seats %b", good)
	}
	for seat, slip := range w.slips(e) {
		if _, good := w.unwrap(slip, shard); good != roster.Set(0).With(seat) {
			t.Fatalf("the slip of seat %d is good for the seats %b", seat, good)
		}
		for at := range slip {
			for _, bit := range []byte{1, 0x80} {
				changed := slices.Clone(slip)
				changed[at] ^= bit
				if share, good := w.openers[shard][seat].Share(changed); good || share != (Share{}) {
					t.Fatalf("with byte %d changed, seat %d reveals a share", at, seat)
				}
			}
		}
	}
}

// Four liars send false shares first. No operator may call the envelope void for that, or take their word when it asks for proof.
func TestFalseSharesLeaveAnOpeningInDoubtUntilFiveAreProven(t *testing.T) {
	w := newWorld(13)
	claim := w.typical()
	e, openers := w.sealer.Seal(claim), w.openers[shardOf(claim)]
	shares, _ := w.unwrap(e, shardOf(claim))
	slips, opening := w.slips(e), openers[0].Begin(w.bare(e))
	sent := shares
	for liar := range 4 {
		sent[liar][0] ^= 1
	}
	for seat := range 13 {
		if opening.Offer(seat, sent[seat]) || opening.InDoubt() != (seat >= 4) {
			t.Fatalf("after %d shares, the opening has enough or is in doubt too soon", seat+1)
		}
	}
	for seat := range 9 {
		if opening.Enough() {
			t.Fatalf("%d proven shares were enough", seat-4)
		}
		opening.Prove(seat, sent[seat], openers[seat].Path(slips[seat]))
		opening.Prove(seat, sent[seat], openers[seat].Path(slips[seat]))
		opening.Prove(12, sent[seat], openers[seat].Path(slips[seat]))
	}
	if !same(openers[0].Open([]Opening{opening})[0], claim) {
		t.Error("five proven shares do not open the envelope")
	}
	for seat := range 13 {
		if opening.Refutes(seat, sent[seat]) != (seat < 4) || opening.Refutes(seat, Share{}) {
			t.Errorf("seat %d is misjudged", seat)
		}
	}
}

// Zeros stand for a share that an operator lacks. If they could be good, an envelope could be due and never open.
func TestAShareOfZerosIsNotGood(t *testing.T) {
	w := newWorld(13)
	shard := shardOf(w.typical())
	if _, good := w.unwrap(w.sealer.enclose(shard, new(codeword), paddedBody(w.typical(), w.size)), shard); good != 0 {
		t.Errorf("the seats %b have good shares", good)
	}
}

// An operator's write-ahead log may hold bundles from before its upgrade.
func TestAnEnvelopeOfProtocol3StillOpens(t *testing.T) {
	w := newWorld(13)
	e := Envelope(must(hex.DecodeString(strings.TrimSpace(string(must(os.ReadFile("testdata/protocol-3.hex")))))))
	if !same(w.openEveryWay(t, e, shardOf(w.typical())), w.typical()) || e.Identity() != e.Digest() {
		t.Error("it does not open to its claim, or its bundle would have another key")
	}
}
