package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/tree"
	"github.com/ark-registry/ark/record"
)

// ErrNoCheckpoint means that a directory holds no ledger, or one that has not reached a checkpoint of its own yet.
var ErrNoCheckpoint = errors.New("no checkpoint is stored here")

// Stored returns the checkpoint in fs, of whichever shard, without verifying its certificate.
func Stored(fs disk.FS, v *cert.Verifier) (*cert.CertifiedCheckpoint, error) {
	found, err := readHeads(fs, v)
	if found.checkpoint == nil {
		return nil, cmp.Or(err, found.damage, ErrNoCheckpoint)
	}
	return found.checkpoint, nil
}

// Replay reads the records of checkpoint k in fs without trusting those who certified it, and changes nothing. It checks
// their form, every name's chain, and both roots. It gives visit each page's records, and the version before each.
func Replay(fs disk.FS, v *cert.Verifier, k *cert.CertifiedCheckpoint, visit func(records, prevs []*record.Record) error) error {
	switch names, err := fs.List(); {
	case err != nil:
		return err
	case floorIn(names) > 0:
		return fmt.Errorf("%w, and lacks its first %d pages", ErrNoHistory, floorIn(names))
	case slices.Contains(names, logFile):
	case UsesArchive(names):
		return ErrArchived
	default:
		return fmt.Errorf("%w: %s is missing", ErrCorrupt, logFile)
	}
	g, err := openLog(fs, nil)
	if err != nil {
		return err
	}
	defer g.close()
	if g.lacks(0) < g.len() {
		return fmt.Errorf("%w: the first line of %s is spoiled", ErrCorrupt, logFile)
	}
	return (&Replayer{log: g, firstRoster: v.Genesis().Roster.Record}).To(k, visit)
}

// A Replayer does what Replay does, from one checkpoint on to the next. It has a tree of names of its own, all in memory.
type Replayer struct {
	log         *log
	firstRoster *record.Record
	tree        tree.Tree
	pages       uint64 // how many it has read
}

// Replayer returns a Replayer that starts at the ledger's first page.
func (l *Ledger) Replayer(v *cert.Verifier) *Replayer {
	return &Replayer{log: l.log, firstRoster: v.Genesis().Roster.Record}
}

// To replays the pages of checkpoint k that it has not read yet. After an error, the Replayer is of no more use.
func (p *Replayer) To(k *cert.CertifiedCheckpoint, visit func(records, prevs []*record.Record) error) error {
	if err := p.follow(k, visit); err != nil {
		return err
	}
	return cmp.Or(p.tree.Rehash(), matches(&p.tree, k))
}

// ReplayFrom is Replay for the pages of the ledger's own checkpoint from first on, once those before have passed. The ledger has compared
// both roots on its way there, so this leaves them out.
func (l *Ledger) ReplayFrom(v *cert.Verifier, first uint64, visit func(records, prevs []*record.Record) error) error {
	p, k := l.Replayer(v), l.Checkpoint()
	if first == k.Pages {
		return nil
	}
	if err := p.skip(first, k.Pages); err != nil {
		return err
	}
	return p.follow(k, visit)
}

// skip takes a new Replayer to page first without any check. It may leave out the names that do not occur between there and page end.
func (p *Replayer) skip(first, end uint64) (err error) {
	var wanted map[record.NameHash]bool // nil for all
	if skipped := p.log.start(first); p.log.start(end)-skipped < skipped/4 {
		wanted = map[record.NameHash]bool{}
		_, err = p.log.scan(first, end, func(entries []tree.Entry, _ uint64) error {
			for i := range entries {
				wanted[entries[i].Slot.Name] = true
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	p.pages, err = p.log.scan(0, first, func(entries []tree.Entry, _ uint64) error {
		p.tree.Load(slices.DeleteFunc(entries, func(e tree.Entry) bool { return wanted != nil && !wanted[e.Slot.Name] })...)
		return nil
	})
	return err
}

// follow is To without the root of the tree.
func (p *Replayer) follow(k *cert.CertifiedCheckpoint, visit func(records, prevs []*record.Record) error) error {
	if !p.log.holds(&k.Checkpoint) {
		return fmt.Errorf("%w: its %d pages are not the %d of checkpoint %d", ErrCorrupt, p.log.len(), k.Pages, k.Number)
	}
	// Parsing and the tree's cache misses are most of the work, so many pages are read side by side, and go into the tree together.
	var entries []tree.Entry
	pending := map[record.NameHash]int{} // each name's newest among entries
	for p.pages < k.Pages {
		pages := make([]replayedPage, min(scanPages, k.Pages-p.pages))
		parallel.For(len(pages), len(pages) > 1, func(i int) { pages[i] = p.read(p.pages + uint64(i)) })
		for _, page := range pages {
			for i, row := range page.rows {
				if earlier, ok := pending[row.entry.Slot.Name]; ok {
					page.rows[i].newest = entries[earlier]
				}
				pending[row.entry.Slot.Name] = len(entries)
				entries = append(entries, row.entry)
			}
			prevs, err := p.link(page)
			if err := cmp.Or(err, page.err); err != nil {
				return fmt.Errorf("page %d: %w", p.pages, err)
			}
			if err := visit(page.records, prevs); err != nil {
				return err
			}
			p.pages++
		}
		p.tree.Load(entries...)
		entries = entries[:0]
		clear(pending)
	}
	return nil
}

// A replayedPage has the rows of a page that come before its first error.
type replayedPage struct {
	records []*record.Record
	rows    []replayedRow
	err     error
}

type replayedRow struct {
	entry, newest tree.Entry // the entries of the record, and of its name's version before
	back          place      // where the row says that the latter is
}

// read parses one page, and looks its names up in the tree. It changes nothing, so it does not see the records of
// earlier pages that have yet to be loaded.
func (p *Replayer) read(number uint64) (page replayedPage) {
	rows, err := p.log.readPage(nil, number)
	if err != nil {
		return replayedPage{err: err}
	}
	page.err = eachRow(rows, p.log.start(number), func(row row, at place) error {
		r, err := record.Parse(row.raw)
		if err != nil {
			return err
		}
		newest, err := newestIn(&p.tree, r.Slot().Name, p.firstRoster.Digest())
		if err == nil {
			page.records, page.rows = append(page.records, r), append(page.rows, replayedRow{entryOf(r, at), newest, row.back})
		}
		return err
	})
	return page
}

// link checks that each record of a page follows its name's newest, and returns those.
func (p *Replayer) link(page replayedPage) ([]*record.Record, error) {
	prevs := make([]*record.Record, len(page.records))
	for i, r := range page.records {
		row := page.rows[i]
		err := follows(r, row.newest.Leaf)
		switch {
		case err != nil:
		case row.back != row.newest.Place:
			err = fmt.Errorf("%s, version %d: %w", r.Name, r.Version, errRow)
		case row.newest.Place != 0:
			prevs[i], _, err = p.log.readRecord(row.newest.Place, row.newest.Digest)
		case r.Name == record.RosterName:
			prevs[i] = p.firstRoster
		}
		if err != nil {
			return nil, err
		}
	}
	return prevs, nil
}
