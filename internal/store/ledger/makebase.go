package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/tree"
	"github.com/ark-registry/ark/record"
)

// This file is how an operator that holds the whole log makes its bases. A newcomer believes a base only if many
// operators offer the same one, so where a base is cut, and every byte of it, must follow from the log alone.

const (
	// Waste is the bytes of rows that later rows have replaced. A base is cut after the page with which the waste since
	// the last cut reaches both LeastWaste and a wasteShare-th of all that is not waste. So a newcomer fetches at most
	// a quarter more than the live rows, and each byte that is replaced costs an operator four of writing.
	LeastWaste = 16 << 20
	wasteShare = 4
	// mostReplaced is how many places a BaseMaker gathers before it stops at the last cut that it has passed. Only the
	// first base of a long history has more, and is then made in several steps.
	mostReplaced = 1 << 24
	// pauseEvery is how many bytes are read between two pauses. What has been written is synced then, so that no
	// vote's sync waits for much.
	pauseEvery = 4 << 20
	// baseReserve is the room that a base leaves on the disk.
	baseReserve = 1 << 30
)

var errNoRoom = errors.New("the disk has no room for a base")

// A BaseMaker follows a ledger's log, and makes each base when it is due. It is for one goroutine, and a ledger may have one.
type BaseMaker struct {
	l          *Ledger
	leastWaste int64
	pause      func() error
	read       int // bytes since the last pause

	from     *base     // the base at which the count of waste began, or nil
	at       tree.Mark // how far that count has got
	waste    int64     // in all the pages before that
	replaced []place   // the rows that the pages since from have made needless

	due         wire.Base // the last cut that the tally has passed, which may be from's
	replacedDue int       // how many of the places are of rows before that
}

// BaseMaker returns a maker that calls pause now and then, and stops with its error. All operators of a registry must
// give the same leastWaste, which is LeastWaste except in tests.
func (l *Ledger) BaseMaker(leastWaste int64, pause func() error) *BaseMaker {
	return &BaseMaker{l: l, leastWaste: leastWaste, pause: pause}
}

// Make reads the pages that are new to it, makes a base if one is due, and reports whether it did. After an error the
// ledger is as sound as before, and Make may be called again.
func (m *BaseMaker) Make() (made bool, _ error) {
	if m.l.bases.earlier.Load() != nil && m.l.isCramped() {
		m.l.tidyBases()
	}
	end, mayBeDue := m.begin()
	if !mayBeDue {
		return false, nil
	}
	if err := m.tally(end); err != nil || m.replacedDue == 0 {
		return false, err
	}
	b, err := m.write()
	if err == nil {
		err = m.l.installBase(b, m.from)
	}
	if err != nil {
		b.close()
		m.l.tidyBases()
		return false, err
	}
	m.from, m.replaced, m.replacedDue = b, slices.Clone(m.replaced[m.replacedDue:]), 0
	return true, nil
}

// begin makes sure that the count of waste is of the ledger's present log and newest base, and returns the end of the
// checkpoint.
func (m *BaseMaker) begin() (end tree.Mark, mayBeDue bool) {
	l := m.l
	l.writing.Lock()
	defer l.writing.Unlock()
	pages := l.indexed
	if l.failed != nil || l.rebuilding || pages == 0 || l.log.floor.Load() > 0 {
		return end, false
	}
	isNeedless := func(b *base) bool { return l.useBase(b) != nil || l.archive == nil && l.isCramped() }
	if b := l.bases.newest.Load(); l.bases.coming.Load() != nil || b != nil && isNeedless(b) {
		l.imaging.Lock()
		l.dropAhead()
		l.dropBases(nil)
		l.imaging.Unlock()
	}
	if b := l.bases.newest.Load(); b != m.from || !l.log.passes(m.at, pages) {
		*m = BaseMaker{l: l, leastWaste: m.leastWaste, pause: m.pause, from: b, at: l.log.mark(0)}
		if b != nil {
			m.at, m.waste, m.due = b.cut(), b.Waste, b.Base
		}
	}
	return l.log.mark(pages), l.log.start(pages) >= m.leastWaste
}

// tally counts the waste in the pages up to a point in the log, and notes the cuts that it passes.
func (m *BaseMaker) tally(end tree.Mark) (err error) {
	g, rows, page := m.l.log, []byte(nil), m.at.Pages
	for page < end.Pages && (m.replacedDue == 0 || len(m.replaced) < mostReplaced) {
		var offset int64
		if rows, offset, err = m.readPage(g, rows, page); err != nil {
			break
		}
		replaced, waste := m.replaced, m.waste
		err = eachRow(rows, offset, func(r row, _ place) error {
			if r.back == 0 {
				return nil
			}
			slot, err := record.SlotOf(r.raw)
			if !tree.IsMilestone(slot.Version - 1) {
				replaced, waste = append(replaced, r.back), waste+int64(cmp.Or(lengthOf(r.back), len(r.raw)))
			}
			return err
		})
		if err != nil {
			break
		}
		m.replaced, m.waste, page, offset = replaced, waste, page+1, offset+int64(len(rows))
		if waste-m.due.Waste >= max(m.leastWaste, (offset-waste)/wasteShare) {
			m.due, m.replacedDue = wire.Base{Cut: page, End: offset, Waste: waste}, len(replaced)
		}
	}
	m.l.paging.RLock()
	defer m.l.paging.RUnlock()
	if !g.passes(end, g.len()) {
		m.at = tree.Mark{Pages: inBase} // The next Make begins again.
		return ErrStale
	}
	if m.at = g.mark(page); m.replacedDue > 0 {
		m.due.CutRoot = g.mark(m.due.Cut).Root
	}
	return err
}

// readPage returns a page of the ledger or of a base, and its offset there.
func (m *BaseMaker) readPage(g *log, buf []byte, page uint64) (rows []byte, offset int64, err error) {
	if m.read >= pauseEvery {
		if m.read, err = 0, m.pause(); err != nil {
			return nil, 0, err
		}
	}
	m.l.paging.RLock()
	defer m.l.paging.RUnlock()
	if page >= g.len() {
		return nil, 0, ErrStale
	}
	rows, err = g.readPage(buf, page)
	m.read += len(rows)
	return rows, g.start(page), err
}

// write stores the base that is due, all but its head. It has the rows of the base before and of the pages since, less
// those that are replaced.
func (m *BaseMaker) write() (*base, error) {
	l := m.l
	l.tidyBases()
	if wanted := m.due.End - m.due.Waste + baseReserve; disk.Room(l.fs) < wanted {
		l.bases.roomWanted.Store(wanted)
		return nil, errNoRoom
	}
	l.bases.roomWanted.Store(0)
	b, err := l.openBase(m.due, 0)
	if err != nil {
		return nil, err
	}
	replaced := m.replaced[:m.replacedDue]
	slices.Sort(replaced)
	w := baseWriter{log: b.log, err: b.log.truncate(0)}
	keep := func(r row, at place) error {
		for len(replaced) > 0 && replaced[0] < at {
			replaced = replaced[1:]
		}
		if len(replaced) == 0 || replaced[0] != at {
			w.add(r, offsetOf(at))
		}
		return w.err
	}
	first := uint64(0)
	if m.from != nil {
		first, err = m.from.Cut, m.eachRow(m.from.log, 0, m.from.RowPages, keep)
	}
	if err == nil {
		err = m.eachRow(l.log, first, b.Cut, keep)
	}
	if err != nil {
		return b, err
	}
	w.closePage()
	b.RowPages = b.log.len()
	for rows := range slices.Chunk(append(l.log.appendIndex(nil, b.Cut), w.blocks...), MaxPage) {
		w.append(rows)
	}
	b.Pages, b.Root = b.log.len(), b.log.rootWith(b.log.len(), nil)
	return b, cmp.Or(w.err, b.log.sync())
}

func (m *BaseMaker) eachRow(g *log, first, end uint64, visit func(row, place) error) (err error) {
	var rows []byte
	for page := first; page < end && err == nil; page++ {
		var offset int64
		if rows, offset, err = m.readPage(g, rows, page); err == nil {
			err = g.eachRow(rows, offset, visit)
		}
	}
	return err
}

// isCramped reports whether the disk is so full that bases should give their room to the pages, without which the operator stops.
func (l *Ledger) isCramped() bool { return disk.Room(l.fs) < baseReserve/2 }

// tidyBases removes all bases but the newest, and one that is being fetched.
func (l *Ledger) tidyBases() {
	l.writing.Lock()
	l.bases.earlier.Swap(nil).close()
	newest, coming := l.bases.newest.Load(), l.bases.coming.Load()
	l.writing.Unlock()
	removeBases(l.fs, newest, coming) // Large files take a while, for which no checkpoint should wait.
}

// installBase makes b the newest base, unless the ledger has given up its pages, or the base before, meanwhile.
func (l *Ledger) installBase(b, before *base) error {
	if l.archive != nil {
		if err := b.loadGuide(); err != nil {
			return err
		}
	}
	if err := b.seal(); err != nil {
		return err
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.failed != nil || l.bases.newest.Load() != before {
		return ErrStale
	}
	if err := l.useBase(b); err != nil {
		return err
	}
	l.bases.earlier.Store(before)
	l.bases.newest.Store(b)
	return nil
}

// useBase fails unless a base is sound, and of the ledger's own pages. If old pages may lie on a slow disk, it has the
// log read live rows from the base. The caller holds writing.
func (l *Ledger) useBase(b *base) error {
	switch {
	case b.isSpoilt():
		return errBadBase
	case !l.log.passes(b.cut(), l.indexed):
		return ErrStale
	case l.archive == nil:
		l.log.live.Store(nil)
		return nil
	}
	if err := b.loadGuide(); err != nil {
		return err
	}
	l.log.live.Store(b)
	return nil
}

// A baseWriter puts rows into the pages of a base, and lists their blocks. Its first error sticks.
type baseWriter struct {
	log    *log
	blocks []byte
	err    error

	page  []byte
	block int   // where the open block starts in the page
	first int64 // the offset in the ledger of that block's first row
	next  int64 // and of the row that would follow its last
}

func (w *baseWriter) add(r row, offset int64) {
	if len(w.page)+len(r.raw)+4*binary.MaxVarintLen64 > MaxPage {
		w.closePage()
	} else if len(w.page)-w.block >= blockBytes {
		w.closeBlock()
	}
	isFirst := len(w.page) == w.block
	if isFirst {
		w.first = offset
	}
	if isFirst || offset != w.next {
		w.page = row{back: uint64(offset)}.appendTo(w.page)
	}
	used := len(w.page)
	w.page = r.appendTo(w.page)
	w.next = offset + int64(len(w.page)-used)
}

func (w *baseWriter) closeBlock() {
	block := w.page[w.block:]
	w.blocks = binary.BigEndian.AppendUint64(w.blocks, uint64(w.first))
	for _, field := range []uint32{uint32(w.log.len()), uint32(w.block), uint32(len(block)), crc32.Checksum(block, tableSums)} {
		w.blocks = binary.BigEndian.AppendUint32(w.blocks, field)
	}
	w.block = len(w.page)
}

func (w *baseWriter) closePage() {
	if len(w.page) > 0 {
		w.closeBlock()
		w.append(w.page)
		w.page, w.block = w.page[:0], 0
	}
}

func (w *baseWriter) append(rows []byte) {
	if w.err == nil {
		w.err = w.log.append([]page{newPage(rows)})
	}
	if w.err == nil && w.log.unsynced >= pauseEvery {
		w.err = w.log.sync()
	}
}
