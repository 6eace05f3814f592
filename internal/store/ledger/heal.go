package ledger

import (
	"context"
	"errors"
	"fmt"

	"github.com/ark-registry/ark/internal/store/tree"
	"github.com/ark-registry/ark/record"
)

// This file handles an image in use that has more damage than its parity can repair. Whoever needs the lost entries
// waits until the tree has been built again, since any guess could call a name free although it has an owner.

var errMisplaced = fmt.Errorf("%w: it has a record in the wrong place", tree.ErrDamaged)

// healing calls do. If that fails because an image is damaged, it rebuilds the tree and calls do again. The caller
// holds no lock.
func (l *Ledger) healing(do func() error) error {
	for {
		cause := do()
		if cause == nil || !errors.Is(cause, tree.ErrDamaged) {
			return cause
		}
		if err := l.healPatiently(cause); err != nil {
			return fmt.Errorf("%v, and cannot be rebuilt: %w", cause, err)
		}
	}
}

// AwaitRepairsToRebuild is AwaitRepairs for the damaged pages without which a damaged image cannot be rebuilt. It may be called at any time.
func (l *Ledger) AwaitRepairsToRebuild(patience func() (context.Context, context.CancelFunc)) {
	l.healPatience.Store(patience)
}

// healPatiently is heal, but waits for the damaged pages that stand in its way to be mended.
func (l *Ledger) healPatiently(cause error) error {
	patience, _ := l.healPatience.Load().(func() (context.Context, context.CancelFunc))
	for {
		page, err := l.heal(cause)
		if err != ErrIncomplete {
			return err
		}
		if !l.await(patience, func() bool { return l.log.lacks(page) != page }) {
			return fmt.Errorf("%w: page %d has not been mended", ErrCorrupt, page)
		}
	}
}

// heal builds the tree again, unless somebody else has done so since the damage was found. With ErrIncomplete it returns the page that it needs.
func (l *Ledger) heal(cause error) (page uint64, _ error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	switch page := l.log.lacks(0); {
	case !l.tree.Damaged() && !l.misled:
		return 0, nil
	case l.failed == errClosed:
		return 0, errClosed
	case page < l.indexed:
		return page, ErrIncomplete
	}
	l.images.Log.Warn("the tree of names is being built again", "err", cause)
	l.imaging.Lock()
	defer l.imaging.Unlock()
	l.dropAhead()
	if l.misled && l.log.floor.Load() == 0 { // The wrong place may have come from the base.
		l.dropBases(nil)
	}
	l.tree.RemoveDamaged()
	l.images.Quick = false // A false image that cannot be removed would otherwise be taken in again and again.
	k := l.Checkpoint()
	if l.rebuilding || l.misled {
		k = nil
	}
	b, err := l.build(l.indexed, k)
	if err != nil {
		for page := b.at.Pages; page < l.indexed; { // Each damaged page that is not noted now would cost another rebuild.
			_, page, _ = l.log.sweep(page, l.indexed)
		}
		return b.at.Pages, l.incomplete(b.at.Pages, err)
	}
	l.install(b, nil)
	return 0, nil
}

// doubt reports whether the tree has a wrong place for e's record, so that it must be built again from the pages alone.
// The root covers everything else in an entry, and an image's checksum finds any accident. But whoever forges an image
// can make its checksum right. The caller holds writing.
func (l *Ledger) doubt(e *tree.Entry) bool {
	l.misled = l.misled || l.inherited && e.Place != 0 && l.log.misplaces(e)
	return l.misled
}

// explain returns errMisplaced if a wrong place in the tree is why e's record could not be read, and otherwise the error of that read.
func (l *Ledger) explain(e *tree.Entry, err error) error {
	if !errors.Is(err, ErrCorrupt) || !l.log.misplaces(e) {
		return err
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	if now, _ := l.tree.Nearest(e.Slot); now != *e || l.doubt(e) { // In the first case, the tree has changed since it gave e.
		return errMisplaced
	}
	return err
}

// misplaces reports whether the log is sound at e's place, and yet does not have e's record there.
func (g *log) misplaces(e *tree.Entry) bool {
	offset := offsetOf(e.Place)
	isRow := func(buf []byte) bool {
		r, size, err := cutRow(buf)
		return err == nil && placeAt(offset, size) == e.Place && record.Sum(r.raw) == e.Digest
	}
	if buf, err := g.readRow(e.Place); err == nil && isRow(buf) {
		return false
	}
	if b := g.live.Load(); b != nil && g.isAbsent(e.Place) {
		_, err := b.row(e.Place)
		return err == nil
	}
	page := g.pageAt(offset)
	start, size, _ := g.entry(page)
	if size == 0 {
		return true
	}
	rows, err := g.readPage(nil, page)
	return err == nil && !isRow(rows[min(int(offset-start), len(rows)):])
}
