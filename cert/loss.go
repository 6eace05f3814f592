package cert

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// MaxLosses bounds the claims in a list of losses. An entry for the list has one bit for each claim, with which its
// signer can leave that claim out.
const MaxLosses = 32

// Losses is a list of claims that have lost in one block of the log, each with the newest record of its name.
//
// A certificate may be of any age, so a claimant who is shown a rival's would have to look the name up. An operator's
// entry for such a list spares it that. The entry works as a Statement does, with the envelope's identity for the
// nonce.
type Losses struct{ tree merkle.Tree }

// NewLosses hashes a list of 1 to MaxLosses envelopes' identities, with the newest record of the name in each.
func NewLosses(envelopes []record.Digest, newest []Leaf) Losses {
	leaves := make([]record.Digest, len(envelopes))
	for i, envelope := range envelopes {
		leaves[i] = lossLeaf(envelope, newest[i])
	}
	return Losses{merkle.New(leaves)}
}

// Entry returns the entry that vouches for the list, except for the claims whose bits are set in leftOut. A block's
// lists are numbered from 0.
func (l Losses) Entry(height, list uint64, leftOut uint32) Entry {
	return lossesEntry(height, list, leftOut, lossesDigest(len(l.tree[0]), l.tree.Root()))
}

// Path leads from the claim at an index to the list's root.
func (l Losses) Path(index int) []record.Digest { return l.tree.Path(index) }

// LossesRound takes the Round of an entry of KindLosses apart.
func LossesRound(round uint64) (list uint64, leftOut uint32) {
	return round >> MaxLosses, uint32(round)
}

func lossesEntry(height, list uint64, leftOut uint32, digest record.Digest) Entry {
	return Entry{Kind: KindLosses, Number: height, Round: list<<MaxLosses | uint64(leftOut), Digest: digest}
}

// lossesDigest returns the digest of a list of losses. It covers the count, or a path could be read as that of another
// index, and so get round the bit that leaves its claim out.
func lossesDigest(count int, root record.Digest) record.Digest {
	var buf [64]byte
	return sha256.Sum256(append(binary.AppendUvarint(append(buf[:0], "ark/losses\x00"...), uint64(count)), root[:]...))
}

func lossLeaf(envelope record.Digest, newest Leaf) record.Digest {
	var buf [112]byte
	b := append(append(append(buf[:0], merkle.LeafPrefix, lossTag), envelope[:]...), newest.Slot.Name[:]...)
	return sha256.Sum256(append(binary.AppendUvarint(b, newest.Slot.Version), newest.Digest[:]...))
}

// A Loss shows that a record was the newest of its name at some moment after an envelope had been sealed.
type Loss struct {
	Height, List uint64
	Place        Place     // of the envelope in that list
	Vouchers     []Voucher // by seat, ascending
}

// A Voucher is one operator's entry for a list of losses.
type Voucher struct {
	LeftOut uint32
	Member
}

// Code reads or writes the binary layout.
func (l *Loss) Code(c *codec.Codec) {
	const mostLists = 1<<20 - 1
	c.Uint64(&l.Height)
	codec.Uint(c, &l.List, mostLists)
	l.Place.Code(c)
	codec.List(c, &l.Vouchers, roster.MaxSeats, func(v *Voucher, c *codec.Codec) {
		codec.Uint(c, &v.LeftOut, 1<<MaxLosses-1)
		v.Member.Code(c)
	})
}

// Loss checks that a quorum of operators had each seen the envelope with this identity, and had at that time endorsed
// no later version than newest. The caller must have sealed that envelope itself, and have verified the record's
// certificate.
func (v *Verifier) Loss(l *Loss, envelope record.Digest, newest *record.Record) error {
	if err := l.complete(); err != nil {
		return err
	}
	if len(l.Vouchers) != v.Size().Quorum() || l.Place.Count > MaxLosses {
		return fmt.Errorf("%w: a loss needs %d operators", ErrInvalid, v.Size().Quorum())
	}
	leaf := Leaf{Slot: newest.Slot(), Digest: newest.Digest()}
	root, inList := merkle.Climb(lossLeaf(envelope, leaf), l.Place.Index, l.Place.Count, l.Place.Path)
	if !inList {
		return errOtherSubject
	}
	shard, current := leaf.Slot.Name.Shard(v.Shards()), v.Roster().Version()
	list, headers := lossesDigest(l.Place.Count, root), make([]*Header, 0, roster.MaxSeats)
	for i, voucher := range l.Vouchers {
		h, said := voucher.Header, lossesEntry(l.Height, l.List, voucher.LeftOut, list)
		switch {
		case h.Shard != shard || voucher.LeftOut>>l.Place.Index&1 != 0 || !voucher.holds(said.Hash()):
			return fmt.Errorf("%w: operator %d did not vouch for that, in this shard", ErrInvalid, h.Seat)
		case i > 0 && headers[i-1].Seat >= h.Seat:
			return fmt.Errorf("%w: the seats do not ascend", ErrInvalid)
		case h.Roster != current: // The operators of another may not have heard of the name's later versions.
			return fmt.Errorf("%w: operator %d spoke under another roster than the newest", ErrInvalid, h.Seat)
		}
		headers = append(headers, h)
	}
	return v.headers(headers...)
}
