package epp

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/client"
)

// followedAtOnce is how many names the follower takes at a time, in one transaction or from the registry.
const followedAtOnce = 512

// feedLag is how long an update, which is saved ahead of the log, usually takes to reach the feed.
const feedLag = 3 * time.Second

// follow reads a shard's feed of changes for as long as the server runs. It only notes in the store which names need
// attention, for news.go and sightings.go, so no slow name can hold it up.
func (s *Server) follow(sh *shard) {
	settle := sync.OnceFunc(func() { close(sh.settled) })
	for started, failing := time.Now(), false; s.life.Err() == nil; {
		began := time.Now()
		more, err := s.followOnce(sh)
		if err != nil && !failing && s.life.Err() == nil {
			s.cfg.Log.Warn("the feed of changes cannot be followed, so messages will be late", "shard", sh.number, "err", err)
		}
		if failing = err != nil; more && !failing {
			continue
		} else if failing || began.Sub(started) >= feedLag {
			settle()
		}
		s.rest()
	}
}

// awaitFeeds makes a command that comes just after the start wait until the gateway has caught up, since a new or old
// store knows few of the registrar's names. It does not wait for a shard that cannot be read.
func (c *command) awaitFeeds() error {
	for _, sh := range c.shards {
		select {
		case <-sh.settled:
		case <-c.ctx.Done():
			return fmt.Errorf("the gateway has yet to read the changes in shard %d, where a name may depend on this one", sh.number)
		}
	}
	return nil
}

// followOnce takes one batch. It moves the cursor only afterwards, so a crash loses no change.
func (s *Server) followOnce(sh *shard) (more bool, _ error) {
	cursor, err := fetch[client.Cursor](s.store, sh.in(cursors))
	if err := cmp.Or(err, s.moveComments(sh)); err != nil {
		return false, err
	} else if cursor == nil {
		return true, s.startFollowing(sh)
	}
	// Use no timeout, since a command's could be too short for a batch to cross a slow link. The client gives up by
	// itself when nothing arrives.
	records, next, err := s.cfg.Client.ChangesIn(s.life, sh.number, *cursor)
	if errors.Is(err, client.ErrCursorLost) {
		return true, s.startFollowing(sh)
	} else if next == *cursor {
		return false, err
	}
	for some := range slices.Chunk(records, followedAtOnce) {
		err := s.store.do(func(t *tx) error {
			for _, r := range some {
				s.markNews(t, r)
				s.addSightings(t, r)
			}
			return nil
		})
		if err != nil {
			return false, err
		}
	}
	return !next.CaughtUp(), s.moveCursor(sh, next)
}

// startFollowing moves a shard's cursor to the beginning of its feed, since only the whole ledger shows which names the
// registrar's key has. It also marks every domain to be read again, because a rescue may have given up the version that
// the store knows.
func (s *Server) startFollowing(sh *shard) error {
	err := s.inBatches(domains, func(t *tx, k key) {
		if s.shardOf(k.lastWord()) == sh {
			s.markUnread(t, k.lastWord())
		}
	}, func() {})
	if err != nil {
		return err
	}
	return s.moveCursor(sh, "")
}

func (s *Server) moveCursor(sh *shard, to client.Cursor) error {
	return s.store.do(func(t *tx) error { t.put(sh.in(cursors), to); return nil })
}

// inBatches visits the keys under a prefix in several transactions, so that commands can run in between, and calls then after each.
func (s *Server) inBatches(prefix key, visit func(*tx, key), then func()) error {
	for after := key(""); ; then() {
		var batch []key
		err := s.store.do(func(t *tx) error {
			batch = t.some(prefix, after, followedAtOnce)
			for _, after = range batch {
				visit(t, after)
			}
			return s.life.Err()
		})
		if err != nil || len(batch) == 0 {
			return err
		}
	}
}
