package epp

import (
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// followedAtOnce is how many names the follower reads at a time, from the store or from the registry.
const followedAtOnce = 512

// follow reads the registry's feed of changes for as long as the server runs, so that <poll> tells of what others do to the registrar's
// domains. Its cost grows with the changes, and not with the number of domains.
//
// It passes over names that the store does not have. Anybody can give a name to the registrar's key, and could otherwise fill the queue.
func (s *Server) follow() {
	for failing := false; ; {
		more, err := s.followOnce()
		if err != nil && !failing && s.life.Err() == nil {
			s.cfg.Log.Warn("the feed of changes cannot be followed, so messages will be late", "err", err)
		}
		if failing = err != nil; (failing || !more) && !s.rest() {
			return
		}
	}
}

// followOnce takes one batch. It moves the cursor only afterwards, so a crash loses no change, and refresh announces none twice.
func (s *Server) followOnce() (more bool, _ error) {
	cursor, err := fetch[client.Cursor](s.store, cursorKey)
	if err != nil {
		return false, err
	} else if cursor == nil {
		return true, s.startFollowing()
	}
	ctx, cancel := s.limit(s.life)
	defer cancel()
	records, next, feedErr := s.cfg.Client.Changes(ctx, *cursor)
	if errors.Is(feedErr, client.ErrCursorLost) {
		return false, s.startFollowing()
	} else if next == *cursor {
		return false, feedErr
	}
	changed := map[string]bool{}
	for _, r := range records {
		err := s.store.do(func(t *tx) error {
			if t.isNews(r) {
				changed[r.Name] = true
			}
			return nil
		})
		if err != nil {
			return false, err
		}
	}
	if err := s.lookAtAll(slices.Collect(maps.Keys(changed))); err != nil {
		return false, err
	}
	return !next.CaughtUp(), errors.Join(feedErr, s.moveCursor(next))
}

// isNews reports whether a record is of one of the gateway's domains, or of one that is on its way in, and is yet to be taken account of.
func (t *tx) isNews(r *record.Record) bool {
	if d := get[struct{ Version uint64 }](t, domains.of(r.Name)); d != nil {
		return r.Version > d.Version
	}
	return get[struct{}](t, writes.of(r.Name)) != nil
}

// startFollowing joins the feed at its end, and reads every domain for what has happened before.
func (s *Server) startFollowing() error {
	ctx, cancel := s.limit(s.life)
	defer cancel()
	cursor, err := s.cfg.Client.CursorNow(ctx)
	if err != nil {
		return err
	}
	for after := key(""); ; {
		var names []string
		err := s.store.do(func(t *tx) error {
			for after = range t.under(domains, after) {
				if get[struct{}](t, writes.of(after.lastWord())) != nil {
					continue // A rescue may have frozen that write's version, and the other names must not wait for it.
				}
				if names = append(names, after.lastWord()); len(names) == 8*followedAtOnce {
					break
				}
			}
			return nil
		})
		if err == nil && len(names) == 0 {
			return s.moveCursor(cursor)
		} else if err := errors.Join(err, s.lookAtAll(names)); err != nil {
			return err
		}
	}
}

func (s *Server) lookAtAll(names []string) error {
	group, ctx := errgroup.WithContext(s.life)
	group.SetLimit(followedAtOnce)
	for _, name := range names {
		group.Go(func() error {
			ctx, cancel := s.limit(ctx)
			defer cancel()
			_, err := s.look(ctx, name)
			return err
		})
	}
	return group.Wait()
}

func (s *Server) moveCursor(to client.Cursor) error {
	return s.store.do(func(t *tx) error { t.put(cursorKey, to); return nil })
}
