package epp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A survey is what a start finds in one of the two databases, before it changes either.
type survey struct {
	label   *label // nil if the database is empty
	lastRun string // "" if the database is empty, or is from before there were two
	commits map[string]uint64
	damage  error // of a block that fails its checksum
}

// survey reads a database's account of its runs, and verifies every block of its tables. A running gateway reads only
// some blocks of one database, so damage would otherwise go unnoticed until it had been copied.
func (r *replica) survey() (s survey, err error) {
	options := r.options()
	options.ReadOnly = true
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // The read fails too.
	db, err := pebble.Open(r.path, options)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return s, nil
	} else if err != nil {
		return s, r.unreadable(err)
	}
	defer db.Close()
	t := &tx{batch: db.NewIndexedBatch()}
	defer t.batch.Close()
	s.label, s.commits = get[label](t, labelKey), map[string]uint64{}
	if last := get[string](t, lastRunKey); last != nil {
		s.lastRun = *last
	}
	for _, k := range t.under(runs) {
		if commits := get[uint64](t, k); commits != nil {
			s.commits[k.lastWord()] = *commits
		}
	}
	levels, err := db.SSTables()
	if err := cmp.Or(t.err, err); err != nil {
		return s, r.unreadable(err)
	}
	for _, tables := range levels {
		for _, table := range tables {
			s.damage = cmp.Or(s.damage, r.verifyTable(table.BackingSSTNum.String()+".sst"))
		}
	}
	return s, nil
}

func (r *replica) verifyTable(name string) error {
	file, err := r.disk.Open(filepath.Join(r.path, name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := r.options()
	options.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(fmt.Errorf("%s: %w", name, err), readable.Close())
	}
	defer table.Close()
	if err := table.ValidateBlockChecksums(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (s survey) isEmpty() bool { return s.label == nil && s.lastRun == "" }

// predatesCopies reports whether a database was last changed by a release that kept only one.
func (s survey) predatesCopies() bool { return !s.isEmpty() && s.commits[s.lastRun] == 0 }

// hasAllOf reports whether a database has every transaction that another has.
func (s survey) hasAllOf(other survey) bool {
	if own, tookPart := s.commits[other.lastRun]; tookPart || other.isEmpty() {
		return own >= other.commits[other.lastRun]
	}
	return other.predatesCopies() && s.isUpgradeOf(other)
}

// isUpgradeOf reports whether a database has come from one that predates copies, and has run since. The old one counts
// no transactions, so it is taken for a backup if it is for the same registry and key.
func (s survey) isUpgradeOf(old survey) bool {
	if s.predatesCopies() || s.label == nil || old.label == nil || s.label.Registry != old.label.Registry {
		return false
	}
	for _, commits := range s.commits {
		if commits == 0 { // the run that number has recorded
			return old.label.Key == s.label.Key || old.label.Format == firstFormat // That format has no key.
		}
	}
	return false
}
