package executor

import (
	"errors"

	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// A recount counts the bills of blocks that a replay's ledger already has, but its state does not. Those blocks cannot
// be drawn again, since their names are taken by now. So it asks the ledger which of their claims have won.
type recount struct {
	firstPage uint64 // the ledger's first page that the state has not counted
	counted   map[record.Slot]bool
	// stopped is set at a block that cannot be opened. Counting must end there, or a later repeat of one of that
	// block's claims would be billed as the winner.
	stopped bool
}

// add counts a job whose winners are in the ledger.
func (c *recount) add(ex *Executor, j *job, openings []seal.Opening) {
	claims, revision := ex.opener.Open(openings), ex.session.Roster.Rules.Revision
	for i, via := range j.sealed() {
		ex.bills.Enter(via.Bundle.Bundle, via.Index, revision)
		if r := c.winnerOf(ex, claims[i]); r != nil && !c.counted[r.Slot()] {
			c.counted[r.Slot()] = true
			ex.bills.Win(via.Bundle.Bundle, via.Index, revision)
		}
	}
	if j.ends != nil && ex.dateSheet(j.ends.time) {
		ex.bills = bills.Sheet{} // The ledger has it.
	}
}

// winnerOf returns the record that a claim, which may be nil, has added to the ledger since the state, or else nil.
func (c *recount) winnerOf(ex *Executor, claim *record.Record) *record.Record {
	if claim == nil {
		return nil
	}
	l, digest := ex.session.Ledger, claim.AsSigned().Digest()
	// A ledger that has begun from a base has every version since the state, and the one before each.
	for slot := l.Newest(claim.Slot().Name).Slot; slot.Version > 0; slot.Version-- {
		pages, err := l.PagesOf(slot, 1)
		if errors.Is(err, ledger.ErrNoHistory) {
			return nil
		}
		if ex.session.Fail(err); len(pages) == 0 || pages[0] < c.firstPage {
			return nil
		}
		held, err := l.History(slot, 2)
		if errors.Is(err, ledger.ErrNoHistory) {
			return nil
		}
		if ex.session.Fail(err); len(held) == 0 || held[0].AsSigned().Digest() != digest {
			continue
		}
		listedAt, err := l.PageTime(pages[0])
		ex.session.Fail(err)
		// An import has no date, but nor has a claim of a checkpoint whose time lagged. Only the first state precedes imports.
		if wasFree, isImported := len(held) == 1 || held[1].Released(), listedAt == 0 && c.firstPage == 0; wasFree && !isImported {
			return held[0]
		}
	}
	return nil
}
