package epp

import (
	"cmp"

	"github.com/ark-registry/ark/record"
)

// A receipt is the last command that changed an object, with its reply. A client that has lost a reply sends the command again, and gets
// the same reply. Older commands are not remembered, since some software uses one clTRID for everything, and may mean to make a change anew.
// An empty receipt matches no command.
type receipt struct {
	Fingerprint record.Digest `json:"fingerprint"`
	Reply       *reply        `json:"reply"`
}

func (c *command) hasFingerprint(f record.Digest) bool { return !f.IsZero() && f == c.fingerprint }

// repeated returns the reply that the command has had already, or nil.
func (c *command) repeated(t *tx, object key) *reply {
	if last := get[receipt](t, receipts+object); last != nil && c.hasFingerprint(last.Fingerprint) {
		return last.Reply
	}
	return nil
}

// repeatedOn is repeated for the subject of a write. A host's receipt from a store of the first format stands in place of its domain's.
func (c *command) repeatedOn(t *tx, to subject) *reply {
	if t.has(receipts + to.key()) {
		return c.repeated(t, to.key())
	}
	return c.repeated(t, domains.of(to.Name))
}

// voidHostReceipts forgets the last command on each host that differs between two states of a domain. Either may be nil.
func (t *tx) voidHostReceipts(before, after *domain) {
	had, has := cmp.Or(before, new(domain)).Hosts, cmp.Or(after, new(domain)).Hosts
	for _, some := range []map[string]host{had, has} {
		for name := range some {
			if !sameJSON(had[name], has[name]) {
				t.put(receipts+hostKey(name), receipt{})
			}
		}
	}
}

// changeLocally makes a change that the ledger has no part in, unless the command has made it already.
func (c *command) changeLocally(object key, r *reply, change func(*tx) error) (*reply, error) {
	err := c.store.do(func(t *tx) error {
		if earlier := c.repeated(t, object); earlier != nil {
			r = earlier
			return nil
		}
		t.put(receipts+object, receipt{c.fingerprint, r})
		return change(t)
	})
	return r, err
}
