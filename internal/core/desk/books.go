package desk

import (
	"maps"
	"slices"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Books are all that a seat must remember to charge and bill each claim once.
type Books struct {
	Serial   uint64                         // is higher in later books of one run, if any tab or payment has changed
	Filled   uint64                         // the agreed time at which the accounts last were, in seconds
	Accounts []Account                      // the public's first
	Tabs     []Tab                          // those that have been paid lately, and then the open ones, oldest first
	Quotas   []Quota                        // those that were in force, in books that are restored
	Names    map[Sponsor]string             `json:"-"` // of the tabs' sponsors, likewise
	Payments [roster.MaxSeats]wire.Payments // each seat's latest
	Undrawn  map[wire.BundleKey]Wait        `json:"-"` // some of those
}

// Books returns how the accounts stand.
func (d *Desk) Books() Books {
	b := Books{Serial: d.clerk.serial, Filled: d.quotas.filled, Accounts: make([]Account, len(d.quotas.accounts)), Payments: d.payments, Undrawn: maps.Clone(d.undrawn)}
	for i, a := range d.quotas.accounts {
		b.Accounts[i] = a.Account
	}
	for _, t := range slices.Concat(d.paidTabs, d.unbilled, d.tabs) {
		if t.Paid || d.quotas.hasSponsors() {
			b.Tabs = append(b.Tabs, t.Tab)
		}
	}
	return b
}

// RestoreBooks takes back those of an earlier run. It must come before the first term.
func (d *Desk) RestoreBooks(b Books) {
	d.quotas.restore(b)
	d.payments = b.Payments
	maps.Copy(d.undrawn, b.Undrawn)
	for _, t := range b.Tabs {
		switch {
		case !t.Paid:
			d.tabs = append(d.tabs, tab{Tab: t})
		case t.Waits != 0:
			d.unbilled = append(d.unbilled, tab{Tab: t})
		default:
			d.paidTabs = append(d.paidTabs, tab{Tab: t})
			for i, c := range t.Charges {
				d.billed.addCharge(c, t.Repeats.Has(i))
			}
		}
	}
}

// A clerk holds a bundle back until its tab is on disk. Otherwise a crash would leave the seat paying for claims whose sponsors it has forgotten.
type clerk struct {
	store   func(Books) error
	serial  uint64
	waiting []func() // for the next storing
	storing bool
}

// StoreBooksWith sets how the books are stored. While that fails the seat sends no claims, and their clients go on to other seats.
func (d *Desk) StoreBooksWith(store func(Books) error) { d.clerk.store = store }

// storing returns the work of storing the books as they stand.
func (d *Desk) storing() func() {
	d.notePayments()
	books := d.Books()
	return func() { _ = d.clerk.store(books) } // A vote matters more than a peer's bill.
}

// dispatch has the lanes send a bundle that this seat has made.
func (d *Desk) dispatch(b *lanes.Bundle) {
	parts := d.parts
	if !b.Priced || d.clerk.store == nil || !d.quotas.hasSponsors() {
		parts.Lanes.Send(b)
		return
	}
	d.clerk.waiting = append(d.clerk.waiting, func() {
		if d.parts == parts { // A later term bundles the claims again.
			parts.Lanes.Send(b)
		}
	})
	d.storeBooks()
}

func (d *Desk) storeBooks() {
	c := &d.clerk
	if c.storing || len(c.waiting) == 0 {
		return
	}
	c.storing = true
	books, sends := d.Books(), world.Take(&c.waiting)
	d.world.Background(func() error {
		if c.store(books) != nil {
			sends = nil
		}
		return nil
	}, func() {
		for _, send := range sends {
			send()
		}
		c.storing = false
		d.storeBooks()
	})
}
