package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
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
	if names, err := fs.List(); err != nil || !slices.Contains(names, logFile) {
		return errors.Join(err, fmt.Errorf("%w: %s is missing", ErrCorrupt, logFile))
	}
	g, err := openLog(fs)
	if err != nil {
		return err
	}
	defer g.file.Close()
	if g.lacks(0) < g.len() {
		return fmt.Errorf("%w: the first line of %s is spoiled", ErrCorrupt, logFile)
	}
	return (&Replayer{log: g, firstRoster: v.Genesis().Roster.Record}).To(k, visit)
}

// A Replayer does what Replay does, from one checkpoint on to the next. It has a tree of names of its own, all in memory.
type Replayer struct {
	log            *log
	firstRoster    *record.Record
	tree           tree.Tree
	pages          uint64 // how many it has read
	records, prevs []*record.Record
}

// Replayer returns one that starts at the ledger's first page.
func (l *Ledger) Replayer(v *cert.Verifier) *Replayer {
	return &Replayer{log: l.log, firstRoster: v.Genesis().Roster.Record}
}

// To replays the pages of checkpoint k that it has not read yet. After an error, the Replayer is of no more use.
func (p *Replayer) To(k *cert.CertifiedCheckpoint, visit func(records, prevs []*record.Record) error) error {
	if !p.log.holds(&k.Checkpoint) {
		return fmt.Errorf("%w: its %d pages are not the %d of checkpoint %d", ErrCorrupt, p.log.len(), k.Pages, k.Number)
	}
	for ; p.pages < k.Pages; p.pages++ {
		rows, err := p.log.readPage(nil, p.pages)
		if err != nil {
			return err
		}
		p.records, p.prevs = nil, nil
		if err := eachRow(rows, p.log.start(p.pages), p.row); err != nil {
			return fmt.Errorf("page %d: %w", p.pages, err)
		}
		if err := visit(p.records, p.prevs); err != nil {
			return err
		}
	}
	return cmp.Or(p.tree.Rehash(), matches(&p.tree, k))
}

func (p *Replayer) row(row row, at place) error {
	r, err := record.Parse(row.raw)
	if err != nil {
		return err
	}
	newest, err := newestIn(&p.tree, r.Slot().Name, p.firstRoster.Digest())
	if err := cmp.Or(err, follows(r, newest.Leaf)); err != nil {
		return err
	}
	var prev *record.Record
	switch {
	case row.back != newest.Place:
		return fmt.Errorf("%s, version %d: %w", r.Name, r.Version, errRow)
	case newest.Place != 0:
		prev, _, err = p.log.readRecord(newest.Place, newest.Digest)
	case r.Name == record.RosterName:
		prev = p.firstRoster
	}
	p.tree.Load(entryOf(r, at))
	p.records, p.prevs = append(p.records, r), append(p.prevs, prev)
	return err
}
