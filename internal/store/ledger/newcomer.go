package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/tree"
	"github.com/ark-registry/ark/roster"
)

// This file is how a ledger without a checkpoint of its own takes a base in place of the log's first pages.
//
// Nothing in a base is served or voted on until Advance has compared the log's root and the tree's with a certified
// checkpoint's. Those cover the pages' hashes and the live records. They do not cover the records' places, which go
// into later pages, so for these the ledger relies on the word of those who offer the base.

// A Sink takes verified pages, in order.
type Sink interface {
	// Lacks returns the first page that is still wanted.
	Lacks() uint64
	// Extend is as for a Ledger.
	Extend(Range) error
}

// vouchers returns how many peers must offer a base before a newcomer takes it. One honest peer would be enough to show
// that the base is true. But a newcomer that votes without the history lets the next disk be lost, or the next seat
// change hands, and in the end only liars might hold it. So more honest operators must hold it than may fail at once.
func vouchers(size roster.Size) int { return size.Liars() + size.OneHonest() }

// MayTakeBase reports whether the ledger has nothing yet that a base would disturb.
func (l *Ledger) MayTakeBase() bool {
	k := l.Checkpoint()
	return (k == nil || k.Pages == 0) && l.log.floor.Load() == 0
}

// count returns how many peers offer a base.
func count(offers [][]wire.Base, b wire.Base) (peers int) {
	for _, offered := range offers {
		if slices.Contains(offered, b) {
			peers++
		}
	}
	return peers
}

// IsChoiceSettled reports whether a newcomer can choose its base without waiting for so many more peers. It can once a
// base has enough offers, or once it is clear that only liars could offer any.
func (l *Ledger) IsChoiceSettled(offers [][]wire.Base, waiting int) bool {
	size := l.verifier.Size()
	if b := l.bases.coming.Load(); b != nil && count(offers, b.Base)+waiting >= size.OneHonest() {
		return count(offers, b.Base) >= size.OneHonest()
	}
	most := 0
	for _, b := range slices.Concat(offers...) {
		most = max(most, count(offers, b))
	}
	return most >= vouchers(size) || most+waiting < size.OneHonest()
}

// IsOutdated reports whether an honest peer offers a base that is beyond a checkpoint. A ledger that moved to that
// checkpoint could take no base later, so liars would show a newcomer an old one to make it fetch all history before it
// votes.
func (l *Ledger) IsOutdated(k *cert.Checkpoint, offers [][]wire.Base) bool {
	return slices.ContainsFunc(slices.Concat(offers...), func(b wire.Base) bool {
		return b.Cut > k.Pages && count(offers, b) >= l.verifier.Size().OneHonest()
	})
}

// ChooseBase returns the base to fetch, given what each of some peers offers, and reports whether there is one. It goes
// on with a base that it has begun for as long as an honest peer offers that.
func (l *Ledger) ChooseBase(offers [][]wire.Base) (best wire.Base, found bool) {
	size := l.verifier.Size()
	if b := l.bases.coming.Load(); b != nil && count(offers, b.Base) >= size.OneHonest() {
		return b.Base, true
	}
	l.paging.RLock()
	defer l.paging.RUnlock()
	held := l.log.start(l.log.len())
	for _, b := range slices.Concat(offers...) {
		if saves := b.Waste > held; saves && b.Cut > best.Cut && count(offers, b) >= vouchers(size) {
			best, found = b, true
		}
	}
	return best, found
}

// Fetched returns a number that grows as pages come, whether the ledger's or a base's.
func (l *Ledger) Fetched() uint64 {
	if b := l.bases.coming.Load(); b != nil {
		return l.Held() + b.log.lacks(0)
	}
	return l.Held()
}

// A BaseCopy is a base that is being fetched. Verify its pages against Proof, Extend it, and then Adopt it.
type BaseCopy struct {
	l *Ledger
	b *base
}

// BeginBase begins to fetch a base from ChooseBase, or goes on with what an earlier call or an earlier run has stored of it.
func (l *Ledger) BeginBase(offer wire.Base) (*BaseCopy, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.failed != nil || !l.MayTakeBase() {
		return nil, cmp.Or(l.failed, ErrStale)
	}
	if b := l.bases.coming.Load(); b != nil && b.Base == offer {
		return &BaseCopy{l, b}, nil
	}
	l.imaging.Lock()
	defer l.imaging.Unlock()
	l.dropAhead()
	l.dropBases(&base{Base: offer})
	b, err := l.openBase(offer, 0)
	if err != nil {
		return nil, err
	}
	err = b.log.reloadBeyond(nil, 0)
	if err == nil {
		err = errors.Join(b.log.check(0), b.log.truncate(min(b.log.len(), offer.Pages)))
	}
	if err != nil {
		b.close()
		return nil, err
	}
	l.bases.coming.Store(b)
	l.wake()
	return &BaseCopy{l, b}, nil
}

// Cut returns the number by which GetPages asks for the base's pages.
func (c *BaseCopy) Cut() uint64 { return c.b.Cut }

// Proof returns what the base's pages are verified against.
func (c *BaseCopy) Proof() *cert.Checkpoint { return proofOf(c.b.Base) }

// Lacks implements Sink.
func (c *BaseCopy) Lacks() uint64 { return c.b.log.lacks(0) }

// Extend implements Sink. It returns ErrStale if the ledger no longer wants the base.
func (c *BaseCopy) Extend(r Range) error {
	l, g := c.l, c.b.log
	l.makeRoom(c.b.End - c.b.Waste)
	l.writing.Lock()
	defer l.writing.Unlock()
	switch {
	case l.failed != nil || l.bases.coming.Load() != c.b:
		return cmp.Or(l.failed, ErrStale)
	case r.first > g.len():
		return ErrIncomplete
	}
	l.failed = l.fillLog(g, 0, r.first, r.pages)
	l.wake()
	return l.failed
}

// Adopt puts the base in place of the pages before its cut, and durably so. The ledger then lacks only the pages from
// there on. It returns ErrStale if it has not taken the base, and any other error if the disk has failed.
func (c *BaseCopy) Adopt() error {
	l, b := c.l, c.b
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.failed != nil || l.bases.coming.Load() != b {
		return cmp.Or(l.failed, ErrStale)
	}
	l.imaging.Lock()
	defer l.imaging.Unlock()
	if !l.MayTakeBase() {
		l.dropAhead()
		l.dropBases(nil)
		return ErrStale
	}
	if !b.isComplete() || b.loadGuide() != nil { // An earlier run has left pages of another base with the same cut.
		l.dropAhead()
		l.dropBases(nil)
		return cmp.Or(tree.RemoveImages(l.fs), ErrStale)
	}
	l.paging.Lock()
	defer l.paging.Unlock()
	l.failed = l.adoptBase(b)
	l.wake()
	return l.failed
}

// adoptBase is called with all the locks held. A crash before the floor is stored leaves a download to resume.
func (l *Ledger) adoptBase(b *base) error {
	if err := b.seal(); err != nil {
		return err
	}
	if err := storeFloor(l.fs, b.Cut); err != nil {
		return err
	}
	if now := l.current.Load(); now.checkpoint == nil { // Nothing is left to mend of a checkpoint that was stored.
		l.current.Store(&state{replaced: now.replaced})
	}
	l.bases.newest.Store(b)
	l.bases.coming.Store(nil)
	if err := l.log.standOn(b, b.Cut, nil); err != nil {
		return err
	}
	return l.log.check(b.Cut)
}

// standOn has the log take the index of its first pages from a base, and read the headers of the rest. It then holds no
// page before floor.
func (g *log) standOn(b *base, floor uint64, tables map[uint64]*sealed) error {
	x := b.guide.Load().index()
	beforeCut := x.open
	g.mu.Lock()
	g.index, g.open = *x, heldTable{starts: []int64{beforeCut.start(0)}}
	g.skipped = g.pages()
	g.setDamaged(nil)
	g.floor.Store(floor)
	g.live.Store(b)
	g.mu.Unlock()
	floor = g.raiseFloor(tables)
	bottom := position(b.End, b.Cut-1)
	if floor < b.Cut {
		bottom = g.fileSize(floor)
	}
	if err := g.file.standAt(bottom); err != nil {
		return err
	}
	if !g.skipSegment(tables) {
		g.mu.Lock()
		g.open, g.skipped = beforeCut, b.Cut
		g.mu.Unlock()
	}
	return g.readHeaders(tables)
}

// raiseFloor checks the segments above the floor that have none of the given tables, by reading their headers. It
// raises the floor above any that is damaged, so that it is copied again, and returns the floor. Otherwise a read of
// such a segment would halt the server at every run.
func (g *log) raiseFloor(tables map[uint64]*sealed) uint64 {
	for _, s := range slices.Backward(g.sealed[g.floor.Load()>>segmentBits:]) {
		if stored := tables[s.number]; stored != nil && stored.file == s.file {
			continue
		}
		t := g.readTable(s)
		if t == nil {
			g.floor.Store((s.number + 1) << segmentBits)
			break
		}
		s.held.Store(t)
		g.storeTable(s, t)
	}
	return g.floor.Load()
}

// openPages opens the log and the newest base. It returns the stored checkpoint, unless that is from before a base
// which the log stands on.
func (l *Ledger) openPages(k *cert.CertifiedCheckpoint) (*cert.CertifiedCheckpoint, error) {
	names, err := l.fs.List()
	if err != nil {
		return nil, err
	}
	if l.tended && UsesArchive(names) {
		return nil, ErrArchived
	}
	tables := &keeper{log: l.images.Log, halt: l.halt}
	if l.tended && k != nil {
		tables.skip = k.Pages // restore compares their root with k's.
	}
	b, floor := l.storedBase(names), floorIn(names)
	if floor == 0 && b != nil && k != nil && k.Pages >= b.Cut {
		if floor, err = l.floorAfterLoss(b, names); err != nil {
			b.close()
			return nil, err
		}
	}
	if floor > 0 && (b == nil || !isFloorOf(b, floor) || b.loadGuide() != nil) {
		// With a damaged base the log lacks its first pages, as after any other damage. The tables would make it look
		// complete, so they must not be used.
		l.images.Log.Warn("the ledger's base is damaged, and will be fetched again")
		b.close()
		b, floor, tables.skip = nil, 0, 0
		if err := errors.Join(disk.RemoveAll(l.fs, isTable), storeFloor(l.fs, 0)); err != nil {
			return nil, err
		}
	}
	var under *base
	if floor > 0 {
		under = b
	}
	if l.log, err = openLogOn(l.fs, tables, under, floor); err != nil {
		b.close()
		return nil, err
	}
	l.bases.newest.Store(b)
	if floor > 0 && k != nil && 0 < k.Pages && k.Pages < b.Cut {
		k = nil
	}
	return k, nil
}

// floorAfterLoss handles a log whose first file has gone, as with the archive's disk. It returns the first page of the
// oldest segment that is left whole, or else the base's cut, to be the floor. Whole segments are then copied again,
// since mending so much a page at a time would take years. It returns 0 for any other log.
func (l *Ledger) floorAfterLoss(b *base, names []string) (uint64, error) {
	if slices.Contains(names, logFile) || b.loadGuide() != nil {
		return 0, nil
	}
	for _, s := range b.guide.Load().index().sealed {
		if pages := (s.number + 1) << segmentBits; slices.Contains(names, pieceAt(position(s.end, pages-1)).name) {
			return pages, nil
		}
	}
	switch cut := position(b.End, b.Cut-1); {
	case slices.Contains(names, pieceAt(cut).name):
		return b.Cut, nil
	case l.tended: // Somebody else's directory must not be changed.
		return b.Cut, splitFile(l.fs, names, cut)
	}
	return 0, nil
}

// splitFile makes a file begin at a position, with whatever the file before has from there on.
func splitFile(dir disk.FS, names []string, position int64) error {
	pieces := slices.DeleteFunc(piecesIn(names), func(p piece) bool { return p.start > position })
	before := pieces[len(pieces)-1]
	if before.start == 0 { // It is lost.
		return touch(dir, pieceAt(position).name)
	}
	source, err := dir.Open(before.name)
	if err != nil {
		return err
	}
	defer source.Close()
	kept := min(position-before.start, source.Size())
	err = disk.Replace(dir, pieceAt(position).name, func(file io.Writer) error {
		_, err := io.Copy(file, disk.Salvage(source, kept, source.Size()))
		return err
	})
	if err != nil {
		return err
	}
	return source.Truncate(kept)
}

func isFloorOf(b *base, floor uint64) bool {
	_, within := withinSegment(floor)
	return floor == b.Cut || floor < b.Cut && within == 0
}

// floorFiles begins the name of an empty file, whose number is the first page that the log holds.
const floorFiles = "ledger-floor-"

// floorIn returns the floor that some files show, or 0. A crash may have left two, of which both are true.
func floorIn(names []string) (floor uint64) {
	for _, name := range names {
		floor = max(floor, floorOfFile(name))
	}
	return floor
}

func storeFloor(fs disk.FS, floor uint64) error {
	name := fmt.Sprint(floorFiles, floor)
	if floor > 0 {
		if err := touch(fs, name); err != nil {
			return err
		}
	}
	return disk.RemoveAll(fs, func(other string) bool { return other != name && floorOfFile(other) > 0 })
}
