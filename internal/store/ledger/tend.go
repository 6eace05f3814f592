package ledger

import (
	"errors"

	"github.com/ark-registry/ark/internal/store/tree"
)

// This file is the work that a server does beside its checkpoints, for a ledger from OpenToServe.

// Chores returns a channel that has a value when Tend may have something to do.
func (l *Ledger) Chores() <-chan struct{} { return l.chores }

func (l *Ledger) wake() {
	select {
	case l.chores <- struct{}{}:
	default:
	}
}

// Tend does one piece of work on the tree of names, and reports whether there was any. One goroutine at a time may call it. A failure costs
// only memory or time, so it is logged and not returned.
func (l *Ledger) Tend() bool {
	return l.indexAhead() || l.writeImage() || l.Confirm() || l.writeOutline()
}

// Confirm hashes some of the tree's entries that the start has skipped, and reports whether there were any. Reads are
// several times slower until all have been hashed. Tend does this too, but in a rush it spends its time on images, so a
// server also calls Confirm from another goroutine.
func (l *Ledger) Confirm() bool {
	l.confirming.Lock()
	more, err := l.tree.Confirm()
	l.confirming.Unlock()
	if err != nil {
		_, err = l.heal(err) // If a page is damaged too, the next checkpoint or reader tries again.
		return err == nil
	}
	return more
}

// These limit how many outlines of the tree are written. Each takes several syncs of the disk that votes need too, and
// a rush would ask for twenty a second. So each checkpoint allows only a few more, up to one for each part of the tree.
const outlinesPerCheckpoint, mostOutlines = 4, 256

// writeOutline writes the next outline, if one is due and allowed.
func (l *Ledger) writeOutline() bool {
	l.writing.Lock()
	var outline *tree.Outline
	if l.failed == nil && !l.rebuilding && l.outlined < mostOutlines && l.tree.HasImages() {
		outline = l.tree.Outline(l.log.mark(l.indexed))
	}
	if outline == nil {
		l.writing.Unlock()
		return false
	}
	l.outlined++
	l.imaging.Lock()
	defer l.imaging.Unlock()
	l.writing.Unlock()
	outline.Write()
	return true
}

// writeImage writes the next image, if one is due. Checkpoints wait only while a part's later entries are copied, and later dropped.
func (l *Ledger) writeImage() bool {
	l.writing.Lock()
	t, draft := l.tree, (*tree.Draft)(nil)
	if l.failed == nil && t.Due() {
		draft = t.Draft(l.log.mark(l.indexed))
	}
	l.writing.Unlock()
	if draft == nil {
		return false
	}
	defer draft.Close()

	l.imaging.Lock()
	current := l.tree == t && !l.closed && t.Fits(draft)
	if current {
		draft.Write()
	}
	l.imaging.Unlock()

	var err error
	l.writing.Lock()
	l.imaging.Lock()
	if current && l.tree == t {
		err = t.Adopt(draft, l.exclusively)
	}
	l.imaging.Unlock()
	l.writing.Unlock()
	if err != nil {
		_, _ = l.heal(err) // If a page is damaged too, the next draft or reader tries again.
	}
	return true
}

// saveImages is writeImage for a caller that holds writing, and can wait.
func (l *Ledger) saveImages() error {
	if !l.tree.Due() {
		return nil
	}
	l.imaging.Lock()
	defer l.imaging.Unlock()
	return l.tree.Save(l.log.mark(l.indexed), l.exclusively)
}

// indexAhead puts some pages of a long catch-up into a second tree, so that little is left for Advance when the last page has come.
func (l *Ledger) indexAhead() bool {
	l.imaging.Lock()
	defer l.imaging.Unlock()
	l.paging.RLock()
	defer l.paging.RUnlock()
	if b := l.bases.coming.Load(); b != nil && !l.closed && l.MayTakeBase() {
		l.aimAhead(0, b)
		return l.indexBase()
	}
	first, end := uint64(0), l.log.lacks(0)
	if k := l.Checkpoint(); k != nil {
		first = k.Pages
	}
	if l.closed || !l.far(first, l.log.len()) {
		l.dropAhead()
		return false
	}
	if l.aimAhead(l.log.len(), l.shortcut(l.log.len())); l.ahead.isInBase() {
		return l.indexBase()
	}
	at := l.ahead.at.Pages
	if l.log.start(end)-l.log.start(at) <= l.maxStep/4 { // Fewer would not keep the cores busy.
		return false
	}
	return l.goesOn(l.ahead.load(l.log, max(at+1, l.log.fit(at, end, l.maxStep))))
}

// indexBase is indexAhead for the pages of a base.
func (l *Ledger) indexBase() bool {
	if !l.ahead.isInBase() {
		return false
	}
	b := l.ahead.via
	at, end := l.ahead.at.Pages-inBase, min(b.log.lacks(0), b.RowPages)
	if end < b.RowPages && (end <= at || b.log.start(end)-b.log.start(at) <= l.maxStep/4) {
		return false
	}
	return l.goesOn(l.ahead.loadBase(max(min(at+1, end), b.log.fit(at, end, l.maxStep))))
}

// goesOn reports whether indexing ahead may go on, after a step that has returned err.
func (l *Ledger) goesOn(err error) bool {
	if l.ahead.tree.Damaged() {
		l.ahead.tree.RemoveDamaged()
		l.dropAhead()
	}
	return err == nil // Advance meets any error again, and reports it.
}

// CheckPages checks the next few of the pages that OpenToServe did not read, and reports whether there were any. Gaps then has those that
// are damaged. One goroutine at a time may call it.
func (l *Ledger) CheckPages() bool {
	if !l.roundBegun {
		l.roundBegun = true
		l.CheckFiles()
		return true
	}
	l.paging.RLock()
	defer l.paging.RUnlock()
	if l.checkBase() { // It comes first, since votes may need it, and a long history takes weeks.
		return true
	}
	if l.endsChecked < min(l.unchecked, l.log.len())>>segmentBits { // A lost file must not go unseen for those weeks either.
		l.log.checkEnd(l.endsChecked)
		l.endsChecked++
		return true
	}
	l.checked = max(l.checked, l.log.floor.Load())
	first, end := l.checked, min(l.unchecked, l.log.len())
	if first >= end {
		return false
	}
	var rows []byte
	for end = l.log.fit(first, end, 16*MaxPage); l.checked < end; l.checked++ {
		rows, _ = l.log.readPage(rows, l.checked) // It notes any damage.
		l.log.checkHeader(l.checked)
	}
	return true
}

// checkBase is CheckPages for the newest base. A BaseMaker replaces one that is damaged.
func (l *Ledger) checkBase() bool {
	b := l.bases.newest.Load()
	if b == nil || l.baseChecked >= b.Pages {
		return false
	}
	end := min(b.Pages, l.baseChecked+16)
	if _, err := b.log.scan(l.baseChecked, end, nil); errors.Is(err, ErrCorrupt) {
		l.images.Log.Warn("check the disk", "err", b.spoil(err))
		end = b.Pages
	}
	l.baseChecked = end
	return true
}

// Recheck has CheckPages go through all the pages once more. It is for the goroutine that calls CheckPages.
func (l *Ledger) Recheck() {
	l.checked, l.baseChecked, l.endsChecked, l.unchecked, l.roundBegun = 0, 0, 0, l.log.len(), false
}
