package fold

import (
	"errors"

	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/seal"
)

// A recount brings the bills of a replay's state up to its ledger, if that is ahead. Those blocks cannot be drawn again,
// since their names are taken by now. So the ledger says which of their claims have won.
type recount struct {
	firstPage uint64 // that the state has not counted
	counted   map[record.Slot]bool
	// stopped is set at a block that cannot be opened. A later repeat of one of its claims would pass for the winner.
	stopped bool
}

// add counts a job whose winners are in the ledger.
func (c *recount) add(f *Fold, j *job, openings []seal.Opening) {
	claims := f.opener.Open(openings)
	for i, via := range j.sealed() {
		f.bills.Enter(via.Bundle.Bundle, via.Index)
		if r := claims[i]; r != nil && !c.counted[r.Slot()] && c.hasWon(f, r) {
			c.counted[r.Slot()] = true
			f.bills.Win(via.Bundle.Bundle, via.Index)
		}
	}
	if j.ends != nil && f.dateSheet(j.ends.time) {
		f.bills = bills.Sheet{} // The ledger has it.
	}
}

// hasWon reports whether the ledger has gained a record since the state, as the claim of a free name.
func (c *recount) hasWon(f *Fold, claim *record.Record) bool {
	l := f.term.Ledger
	// A ledger that has begun from a base has every version since the state, and the one before each.
	held, err := l.History(claim.Slot(), 2)
	if errors.Is(err, ledger.ErrNoHistory) {
		return false
	}
	if f.term.Fail(err); len(held) == 0 || held[0].Digest() != claim.Digest() {
		return false
	}
	pages, err := l.PagesOf(claim.Slot(), 1)
	if errors.Is(err, ledger.ErrNoHistory) {
		return false
	}
	if f.term.Fail(err); err != nil {
		return false
	}
	listedAt, err := l.PageTime(pages[0])
	f.term.Fail(err)
	wasFree, isImported := len(held) == 1 || held[1].Owner.IsNobody(), listedAt == 0
	return wasFree && !isImported && pages[0] >= c.firstPage
}
