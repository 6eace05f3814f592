package epp

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// A domain is what the gateway keeps of a name that it owns or manages.
type domain struct {
	object
	Name        string    `json:"name"`
	Transferred time.Time `json:"transferred,omitzero"`
	Expires     time.Time `json:"expires,omitzero"` // only nominal: see expiry
	Registrant  string    `json:"registrant,omitempty"`
	Contacts    []role    `json:"contacts,omitempty"`

	// Servers, DS and Hosts normally just mirror the ledger's records. They are stored because the records cannot
	// always show them: during a clientHold, for DS records while there is no server, and for a host that the domain
	// itself does not use.
	Servers []string        `json:"servers,omitempty"`
	DS      []ds            `json:"ds,omitempty"`
	Hosts   map[string]host `json:"hosts,omitempty"` // those that lie in the domain

	// Tenures has, for each other .ark name in which a server lies, the tenure that the server is pinned to. They must
	// outlast a hold, or its end would hand the domain to whoever has claimed such a name meanwhile.
	Tenures map[string]record.Tenure `json:"tenures,omitempty"`

	// Code is the public key of the transfer code. The record names it too, except during a clientTransferProhibited.
	Code *record.PublicKey `json:"code,omitempty"`
	// Shown has the text of Code, if that was set under Config.ShowCodes.
	Shown shownCode `json:"shown,omitzero"`
	// MayBeSpare is set if the store has no record of setting Code. That key may then be no transfer code, but a spare
	// key that was added by hand for recovery.
	MayBeSpare bool `json:"may_be_spare,omitempty"`

	// HasOldNote is set while the ledger's note may be older than these facts: there was no room for a newer one,
	// another program has ended a hold, or the domain has left a plan.
	HasOldNote bool `json:"has_old_note,omitempty"`

	// Owned is set if the name is the registrar's to give away, and not only to manage.
	Owned bool `json:"owned,omitempty"`
	// Version and Digest are those of the name's newest record that the gateway has taken account of.
	Version uint64        `json:"version"`
	Digest  record.Digest `json:"digest"`
	// IsDated is set if that record came from a command on the domain, so that the store has its date and need not ask
	// the ledger.
	IsDated bool `json:"is_dated,omitempty"`
	// Plan is the name that holds the domain's records, if that is another, and PlanDigest is its Digest.
	Plan       string        `json:"plan,omitempty"`
	PlanDigest record.Digest `json:"plan_digest,omitzero"`
	// Key is the one with which the gateway last found that it could sign for the name or its plan. It is zero until the gateway has read
	// a domain that came from a store of the first format.
	Key record.PublicKey `json:"key,omitzero"`
}

func (d *domain) lacksKey() bool { return d.Key == record.PublicKey{} }

// A role is a contact of a domain.
type role struct {
	Type string `json:"type"`
	ID   string `json:"id"`
}

func (r role) String() string { return "the " + cmp.Or(r.Type, "untyped") + " contact " + r.ID }

// clone returns a copy whose maps can be changed. Slices are only ever replaced.
func (d *domain) clone() *domain {
	copied := *d
	copied.Statuses, copied.Hosts = maps.Clone(d.Statuses), map[string]host{}
	maps.Copy(copied.Hosts, d.Hosts)
	return &copied
}

func (d *domain) contactIDs() []string {
	ids := each(d.Contacts, func(r role) string { return r.ID })
	if d.Registrant != "" {
		ids = append(ids, d.Registrant)
	}
	return ids
}

// uses returns the store's index entries that lead from a domain's contacts, servers and plan to the domain. d may be
// nil.
func (d *domain) uses() []key {
	if d == nil {
		return nil
	}
	uses := slices.Concat(
		each(d.contactIDs(), func(id string) key { return contactUses.of(id, d.Name) }),
		each(d.Servers, func(server string) key { return usesOfHost(server).of(d.Name) }))
	if d.Plan != "" {
		uses = append(uses, planUses.of(d.Plan, d.Name))
	}
	return uses
}

// addUses stores the uses that d has and other lacks. Either may be nil.
func (t *tx) addUses(d, other *domain) {
	for _, use := range without(d.uses(), other.uses()) {
		t.put(use, time.Now())
	}
}

// dropUses removes the uses that d has and other lacks.
func (t *tx) dropUses(d, other *domain) {
	for _, use := range without(d.uses(), other.uses()) {
		t.remove(use)
	}
}

// user returns a domain that has a use under a prefix, or "" if there is none.
func (t *tx) user(prefix key) string { return t.otherUser(prefix, "") }

// otherUser returns a domain besides name that has a use under a prefix, or "" if there is none.
func (t *tx) otherUser(prefix key, name string) string {
	for next := t.some(prefix, "", 1); len(next) > 0; next = t.some(prefix, next[0], 1) {
		if user := next[0].lastWord(); user != name {
			return user
		}
	}
	return ""
}

// setDomain stores a domain with its uses, or removes it if after is nil.
func (t *tx) setDomain(name string, after *domain) {
	before := get[domain](t, domains.of(name))
	t.dropUses(before, after)
	t.voidHostReceipts(before, after)
	if before == nil && after != nil {
		t.takeInHosts(after)
		t.remove(departures.of(name))
	} else if before != nil && after == nil {
		t.leaveHosts(before)
	}
	if t.addUses(after, before); after == nil {
		t.remove(domains.of(name))
	} else {
		t.put(domains.of(name), after)
	}
}

// domainFrom returns a copy of a stored domain, marked as held by the gateway's key. If stored is nil, the domain is
// new to the gateway. It then starts with the given records, and with the hosts that were created in it while it was
// another registrar's.
func (s *Server) domainFrom(stored *domain, name string, records zone.Records) (*domain, error) {
	if stored != nil {
		d := stored.clone()
		d.Key = s.label.Key
		return d, nil
	}
	d := &domain{Name: name, Key: s.label.Key, Hosts: map[string]host{}}
	return d, s.store.do(func(t *tx) error {
		for _, k := range t.under(hosts.of(name)) {
			if h := get[host](t, k); h != nil {
				h.Addresses = each(records.Addresses(k.lastWord()+"."), addressOf)
				d.Hosts[k.lastWord()] = *h
			}
		}
		return nil
	})
}

// takeInHosts removes the separate entries of a new domain's hosts, which are now stored in the domain.
func (t *tx) takeInHosts(d *domain) {
	for name := range d.Hosts {
		t.remove(hostKey(name))
	}
}

// leaveHosts stores a departed domain's hosts separately, with their ids and statuses, if other domains still use them.
// It skips a host that no command has made or changed, which has neither.
func (t *tx) leaveHosts(d *domain) {
	for name, h := range d.Hosts {
		if h.ROID != "" && t.otherUser(usesOfHost(name), d.Name) != "" {
			t.put(hostKey(name), host{object: h.object})
		}
	}
}

// without returns a copy of items that has none of the others.
func without[T comparable](items, others []T) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return slices.Contains(others, item) })
}

// hasOwnDates reports whether the store has the date of the domain's last change, so that the ledger's is not needed.
func (d *domain) hasOwnDates() bool { return d.Version <= 1 || d.IsDated }
