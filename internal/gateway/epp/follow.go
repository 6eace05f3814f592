package epp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/client"
)

// followedAtOnce is how many names the follower takes at a time, in one transaction or from the registry.
const followedAtOnce = 512

// follow reads a shard's feed of changes for as long as the server runs. It only notes in the store which names need
// attention, for news.go and sightings.go, so no slow name can hold it up.
func (s *Server) follow(sh *shard) {
	for failing := false; s.life.Err() == nil; {
		more, err := s.followOnce(s.life, sh)
		if err != nil && !failing && s.life.Err() == nil {
			s.cfg.Log.Warn("the feed of changes cannot be followed, so messages will be late", "shard", sh.number, "err", err)
		}
		if failing = err != nil; !more || failing {
			s.rest()
		}
	}
}

// idleCheckpoint is a little more than the time between an idle shard's checkpoints.
const idleCheckpoint = 6 * time.Second

// awaitFeeds returns once the store has every write that was saved before the command, in any shard. The command's
// time then begins afresh, since most of this wait is no fault of the registry's.
//
// It fails if a shard cannot show that, since a name there may depend on what the command is about to remove. A lapse
// cannot be undone, and the command can be sent again.
func (c *command) awaitFeeds() error {
	if c.hasFeeds {
		return nil
	}
	waiting, cancel := context.WithTimeout(c.life, c.cfg.Timeout+idleCheckpoint)
	defer cancel()
	feeds, waiting := errgroup.WithContext(waiting)
	for _, sh := range c.shards {
		feeds.Go(func() error {
			_, err := c.cfg.Client.AwaitCheckpoint(waiting, sh.number)
			for more := true; more && err == nil; {
				more, err = c.followOnce(waiting, sh)
			}
			if err != nil {
				return fmt.Errorf("the newest changes in shard %d cannot be read, and a name there may depend on this one: %w", sh.number, err)
			}
			return nil
		})
	}
	if err := feeds.Wait(); err != nil {
		return err
	}
	c.cancel()
	c.ctx, c.cancel = c.limit(c.life)
	c.hasFeeds = true
	return nil
}

// followOnce takes one batch. It moves the cursor only afterwards, so a crash loses no change.
func (s *Server) followOnce(ctx context.Context, sh *shard) (more bool, _ error) {
	if err := sh.following.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer sh.following.Release(1)
	cursor, err := fetch[client.Cursor](s.store, sh.in(cursors))
	if err := cmp.Or(err, s.moveComments(sh)); err != nil {
		return false, err
	} else if cursor == nil {
		return true, s.startFollowing(sh)
	}
	// The follower has no timeout, since a command's could be too short for a batch to cross a slow link. The client
	// gives up by itself when nothing arrives.
	records, next, err := s.cfg.Client.ChangesIn(ctx, sh.number, *cursor)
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
