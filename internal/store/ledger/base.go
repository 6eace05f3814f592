package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/tree"
)

// A base is a compacted copy of the log up to some page, its cut. It leaves out the rows that later rows before the cut
// have replaced. It can stand in for those pages wherever only the names' newest records matter, and so for all that a
// vote needs.
//
// It is stored as a log of its own, so that its pages are proven, fetched and resumed as the ledger's are. They hold
// the rows in their original order, and then a guide. Where rows are left out, a row with no record gives the ledger's
// offset of the next.
type base struct {
	wire.Base
	fs    disk.FS
	log   *log
	guide atomic.Pointer[guide] // nil until rows are wanted by their places
}

const (
	baseFiles = "ledger-base-"
	// inBase marks an image of the tree that was written while a base was being read. It is added to the page number in
	// the image's mark, which then counts the base's pages.
	inBase = 1 << 63
)

var (
	// A base has a head once it is complete and durable, and until it is found damaged.
	baseHead = disk.Format{Kind: "ledger-head", Version: 1, MaxSize: 1 << 10}

	errBadBase = errors.New("the ledger's base is damaged")
)

// baseDir is the files of one base. It shows "ledger-base-CUT-NAME" as "ledger-NAME".
type baseDir struct {
	disk.FS
	prefix string
}

func dirOfBase(fs disk.FS, cut uint64) baseDir {
	return baseDir{fs, fmt.Sprintf("%s%012d-", baseFiles, cut)}
}

func (d baseDir) real(name string) string { return strings.Replace(name, "ledger-", d.prefix, 1) }

func (d baseDir) Open(name string) (disk.File, error) { return d.FS.Open(d.real(name)) }
func (d baseDir) Rename(from, to string) error        { return d.FS.Rename(d.real(from), d.real(to)) }
func (d baseDir) Remove(name string) error            { return d.FS.Remove(d.real(name)) }
func (d baseDir) Room() int64                         { return disk.Room(d.FS) }

func (d baseDir) OpenToRead(name string) (disk.File, error) {
	return disk.OpenToRead(d.FS, d.real(name))
}

func (d baseDir) List() (own []string, _ error) {
	names, err := d.FS.List()
	for _, name := range names {
		if strings.Contains(name, d.prefix) {
			own = append(own, strings.Replace(name, d.prefix, "ledger-", 1))
		}
	}
	return own, err
}

// removeBases removes the files of all bases but some. Whatever stays costs only room.
func removeBases(fs disk.FS, but ...*base) {
	names, _ := fs.List()
	for _, name := range names { // A head sorts before its base's other files, so a crash leaves no head without those.
		cut, isOfBase := baseOfFile(name)
		if isOfBase && !slices.ContainsFunc(but, func(b *base) bool { return b != nil && b.Cut == cut }) {
			_ = fs.Remove(name)
		}
	}
}

// openBase opens the pages that the directory has of a base, which may be none. It trusts the tables for the first skip
// pages, and does not read their headers.
func (l *Ledger) openBase(of wire.Base, skip uint64) (*base, error) {
	b := &base{Base: of, fs: dirOfBase(l.fs, of.Cut)}
	halt := func(cause error) { l.halt(b.spoil(cause)) }
	g, err := openLog(b.fs, &keeper{log: l.images.Log, halt: halt, skip: skip})
	if err != nil {
		return nil, err
	}
	b.log, g.eachRow = g, eachKeptRow
	return b, nil
}

// storedBase opens the newest complete base among some files, or returns nil. The caller must still check that it
// belongs to this ledger's log.
func (l *Ledger) storedBase(names []string) *base {
	for _, name := range slices.Backward(names) {
		var head wire.Base
		cut, isOfBase := baseOfFile(name)
		if !isOfBase || name != dirOfBase(l.fs, cut).real(baseHead.Kind) {
			continue
		}
		if found, _ := baseHead.Read(dirOfBase(l.fs, cut), &head); !found || head.Cut != cut || cut == 0 {
			continue
		}
		var skip uint64
		if l.tended { // Tables are believed only in a server's own directory.
			skip = head.Pages
		}
		if b, err := l.openBase(head, skip); err == nil && b.isComplete() {
			return b
		} else if err == nil {
			b.close()
		}
	}
	return nil
}

// proofOf returns a checkpoint with a base's number of pages and their root, against which its pages are verified.
func proofOf(b wire.Base) *cert.Checkpoint { return &cert.Checkpoint{Pages: b.Pages, LogRoot: b.Root} }

func (b *base) isComplete() bool {
	return b.RowPages < b.Pages && b.log.lacks(0) == b.Pages && b.log.holds(proofOf(b.Base))
}

// seal makes a complete base durable.
func (b *base) seal() error {
	if err := b.log.sync(); err != nil {
		return err
	}
	return baseHead.Write(b.fs, &b.Base)
}

// spoil marks a base that has failed a check, so that no later start relies on it. It returns the error for whoever
// needed the base.
func (b *base) spoil(cause error) error {
	b.log.spoil(0)
	_ = b.fs.Remove(baseHead.Kind) // It may be gone already.
	return fmt.Errorf("%w, and will be replaced: %v", errBadBase, cause)
}

func (b *base) isSpoilt() bool { return b.log.lacks(0) < b.log.len() }

func (b *base) close() {
	if b != nil {
		_ = b.log.close() // Whatever matters of it has been synced.
	}
}

// cut returns the point in the ledger's log that the base reaches.
func (b *base) cut() tree.Mark {
	return tree.Mark{Pages: b.Cut, Root: b.CutRoot, Place: placeAt(b.End, 0)}
}

// pageOf returns the base's page from which to read, to get all its rows from an offset of the ledger on.
func (b *base) pageOf(offset int64) uint64 {
	if offset == 0 {
		return 0
	}
	after := sort.Search(int(b.RowPages), func(page int) bool {
		rows, err := b.log.readPage(nil, uint64(page))
		first, _ := cutStamp(rows)
		return err != nil || int64(first) > offset
	})
	return uint64(max(0, after-1))
}

// eachKeptRow is eachRow for a page of a base.
func eachKeptRow(rows []byte, _ int64, visit func(row, place) error) error {
	for offset := int64(0); len(rows) > 0; {
		r, size, err := cutRow(rows)
		if err != nil {
			return err
		}
		if rows = rows[size:]; len(r.raw) == 0 {
			offset = int64(r.back)
			continue
		}
		if err := visit(r, placeAt(offset, size)); err != nil {
			return err
		}
		offset += int64(size)
	}
	return nil
}

// bases holds the bases that a ledger has. Each may be nil. They are replaced only under Ledger.writing.
type bases struct {
	newest atomic.Pointer[base]
	// earlier is the base before the newest, which a newcomer may still be fetching. It is removed when the work on the
	// next begins.
	earlier atomic.Pointer[base]
	// coming is the base that the ledger is fetching. It has no others meanwhile.
	coming atomic.Pointer[base]
	// roomWanted is the room for want of which the next base has not been made, or 0.
	roomWanted atomic.Int64
}

// dropBases closes all the bases, and removes their files, but for those of one.
func (l *Ledger) dropBases(but *base) {
	l.closeBases()
	removeBases(l.fs, but)
}

func (l *Ledger) closeBases() {
	l.log.live.Store(nil)
	for _, b := range []*atomic.Pointer[base]{&l.bases.newest, &l.bases.earlier, &l.bases.coming} {
		b.Swap(nil).close()
	}
}

// Bases returns the bases that the ledger offers, newest first. It offers none while it knows of a page that it lacks,
// or has yet to see that all its files are there.
func (l *Ledger) Bases() (offered []wire.Base) {
	l.paging.RLock()
	defer l.paging.RUnlock()
	k := l.Checkpoint()
	if k == nil || !l.filesChecked.Load() || l.log.floor.Load() > 0 || l.log.lacks(0) < k.Pages {
		return nil
	}
	for _, b := range []*base{l.bases.newest.Load(), l.bases.earlier.Load()} {
		if b != nil && !b.isSpoilt() && l.log.passes(b.cut(), k.Pages) {
			offered = append(offered, b.Base)
		}
	}
	return offered
}

// basePages is Pages for the pages of a base.
func (l *Ledger) basePages(request *wire.GetPages) *wire.Pages {
	for _, b := range []*base{l.bases.newest.Load(), l.bases.earlier.Load()} {
		if b != nil && b.Cut == request.Base && b.Pages == request.Size {
			return b.log.serve(request)
		}
	}
	return &wire.Pages{ID: request.ID}
}
