package ledger

import (
	"errors"
	"sync/atomic"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/tree"
)

// This file is how a tree of names is made from the images and the pages: at a start, after a long catch-up, and after damage.

// A builder holds a tree of names that is being built. No reader sees it until its root has been compared with a
// certified one.
type builder struct {
	tree  *tree.Tree
	first uint64    // the first page that it has read; images stand in for those before
	at    tree.Mark // how far it has got
	// inherited says that the tree began from images on the disk. No root covers the records' places in those, so they
	// may be wrong: see doubt.
	inherited bool
	// via is the base that is read in place of the first pages, or nil. No root covers the records' places in that
	// either.
	via *base
}

func (b *builder) isInBase() bool { return b.at.Pages >= inBase }

// mark returns the point in the log after so many pages.
func (g *log) mark(pages uint64) tree.Mark {
	return tree.Mark{Pages: pages, Root: g.rootWith(pages, nil), Place: placeAt(g.start(pages), 0)}
}

// passes reports whether a mark is of this log, at or before page end. The log must have that many pages.
func (g *log) passes(m tree.Mark, end uint64) bool { return m.Pages <= end && g.mark(m.Pages) == m }

// shortcut returns a base that may be read in place of the first pages, on the way to page end, or nil. A base in
// somebody else's directory could have false places, so a ledger that no server runs uses one only if it lacks the
// pages.
func (l *Ledger) shortcut(end uint64) *base {
	b := l.bases.newest.Load()
	if b == nil || !l.log.passes(b.cut(), end) || l.log.floor.Load() == 0 && (!l.tended || b.isSpoilt()) {
		return nil
	}
	return b
}

// inherit returns a builder that starts from the images on the disk. It takes those that are of the ledger's own pages,
// up to end, or of the base.
func (l *Ledger) inherit(end uint64, via *base) *builder {
	// Bound the images by the size of the pages, since an entry is smaller than its row. Somebody else's directory
	// could otherwise ask for any amount of memory, with sparse files.
	var room atomic.Int64
	if room.Store(l.log.start(end) - l.log.start(min(end, l.log.cut())) + MaxPage); via != nil {
		room.Add(via.log.start(via.log.len()))
	}
	t, first := tree.Open(l.images, func(m tree.Mark, bytes int64) bool {
		if isOutline := bytes == 0; isOutline && via != nil && m.Pages < via.Cut { // It needs every later claim, to count the names.
			return false
		}
		isOfBase := via != nil && m.Root == via.Root && m.Pages >= inBase && m.Pages-inBase <= min(via.RowPages, via.log.len())
		return (isOfBase || l.log.passes(m, end)) && room.Add(-bytes) >= 0
	})
	return l.builderAt(t, first, via)
}

// builderAt returns a builder whose tree has the entries before a page, which may be one of a base.
func (l *Ledger) builderAt(t *tree.Tree, first uint64, via *base) *builder {
	b := &builder{tree: t, first: first, inherited: t.HasImages()}
	switch {
	case via == nil || via.Cut <= first && first < inBase:
		b.at = l.log.mark(first)
		return b
	case first < inBase:
		first = inBase + via.pageOf(l.log.start(first))
	}
	b.first, b.via, b.at = via.Cut, via, tree.Mark{Pages: first}
	return b
}

// loadBase takes the builder to a page of its base, and to the cut if that is the last with rows.
func (b *builder) loadBase(end uint64) error {
	_, err := b.via.log.scanFor(b.tree, b.at.Pages-inBase, end, func(entries []tree.Entry, end uint64) error {
		if len(entries) == 0 {
			return nil
		}
		b.tree.Queue(entries)
		b.at = tree.Mark{Pages: inBase + end, Root: b.via.Root, Place: entries[len(entries)-1].Place + 1}
		return b.tree.Save(b.at, unshared)
	})
	if err == nil && end == b.via.RowPages {
		b.at = b.via.cut()
	}
	return err
}

// load takes the builder to page end, or as far as the pages are sound. It writes images on the way, which bounds its memory.
func (b *builder) load(g *log, end uint64) error {
	if b.isInBase() {
		if err := b.loadBase(b.via.RowPages); errors.Is(err, ErrCorrupt) {
			return b.via.spoil(err)
		} else if err != nil {
			return err
		}
	}
	_, err := g.scanFor(b.tree, b.at.Pages, end, func(entries []tree.Entry, end uint64) error {
		b.tree.Queue(entries)
		b.at = g.mark(end)
		return b.tree.Save(b.at, unshared)
	})
	return err
}

// unshared is Ledger.exclusively for a tree that has no readers.
func unshared(change func()) { change() }

func (b *builder) close() {
	if b != nil {
		b.tree.Close()
	}
}

// build returns the tree of the first end pages, which are those of checkpoint k. If k is nil nothing could vouch for
// an image, so it uses only the pages. If a page is damaged, it leaves what it has done in l.ahead. The caller holds
// imaging.
//
// If the images give a wrong tree, it tries again and relies on less each time: first without outlines, then with only
// the sound images, then with only new ones, and at last in memory alone.
func (l *Ledger) build(end uint64, k *cert.CertifiedCheckpoint) (*builder, error) {
	const allImages, soundImages, newImages, noImages = 0, 1, 2, 3
	try := allImages
	if k == nil {
		try = newImages
	}
	for ; ; try++ {
		via := l.shortcut(end)
		switch try {
		case allImages, soundImages:
			l.aimAhead(end, via)
		case newImages:
			l.dropAhead()
			_ = tree.RemoveImages(l.fs) // Any that stay are checked again by the next start.
			l.ahead = l.builderAt(tree.New(l.images), 0, via)
		case noImages:
			l.ahead = l.builderAt(new(tree.Tree), 0, via)
		}
		b := l.ahead
		err := b.load(l.log, end)
		if err == nil {
			err = b.tree.Rehash()
		} else if errors.Is(err, errBadBase) && l.log.floor.Load() == 0 {
			l.dropAhead()
			try-- // The base is spoilt, so the pages are read this time.
			continue
		} else if !errors.Is(err, tree.ErrDamaged) {
			return b, err
		}
		if err == nil && k != nil {
			err = matches(b.tree, k)
		}
		switch {
		case err == nil:
			l.ahead = nil
			return b, nil
		case errors.Is(err, tree.ErrDamaged):
			b.tree.RemoveDamaged()
		case b.tree.Unproven():
			l.images.Quick, try = false, try-1 // The fault may be an outline's.
		case b.inherited:
			try = soundImages // Every checksum is right, so nothing tells which image is false.
		case b.via != nil && l.log.floor.Load() == 0:
			try, err = soundImages, b.via.spoil(err)
		case b.via != nil: // Either the base or k is false. The next start fetches the base again.
			l.dropAhead()
			return b, errors.Join(err, b.via.spoil(err))
		default:
			l.dropAhead()
			return b, err
		}
		l.dropAhead()
		l.images.Log.Warn("images of the tree of names are being rebuilt from the pages", "err", err)
	}
}

// aimAhead makes sure that l.ahead is a builder on its way to page end, or through a base that is still being fetched.
func (l *Ledger) aimAhead(end uint64, via *base) {
	switch b := l.ahead; {
	case b == nil:
	case via != nil && b.via == via && (b.isInBase() || b.at == via.cut()):
		return
	case l.log.passes(b.at, end) && b.at.Pages >= min(end, l.log.floor.Load()):
		return
	}
	l.dropAhead()
	l.ahead = l.inherit(end, via)
}

func (l *Ledger) dropAhead() {
	l.ahead.close()
	l.ahead = nil
}

// install gives the readers a new tree, and in the same moment the checkpoint k, unless that is nil. The caller holds writing and imaging.
func (l *Ledger) install(b *builder, k *cert.CertifiedCheckpoint) {
	defer l.tree.Close()
	l.exclusively(func() {
		l.tree, l.inherited, l.misled = b.tree, b.inherited || b.via != nil, false
		if k != nil {
			l.publish(k)
		}
	})
}

// far reports whether building a new tree reaches page end sooner than moving the present one on from page first. The
// ledger then at least doubles, so the two trees together take at most one and a half times the memory of the new one.
func (l *Ledger) far(first, end uint64) bool {
	return end > first && l.log.start(end)-l.log.start(first) > max(l.maxStep, l.log.start(first))
}
