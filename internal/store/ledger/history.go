package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// This file is how a ledger that began from a base gets the old pages. It copies one segment at a time, from the newest
// down, so that it always holds all the pages from one on. That page is its floor.

// ErrNoHistory means that the ledger has begun from a base, and has yet to copy the old pages that are wanted.
var ErrNoHistory = errors.New("the ledger has yet to copy its history")

var errHistoryNotReady = fmt.Errorf("%w: %w", ErrNotReady, ErrNoHistory)

// historyFile is the segment that is being copied. It counts for nothing until it is renamed, and lies in the archive
// if there is one.
const historyFile = "ledger-history"

// Size returns how many bytes the log's pages have, and how many of those the ledger has yet to copy or to mend.
func (l *Ledger) Size() (bytes, lacking int64) {
	l.paging.RLock()
	defer l.paging.RUnlock()
	return l.log.start(l.log.len()), l.log.start(l.log.floor.Load()) + l.log.damagedBytes()
}

// Floor returns how many of the log's first pages the ledger has yet to copy.
func (l *Ledger) Floor() uint64 { return l.log.floor.Load() }

// A Fetch downloads the pages that a sink lacks. They are verified against proof, in which only the number of pages and
// their root are set.
type Fetch func(proof *cert.Checkpoint, into Sink) error

// CopyHistory adds the newest segment that the ledger lacks, and reports whether it did. It fetches the pages, unless
// the directory has them all already, as it does if it was seeded. It waits for a checkpoint, which shows that the
// base's hashes are true. While it checks a seed it calls pause now and then, and stops with its error. One goroutine
// at a time may call it. An error loses nothing.
func (l *Ledger) CopyHistory(fetch Fetch, pause func() error) (copied bool, _ error) {
	c := l.beginHistory()
	if c == nil {
		return false, nil
	}
	if err := l.admitSeeds(); err != nil {
		return false, err
	}
	seeded, err := c.readSeed(pause)
	if err != nil {
		return false, err
	}
	if !seeded {
		if l.tended && roomFor(l.fs, historyFile) < c.bytes+baseReserve {
			return false, errors.New("the disk has no room for the history")
		}
		c.table = heldTable{starts: []int64{c.offset}}
		err := disk.Replace(l.fs, historyFile, func(file io.Writer) error {
			c.file = file
			return fetch(&c.proof, c)
		})
		if err != nil {
			return false, err
		}
	}
	if err = l.place(c, seeded); err == nil {
		err = l.lowerFloor(c)
	}
	return err == nil, err
}

// admitSeeds begins to use the archive, if there is one, since the history goes there.
func (l *Ledger) admitSeeds() error {
	if l.archive == nil {
		return nil
	}
	l.archive.moving.Lock()
	defer l.archive.moving.Unlock()
	return l.useArchive()
}

// A historyCopy is the Sink for the pages from the start of a segment to the floor.
type historyCopy struct {
	log    *log
	under  *base
	first  uint64
	offset int64 // of that page
	bytes  int64 // in all the pages
	bottom int64 // the position after them
	proof  cert.Checkpoint
	table  heldTable // of the pages so far
	file   io.Writer
}

func (l *Ledger) beginHistory() *historyCopy {
	l.writing.Lock()
	defer l.writing.Unlock()
	g, floor := l.log, l.log.floor.Load()
	if floor == 0 || l.failed != nil || l.indexed < floor {
		return nil
	}
	first := (floor - 1) >> segmentBits << segmentBits
	proof := cert.Checkpoint{Pages: floor, LogRoot: g.rootWith(floor, nil)}
	return &historyCopy{log: g, under: g.live.Load(), first: first, offset: g.start(first), bytes: g.start(floor) - g.start(first), bottom: g.file.bottom, proof: proof}
}

func (c *historyCopy) Lacks() uint64 { return c.first + uint64(c.table.pages()) }

func (c *historyCopy) Extend(r Range) error {
	if r.first > c.Lacks() {
		return ErrIncomplete
	}
	for page := c.Lacks(); page < min(r.End(), c.proof.Pages); page++ {
		p := r.pages[page-r.first]
		if _, err := c.file.Write(encode(page, p)); err != nil {
			return err
		}
		c.table.add(int64(len(p.rows)), p.hash)
	}
	return nil
}

// start returns the position of the first page's file.
func (c *historyCopy) start() int64 {
	if c.first == 0 {
		return 0
	}
	return position(c.offset, c.first-1)
}

// readSeed reports whether the directory has the true pages already, as it does if an administrator has copied them in.
// They must begin a file, since a file that held older segments too might have to be replaced for the sake of those.
func (c *historyCopy) readSeed(pause func() error) (bool, error) {
	if !c.log.file.hasFileAt(c.start()) || c.first == 0 && logFormat.CheckFile(logFile, c.log.file) != nil {
		return false, nil
	}
	c.table = heldTable{starts: []int64{c.offset}}
	for seed := (pageReader{read: c.log.excerpt}); c.Lacks() < c.proof.Pages; {
		p, sound := seed.page(position(c.table.end(), c.Lacks()) - headerSize)
		if !sound {
			return false, nil
		}
		before := c.table.end()
		if c.table.add(int64(len(p.rows)), p.hash); c.table.end()/pauseEvery > before/pauseEvery {
			if err := pause(); err != nil {
				return false, err
			}
		}
	}
	return c.isTrue(), nil
}

// isTrue reports whether the copy has just the pages that the index lists up to the floor.
func (c *historyCopy) isTrue() bool {
	g, floor := c.log, c.proof.Pages
	g.mu.RLock()
	defer g.mu.RUnlock()
	if c.Lacks() != floor || g.floor.Load() != floor || c.table.end() != g.startOf(floor) {
		return false
	}
	return subtrees(c.table.hashes.subtree).root(0, floor-c.first) == subtrees(g.subtree).root(c.first, floor)
}

// place checks a segment that has been copied, and puts its file among the log's. That may be on a slow disk, so
// checkpoints go on meanwhile.
func (l *Ledger) place(c *historyCopy, seeded bool) error {
	l.paging.RLock()
	defer l.paging.RUnlock()
	switch {
	case l.log.live.Load() != c.under:
		return ErrStale
	case !c.isTrue():
		return fmt.Errorf("%w: pages %d to %d are not where the base says", cert.ErrInvalid, c.first, c.proof.Pages)
	case seeded:
		return nil
	}
	return l.log.file.insert(historyFile, c.start(), c.bottom)
}

// lowerFloor adds a segment that is in place to the log. If a crash comes before the new floor is stored, the next
// start finds the copy as a seed.
func (l *Ledger) lowerFloor(c *historyCopy) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	g := l.log
	if l.failed != nil || g.live.Load() != c.under {
		return cmp.Or(l.failed, ErrStale)
	}
	if c.table.pages() == segmentPages() {
		s := g.sealed[c.first>>segmentBits]
		s.held.Store(&c.table)
		g.storeTable(s, &c.table)
	}
	if err := storeFloor(l.fs, c.first); err != nil {
		return err
	}
	g.file.bottom = c.start()
	g.floor.Store(c.first)
	return nil
}

// An absentTable stands in for the table of a segment below the floor. All its pages are empty, and have no true hash.
type absentTable struct{ first int64 }

func (t absentTable) start(int) int64                     { return t.first }
func (absentTable) subtree(_, _ int) (none record.Digest) { return none }
