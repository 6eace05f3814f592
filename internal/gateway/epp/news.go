package epp

import (
	"crypto/rand"
	"sync"

	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/record"
)

// This file reads again the domains that others may have changed, so that <poll> tells of that.

// noteNews is shown each record of the feed. It passes over names that the store does not have, since anybody can give a name to the
// registrar's key, and could otherwise fill the queue of messages.
func (s *Server) noteNews(t *tx, r *record.Record) {
	if handover.IsPlan(r.Name) {
		if use := t.firstUse(planUses.of(r.Name)); use != "" {
			s.noteUnread(t, use.lastWord())
		}
	} else if d := get[struct{ Version uint64 }](t, domains.of(r.Name)); d != nil && r.Version > d.Version || d == nil && t.has(writes.of(r.Name)) {
		s.noteUnread(t, r.Name)
	}
}

func (s *Server) noteUnread(t *tx, name string) {
	t.put(s.shardOf(name).in(unread).of(name), rand.Text())
}

// readNews reads a shard's unread domains for as long as the server runs. One that has a write, or cannot be read, is left for a later
// round, and the others do not wait for it.
func (s *Server) readNews(sh *shard) {
	warn := func(err error) {
		if err != nil && s.life.Err() == nil && s.strangers.Allow() {
			s.cfg.Log.Warn("a message about a change may be late", "err", err)
		}
	}
	for s.rest() {
		var reads sync.WaitGroup
		warn(s.inBatches(sh.in(unread), func(t *tx, k key) {
			if noted := get[string](t, k); noted != nil && !t.has(writes.of(k.lastWord())) {
				reads.Go(func() { warn(s.readAgain(k, *noted)) })
			}
		}, reads.Wait))
		reads.Wait()
	}
}

// readAgain refreshes the domain of a key in the table unread. It removes the key, unless the domain has been noted again meanwhile.
func (s *Server) readAgain(k key, noted string) error {
	ctx, cancel := s.limit(s.life)
	defer cancel()
	if _, err := s.look(ctx, k.lastWord()); err != nil {
		return err
	}
	return s.store.do(func(t *tx) error {
		if last := get[string](t, k); last != nil && *last == noted {
			t.remove(k)
		}
		return nil
	})
}
