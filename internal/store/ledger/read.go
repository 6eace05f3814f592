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

// Newest returns a name's leaf, or the zero Leaf, from memory. It is certified, and as of Checkpoint or later.
func (l *Ledger) Newest(name record.NameHash) cert.Leaf { return l.find(name).Leaf }

// Warm makes Newest quicker for these records' names, if it is called soon.
func (l *Ledger) Warm(records []*record.Record) {
	l.finding.RLock()
	defer l.finding.RUnlock()
	if l.rebuilding {
		return // Warming reads the tree's hashes, which rebuild writes without a lock.
	}
	var taken []*record.Record
	for _, r := range records {
		if l.tree.MayHave(r.Slot().Name) {
			taken = append(taken, r)
		}
	}
	for range l.tree.Warming(len(taken), nameOf(taken)) {
	}
}

func (l *Ledger) find(name record.NameHash) tree.Entry {
	l.finding.RLock()
	defer l.finding.RUnlock()
	return l.tree.Get(name)
}

// Record returns a name's newest record, or nil if it has none.
func (l *Ledger) Record(name record.NameHash) (*record.Record, error) {
	r, at, err := l.record(name)
	if errors.Is(err, ErrCorrupt) && l.awaitRepair(at) {
		r, _, err = l.record(name)
	}
	return r, err
}

func (l *Ledger) record(name record.NameHash) (*record.Record, place, error) {
	now := l.current.Load()
	if now.checkpoint == nil {
		return nil, 0, ErrNotReady
	}
	e := l.find(name)
	if e.Place == 0 {
		return nil, 0, nil
	}
	r, err := now.hot.read(l.log, &e)
	return r, e.Place, err
}

// Prove returns each name's record, if it has one, and its path to one checkpoint. Its error for a damaged record is
// also ErrNotReady, since that will be mended.
func (l *Ledger) Prove(names []record.NameHash) (*cert.CertifiedCheckpoint, []cert.Item, error) {
	items, ends := make([]cert.Item, len(names)), make([]tree.Entry, len(names))
	now, err := l.paths(names, items, ends)
	if err != nil {
		return nil, nil, err
	}
	for i := range items {
		items[i].Position = i
		if end := &ends[i]; end.Place != 0 {
			items[i].Path.End = &end.Leaf
			if end.Slot.Name != names[i] {
				continue
			}
			items[i].Record, err = now.hot.read(l.log, end)
			if errors.Is(err, ErrCorrupt) {
				return nil, nil, fmt.Errorf("%w: %w", ErrNotReady, err)
			} else if err != nil {
				return nil, nil, err
			}
		}
	}
	return now.checkpoint, items, nil
}

// paths fills in the items' siblings, which share one allocation, and where each path ends.
func (l *Ledger) paths(names []record.NameHash, items []cert.Item, ends []tree.Entry) (*state, error) {
	depth := 2
	if k := l.Checkpoint(); k != nil {
		depth += bits.Len64(k.Names)
	}
	buf := make([]byte, 0, 32*depth*len(names))
	l.proving.RLock()
	defer l.proving.RUnlock()
	if l.rebuilding {
		return nil, ErrNotReady
	}
	for i := range l.tree.Warming(len(names), func(i int) record.NameHash { return names[i] }) {
		buf, ends[i] = l.tree.Path(buf[len(buf):], names[i])
		items[i].Path.Siblings = buf[:len(buf):len(buf)]
	}
	return l.current.Load(), nil
}

// History returns up to limit versions of a name, from one downwards. It returns none if it does not have that one.
func (l *Ledger) History(from record.Slot, limit int) ([]*record.Record, error) {
	history, _, err := l.history(from, limit)
	return history, err
}

// history is History, and also returns the place of the oldest of those versions.
func (l *Ledger) history(from record.Slot, limit int) (history []*record.Record, oldest place, _ error) {
	if l.Checkpoint() == nil {
		return nil, 0, ErrNotReady
	}
	start := l.nearest(from)
	if from.Version == 0 || start.Slot.Version < from.Version {
		return nil, 0, nil
	}
	for later, at, digest := start.Place, start.Place, start.Digest; len(history) < limit && !digest.IsZero() && digest != l.firstRoster; {
		r, back, err := l.log.readRecord(at, digest)
		if err != nil {
			l.log.suspect(later) // No digest covers the place that a row gives for the version before.
			return nil, 0, err
		}
		if r.Version <= from.Version {
			history, oldest = append(history, r), at
		}
		later, at, digest = at, back, r.Prev
	}
	return history, oldest, nil
}

// HistoryReads returns how many records History would read. That may be many more than it returns, since it walks back to the first.
func (l *Ledger) HistoryReads(from record.Slot, limit int) int {
	start := l.nearest(from).Slot.Version
	if from.Version == 0 || start < from.Version {
		return 0
	}
	return int(start - from.Version + min(from.Version, uint64(limit)))
}

// milestoneEvery bounds History's walk to the version asked for: each such version of a name stays in memory.
const milestoneEvery = 256

func milestones(entries []tree.Entry) (found []tree.Entry) {
	for i := range entries {
		if entries[i].Slot.Version%milestoneEvery == 0 {
			found = append(found, entries[i])
		}
	}
	return found
}

func (l *Ledger) mark(milestones []tree.Entry) {
	for _, e := range milestones {
		if l.milestones == nil {
			l.milestones = map[record.Slot]tree.Entry{}
		}
		l.milestones[e.Slot] = e
	}
}

// nearest returns the first milestone at or after slot, or else the name's newest version.
func (l *Ledger) nearest(slot record.Slot) tree.Entry {
	l.finding.RLock()
	defer l.finding.RUnlock()
	slot.Version += -slot.Version % milestoneEvery // rounds up, since the version is unsigned
	if e, ok := l.milestones[slot]; ok {
		return e
	}
	return l.tree.Get(slot.Name)
}

const (
	// A cache has at most maxCached records of at most maxCachedSize bytes: some 40 MB of ordinary ones.
	maxCached     = 1 << 16
	maxCachedSize = 1 << 10
)

// A cache saves popular records a system call, parsing and hashing. Each has one spot, chosen by its digest.
type cache []atomic.Pointer[record.Record]

// fitted returns a cache that suits a ledger of so many names: c, if it does.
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
