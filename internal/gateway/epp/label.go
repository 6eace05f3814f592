package epp

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/record"
)

// These are the formats of the store. The third is the first that has a copy on a second disk. It has its own number so
// that an older program, which would not keep the copy up to date, refuses it.
const firstFormat, secondFormat, storeFormat = "ark/epp-objects/1", "ark/epp-objects/2", "ark/epp-objects/3"

// A label says what a store is for.
type label struct {
	Format   string           `json:"format"`
	Registry record.Digest    `json:"registry"`
	Key      record.PublicKey `json:"key,omitzero"` // with which the gateway last ran
}

// relabel prepares the store for this run of the gateway.
//
// A different key from last time is no error, since a registrar may have moved its names to it. The feed is then read
// again, to find that key's names.
func (s *Server) relabel(t *tx) error {
	formats := []string{firstFormat, secondFormat, storeFormat}
	switch found := get[label](t, labelKey); {
	case found == nil:
	case found.Registry != s.label.Registry || !slices.Contains(formats, found.Format):
		return fmt.Errorf("%s is in the format %q for registry %v, and not in %q for %v", s.cfg.Dir, found.Format, found.Registry, storeFormat, s.label.Registry)
	case found.Format == firstFormat:
		t.migrate()
	case found.Key != s.label.Key:
		t.takeBack(s.label.Key)
		s.cfg.Log.Warn("the gateway last ran with another key, and cannot change the domains that are still that key's", "was", found.Key.Checksummed(), "is", s.label.Key.Checksummed())
		for _, sh := range s.shards {
			t.remove(sh.in(cursors))
		}
	}
	t.put(labelKey, s.label)
	return nil
}

// migrate converts a store of the first format, which has one cursor for all shards, and keeps a host under its name alone. The fields that
// its domains lack are filled in when the follower, which finds no cursor, has them read again.
func (t *tx) migrate() {
	t.remove("cursor")
	for _, table := range []key{"", receipts} {
		for _, old := range t.under(table + hosts) {
			t.put(table+hostKey(old.lastWord()), get[json.RawMessage](t, old))
			t.remove(table + hosts.of(old.lastWord()))
		}
	}
}
