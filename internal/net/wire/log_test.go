package wire

import (
	"bytes"
	"math/bits"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// longestReport has the longest encoding that a report with so many parts can have, and still verify.
func longestReport(receipts, rejoins int) *Report {
	const most = codec.MaxUint64
	receipt := Receipt{Bundle: BundleKey{Count: MaxBundle}, Good: Selection{1}, First: Selection{1}}
	return &Report{
		Number: most, Tick: most, Clock: most, Drained: ^roster.Set(0), Lives: Lives(slices.Repeat([]cert.Life{cert.LastLife}, roster.MaxSeats)),
		Receipts: slices.Repeat([]Receipt{receipt}, receipts), Rejoins: slices.Repeat([]*Rejoin{{Epoch: most, Life: cert.LastLife}}, rejoins),
		Member: cert.Member{
			Header: &cert.Header{Roster: most, Epoch: most, Number: most, Count: cert.MaxEntries},
			Index:  cert.MaxEntries - 1, Path: make([]record.Digest, bits.Len(cert.MaxEntries-1)),
		},
	}
}

// Budgets count sizes, and connections count bytes. A liar could make a leader's block too large to send if they differed.
func TestSizesBoundEncodings(t *testing.T) {
	for _, r := range []*Report{longestReport(0, 0), longestReport(MaxReceipts, 0), longestReport(0, roster.MaxSeats), longestReport(MaxReceipts, roster.MaxSeats)} {
		if got := len(codec.Append(nil, r)); got > r.Size() || r.Size() > SeatBytes {
			t.Errorf("a report of %d bytes has the size %d", got, r.Size())
		}
	}
	const most = codec.MaxUint64
	empty := &Block{Epoch: most, View: most, Height: most, Next: [roster.MaxSeats]uint64(slices.Repeat([]uint64{most}, roster.MaxSeats))}
	if got := len(codec.Append(nil, empty)); got > empty.Size() {
		t.Errorf("a block of %d bytes has the size %d", got, empty.Size())
	}
	if roster.MaxSeats*SeatBytes/new(Report).Size() > MaxReports {
		t.Error("a block cannot list all the reports that it has room for")
	}
	if MaxBlocks*(roster.MaxSeats*SeatBytes+empty.Size()) > MaxMessage {
		t.Error("the largest blocks do not fit in one message")
	}
}

// wantCovered changes each byte in the encoding of a T, and wants summary to change unless the part that it covers has not.
func wantCovered[T any, P interface {
	*T
	codec.Value
}](t *testing.T, covered func(P) []byte, summary func(P) any) {
	good := P(filled[T]())
	raw, changes := codec.Append(nil, good), 0
	for at := range raw {
		flipped, other := bytes.Clone(raw), P(new(T))
		flipped[at] ^= 1
		if codec.Decode(flipped, other) != nil || bytes.Equal(covered(other), covered(good)) {
			continue
		}
		changes++
		if summary(other) == summary(good) {
			t.Errorf("byte %d of a %T is not covered", at, good)
		}
	}
	if changes == 0 {
		t.Errorf("no change to a %T was tried", good)
	}
}

func TestWhatIsSignedCoversWhatIsUsed(t *testing.T) {
	wantCovered(t, func(b *Block) []byte { return codec.Append(nil, b) }, func(b *Block) any { return b.Digest() })
	wantCovered(t, func(r *Report) []byte {
		unsigned := *r
		unsigned.Member = cert.Member{Header: new(cert.Header)}
		return codec.Append(nil, &unsigned)
	}, func(r *Report) any { return r.Entry() })
	wantCovered(t, func(l *Leave) []byte {
		return codec.Append([]byte{byte(l.View)}, new(l.Locked()))
	}, func(l *Leave) any { return l.Entry() })
	wantCovered(t, func(r *Rejoin) []byte {
		return codec.Append(nil, &Rejoin{Epoch: r.Epoch, Seat: r.Seat, Life: r.Life, Nonce: r.Nonce})
	}, func(r *Rejoin) any { return string(r.Message(record.Digest{}, 0)) })

	if r := filled[Rejoin](); bytes.Equal(r.Message(record.Digest{}, 0), r.Message(record.Digest{}, 1)) {
		t.Error("a rejoin could be taken to another shard")
	}
}
