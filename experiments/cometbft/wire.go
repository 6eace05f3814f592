package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"

	cmtmerkle "github.com/cometbft/cometbft/crypto/merkle"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

const (
	maxRecords = 40_000 // in a block, a request or a reply
	maxFrame   = 64 << 20
)

// A bundle is a list of records. A block has two transactions: its bundle's summary, then the bundle. Operators vote only
// for a block in which every record is valid and wins its slot, so the block's own commit proves the outcome, a whole
// block sooner than the application hash in the next header would.
type bundle []*record.Record

func (b *bundle) Code(c *codec.Codec) { codec.Pointers(c, (*[]*record.Record)(b), maxRecords) }

// A rawBundle is a bundle whose records have not been parsed.
type rawBundle [][]byte

func (b *rawBundle) Code(c *codec.Codec) {
	codec.List(c, (*[][]byte)(b), maxRecords, func(raw *[]byte, c *codec.Codec) { c.Bytes(raw, record.MaxSize) })
}

func (b bundle) tree() merkle.Tree {
	leaves := make([]record.Digest, len(b))
	for i, r := range b {
		leaves[i] = leaf(r)
	}
	return merkle.New(leaves)
}

func leaf(r *record.Record) record.Digest {
	buf := [33]byte{merkle.LeafPrefix}
	*(*record.Digest)(buf[1:]) = r.Digest()
	return sha256.Sum256(buf[:])
}

type summary struct {
	Root  record.Digest
	Count int
}

func summarize(t merkle.Tree) *summary { return &summary{t.Root(), len(t[0])} }

func (s *summary) Code(c *codec.Codec) {
	s.Root.Code(c)
	c.Int(&s.Count)
}

// A request goes to every operator, since any may propose next. Only the client's nearest is asked to answer.
type request struct {
	Answer  bool
	Records bundle
}

func (r *request) Code(c *codec.Codec) {
	c.Bool(&r.Answer)
	r.Records.Code(c)
}

// A certificate ties a summary to 9 of 13 precommits.
type certificate struct {
	SignedHeader []byte
	Summary      summary
	BundleHash   record.Digest
}

func (t *certificate) Code(c *codec.Codec) {
	c.Bytes(&t.SignedHeader, 1<<16)
	t.Summary.Code(c)
	t.BundleHash.Code(c)
}

// verify returns the commit that certifies the summary.
func (t *certificate) verify(operators *types.ValidatorSet) (*types.Commit, error) {
	var encoded cmtproto.SignedHeader
	if err := encoded.Unmarshal(t.SignedHeader); err != nil {
		return nil, err
	}
	h, err := types.SignedHeaderFromProto(&encoded)
	if err != nil {
		return nil, err
	}
	if err := h.ValidateBasic(chainID); err != nil {
		return nil, err
	}
	summaryHash := types.Tx(codec.Append(nil, &t.Summary)).Hash()
	if !bytes.Equal(h.DataHash, cmtmerkle.HashFromByteSlices([][]byte{summaryHash, t.BundleHash[:]})) {
		return nil, errors.New("the summary is not the block's")
	}
	return h.Commit, operators.VerifyCommitLight(chainID, h.Commit.BlockID, h.Height, h.Commit)
}

// An outcome shows the winner of a slot, once for all of a connection's claimants.
type outcome struct {
	Winner *record.Record
	Index  int
	Path   []record.Digest
}

func (o *outcome) Code(c *codec.Codec) {
	codec.Pointer(&o.Winner, c)
	c.Int(&o.Index)
	codec.List(c, &o.Path, 32, (*record.Digest).Code)
}

func (o *outcome) in(s *summary) bool {
	return merkle.Check(s.Root, leaf(o.Winner), o.Index, s.Count, o.Path)
}

// A reply holds outcomes from one block.
type reply struct {
	Certificate certificate
	Outcomes    []outcome
}

func (r *reply) Code(c *codec.Codec) {
	r.Certificate.Code(c)
	codec.List(c, &r.Outcomes, maxRecords, (*outcome).Code)
}

func frame(v codec.Value) []byte {
	buf := codec.Append(make([]byte, 4, 4096), v)
	binary.BigEndian.PutUint32(buf, uint32(len(buf)-4))
	return buf
}

func readFrame(r io.Reader, v codec.Value) error {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > maxFrame {
		return errors.New("frame too large")
	}
	buf := make([]byte, size)
	if _, err := io.ReadFull(r, buf); err != nil {
		return err
	}
	return codec.Decode(buf, v)
}
