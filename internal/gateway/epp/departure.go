package epp

import (
	"slices"

	"github.com/ark-registry/ark/record"
)

// A departure is a domain that the ledger has shown to be gone. It is set aside, since in two cases its stay has not
// ended. The gateway cannot tell a sale from a move to the registrar's next key, with which it may later be started.
// And "ark submit" may put back a record that a rescue has left out.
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

// takeBack stores again the domains that have departed to the gateway's new key, just as if it had not seen them go.
func (t *tx) takeBack(newKey record.PublicKey) {
	for _, k := range t.under(departures) {
		if left := get[departure](t, k); left != nil && slices.Contains(slices.Concat(left.To.Keys, left.PlanTo.Keys), newKey) {
			t.setDomain(k.lastWord(), t.returning(left))
			t.remove(transfers.of(k.lastWord()))
		}
	}
}

// renewed returns the departed domain whose very record is back in the ledger, or nil.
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
