package ledger

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/tree"
)

// OpenSmall is OpenToServe for a ledger that has images, and takes a catch-up for a long one, at a few hundred names.
func OpenSmall(fs disk.FS, v *cert.Verifier, unsaved uint64) (*Ledger, error) {
	return open(fs, v, 0, options{tended: true, images: tree.Config{Unsaved: unsaved}, maxStep: 4096})
}

// NewSmallImport is NewImport for such a ledger.
func NewSmallImport(fs disk.FS, unsaved uint64) *Import {
	return newImport(tree.Config{FS: fs, Unsaved: unsaved}, 0)
}

// PagesSkipped returns how many pages the start did not have to read.
func (l *Ledger) PagesSkipped() uint64 { return l.unchecked }
