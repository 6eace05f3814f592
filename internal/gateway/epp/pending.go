package epp

import (
	"cmp"
	"context"
	"slices"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// This file answers queries about a domain whose write has no outcome yet. RFC 5731 and 5732 have those succeed, with a status that says so.

// query is like look, for a command that only reads. If an unfinished write holds the name's turn, query returns that
// write too, with the name as it was before the write.
func (c *command) query(name string) (*view, *write, error) {
	if w := c.backlog.of(name); w.isClaim() || w != nil && w.route.Load() == byPoll { // These writes may take hours, so do not wait for them.
		if v, w, err := c.readBeside(c.ctx, name); v != nil || err != nil {
			return v, w, err
		}
	}
	v, err := c.look(c.ctx, name)
	if err != nil {
		ctx, cancel := c.limit(c.life)
		defer cancel()
		if v, w, _ := c.readBeside(ctx, name); v != nil {
			return v, w, nil
		}
	}
	return v, nil, err
}

// readBeside reads a name that has an unfinished write, without taking its turn. It returns the write too, unless that
// is a claim which has lost. The view is nil if there is no write, or if the write may have reached the ledger but not
// yet the store.
func (s *Server) readBeside(ctx context.Context, name string) (*view, *write, error) {
	w, err := fetch[write](s.store, writes.of(name))
	if w == nil || err != nil {
		return nil, nil, err
	}
	v, err := s.read(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	follows := func(found *client.Result) bool {
		return found.Record != nil && found.Record.Digest() == w.Change.FromDigest
	}
	switch still, err := fetch[write](s.store, writes.of(name)); {
	case err != nil || still == nil || still.ID != w.ID:
		return nil, nil, err
	case w.isClaim() && v.record().Held() && !v.record().SameState(&record.Content{Owner: w.Change.Owner, Data: w.Change.Data}):
		return v, nil, nil
	case w.isClaim() || follows(v.found) || follows(v.target()):
		return v, w, nil
	}
	return nil, nil, nil
}

// domainStatus returns the status that a write gives its domain, or nil if there is no write.
func (w *write) domainStatus() *node {
	switch {
	case w == nil:
		return nil
	case w.isClaim():
		return statusNode("pendingCreate", "")
	case w.After == nil:
		return statusNode("pendingDelete", "")
	case w.Transfer != nil:
		return statusNode("pendingTransfer", "")
	}
	return statusNode("pendingUpdate", "")
}

// hostDuring returns a host, or nil if there is none, with the status that a write to its domain gives it. The write may be nil.
func (t *tx) hostDuring(w *write, name string) (*host, *node) {
	h := t.host(name)
	if w == nil {
		return h, nil
	} else if w.After == nil {
		return h, statusNode("pendingDelete", "")
	}
	made := w.After.hostsNotIn(cmp.Or(get[domain](t, domains.of(w.Name)), new(domain)))
	switch after, exists := w.After.Hosts[name]; {
	case exists && w.Transfer != nil:
		return &after, statusNode("pendingTransfer", "")
	case slices.Contains(made, name) && (h == nil || h.ROID == "" && t.otherUser(usesOfHost(name), w.Name) == ""): // The write's own use does not count.
		return &after, statusNode("pendingCreate", "")
	case w.Host == name && (exists || len(made) > 0): // A rename makes another.
		if h != nil {
			delete(h.Statuses, clientUpdateProhibited) // It is being removed, and RFC 5732 forbids it beside pendingUpdate.
		}
		return h, statusNode("pendingUpdate", "")
	case w.removes(t, name):
		return h, statusNode("pendingDelete", "")
	}
	return h, nil
}
