package main

import (
	"crypto/sha256"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

func claim(name string, key record.PrivateKey) *record.Record {
	return must(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public())}.Sign(registry, nil, key))
}

func txsOf(records ...*record.Record) [][]byte {
	b := bundle(records)
	return [][]byte{codec.Append(nil, summarize(b.tree())), codec.Append(nil, &b)}
}

// A commit proves an outcome only because honest operators refuse every other kind of block.
func TestOnlyWinnersGetVotes(t *testing.T) {
	alice, thief := record.GenerateKey(), record.GenerateKey()
	held, free := claim("held.ark", alice), claim("free.ark", alice)
	stolen := held.Next()
	stolen.Owner = record.Sole(thief.Public())
	for name, c := range map[string]struct {
		txs  [][]byte
		want bool
	}{
		"claim and update": {txsOf(free, must(held.Next().Sign(registry, held, alice))), true},
		"empty":            {txsOf(), true},
		"decided slot":     {txsOf(claim("held.ark", thief)), false},
		"slot twice":       {txsOf(free, claim("free.ark", thief)), false},
		"bad signature":    {txsOf(must(free.Content.With([]record.Share{{}}))), false},
		"theft":            {txsOf(must(stolen.Sign(registry, nil, thief))), false},
		"no parent":        {txsOf(must(free.Next().Sign(registry, free, alice))), false},
		"false summary":    {[][]byte{txsOf(claim("held.ark", thief))[0], txsOf(free)[1]}, false},
	} {
		a := newApp()
		must(a.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: 1, Txs: txsOf(held)}))
		a.admit(bundle{free})
		if got := must(a.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Txs: c.txs})).IsAccepted(); got != c.want {
			t.Errorf("%s: accepted = %v", name, got)
		}
	}
}

func TestForgeryDoesNotShadowAClaim(t *testing.T) {
	a, good := newApp(), claim("a.ark", record.GenerateKey())
	a.admit(a.admit(bundle{must(good.Content.With([]record.Share{{}})), good}))
	if a.pending[good.Slot()] != good {
		t.Fatal("the good claim is not pending")
	}
}

func certify(r *record.Record, signers int) *certificate {
	txs := txsOf(r)
	block := types.MakeBlock(1, types.ToTxs(txs), &types.Commit{}, nil)
	block.ChainID, block.ValidatorsHash, block.ProposerAddress = chainID, validators().Hash(), keys[0].PubKey().Address()
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: must(block.MakePartSet(types.BlockPartSizeBytes)).Header()}
	commit := &types.Commit{Height: 1, BlockID: id}
	for seat, key := range keys {
		var vote *types.Vote
		if seat < signers {
			signer := types.NewMockPVWithParams(key, false, false)
			vote = must(types.MakeVote(signer, chainID, int32(seat), 1, 0, cmtproto.PrecommitType, id, time.Now()))
		}
		commit.Signatures = append(commit.Signatures, vote.CommitSig())
	}
	header := types.SignedHeader{Header: &block.Header, Commit: commit}
	return &certificate{must(header.ToProto().Marshal()), *summarize(bundle{r}.tree()), sha256.Sum256(txs[1])}
}

func TestClientChecksOutcomes(t *testing.T) {
	winner, loser := claim("a.ark", record.GenerateKey()), claim("a.ark", record.GenerateKey())
	good := certify(winner, 9)
	if _, err := good.verify(validators()); err != nil || !(&outcome{Winner: winner}).in(&good.Summary) {
		t.Fatal("refused a true outcome:", err)
	}
	if (&outcome{Winner: loser}).in(&good.Summary) {
		t.Error("accepted another winner")
	}
	if _, err := certify(winner, 8).verify(validators()); err == nil {
		t.Error("accepted 8 precommits")
	}
	good.Summary = *summarize(bundle{loser}.tree())
	if _, err := good.verify(validators()); err == nil {
		t.Error("accepted another summary")
	}
}
