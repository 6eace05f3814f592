package ledger

import (
	"errors"
	"fmt"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/tree"
)

const (
	// MaxRange bounds the bytes of pages in one reply.
	MaxRange = 4 * MaxPage
	// maxStep is the most that Advance adds without turning readers away, but for a single checkpoint of any size.
	maxStep = 64 << 20
)

// Pages serves a request with as many pages as fit in a reply. It has none if the checkpoint is too old for the request.
func (l *Ledger) Pages(request *wire.GetPages) *wire.Pages {
	l.paging.RLock()
	defer l.paging.RUnlock()
	reply, first, size := &wire.Pages{ID: request.ID}, request.First, request.Size
	if k := l.Checkpoint(); k == nil || size > k.Pages || first >= size {
		return reply
	}
	end := l.log.fit(first, first+min(request.Count, wire.MaxPages, size-first), MaxRange)
	for i := first; i < end; i++ {
		rows, err := l.log.readPage(nil, i)
		if err != nil {
			break
		}
		reply.Pages = append(reply.Pages, rows)
	}
	if len(reply.Pages) > 0 {
		reply.Proof = l.log.prove(size, first, first+uint64(len(reply.Pages)))
	}
	return reply
}

// A Range is some consecutive pages that have been verified.
type Range struct {
	first uint64
	pages []page
	bytes int
}

// End returns the number of the page after the last.
func (r Range) End() uint64 { return r.first + uint64(len(r.pages)) }

// Bytes returns the size of the pages.
func (r Range) Bytes() int { return r.bytes }

// Full reports whether one more page might not have fitted in the reply.
func (r Range) Full() bool { return r.bytes+MaxPage > MaxRange }

// Verify checks, by hashing alone, that a reply holds pages of a certified checkpoint, from first on.
func Verify(target *cert.Checkpoint, first uint64, reply *wire.Pages) (Range, error) {
	r := Range{first: first}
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
	return r, nil
}

// Held returns how many pages the ledger has, which may be more than its checkpoint covers.
func (l *Ledger) Held() uint64 { return l.log.len() }

// Extend adds those pages of r that the ledger lacks. It returns ErrIncomplete if r starts after Held.
func (l *Ledger) Extend(r Range) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	switch held := l.log.len(); {
	case l.failed != nil:
		return l.failed
	case r.first > held:
		return ErrIncomplete
	case r.End() > held:
		l.failed = l.log.append(r.pages[held-r.first:])
	}
	return l.failed
}

// Advance moves to a checkpoint that the caller has verified, unless the ledger is that far already. It is durable if
// Advance returns nil. ErrIncomplete asks for the pages from Held on: Verify them, Extend, and try again.
//
// Prove goes on throughout a short move. During a long one, it gives ErrNotReady.
func (l *Ledger) Advance(target *cert.CertifiedCheckpoint) error {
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
	case target.Pages > l.log.len():
		return ErrIncomplete
	}
	var err error
	switch {
	case !l.log.holds(&target.Checkpoint):
		err = l.refetch(l.indexed, ErrCorrupt)
	case l.rebuilding || target.Number > now.Number+1 && l.log.start(target.Pages)-l.log.start(l.indexed) > maxStep:
		err = l.rebuild(target)
	default:
		err = l.follow(target)
	}
	if err != ErrIncomplete {
		l.failed = err
	}
	return err
}

// rewind sets aside the pages that a rescue on the way to target has given up, or that retired keys have forged. If the checkpoint covers any of them, the ledger
// is then without one, as after damage. A crash leaves it so too.
func (l *Ledger) rewind(target *cert.CertifiedCheckpoint) error {
	now := l.current.Load()
	if now.checkpoint == nil {
		return nil
	}
	var kept uint64
	if restart := l.verifier.RestartBetween(target.Shard, now.checkpoint.Number, target.Number); restart != nil {
		if kept = restart.Kept; now.checkpoint.Pages <= kept {
			return nil
		}
	} else if !l.forged(now.checkpoint, target) {
		return nil
	}
	l.paging.Lock()
	defer l.paging.Unlock()
	l.exclusively(func() {
		l.tree, l.milestones, l.indexed, l.rebuilding = new(tree.Tree), nil, 0, true
		l.current.Store(&state{replaced: now.replaced})
	})
	return l.log.setAside(kept)
}

// forged reports whether the ledger's checkpoint has retired signers, and cannot lie on the way to one of a later roster. Those keys
// have then made it up, before the changes of roster were known here.
func (l *Ledger) forged(now, target *cert.CertifiedCheckpoint) bool {
	if !SignedBefore(now, target) || !errors.Is(l.verifier.Checkpoint(now, now.Shard), cert.ErrRetired) {
		return false
	}
	return now.Number >= target.Number || now.Pages > target.Pages || target.Pages <= l.log.len() && !l.log.holds(&target.Checkpoint)
}

// SignedBefore reports whether two checkpoints have certificates, and the first's is under an earlier roster.
func SignedBefore(a, b *cert.CertifiedCheckpoint) bool {
	signed := func(k *cert.CertifiedCheckpoint) bool { return k.Certificate != nil && len(k.Certificate.Members) > 0 }
	return signed(a) && signed(b) && a.Certificate.Members[0].Header.Roster < b.Certificate.Members[0].Header.Roster
}

// follow moves to target in one step.
func (l *Ledger) follow(target *cert.CertifiedCheckpoint) error {
	var entries []tree.Entry
	if good, err := l.log.scan(l.indexed, target.Pages, func(more []tree.Entry) { entries = append(entries, more...) }); err != nil {
		return l.refetch(good, err)
	}
	marks := milestones(entries)
	change := l.tree.Prepare(entries)
	if err := matches(change, target); err != nil {
		return err
	}
	return l.step(target, change, marks)
}

// rebuild moves to target bit by bit, with no memory beside the tree's own.
func (l *Ledger) rebuild(target *cert.CertifiedCheckpoint) (err error) {
	l.indexed, err = l.log.scan(l.indexed, target.Pages, l.load)
	if err != nil {
		return l.refetch(l.indexed, err)
	}
	l.tree.Rehash() // touches only hashes, which nobody reads while the tree is rebuilding
	if err := matches(l.tree, target); err != nil {
		return err
	}
	if err := l.store(target); err != nil {
		return err
	}
	l.exclusively(func() { l.publish(target) })
	return nil
}

// refetch sets aside the pages from a damaged one on, and asks for them again.
func (l *Ledger) refetch(damaged uint64, cause error) error {
	if !errors.Is(cause, ErrCorrupt) || errors.Is(cause, errRow) || damaged == l.log.len() {
		return cause // fetching would not help
	}
	if err := l.log.setAside(damaged); err != nil {
		return err
	}
	return ErrIncomplete
}
