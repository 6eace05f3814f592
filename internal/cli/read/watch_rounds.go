package read

import (
	"context"
	"time"
)

// maxUndelivered is how many events of one kind may wait for the command before the watch stops reading more.
// It loses nothing by that, since the registry keeps every version.
const maxUndelivered = 4096

// rounds is a running watch: it reads, delivers what it has found, saves its place, and begins again.
type rounds struct {
	*watcher
	scout *scout
	place *watchPlace
	flags watchFlags
	names int // how many were asked for

	lastBeat time.Time
	ledger   watched // for whether it shows that it has every saved write
}

func (r *rounds) run(ctx context.Context) error {
	r.ledger.name = "the ledger"
	for isFiled, hasBegun := false, false; ctx.Err() == nil; {
		isWhole, isBehind, err := r.round(ctx, isFiled)
		if err != nil || ctx.Err() != nil {
			return err
		}
		// A heartbeat says that everything has been read, so it takes one more round, after new checkpoints.
		isDue := r.flags.heartbeat > 0 && time.Since(r.lastBeat) >= r.flags.heartbeat
		if isFiled = isDue && isWhole && !isFiled && r.awaitLedger(ctx); isFiled {
			continue
		}
		if !hasBegun && r.isDelivered() {
			hasBegun = true
			r.Notef("watching %d of the registry's names, every %v", r.names, r.flags.every)
		}
		if !isBehind {
			sleep(ctx, r.flags.every)
		}
	}
	return nil
}

// round looks once. It reports whether all has been read and delivered, and whether more of the feed is waiting.
// isFiled says that the feed has every write which was saved a moment ago.
func (r *rounds) round(ctx context.Context, isFiled bool) (isWhole, isBehind bool, _ error) {
	share := max(r.flags.every, time.Second) // No part may take much longer, or it would delay the report of a theft.
	looks := len(r.post.own.events) < maxUndelivered
	if looks {
		r.look(ctx)
	}
	if err := r.place.noteOrigins(r.watcher); err != nil {
		return false, false, err
	}
	r.deliver(ctx, &r.post.own, share)
	scouts := len(r.post.alike.events) < maxUndelivered
	isBehind = scouts && len(r.scout.words) > 0 && r.scout.readFor(ctx, share)
	r.deliver(ctx, &r.post.alike, share)
	isWhole = looks && scouts && r.hasReadAll() && !isBehind && !r.scout.feed.unreadable && r.isDelivered()
	if isWhole && isFiled && ctx.Err() == nil {
		r.lastBeat = time.Now()
		r.reportEvent(watchEvent{Name: "the watch", Event: "heartbeat"})
		r.deliver(ctx, &r.post.own, share)
	}
	// Stop if nothing can be printed, since such a watch would pass for one that has nothing to report.
	if r.Unprinted != nil || ctx.Err() != nil {
		return false, false, r.Unprinted
	}
	return isWhole, isBehind, r.place.save(r.watcher, r.scout.cursor)
}

func (r *rounds) isDelivered() bool { return r.post.own.isEmpty() && r.post.alike.isEmpty() }

// awaitLedger waits until every shard has filed what was saved before the call, and reports whether that came in time.
func (r *rounds) awaitLedger(ctx context.Context) bool {
	brief, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	err := r.client.AwaitCheckpoints(brief)
	if ctx.Err() == nil {
		r.reportReadability(&r.ledger, err)
	}
	if err != nil {
		r.cursor = "" // Lookups show the updates that the ledger lacks.
	}
	return err == nil
}
