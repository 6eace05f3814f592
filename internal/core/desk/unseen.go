package desk

import (
	"math/big"
	"slices"

	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/core/world"
)

// chargeUnseen takes the blocks that the operator has leapt over. The seat's allowance shows how much was paid there, but not for which bundles.
// The quotas must bear it all, so the likeliest tabs are charged. A sponsor is billed only for what the others' tabs cannot explain.
func (d *Desk) chargeUnseen(now fold.Debt) {
	if now.Compare(d.debt) <= 0 {
		return
	}
	least, most := now.PaidSince(d.debt, d.parts.Term.Roster.Rules.ClaimsPerDay)
	var doubtful []tab
	total, open := 0, map[Sponsor]int{}
	for _, t := range world.Take(&d.tabs) {
		if isPaid(d.parts.Lanes.Known(t.Bundle)) { // It waits for a draw.
			d.tabs, least, most = append(d.tabs, t), least-t.Bundle.Price, most-t.Bundle.Price
			continue
		}
		for _, c := range t.Charges {
			open[c.Payer] += c.Price
		}
		doubtful, total = append(doubtful, t), total+t.Bundle.Price
	}
	isCertain := func(_ int, c Charge) bool {
		open[c.Payer] -= c.Price
		return open[c.Payer] >= total-least
	}
	for i, paid := range likeliest(doubtful, min(least, total), min(most, total)) {
		if paid {
			d.charge(doubtful[i], now, isCertain)
			d.quotas.guessed = append(d.quotas.guessed, doubtful[i])
		} else {
			d.tabs = append(d.tabs, doubtful[i])
		}
	}
}

// correctGuesses charges a tab's quotas again if the log enters its bundle after it was taken for paid. The unseen payment was then for another
// bundle, and would otherwise come out of the quotas of sponsors who had nothing under way.
func (d *Desk) correctGuesses(now fold.Debt) {
	d.quotas.guessed = slices.DeleteFunc(d.quotas.guessed, func(t tab) bool {
		b := d.parts.Lanes.Known(t.Bundle)
		if !isPaid(b) {
			return b == nil && now.Checkpoints >= t.until
		}
		for _, c := range t.Charges {
			d.quotas.open(c.Payer).Owed += uint64(c.Price) * secondsInADay
		}
		return true
	})
}

// likeliest picks the tabs whose prices add up to the lowest sum between two bounds, or else to the highest below them. Bundles are entered in
// about the order in which they were sent, so it prefers the oldest.
func likeliest(tabs []tab, least, most int) (picked []bool) {
	sums := make([]big.Int, len(tabs)+1) // Each has a bit for every sum that the tabs from there on can make.
	sums[len(tabs)].SetInt64(1)
	for i := len(tabs) - 1; i >= 0; i-- {
		sums[i].Lsh(&sums[i+1], uint(tabs[i].Bundle.Price)).Or(&sums[i], &sums[i+1])
	}
	sum := max(least, 0)
	for sum < most && sums[0].Bit(sum) == 0 {
		sum++
	}
	for sums[0].Bit(sum) == 0 {
		sum--
	}
	picked = make([]bool, len(tabs))
	for i, t := range tabs {
		if rest := sum - t.Bundle.Price; rest >= 0 && sums[i+1].Bit(rest) == 1 {
			picked[i], sum = true, rest
		}
	}
	return picked
}
