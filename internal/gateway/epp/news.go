package epp

import (
	"context"
	"crypto/rand"
	"sync"

	"github.com/ark-registry/ark/internal/gateway/epp/handover"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// This file reads again the domains that others may have changed, so that <poll> tells of that.

// markNews marks a stored domain to be read again, if a record from the feed has changed it. It ignores names that the
// store does not have. Anybody can give a name to the registrar's key, and could otherwise fill the queue of messages.
func (s *Server) markNews(t *tx, r *record.Record) {
	if handover.IsPlan(r.Name) {
		if user := t.user(planUses.of(r.Name)); user != "" {
			s.markUnread(t, user)
		}
	} else if d := get[struct{ Version uint64 }](t, domains.of(r.Name)); d != nil && r.Version > d.Version || d == nil && (t.has(writes.of(r.Name)) || t.renewed(r) != nil) {
		s.markUnread(t, r.Name)
	}
}

func (s *Server) markUnread(t *tx, name string) {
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
			if word := get[string](t, k); word != nil && !t.has(writes.of(k.lastWord())) {
				reads.Go(func() { warn(s.readAgain(k, *word)) })
			}
		}, reads.Wait))
		reads.Wait()
	}
}

// readAgain refreshes the domain of a key in the table unread. It removes the key, unless the domain has been marked again meanwhile.
func (s *Server) readAgain(k key, word string) error {
	ctx, cancel := s.limit(s.life)
	defer cancel()
	if err := s.refreshAndMend(ctx, k.lastWord()); err != nil {
		return err
	}
	return s.store.do(func(t *tx) error {
		if last := get[string](t, k); last != nil && *last == word {
			t.remove(k)
		}
		return nil
	})
}

// refreshAndMend refreshes a name, and writes its note if the ledger lacks that.
func (s *Server) refreshAndMend(ctx context.Context, name string) error {
	turn, err := s.take(ctx, name)
	if err != nil {
		return err
	}
	w, err := s.beginMending(ctx, name)
	if w == nil || err != nil {
		turn.Close()
		return err
	}
	return s.awaitUnasked(ctx, turn, w)
}

// awaitUnasked carries out a stored write that no command has asked for, and waits for its outcome.
func (s *Server) awaitUnasked(ctx context.Context, turn *owner.Turn, w *write) error {
	select {
	case r := <-s.start(turn, w):
		if r.Code != completed {
			return r
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// beginMending stores the write that mends a domain's note. It returns nil if there is nothing to do.
func (s *Server) beginMending(ctx context.Context, name string) (*write, error) {
	v, err := s.refresh(ctx, name)
	if err != nil || v.domain == nil || !s.lacksNote(v.domain, v.target().Record) {
		return nil, err
	}
	w := &write{subject: subject{Name: name}, After: v.domain.clone(), ID: transaction{Server: rand.Text()}, Reply: done(nil), Unasked: true}
	if !w.After.hasOwnDates() { // An older store does not say whether its dates are current. Find out now, since after this write the ledger's date will be that of the write.
		certified, _ := s.cfg.Client.Dates(ctx, v.record().Slot())
		w.After.IsDated = !certified.Changed.IsZero() && !w.After.isOutdatedBy(certified)
	}
	last := v.target().Record
	w.Change = changeAfter(v.target(), owner.Set, record.Owner{}, last.Data)
	if err := s.addNote(w.Change, v.domain, w.After, last); err != nil || w.After.HasOldNote {
		s.cfg.Log.Warn("a domain has no room for its note, so its statuses may be only in the store", "name", name, "err", err)
		return nil, nil
	}
	return w, s.enter(w, v)
}
