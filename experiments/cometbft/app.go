package main

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

const (
	maxPending    = 400_000
	maxBlockBytes = 16 << 20
)

// A place says where in the log a slot's winner is.
type place struct {
	height int64
	index  int
	raw    []byte
}

// A block is a checked bundle.
type block struct {
	txs     [][]byte
	records bundle
	tree    merkle.Tree
}

func (b *block) holds(txs [][]byte) bool {
	return b != nil && slices.EqualFunc(b.txs, txs, bytes.Equal)
}

func parseBlock(txs [][]byte) (*block, error) {
	b := &block{txs: txs}
	if len(txs) != 2 {
		return nil, errors.New("a block has two transactions")
	}
	var raws rawBundle
	err := codec.Decode(txs[1], &raws)
	b.records = make(bundle, len(raws))
	errs := make([]error, len(raws))
	spread(len(raws), 512, func(from, to int) {
		for i := from; i < to; i++ {
			b.records[i], errs[i] = record.Parse(raws[i])
		}
	})
	if err := errors.Join(append(errs, err)...); err != nil {
		return nil, err
	}
	if b.tree = b.records.tree(); !bytes.Equal(txs[0], codec.Append(nil, summarize(b.tree))) {
		return nil, errors.New("the summary is not the bundle's")
	}
	return b, nil
}

// app is the registry as an ABCI application. Its durable state is CometBFT's block store, which is synced before a block
// is applied; the index is in memory, and CometBFT replays the log into it after a restart.
type app struct {
	abci.BaseApplication
	applied  func(height int64, b *block) // called once the block's slots are decided
	proposal *block                       // the last one made or accepted at this height; only consensus touches it

	mu      sync.RWMutex
	decided map[record.Slot]place
	pending map[record.Slot]*record.Record // for each open slot, the first record that passed verification
}

func newApp() *app {
	return &app{decided: map[record.Slot]place{}, pending: map[record.Slot]*record.Record{}, applied: func(int64, *block) {}}
}

// prev returns the record before r, and whether there is nothing to wait for. The caller holds mu.
func (a *app) prev(r *record.Record) (*record.Record, bool) {
	if r.Version == 1 {
		return nil, true
	}
	p, ok := a.decided[record.Slot{Name: r.Slot().Name, Version: r.Version - 1}]
	if !ok {
		return nil, false
	}
	prev, err := record.Parse(p.raw)
	return prev, err == nil
}

// admit verifies one record for each slot that has none yet, so a loser costs no signature check. It returns the records
// to offer again: those whose previous version is not decided here yet, and the rivals of one that proved bad.
func (a *app) admit(records bundle) (again bundle) {
	var firsts, prevs, rivals bundle
	taken := map[record.Slot]bool{}
	a.mu.RLock()
	for _, r := range records {
		if _, done := a.decided[r.Slot()]; done || a.pending[r.Slot()] != nil || len(a.pending) > maxPending {
			continue
		}
		if prev, ready := a.prev(r); !ready {
			again = append(again, r)
		} else if taken[r.Slot()] {
			rivals = append(rivals, r)
		} else {
			firsts, prevs, taken[r.Slot()] = append(firsts, r), append(prevs, prev), true
		}
	}
	a.mu.RUnlock()
	errs := verifyAll(firsts, prevs)
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, r := range firsts {
		if _, done := a.decided[r.Slot()]; errs[i] != nil {
			delete(taken, r.Slot())
		} else if !done {
			a.pending[r.Slot()] = r
		}
	}
	return append(again, slices.DeleteFunc(rivals, func(r *record.Record) bool { return taken[r.Slot()] })...)
}

func verifyAll(records, prevs bundle) []error {
	errs := make([]error, len(records))
	spread(len(records), 192, func(from, to int) {
		copy(errs[from:], record.VerifyAll(registry, records[from:to], prevs[from:to]))
	})
	return errs
}

// spread does n items of work on all cores, a share at a time.
func spread(n, share int, work func(from, to int)) {
	var wg sync.WaitGroup
	for from := 0; from < n; from += share {
		wg.Go(func() { work(from, min(from+share, n)) })
	}
	wg.Wait()
}

func (a *app) PrepareProposal(context.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	b, size := new(block), 0
	a.mu.RLock()
	for _, r := range a.pending {
		if size += len(r.Bytes()); size > maxBlockBytes || len(b.records) == maxRecords {
			break
		}
		b.records = append(b.records, r)
	}
	a.mu.RUnlock()
	b.tree = b.records.tree()
	b.txs = [][]byte{codec.Append(nil, summarize(b.tree)), codec.Append(make([]byte, 0, size+3*len(b.records)+3), &b.records)}
	a.proposal = b
	return &abci.ResponsePrepareProposal{Txs: b.txs}, nil
}

func (a *app) ProcessProposal(_ context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if !a.proposal.holds(req.Txs) {
		b, err := parseBlock(req.Txs)
		if err != nil || !a.allWin(b.records) {
			return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
		}
		a.proposal = b
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// allWin reports whether each record is valid and alone in an open slot. It verifies only those that admit has not.
func (a *app) allWin(records bundle) bool {
	var unseen, prevs bundle
	taken := make(map[record.Slot]bool, len(records))
	a.mu.RLock()
	defer a.mu.RUnlock()
	for _, r := range records {
		if _, done := a.decided[r.Slot()]; done || taken[r.Slot()] {
			return false
		}
		taken[r.Slot()] = true
		if known := a.pending[r.Slot()]; known == nil || known.Digest() != r.Digest() {
			prev, _ := a.prev(r) // verification fails without it
			unseen, prevs = append(unseen, r), append(prevs, prev)
		}
	}
	return errors.Join(verifyAll(unseen, prevs)...) == nil
}

func (a *app) FinalizeBlock(_ context.Context, req *abci.RequestFinalizeBlock) (_ *abci.ResponseFinalizeBlock, err error) {
	b := a.proposal
	if a.proposal = nil; !b.holds(req.Txs) {
		if b, err = parseBlock(req.Txs); err != nil {
			return nil, err
		}
	}
	a.mu.Lock()
	for i, r := range b.records {
		a.decided[r.Slot()] = place{req.Height, i, r.Bytes()}
		delete(a.pending, r.Slot())
	}
	a.mu.Unlock()
	a.applied(req.Height, b)
	return &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{}, {}}}, nil
}
