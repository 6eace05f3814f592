package httpapi

import (
	"encoding/hex"
	"net/http"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/net/wire"
)

// This file has the two requests with which a caller proves that a name is free, and tells nobody the name.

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

func (a *api) leavesOf(shard int) endpoint {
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
		if err := sourceOf(ctx).Bytes.WaitFor(ctx, subtreeCost); err != nil {
			return nil, errTooMany
		}
		return inTurn(ctx, a.histories, func() (view leavesView, _ error) {
			checkpoint, subtrees, err := forwarding.Through(a.client).Subtrees(ctx, shard, branches, floor)
			if err != nil {
				return view, err
			}
			view.Checkpoint, view.RosterChanges = codec.Append(nil, checkpoint), a.rosterChanges(known)
			for i := range subtrees {
				view.Subtrees = append(view.Subtrees, codec.Append(nil, &subtrees[i]))
			}
			return view, nil
		})
	}
}
