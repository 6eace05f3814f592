package notifier

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/record"
)

// This file holds a loser's outcome back until nine operators have vouched for the loss. A claimant who is shown only a
// rival's certificate must look the name up, to learn whether the rival still has it. That takes a round trip to nine
// operators, and their signatures on the loss take half as long.

type losses struct {
	lossOf     lossIndex
	loserLists []*losers  // oldest first
	held       []*Request // likewise
}

type lossIndex struct {
	byEnvelope world.Table[record.Digest, loss]
	byList     map[*executor.Losses]*losers
}

type loss struct {
	*losers
	index int
}

type losers struct {
	*executor.Losses
	age  int // in checkpoints
	held []*Request
}

// lossesLife is how many whole checkpoints a list of losses is kept for. A client may hedge, that is, send its claim to
// a further seat, after the first of them.
const lossesLife = 2

func (ls *losses) addLosers(list *executor.Losses) {
	l, index := &losers{Losses: list}, &ls.lossOf
	if index.byList == nil {
		index.byList = map[*executor.Losses]*losers{}
	}
	index.byList[list], ls.loserLists = l, append(ls.loserLists, l)
	index.byEnvelope.Warm(len(list.Envelopes), func(i int) record.Digest { return list.Envelopes[i] })
	for i, envelope := range list.Envelopes {
		if !list.HasWon(i) && index.byEnvelope.Get(envelope).losers == nil {
			index.byEnvelope.Set(envelope, loss{l, i})
		}
	}
}

func (ls *losses) ageLosers() {
	index := &ls.lossOf
	ls.loserLists = slices.DeleteFunc(ls.loserLists, func(l *losers) bool {
		if l.age++; l.age <= lossesLife {
			return false
		}
		index.byEnvelope.Warm(len(l.Envelopes), func(i int) record.Digest { return l.Envelopes[i] })
		for _, envelope := range l.Envelopes {
			if index.byEnvelope.Get(envelope).losers == l {
				index.byEnvelope.Delete(envelope)
			}
		}
		delete(index.byList, l.Losses)
		return true
	})
}

// holdsForLoss reports whether a request should wait for the proof of its loss. The wait is bounded, since the proof
// may never come: an operator that has just endorsed a later version does not vouch, and liars may then refuse too.
func (b *board) holdsForLoss(r *Request) bool {
	if r.Kind != Claim && r.Kind != Notice {
		return false
	}
	at := b.lossOf.byEnvelope.Get(r.Write)
	if at.losers == nil || !at.Expects(at.index) {
		return false
	}
	if r.heldUntil == 0 {
		r.heldUntil, b.held, at.held = b.now+b.patience, append(b.held, r), append(at.held, r)
	}
	return b.now < r.heldUntil
}

// release answers the held requests of a list of losers, as far as their losses have just been proven.
func (b *board) release(list *executor.Losses) {
	if l := b.lossOf.byList[list]; l != nil {
		for _, r := range l.held {
			b.answer(r)
		}
		l.held = slices.DeleteFunc(l.held, func(r *Request) bool { return r.closed })
	}
}

// releaseOverdue answers the requests whose proofs have not come in time, and returns when the next will be overdue.
func (b *board) releaseOverdue() time.Duration {
	for len(b.held) > 0 {
		r := b.held[0]
		if !r.closed && b.now < r.heldUntil {
			return r.heldUntil
		}
		b.held[0], b.held = nil, b.held[1:]
		b.answer(r)
	}
	return world.Never
}

// proofOfLoss returns the proof that a claimant is being shown its name's newest record, or nil.
func (b *board) proofOfLoss(r *Request, shown *cert.Certified) *cert.Loss {
	if at := b.lossOf.byEnvelope.Get(r.Write); r.Kind == Claim && at.losers != nil {
		return at.Proof(at.index, shown.Record.Slot())
	}
	return nil
}
