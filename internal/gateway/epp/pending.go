package epp

import (
	"cmp"
	"slices"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// This file answers queries about a domain whose write has no outcome yet. RFC 5731 and 5732 have those succeed, with a status that says so.

// query is look for a command that only reads. If a write keeps the name's turn, it returns that too, with the name as it was before.
func (c *command) query(name string) (*view, *write, error) {
	v, err := c.look(c.ctx, name)
	if err != nil {
		if before, w := c.pendingOn(name); w != nil {
			return before, w, nil
		}
	}
	return v, nil, err
}

// pendingOn returns a name's unfinished write, and the name as it was before, if a fresh lookup shows that this is still true.
func (s *Server) pendingOn(name string) (*view, *write) {
	var w *write
	v := &view{name: name, found: new(client.Result)}
	err := s.store.do(func(t *tx) error {
		w, v.domain = get[write](t, writes.of(name)), get[domain](t, domains.of(name))
		return nil
	})
	if err != nil || w == nil {
		return nil, nil
	} else if w.Change.Verb == owner.Claim {
		return v, w
	}
	digests := map[string]record.Digest{w.Change.Name: w.Change.FromDigest}
	if v.domain != nil {
		digests[name] = v.domain.Digest
	}
	ctx, cancel := s.limit(s.life)
	defer cancel()
	for each, digest := range digests {
		found, err := s.cfg.Client.Lookup(ctx, each) // Both have been claimed, so neither is a secret.
		if err != nil || found.Record == nil || found.Record.Digest() != digest {
			return nil, nil
		} else if each == name {
			v.found = found
		}
	}
	return v, w
}

// domainStatus returns the status that a write gives its domain, or nil if there is no write.
func (w *write) domainStatus() *node {
	switch {
	case w == nil:
		return nil
	case w.Change.Verb == owner.Claim:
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
		return h, statusNode("pendingUpdate", "")
	case w.removes(t, name):
		return h, statusNode("pendingDelete", "")
	}
	return h, nil
}
