package ledger

import (
	"errors"
	"sync/atomic"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/tree"
)

// This file is how a tree of names is made from the images and the pages: at a start, after a long catch-up, and after damage.

// A builder has a tree that no reader can see, since its root has not been compared with a certified one.
type builder struct {
	tree  *tree.Tree
	first uint64    // the first page that it has read; images stand in for those before
	at    tree.Mark // how far it has got
	// inherited says that it began with images from the disk. No root covers the places in those: see doubt.
	inherited bool
}

// mark returns the point in the log after so many pages.
func (g *log) mark(pages uint64) tree.Mark {
	return tree.Mark{Pages: pages, Root: g.rootWith(pages, nil), Place: placeAt(g.start(pages), 0)}
}

// passes reports whether the log passes through a mark by page end, which it must have.
func (g *log) passes(m tree.Mark, end uint64) bool { return m.Pages <= end && g.mark(m.Pages) == m }

// inherit returns a builder with the images that are of the ledger's own pages, and of no more than end.
func (l *Ledger) inherit(end uint64) *builder {
	var total atomic.Int64
	t, first := tree.Open(l.images, func(m tree.Mark, bytes int64) bool {
		// An entry is smaller than its row. A stranger's directory could otherwise ask for any amount of memory, with sparse files.
		return l.log.passes(m, end) && total.Add(bytes) <= l.log.start(end)+MaxPage
	})
	return &builder{tree: t, first: first, at: l.log.mark(first), inherited: t.HasImages()}
}

// load takes the builder to page end, or as far as the pages are sound. It writes images on the way, which bounds its memory.
func (b *builder) load(g *log, end uint64) error {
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

// build returns the tree of the first end pages, which are those of k. Without k nothing could vouch for an image, so it then uses only
// the pages. If a page is damaged, it leaves what it has done in l.ahead. The caller holds imaging.
//
// Each try that the images spoil leads to one that relies on less: on no outline, on the sound images, on none but new ones, and on no disk at all.
func (l *Ledger) build(end uint64, k *cert.CertifiedCheckpoint) (*builder, error) {
	const allImages, soundImages, newImages, noImages = 0, 1, 2, 3
	try := allImages
	if k == nil {
		try = newImages
	}
	for ; ; try++ {
		switch try {
		case allImages, soundImages:
			l.aimAhead(end)
		case newImages:
			l.dropAhead()
			_ = tree.RemoveImages(l.fs) // Any that stay are checked again by the next start.
			l.ahead = &builder{tree: tree.New(l.images)}
		case noImages:
			l.ahead = &builder{tree: new(tree.Tree)}
		}
		b := l.ahead
		err := b.load(l.log, end)
		if err == nil {
			err = b.tree.Rehash()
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
		default:
			l.dropAhead()
			return b, err
		}
		l.dropAhead()
		l.images.Log.Warn("images of the tree of names are being rebuilt from the pages", "err", err)
	}
}

// aimAhead sees to it that l.ahead is on its way to page end.
func (l *Ledger) aimAhead(end uint64) {
	if l.ahead == nil || !l.log.passes(l.ahead.at, end) {
		l.dropAhead()
		l.ahead = l.inherit(end)
	}
}

func (l *Ledger) dropAhead() {
	l.ahead.close()
	l.ahead = nil
}

// install gives the readers a new tree, and in the same moment the checkpoint k, unless that is nil. The caller holds writing and imaging.
func (l *Ledger) install(b *builder, k *cert.CertifiedCheckpoint) {
	defer l.tree.Close()
	l.exclusively(func() {
		l.tree, l.inherited, l.misled = b.tree, b.inherited, false
		if k != nil {
			l.publish(k)
		}
	})
}

// far reports whether a new tree gets from page first to page end sooner than the present one does. Since the ledger then at least
// doubles, the two together take at most one and a half times the memory of the new one.
func (l *Ledger) far(first, end uint64) bool {
	return end > first && l.log.start(end)-l.log.start(first) > max(l.maxStep, l.log.start(first))
}
