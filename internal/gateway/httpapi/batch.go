package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/internal/net/packed"
	"github.com/ark-registry/ark/record"
)

const (
	// maxBatches is how many batches are looked up at once. Their names must leave the mirror's client room for single lookups.
	maxBatches = 16
	// batchedPerSecond is how many names a second all callers' batches may look up together. It is a quarter of what an
	// operator allows an unknown mirror by default. Without it, a dozen addresses could spend that whole allowance, and
	// leave none for single lookups.
	batchedPerSecond = 25_000
	// namesPerRequest is how many names of a batch are charged as one of a source's Requests. The names share their
	// signatures, so each takes only a read and some hashes.
	namesPerRequest = 2
)

// A batch is a caller's list of names.
type batch struct {
	names    []string // canonical
	distinct []record.NameHash
	places   map[record.NameHash]int // the index of each name's first occurrence in names
}

func readBatch(r *http.Request) (*batch, error) {
	var body struct {
		Names []string `json:"names"`
	}
	switch err := readJSON(r, &body); {
	case err != nil:
		return nil, err
	case body.Names == nil:
		return nil, badRequest(`the body needs a list of "names"`)
	case len(body.Names) > forwarding.MaxBatch:
		return nil, problem{http.StatusRequestEntityTooLarge, fmt.Sprintf("a batch has at most %d names", forwarding.MaxBatch)}
	}
	if err := sourceOf(r.Context()).Requests.WaitFor(r.Context(), len(body.Names)/namesPerRequest); err != nil {
		return nil, errTooMany
	}
	b := &batch{names: body.Names, places: map[record.NameHash]int{}}
	for i, typed := range body.Names {
		name, err := record.Readable(typed)
		if err != nil {
			return nil, badRequest("names[%d]: %v", i, err)
		}
		b.names[i] = name
		hash := record.HashName(name)
		if _, seen := b.places[hash]; !seen {
			b.places[hash], b.distinct = i, append(b.distinct, hash)
		}
	}
	return b, nil
}

// lookupBatch looks many names up in one request. The reply can be thousands of times the size of the request, so a
// caller that does not read could fill the memory. Therefore the proofs are counted in the server's buffers before the
// batch leaves its queue, and the reply is encoded only as fast as the caller reads it.
func (a *api) lookupBatch(w http.ResponseWriter, r *http.Request) error {
	known, rosterErr := rosterKnown(r)
	nonce, nonceErr := nonceIn(r.URL.Query())
	onlyProofs, packedErr := packedIn(r.URL.Query())
	if err := cmp.Or(rosterErr, nonceErr, packedErr); err != nil {
		return err
	}
	b, err := readBatch(r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	reply := batchReply{nonce: nonce}
	release, err := inTurn(ctx, a.batches, func() (func(), error) {
		if err := a.batched.WaitFor(ctx, len(b.distinct)); err != nil {
			return nil, errBusy
		}
		proofs, err := forwarding.Through(a.client).LookupBatch(ctx, b.distinct, nonce)
		if err != nil {
			return nil, err
		}
		if reply.answers, err = b.viewProofs(proofs); err != nil {
			return nil, err
		}
		if !onlyProofs {
			reply.names, reply.found = b.names, recordsIn(proofs)
		}
		reply.rosterChanges = a.rosterChanges(known)
		return holdFor(r, reply.size()), nil
	})
	if err != nil {
		return err
	}
	defer release()
	w.Header().Set("Content-Type", "application/json")
	reply.writeTo(w)
	return nil
}

func (b *batch) viewProofs(proofs []forwarding.Proof) ([]proofView, error) {
	views := make([]proofView, len(proofs))
	for i, proof := range proofs {
		small := packed.Pack(proof.Answer, proof.Ask.Names, nil)
		if small == nil {
			return nil, errors.New("a server's answer cannot be packed")
		}
		views[i] = proofView{Checkpoint: codec.Append(nil, proof.Answer.Checkpoint), Packed: codec.Append(nil, small)}
		for _, hash := range proof.Ask.Names {
			views[i].Asked = append(views[i].Asked, b.places[hash])
		}
	}
	return views, nil
}

func recordsIn(proofs []forwarding.Proof) map[string]*record.Record {
	found := map[string]*record.Record{}
	for _, proof := range proofs {
		for _, item := range proof.Answer.Items {
			if item.Record != nil {
				found[item.Record.Name] = item.Record
			}
		}
	}
	return found
}
