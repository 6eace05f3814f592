package epp

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/pace"
)

// followedAtOnce is how many names the follower takes at a time, in one transaction or from the registry.
const followedAtOnce = 512

// An update is saved ahead of the log, and reaches the feed only with a checkpoint. So a reading of the feed has what was saved before some
// moment only if it began feedLag later, and if the log has ended feedCheckpoints more since then. The first of those may have been under
// way already, or be the first after a standstill, and lack the update. The log ends checkpoints even when nothing is written.
const (
	feedLag         = 3 * time.Second
	feedCheckpoints = 2
	// feedPatience is how long those take at most in a shard that is at rest, where they are five seconds apart. It adds to the timeout.
	feedPatience = 12 * time.Second
)

// follow reads a shard's feed of changes for as long as the server runs. It only makes marks in the store, for news.go and sightings.go, so no name can
// hold it up.
func (s *Server) follow(sh *shard) {
	var checkpoint uint64
	for started, failing, hasCaughtUp := time.Now(), false, false; s.life.Err() == nil; {
		began, more := time.Now(), false
		// A lookup is answered even while the log stands still, and so tells such a shard, which takes updates, from one that is down.
		probed, err := s.cfg.Client.Lookup(s.life, sh.probe)
		isDown := err != nil
		if !isDown {
			_, answer := probed.Proof()
			checkpoint = max(checkpoint, answer.Checkpoint.Number)
			more, err = s.followOnce(sh)
		}
		if err == nil {
			hasCaughtUp = !more && began.Sub(started) >= feedLag // The disk may lack what the last run has just confirmed.
		} else if !failing && s.life.Err() == nil {
			s.cfg.Log.Warn("the feed of changes cannot be followed, so messages will be late", "shard", sh.number, "err", err)
		}
		if failing = err != nil; hasCaughtUp {
			sh.addPass(&pass{began: began, checkpoint: checkpoint, isDown: isDown, failed: failing})
		}
		if failing || !more {
			s.rest()
		}
	}
}

// awaitFeeds returns once every shard's feed has shown what was saved before the command. A shard that is down takes no writes, so it
// is enough to have read its feed until then. The caller has just read a name in the shard live, which shows that neither that shard nor
// the gateway's network is down.
func (c *command) awaitFeeds(live *shard) error {
	if c.hasAwaitedFeeds {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.life, feedPatience+c.cfg.Timeout)
	defer cancel()
	var waits errgroup.Group
	for _, sh := range c.shards {
		waits.Go(func() error { return sh.awaitFeed(ctx, c.passes[sh.number], c.now, sh == live) })
	}
	err := waits.Wait()
	c.cancel()
	c.ctx, c.cancel = c.limit(c.life) // The write itself still has the whole timeout.
	c.hasAwaitedFeeds = err == nil
	return err
}

// awaitFeed is awaitFeeds for one shard, given its last pass when the command came. What has passed while the command waited for its
// name's turn counts too, or each of several deletes in one domain would wait in full after the one before.
func (sh *shard) awaitFeed(ctx context.Context, last *pass, since time.Time, isLive bool) error {
	var first *pass // since that time, of those that the shard has answered
	for {
		for p := last; p != nil; p = p.next.Load() {
			if last = p; first == nil && p.began.After(since) && !p.isDown {
				first = p
			}
		}
		isLate := last.began.Sub(since) >= feedLag
		if isLate && (last.isDown && !isLive || !last.failed && last.checkpoint >= first.checkpoint+feedCheckpoints) {
			return nil
		} else if isLate && last.failed && isLive || !pace.Sleep(ctx, 50*time.Millisecond) {
			return fmt.Errorf("the gateway has yet to read the changes in shard %d, where a name may depend on this one", sh.number)
		}
	}
}

// followOnce takes one batch. It moves the cursor only afterwards, so a crash loses no change.
func (s *Server) followOnce(sh *shard) (more bool, _ error) {
	cursor, err := fetch[client.Cursor](s.store, sh.in(cursors))
	if err != nil {
		return false, err
	} else if cursor == nil {
		return true, s.startFollowing(sh)
	}
	// The client gives up by itself when nothing arrives. A command's timeout could be too short for any batch to cross a slow link.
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
				s.markRelease(t, r)
			}
			return nil
		})
		if err != nil {
			return false, err
		}
	}
	return !next.CaughtUp(), s.moveCursor(sh, next)
}

// startFollowing goes to the beginning of a feed, since only the whole ledger proves which names the registrar's key has. It also has
// every domain read again, because a rescue may have given up the version that the store knows.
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
