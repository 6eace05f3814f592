package ledger

import (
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
	k, err := readHead(fs, v)
	if k == nil && err == nil {
		err = ErrNoCheckpoint
	}
	return k, err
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
	if !g.holds(&k.Checkpoint) {
		return fmt.Errorf("%w: its %d pages are not the %d of checkpoint %d", ErrCorrupt, g.len(), k.Pages, k.Number)
	}
	r := replay{log: g, firstRoster: v.Genesis().Roster.Record}
	for i := range k.Pages {
		rows, err := g.readPage(nil, i)
		if err != nil {
			return err
		}
		r.records, r.prevs = nil, nil
		if err := eachRow(rows, g.start(i), r.row); err != nil {
			return fmt.Errorf("page %d: %w", i, err)
		}
		if err := visit(r.records, r.prevs); err != nil {
			return err
		}
	}
	r.tree.Rehash()
	return matches(&r.tree, k)
}

type replay struct {
	log            *log
	firstRoster    *record.Record
	tree           tree.Tree
	records, prevs []*record.Record
}

func (p *replay) row(row row, at place) error {
	r, err := record.Parse(row.raw)
	if err != nil {
		return err
	}
	newest := newestIn(&p.tree, r.Slot().Name, p.firstRoster.Digest())
	if err := follows(r, newest.Leaf); err != nil {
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
