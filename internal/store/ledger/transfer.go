package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/tree"
	"github.com/ark-registry/ark/internal/trust"
	"github.com/ark-registry/ark/record"
)

// MaxRange bounds the bytes of pages in one reply.
const MaxRange = 4 * MaxPage

// Pages answers a request with as many pages as fit in a reply. It returns none if the ledger's checkpoint is too old
// for the request. A damaged ledger still serves its sound pages. Otherwise, if every server had some damage, none
// could mend the others.
func (l *Ledger) Pages(request *wire.GetPages) *wire.Pages {
	l.paging.RLock()
	defer l.paging.RUnlock()
	reply, first, size := &wire.Pages{ID: request.ID}, request.First, request.Size
	if request.Base != 0 {
		return l.basePages(request)
	}
	if size == wire.Unproven {
		reply.Pages = slices.Collect(slices.Chunk(l.log.excerpt(int64(first)), MaxPage))
		return reply
	}
	if k := l.current.Load().stored; k == nil || size > k.Pages || !l.log.holds(&k.Checkpoint) {
		return reply
	}
	return l.log.serve(request)
}

// serve is Pages for a log that has as many pages as the request's size.
func (g *log) serve(request *wire.GetPages) *wire.Pages {
	reply, first, size := &wire.Pages{ID: request.ID}, request.First, request.Size
	if first >= size {
		return reply
	}
	end := g.fit(first, first+min(request.Count, wire.MaxPages, size-first), MaxRange)
	for i := first; i < end; i++ {
		rows, err := g.readPage(nil, i)
		if err != nil {
			break
		}
		reply.Pages = append(reply.Pages, rows)
	}
	if len(reply.Pages) > 0 {
		reply.Proof = g.prove(size, first, first+uint64(len(reply.Pages)))
	}
	return reply
}

// Holds reports whether the ledger's pages begin with those of a checkpoint.
func (l *Ledger) Holds(k *cert.Checkpoint) bool {
	l.paging.RLock()
	defer l.paging.RUnlock()
	return l.log.holds(k)
}

// A Range is some consecutive pages that have been verified.
type Range struct {
	first uint64
	pages []page
	bytes int

	checkpoint uint64        // the number of the checkpoint that they were verified against
	follows    record.Digest // the root of that checkpoint's earlier pages, or zero
}

// End returns the number of the page after the last.
func (r Range) End() uint64 { return r.first + uint64(len(r.pages)) }

// Bytes returns the size of the pages.
func (r Range) Bytes() int { return r.bytes }

// Full reports whether one more page might not have fitted in the reply.
func (r Range) Full() bool { return r.bytes+MaxPage > MaxRange }

// Verify checks, by hashing alone, that a reply holds pages of a certified checkpoint, from first on.
func Verify(target *cert.Checkpoint, first uint64, reply *wire.Pages) (Range, error) {
	r := Range{first: first, checkpoint: target.Number}
	if first >= target.Pages || len(reply.Pages) == 0 || uint64(len(reply.Pages)) > target.Pages-first {
		return Range{}, fmt.Errorf("%w: %d pages from %d on, of %d", cert.ErrInvalid, len(reply.Pages), first, target.Pages)
	}
	for _, rows := range reply.Pages {
		r.bytes += len(rows)
		if r.bytes > MaxRange {
			return Range{}, fmt.Errorf("%w: the range is too large", cert.ErrInvalid)
		}
		r.pages = append(r.pages, newPage(rows))
	}
	if root, ok := provenRoot(target.Pages, first, r.pages, reply.Proof); !ok || root != target.LogRoot {
		return Range{}, fmt.Errorf("%w: pages %d to %d are not those of checkpoint %d", cert.ErrInvalid, first, r.End(), target.Number)
	}
	r.follows = rootBefore(first, reply.Proof)
	return r, nil
}

// Held returns the first page beyond the checkpoint that is missing or damaged. The ledger may have more than its checkpoint covers.
func (l *Ledger) Held() uint64 {
	if k := l.Checkpoint(); k != nil {
		return l.log.lacks(k.Pages)
	}
	return l.log.lacks(0)
}

// Extend adds those pages of r that the ledger lacks, and mends those that are damaged. It returns ErrIncomplete if r starts beyond its end,
// and ErrExcluded if the ledger could never advance over them.
func (l *Ledger) Extend(r Range) error {
	if l.archive != nil {
		l.makeRoom(l.backlog() + int64(r.bytes))
		if err := l.mendArchived(r); err != nil {
			return err
		}
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	switch now := l.Checkpoint(); {
	case l.failed != nil:
	case r.first > l.log.len():
		return ErrIncomplete
	case now != nil && r.first == now.Pages && !r.follows.IsZero() && r.follows != now.LogRoot && trust.HoldsAgainst(l.verifier, now, r.checkpoint):
		return ErrExcluded
	default:
		l.failed = l.fill(r.first, r.pages)
		l.wake()
	}
	return l.failed
}

// backlog returns the bytes that a download has added beyond the checkpoint, or has yet to mend.
func (l *Ledger) backlog() int64 {
	l.paging.RLock()
	defer l.paging.RUnlock()
	first, end := l.log.floor.Load(), l.log.len()
	if k := l.Checkpoint(); k != nil {
		first = min(max(first, k.Pages), end)
	}
	return l.log.start(end) - l.log.start(first) + l.log.damagedBytes()
}

// fill puts pages, of which the first has the number given, wherever the log has a damaged one or none.
func (l *Ledger) fill(first uint64, pages []page) error {
	return l.fillLog(l.log, max(l.indexed, l.log.cut()), first, pages)
}

// fillLog is fill for any of the ledger's logs. The index of its first known pages is sure to be true.
func (l *Ledger) fillLog(g *log, known, first uint64, pages []page) (err error) {
	end := first + uint64(len(pages))
	for i := g.lacks(first); i < end && err == nil; i = g.lacks(i + 1) {
		switch p := pages[i-first]; {
		case g.fits(i, p):
			err = g.mend(i, pages[i-first:]...)
		case i == g.len() && g.beyond() == 0:
			return g.append(pages[i-first:])
		case i >= known: // The damage has reached the header, so whatever was read of the later ones may be nonsense too.
			l.paging.Lock()
			defer l.paging.Unlock()
			g.forget(i)
			return g.append(pages[i-first:])
		}
	}
	return err
}

// Advance moves to a checkpoint that the caller has verified, unless the ledger is that far already. It is durable if
// Advance returns nil. ErrIncomplete asks for the pages from Held on: Verify them, Extend, and try again.
//
// Prove goes on throughout a short move. During a long one, it may give ErrNotReady.
func (l *Ledger) Advance(target *cert.CertifiedCheckpoint) error {
	return l.healing(func() error { return l.advance(target) })
}

func (l *Ledger) advance(target *cert.CertifiedCheckpoint) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.failed == nil {
		l.failed = l.rewind(target)
	}
	now := l.Checkpoint()
	switch {
	case l.failed != nil:
		return l.failed
	case now != nil && now.Number >= target.Number:
		return nil
	case target.Pages < l.indexed:
		return ErrStale
	case target.Pages < l.log.cut(): // The base is further on. Liars could otherwise take it away with an old checkpoint.
		return nil
	case target.Pages > l.Held():
		return ErrIncomplete
	}
	var err error
	switch {
	case !l.log.holds(&target.Checkpoint):
		err = l.refetch(target)
	case l.rebuilding, l.indexed < l.log.cut(), target.Number > now.Number+1 && l.log.start(target.Pages)-l.log.start(l.indexed) > l.maxStep:
		err = l.rebuild(target)
	default:
		err = l.follow(target)
	}
	if err != ErrIncomplete && !errors.Is(err, tree.ErrDamaged) {
		l.failed = err
	}
	return err
}

// Excludes reports whether a later checkpoint contradicts the ledger's own without adding pages, while nothing shows
// that the ledger's is the false one. Advance would fail on it. The changes of roster that tell which of the two is
// forged may have yet to come.
func (l *Ledger) Excludes(target *cert.CertifiedCheckpoint) bool {
	now := l.Checkpoint()
	if now == nil || target.Number <= now.Number || target.Pages > now.Pages || target.Pages == now.Pages && target.LogRoot == now.LogRoot {
		return false
	}
	return trust.HoldsAgainst(l.verifier, now, target.Number)
}

// rewind drops the pages that a rescue on the way to target has given up. It drops all of them if the numbers alone
// show that retired keys have forged the ledger's checkpoint. A forgery that only the pages show is left to refetch.
func (l *Ledger) rewind(target *cert.CertifiedCheckpoint) error {
	if l.indexed == 0 && target.Pages < l.log.cut() && l.verifier.LastRestart(target.Shard) > 0 { // The base may be of pages that the rescue gave up.
		return l.giveUp(0)
	}
	now := l.current.Load().stored
	if now == nil || now.Checkpoint == target.Checkpoint {
		return nil
	}
	if restart := l.verifier.RestartBetween(target.Shard, now.Number, target.Number); restart != nil {
		if now.Pages <= restart.Kept {
			return nil
		}
		return l.giveUp(restart.Kept)
	}
	if trust.IsDisplaced(l.verifier, now) && now.Number >= l.verifier.LastRestart(now.Shard) { // No true checkpoint of that change got so far.
		return l.giveUp(0)
	}
	if trust.GivesWay(l.verifier, now, target) {
		return l.giveUp(0)
	}
	return nil
}

// refetch sets aside pages that do not match target, so that they are fetched again. It begins with those beyond the
// ledger's checkpoint. If that has not helped, the checkpoint's own pages are false, which can happen only if retired
// keys have signed it.
func (l *Ledger) refetch(target *cert.CertifiedCheckpoint) error {
	ownAreFalse := l.refetched || target.Pages == l.indexed
	now := l.current.Load().stored
	switch {
	case l.rebuilding && (ownAreFalse || l.indexed == 0), ownAreFalse && trust.MayBeForged(l.verifier, now):
		return cmp.Or(l.giveUp(0), ErrIncomplete)
	case l.log.len() == l.indexed:
		return fmt.Errorf("%w: its pages are not those of checkpoint %d", ErrCorrupt, target.Number)
	}
	l.refetched = true
	return cmp.Or(l.setAside(l.indexed), ErrIncomplete)
}

// GiveUp sets aside all but the first pages, and leaves the ledger without a checkpoint. A crash leaves it so too.
func (l *Ledger) GiveUp(kept uint64) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.failed == nil {
		l.failed = l.giveUp(kept)
	}
	return l.failed
}

func (l *Ledger) giveUp(kept uint64) error {
	l.imaging.Lock()
	old := l.tree
	l.exclusively(func() {
		l.tree, l.indexed, l.rebuilding, l.refetched, l.inherited = &noTree, 0, true, false, false
		l.current.Store(&state{replaced: l.current.Load().replaced})
	})
	old.Close()
	l.imaging.Unlock()
	return l.setAside(min(kept, l.log.len()))
}

func (l *Ledger) setAside(kept uint64) error {
	l.paging.Lock()
	defer l.paging.Unlock()
	b := l.bases.newest.Load()
	if b == nil || kept >= b.Cut {
		return l.log.setAside(kept)
	}
	if l.log.floor.Load() > 0 { // Without the base, nothing can be done with the pages above the floor.
		l.log.forget(0)
		l.log.floor.Store(0)
		l.log.file.bottom, kept = 0, 0
	}
	l.dropBases(nil)
	return cmp.Or(l.log.setAside(kept), storeFloor(l.fs, 0))
}

// follow moves to target in one step.
func (l *Ledger) follow(target *cert.CertifiedCheckpoint) error {
	var entries []tree.Entry
	gather := func(more []tree.Entry, _ uint64) error {
		entries = append(entries, more...)
		return nil
	}
	if good, err := l.log.scan(l.indexed, target.Pages, gather); err != nil {
		return l.incomplete(good, err)
	}
	change, err := l.tree.Prepare(entries)
	if err != nil {
		return err
	}
	if err := matches(change, target); err != nil {
		return err
	}
	return l.step(target, change)
}

// rebuild moves to target with a new tree, if that is quicker than to stride there. Readers keep the old checkpoint meanwhile.
func (l *Ledger) rebuild(target *cert.CertifiedCheckpoint) error {
	if l.indexed > 0 && !l.far(l.indexed, target.Pages) {
		return l.stride(target)
	}
	l.imaging.Lock()
	defer l.imaging.Unlock()
	b, err := l.build(target.Pages, target)
	if err != nil {
		return l.incomplete(b.at.Pages, err)
	}
	if err := l.store(target); err != nil {
		b.close()
		return err
	}
	l.install(b, target)
	return nil
}

// stride moves the tree to target in small steps, so that it needs no memory for a second tree. Readers get ErrNotReady
// meanwhile.
func (l *Ledger) stride(target *cert.CertifiedCheckpoint) error {
	_, err := l.log.scan(l.indexed, target.Pages, func(entries []tree.Entry, end uint64) error {
		change, err := l.tree.Prepare(entries)
		if err != nil {
			return err
		}
		l.exclusively(func() {
			l.tree.Apply(change)
			l.indexed, l.rebuilding = end, true
		})
		return l.saveImages()
	})
	if err != nil {
		return l.incomplete(l.indexed, err)
	}
	if err := matches(l.tree, target); err != nil {
		return err
	}
	if err := l.store(target); err != nil {
		return err
	}
	l.exclusively(func() { l.publish(target) })
	return nil
}

// incomplete returns ErrIncomplete if a scan has stopped at a page that fetching will mend, and otherwise the scan's error.
func (l *Ledger) incomplete(page uint64, cause error) error {
	if errors.Is(cause, ErrCorrupt) && l.log.lacks(page) == page {
		return ErrIncomplete
	}
	return cause
}
