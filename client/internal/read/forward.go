package read

import (
	"context"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/internal/forwarding"
	"github.com/ark-registry/ark/record"
)

// Checkpoint returns a recent checkpoint of a shard. It makes a lookup for that only if the last one is getting old, so
// a crowd of callers costs one lookup in some seconds.
func (rd *Reader) Checkpoint(ctx context.Context, shard int) (*cert.CertifiedCheckpoint, error) {
	r := rd.reads[shard]
	atTheBell := !r.IsOpen() && r.UntilBell() < conn.ProofLife // Callers wait for the first checkpoint that shows the opening.
	if p := r.Proof(); p.LifeLeft(rd.Verifier.Roster(), time.Now()) >= conn.ProofLife/2 && !atTheBell {
		return p.Checkpoint, nil
	}
	overdue := func(cause error) error { return fault.Unavailable(cause) }
	return async.Wait(ctx, overdue, func(done func(*cert.CertifiedCheckpoint, error)) func(error) {
		r.begin(&lookup{hash: r.nobodysName(), isProof: true, done: func(result *Result, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			done(result.answer.Checkpoint, nil)
		}})
		return func(error) {} // The lookup may go on, and leaves its proof for the next caller.
	})
}

// LookupBatch implements forwarding.Forwarder.
func (rd *Reader) LookupBatch(ctx context.Context, names []record.NameHash, nonce [16]byte) ([]forwarding.Proof, error) {
	type outcome struct {
		*Result
		err error
	}
	outcomes, byShard := make(chan outcome, len(names)), map[*reads][]*lookup{}
	done := func(result *Result, err error) { outcomes <- outcome{result, err} }
	deadline, _ := ctx.Deadline()
	for _, hash := range names {
		r := rd.readsOf(hash)
		byShard[r] = append(byShard[r], &lookup{hash: hash, nonce: &nonce, deadline: deadline, done: done})
	}
	for r, lookups := range byShard {
		r.begin(lookups...)
	}
	var proofs []forwarding.Proof
	var err error
	trimmed := map[*cert.Answer]*cert.Answer{}
	for range names {
		o := <-outcomes
		if o.err != nil {
			err = o.err
		} else if answer := trimmed[o.answer]; answer != nil {
			answer.Items = append(answer.Items, *o.item)
		} else {
			ask, answer := o.Proof()
			trimmed[o.answer], proofs = answer, append(proofs, forwarding.Proof{Ask: ask, Answer: answer})
		}
	}
	return proofs, err
}

// Horizon implements forwarding.Forwarder.
func (rd *Reader) Horizon(ctx context.Context, shard int, nonce [16]byte) (*cert.Answer, error) {
	result, err := rd.reads[shard].lookup(ctx, &lookup{hash: crowd.Horizon(shard), nonce: &nonce})
	if err != nil {
		return nil, err
	}
	return result.answer, nil
}

// Subtrees implements forwarding.Forwarder.
func (rd *Reader) Subtrees(ctx context.Context, shard int, asked []crowd.Branch, floor uint64) (*cert.CertifiedCheckpoint, []crowd.Subtree, error) {
	floor = min(max(floor, rd.reads[shard].lately()), codec.MaxUint64) // No message can hold more, and trying to send one would close the connection.
	ps, err := fetchWhole(ctx, rd.reads[shard], stalledAfter, func(ctx context.Context, s *conn.Server) (parts, error) {
		return subtreesAt(ctx, s, s.Shard.Verifier, asked, floor)
	})
	if err != nil {
		return nil, nil, err
	}
	subtrees := make([]crowd.Subtree, min(len(ps), len(asked)))
	for i := range subtrees {
		subtrees[i] = ps[i].Subtree
	}
	return ps[0].checkpoint, subtrees, nil
}
