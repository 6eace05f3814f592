package httpapi

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/net/wire"
)

// This file has the two requests with which a caller proves that a name is free, and tells nobody the name.

// lookUpPrivately looks a name up for a caller that trusts this mirror with the name, and with the freshness of the
// answer. The operators are shown the name only if it has been claimed, since one of them could otherwise claim it
// first.
func lookUpPrivately(ctx context.Context, c *client.Client, name string) (*client.Result, error) {
	if paid := sourceOf(ctx).Lookups.Take(crowdCost); !paid {
		return nil, errTooMany
	}
	return c.LookupPrivately(ctx, name)
}

type horizonView struct {
	Answer        []byte   `json:"answer"`
	RosterChanges [][]byte `json:"roster_changes"`
}

func (a *api) horizonOf(shard int) endpoint {
	return func(r *http.Request) (any, error) {
		known, err := rosterKnown(r)
		if err != nil {
			return nil, err
		}
		nonce, err := nonceIn(r.URL.Query())
		if err != nil {
			return nil, err
		}
		answer, err := forwarding.Through(a.client).Horizon(r.Context(), shard, nonce)
		if err != nil {
			return nil, err
		}
		return horizonView{codec.Append(nil, answer), a.rosterChanges(known)}, nil
	}
}

type leavesView struct {
	Checkpoint    []byte   `json:"checkpoint"`
	Subtrees      [][]byte `json:"subtrees,omitempty"`
	RosterChanges [][]byte `json:"roster_changes"`
}

// priceOf returns what a request for some branches is charged in advance. seen is a checkpoint of the tree, which gives
// its size, or nil.
func priceOf(branches []crowd.Branch, seen *cert.CertifiedCheckpoint) int {
	if slices.ContainsFunc(branches, func(b crowd.Branch) bool { return seen == nil || b.Depth < crowd.Depth(seen.Names) }) {
		return subtreeCost
	}
	return min(checkpointCost+branchCost*len(branches), subtreeCost)
}

func (a *api) leavesOf(shard int) endpoint {
	var seen atomic.Pointer[cert.CertifiedCheckpoint]
	return func(r *http.Request) (any, error) {
		ctx, query := r.Context(), r.URL.Query()
		known, err := rosterKnown(r)
		if err != nil {
			return nil, err
		}
		floor, err := number(query, "from")
		if err != nil {
			return nil, err
		}
		branches := make([]crowd.Branch, len(query["branch"]))
		if len(branches) > wire.MaxBranches {
			return nil, badRequest("ask for at most %d branches at once", wire.MaxBranches)
		}
		for i, text := range query["branch"] {
			if raw, err := hex.DecodeString(text); err != nil || codec.Decode(raw, &branches[i]) != nil {
				return nil, badRequest("branch must be an encoded Branch, in hexadecimal")
			}
		}
		paid := priceOf(branches, seen.Load())
		if err := sourceOf(ctx).Bytes.WaitFor(ctx, paid); err != nil {
			return nil, errTooMany
		}
		return inTurn(ctx, a.histories, func() (view leavesView, _ error) {
			checkpoint, subtrees, err := forwarding.Through(a.client).Subtrees(ctx, shard, branches, floor)
			if err != nil { // Charge in full, since the caller may have hung up to avoid paying for the largest of replies.
				sourceOf(ctx).Bytes.Charge(subtreeCost - paid)
				return view, err
			}
			seen.Store(checkpoint)
			size := 0
			view.Checkpoint, view.RosterChanges = codec.Append(nil, checkpoint), a.rosterChanges(known)
			for i := range subtrees {
				view.Subtrees = append(view.Subtrees, codec.Append(nil, &subtrees[i]))
				size += len(view.Subtrees[i])
			}
			sourceOf(ctx).Bytes.Charge(min(size, subtreeCost) - paid) // Charge for the real size, as an attacker can fill one branch with names.
			return view, nil
		})
	}
}
