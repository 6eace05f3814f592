package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"sync/atomic"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/tree"
	"github.com/ark-registry/ark/record"
)

// Newest returns a name's leaf, or the zero Leaf. It is certified, and as of Checkpoint or later. A free name seldom
// takes more than a read of memory, and any other takes one block of an image.
//
// If the image is badly damaged, Newest waits until the tree has been built again. If a page that this needs is damaged
// too, and no peer mends it in time, no answer would be safe. Newest then does not return: it ends the server's Guard,
// or panics if there is none. The next start finds the page, and has no checkpoint until that is mended.
func (l *Ledger) Newest(name record.NameHash) cert.Leaf {
	e, err := l.find(name)
	if err != nil {
		l.halt(err)
	}
	return e.Leaf
}

func (l *Ledger) find(name record.NameHash) (e tree.Entry, err error) {
	err = l.healing(func() (err error) {
		l.finding.RLock()
		defer l.finding.RUnlock()
		e, err = l.tree.Get(name)
		return err
	})
	return e, err
}

// Record returns a name's newest record, or nil if it has none.
func (l *Ledger) Record(name record.NameHash) (r *record.Record, err error) {
	err = l.healing(func() (err error) {
		var at place
		r, at, err = l.record(name)
		if errors.Is(err, ErrCorrupt) && at != 0 && l.awaitRepair(at) {
			r, _, err = l.record(name)
		}
		return err
	})
	return r, err
}

func (l *Ledger) record(name record.NameHash) (*record.Record, place, error) {
	now := l.current.Load()
	if now.checkpoint == nil {
		return nil, 0, ErrNotReady
	}
	e, err := l.find(name)
	if e.Place == 0 {
		return nil, 0, err
	}
	r, err := l.read(now, &e)
	return r, e.Place, err
}

func (l *Ledger) read(now *state, e *tree.Entry) (*record.Record, error) {
	r, err := now.hot.read(l.log, e)
	if errors.Is(err, ErrNoHistory) { // To say ErrNotReady would let the executor take the name for one that has no record.
		err = fmt.Errorf("%w: its base has lost a live record, and will be fetched again at the next start", ErrCorrupt)
	}
	if err != nil {
		return nil, l.explain(e, err)
	}
	return r, nil
}

// Prove returns each name's record, if it has one, and its path to one checkpoint. Its error for a damaged record is
// also ErrNotReady, since that will be mended.
func (l *Ledger) Prove(names []record.NameHash) (*cert.CertifiedCheckpoint, []cert.Item, error) {
	items, ends, siblings := make([]cert.Item, len(names)), make([]tree.Entry, len(names)), make([][]byte, len(names))
	k, err := l.answer(func() error { return l.tree.Paths(siblings, ends, names) }, func(now *state) (err error) {
		for i := 0; i < len(items) && err == nil; i++ {
			items[i] = cert.Item{Position: i, Path: cert.Path{Siblings: siblings[i]}}
			if end := &ends[i]; end.Place != 0 {
				items[i].Path.End = &end.Leaf
				if end.Slot.Name == names[i] {
					items[i].Record, err = l.read(now, end)
				}
			}
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return k, items, nil
}

// Entries returns the names' entries at the newest checkpoint, and those of their records that are wanted. It reads no others. An entry
// is zero for a name that has no record.
func (l *Ledger) Entries(
	names []record.NameHash, wanted func(index int, digest record.Digest) bool,
) (*cert.CertifiedCheckpoint, []tree.Entry, []*record.Record, error) {
	records, entries := make([]*record.Record, len(names)), make([]tree.Entry, len(names))
	k, err := l.answer(func() error { return l.tree.GetAll(entries, names) }, func(now *state) (err error) {
		clear(records)
		for i := 0; i < len(names) && err == nil; i++ {
			if entries[i].Place != 0 && wanted(i, entries[i].Digest) {
				records[i], err = l.read(now, &entries[i])
			}
		}
		return err
	})
	if err != nil {
		return nil, nil, nil, err
	}
	return k, entries, records, nil
}

// answer calls look while the tree stays at one checkpoint, and returns that checkpoint. It then calls read, if there
// is one, which may wait for the disk. Both are called again if an image was damaged.
func (l *Ledger) answer(look func() error, read func(*state) error) (*cert.CertifiedCheckpoint, error) {
	var now *state
	err := l.healing(func() error {
		l.proving.RLock()
		err := ErrNotReady
		now = l.current.Load()
		if !l.rebuilding {
			err = look()
		}
		l.proving.RUnlock()
		if err != nil || read == nil {
			return err
		}
		return read(now)
	})
	if errors.Is(err, ErrCorrupt) {
		return nil, fmt.Errorf("%w: %w", ErrNotReady, err)
	} else if err != nil {
		return nil, err
	}
	return now.checkpoint, nil
}

// History returns up to limit versions of a name, from one downwards. It returns none if it does not have that one. Its
// error for versions that it has yet to copy is both ErrNoHistory and ErrNotReady.
func (l *Ledger) History(from record.Slot, limit int) ([]*record.Record, error) {
	history, _, err := l.history(from, limit)
	return history, err
}

// history is History, and also returns the places of those versions.
func (l *Ledger) history(from record.Slot, limit int) (history []*record.Record, places []place, _ error) {
	if l.Checkpoint() == nil {
		return nil, nil, ErrNotReady
	}
	err := l.healing(func() error {
		start, err := l.nearest(from)
		history, places = nil, nil
		if err != nil || from.Version == 0 || start.Slot.Version < from.Version {
			return err
		}
		for later, at, digest := start.Place, start.Place, start.Digest; len(history) < limit && !digest.IsZero() && digest != l.firstRoster; {
			r, back, err := l.log.readRecord(at, digest)
			if errors.Is(err, ErrNoHistory) {
				return errHistoryNotReady
			} else if err != nil {
				l.log.suspect(later) // No digest covers the place that a row gives for the version before.
				return l.explain(&start, err)
			}
			if r.Version <= from.Version {
				history, places = append(history, r), append(places, at)
			}
			later, at, digest = at, back, r.Prev
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return history, places, nil
}

// HistoryReads returns how many records History would read. That may be many more than it returns, since it walks back to the first.
func (l *Ledger) HistoryReads(from record.Slot, limit int) int {
	nearest, err := l.nearest(from)
	start := nearest.Slot.Version
	switch {
	case err != nil: // It is only an estimate, and not worth a wait.
		return limit
	case from.Version == 0 || start < from.Version:
		return 0
	}
	return int(start - from.Version + min(from.Version, uint64(limit)))
}

func (l *Ledger) nearest(slot record.Slot) (tree.Entry, error) {
	l.finding.RLock()
	defer l.finding.RUnlock()
	return l.tree.Nearest(slot)
}

const (
	// A cache has at most maxCached records, each of at most maxCachedSize bytes. That is some 40 MB of ordinary ones.
	maxCached     = 1 << 16
	maxCachedSize = 1 << 10
)

// A cache saves popular records a system call, parsing and hashing. Each has one spot, chosen by its digest.
type cache []atomic.Pointer[record.Record]

// fitted returns a cache of the right size for a ledger of so many names, which is c if that has it.
func (c cache) fitted(names uint64) cache {
	if size := min(maxCached, 1<<bits.Len64(names)); size != len(c) {
		return make(cache, size)
	}
	return c
}

func (c cache) read(g *log, e *tree.Entry) (*record.Record, error) {
	spot := &c[binary.LittleEndian.Uint32(e.Digest[:])&uint32(len(c)-1)]
	if r := spot.Load(); r != nil && r.Digest() == e.Digest {
		return r, nil
	}
	r, _, err := g.readRecord(e.Place, e.Digest)
	if err == nil && len(r.Bytes()) <= maxCachedSize {
		spot.Store(r)
	}
	return r, err
}
