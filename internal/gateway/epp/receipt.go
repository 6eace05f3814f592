package epp

import (
	"cmp"
	"fmt"

	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// A receipt is the last EPP command that changed an object, with its reply. A client that has lost a reply sends the
// command again, and gets the same reply. Older commands are not remembered, since some software uses one clTRID for
// everything, and may really mean to make a change again. An empty receipt matches no command.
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

// requestWord returns the owner.Change.Request for this command, given the version that it follows. The record's id
// then shows a repetition even to a gateway that has lost its receipts. The version is included so that the same
// command, sent anew after a later change, is a new request. The result is "" for a command with no clTRID, and for a
// create that has not looked its name up.
func (c *command) requestWord(from uint64) string {
	if c.fingerprint.IsZero() || from == 0 {
		return ""
	}
	return fmt.Sprint("epp ", c.fingerprint, " ", from)
}

// hasMade reports whether a record, which may be nil, has the command's id.
func (c *command) hasMade(r *record.Record) bool {
	if r == nil {
		return false
	}
	word := c.requestWord(r.Version - 1)
	return word != "" && r.Request == owner.RequestID(word)
}

// earlierReply returns the reply for a command that has been carried out already, or nil. The view is fresh.
func (c *command) earlierReply(to subject, v *view) (earlier *reply, err error) {
	var last *receipt
	err = c.store.do(func(t *tx) error {
		earlier, last = c.repeatedOn(t, to), get[receipt](t, receipts+to.key())
		return nil
	})
	isForgotten := err == nil && earlier == nil && (last == nil || last.Reply == nil)
	if isForgotten && c.hasMade(v.target().Record) && (v.domain != nil || v.record().Free()) {
		return c.replyAgain(to, v.record())
	}
	return earlier, err
}

// replyAgain rebuilds the reply to a repeated command from the record that it wrote. The dates in it are those of the
// repetition.
func (c *command) replyAgain(to subject, r *record.Record) (*reply, error) {
	switch verb := c.verb.name.Local; {
	case verb == "create" && to.Host != "":
		return done(element("host:creData", leaf("name", to.Host), date("crDate", c.now))), nil
	case verb == "create":
		return done(element("domain:creData", leaf("name", to.Name), date("crDate", c.now))), nil
	case verb == "transfer":
		before := walk{s: c.Server, at: r}
		if err := before.back(c.ctx); err != nil {
			return nil, fmt.Errorf("%w: %w", errNoReply, err)
		}
		return done(transfer{Name: to.Name, From: idOf(before.at.Owner), To: c.account.ID, At: c.now}.node()), nil
	}
	return done(nil), nil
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
