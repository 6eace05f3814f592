package main

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/ark-registry/ark/internal/codec"
)

// A proposer that sends a block of 20,000 claims a second to twelve peers needs more than a machine's link. But clients have
// already sent their records to every operator. So the proposer sends the block with a short hash in place of each record, and each
// peer puts it together again. Consensus gets the same block either way, and checks it against the hash in the signed proposal.

const (
	// keepRecords is the least time for which a record can be found by its short hash.
	keepRecords = 15 * time.Second
	// awaitRecords is how long a peer waits for a client's copy that is late. Gossip brings it the whole block meanwhile.
	awaitRecords = 3 * time.Second
)

type shortHash [6]byte

func shortHashOf(raw []byte) shortHash {
	return shortHash(binary.BigEndian.AppendUint64(make([]byte, 0, 8), xxhash.Sum64(raw)))
}

// A shelf holds the records that clients have sent lately. It has the losers too, since the proposer may have seen those first.
type shelf struct {
	mu           sync.Mutex
	newer, older map[shortHash][]byte
	turned       time.Time
}

func (s *shelf) add(records bundle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.turned) > keepRecords {
		s.older, s.newer, s.turned = s.newer, map[shortHash][]byte{}, time.Now()
	}
	for _, r := range records {
		s.newer[shortHashOf(r.Bytes())] = r.Bytes()
	}
}

func (s *shelf) find(h shortHash) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if raw := s.newer[h]; raw != nil {
		return raw
	}
	return s.older[h]
}

// shorten returns a block that this operator has proposed, with short hashes for records.
func shorten(b *types.Block) []byte {
	var raws rawBundle
	if err := codec.Decode(b.Txs[1], &raws); err != nil {
		panic(err)
	}
	var hashes []byte
	for _, raw := range raws {
		h := shortHashOf(raw)
		hashes = append(hashes, h[:]...)
	}
	short := must(b.ToProto())
	short.Data.Txs = [][]byte{b.Txs[0], hashes}
	return must(short.Marshal())
}

// restore undoes shorten, and cuts the block into the parts that consensus expects.
func (s *shelf) restore(short []byte) (*types.PartSet, error) {
	var b cmtproto.Block
	if b.Unmarshal(short) != nil || len(b.Data.Txs) != 2 || len(b.Data.Txs[1])%len(shortHash{}) != 0 {
		return nil, errors.New("not a short block")
	}
	var raws rawBundle
	deadline := time.Now().Add(awaitRecords)
	for h := range slices.Chunk(b.Data.Txs[1], len(shortHash{})) {
		raw := s.find(shortHash(h))
		for ; raw == nil; raw = s.find(shortHash(h)) {
			if time.Sleep(time.Millisecond); time.Now().After(deadline) {
				return nil, errors.New("a record of the block has not come")
			}
		}
		raws = append(raws, raw)
	}
	b.Data.Txs[1] = codec.Append(nil, &raws)
	return types.NewPartSetFromData(must(b.Marshal()), types.BlockPartSizeBytes), nil
}
