package epp

import (
	"slices"

	"github.com/ark-registry/ark/record"
)

// A departure is a domain that the ledger shows the registrar to have lost. Its stored details are kept, because it may
// come back in two ways. What looks like a sale may be a move to the registrar's next key, with which the gateway is
// later started. And "ark submit" may put back a record that a rescue has left out.
type departure struct {
	Domain *domain      `json:"domain"`
	To     record.Owner `json:"to,omitzero"`
	PlanTo record.Owner `json:"plan_to,omitzero"`
}

func (v *view) departure() departure {
	left := departure{Domain: v.stored}
	if v.record().Held() {
		left.To = v.record().Owner
	}
	if v.othersPlan != nil {
		left.PlanTo = v.othersPlan.Record.Owner
	}
	return left
}

// takeBack restores the departed domains that went to the gateway's new key, as if they had never left.
func (t *tx) takeBack(newKey record.PublicKey) {
	for _, k := range t.under(departures) {
		if left := get[departure](t, k); left != nil && slices.Contains(slices.Concat(left.To.Keys, left.PlanTo.Keys), newKey) {
			t.setDomain(k.lastWord(), t.returning(left))
			t.remove(transfers.of(k.lastWord()))
		}
	}
}

// renewed returns the departed domain whose last known record is r, and so is back in the ledger. Otherwise it returns
// nil.
func (t *tx) renewed(r *record.Record) *domain {
	if left := get[departure](t, departures.of(r.Name)); left != nil && left.Domain.Digest == r.Digest() {
		return t.returning(left)
	}
	return nil
}

// returning returns a departed domain without the contacts that have been deleted since.
func (t *tx) returning(left *departure) *domain {
	d := left.Domain
	d.Contacts = slices.DeleteFunc(d.Contacts, func(c role) bool { return !t.has(contacts.of(c.ID)) })
	if !t.has(contacts.of(d.Registrant)) {
		d.Registrant = ""
	}
	return d
}
