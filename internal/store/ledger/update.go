package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/tree"
	"github.com/ark-registry/ark/record"
)

var rosterName = record.HashName(record.RosterName)

// An Update is the next checkpoint, worked out but not stored.
type Update struct {
	Checkpoint cert.Checkpoint

	base   *cert.CertifiedCheckpoint
	change *tree.Change

	// A draw's checkpoint can have hundreds of megabytes of records. So only the first slice of its pages keep their
	// rows, and the others are bound again as they are written.
	pages   []page
	date    uint64 // of the pages. The Checkpoint may be given another time.
	records []*record.Record
	backs   []place // of each record's version before
	firsts  []int   // the first record of each slice, and then the number of records
}

// slicePages is how many pages are held and written together.
const slicePages = 64

// slice returns one slice of the update's pages, with their rows.
func (u *Update) slice(number int) []page {
	if number == 0 {
		return u.pages[:min(len(u.pages), slicePages)]
	}
	again := binder{time: u.date}
	for i := u.firsts[number]; i < u.firsts[number+1]; i++ {
		again.add(u.records[i], u.backs[i])
	}
	again.close()
	return again.pages
}

// Prepare is PrepareAt for a checkpoint that has no time.
func (l *Ledger) Prepare(records []*record.Record) (*Update, error) { return l.PrepareAt(records, 0) }

// PrepareAt works out the checkpoint that adds records at an agreed time, and changes nothing. They must be sorted by slot, and each must
// follow its name's version before.
func (l *Ledger) PrepareAt(records []*record.Record, time uint64) (u *Update, err error) {
	err = l.healing(func() (err error) {
		u, err = l.prepare(records, time)
		return err
	})
	return u, err
}

func (l *Ledger) prepare(records []*record.Record, time uint64) (*Update, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.rebuilding {
		return nil, ErrStale
	}
	base := l.Checkpoint()
	pages, slots := binder{start: l.log.start(base.Pages), time: time}, make([]record.Slot, len(records))
	for i, r := range records {
		slots[i] = r.Slot()
		if i > 0 && slots[i-1].Compare(slots[i]) >= 0 {
			return nil, errors.New("records out of order")
		}
	}
	entries, err := l.priors(slots) // Each is replaced below by the entry that follows it.
	if err != nil {
		return nil, err
	}
	u := &Update{base: base, date: time, records: records, backs: make([]place, len(records)), firsts: []int{0}}
	for i, r := range records {
		prev := withFirstRoster(entries[i], slots[i].Name, l.firstRoster)
		if i > 0 && slots[i-1].Name == slots[i].Name {
			prev = entries[i-1]
		}
		if r.Version <= prev.Slot.Version {
			return nil, fmt.Errorf("%w: it has %s, version %d", ErrStale, r.Name, r.Version)
		}
		if err := follows(r, prev.Leaf); err != nil {
			return nil, err
		}
		entries[i], u.backs[i] = pages.add(r, prev.Place), prev.Place
		closed := len(pages.pages)
		if closed == slicePages*len(u.firsts) {
			u.firsts = append(u.firsts, i)
		}
		if closed > slicePages {
			pages.pages[closed-1].rows = nil
		}
	}
	pages.close()

	u.pages, u.firsts = pages.pages, append(u.firsts, len(records))
	if u.change, err = l.tree.Prepare(entries); err != nil {
		return nil, err
	}
	u.Checkpoint = cert.Checkpoint{
		Shard: base.Shard, Number: base.Number + 1, Prev: base.Digest(), Listed: cert.ListDigest(slots),
		Pages: base.Pages + uint64(len(u.pages)), LogRoot: l.log.rootWith(base.Pages, u.pages), Time: time,
	}
	u.Checkpoint.Root, u.Checkpoint.Names = u.change.Root()
	return u, nil
}

// newestIn is t.Get, but knows that the first roster is in the genesis file and not in the ledger.
func newestIn(t *tree.Tree, name record.NameHash, firstRoster record.Digest) (tree.Entry, error) {
	e, err := t.Get(name)
	return withFirstRoster(e, name, firstRoster), err
}

func withFirstRoster(e tree.Entry, name record.NameHash, firstRoster record.Digest) tree.Entry {
	if e.Place == 0 && name == rosterName {
		e.Leaf = cert.Leaf{Slot: record.Slot{Name: name, Version: 1}, Digest: firstRoster}
	}
	return e
}

// Commit stores an update with its certificate, which the caller has verified. It is durable if Commit returns nil. After
// any error but ErrStale, the ledger takes no more writes, and is at the old checkpoint or the new when opened again.
func (l *Ledger) Commit(u *Update, certificate *cert.Quorum) error {
	return l.healing(func() error { return l.commit(u, certificate) })
}

func (l *Ledger) commit(u *Update, certificate *cert.Quorum) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	switch {
	case l.failed != nil:
		return l.failed
	case l.rebuilding, u.base != l.Checkpoint(), u.base.Pages < l.log.cut():
		return ErrStale
	}
	if err := l.tree.Refit(u.change); err != nil {
		return err
	}
	for number := 0; number < len(u.firsts)-1 && l.failed == nil; number++ {
		pages, hashed := u.slice(number), u.pages[min(number*slicePages, len(u.pages)):]
		if !slices.EqualFunc(pages, hashed[:min(len(hashed), slicePages)], func(a, b page) bool { return a.hash == b.hash }) {
			l.failed = fmt.Errorf("slice %d of checkpoint %d is not as it was hashed", number, u.Checkpoint.Number)
			break
		}
		l.failed = l.putPages(u.base.Pages+uint64(number*slicePages), pages)
	}
	if l.failed == nil {
		l.failed = l.step(&cert.CertifiedCheckpoint{Checkpoint: u.Checkpoint, Certificate: certificate}, u.change)
	}
	return l.failed
}

// putPages makes pages those of the log from first on. A catch-up, or a commit cut short, may have left some there.
func (l *Ledger) putPages(first uint64, pages []page) error {
	for i := first; i < min(first+uint64(len(pages)), l.log.len()); i++ {
		_, _ = l.log.readPage(nil, i) // It notes any damage, which fill then mends.
		if !l.log.fits(i, pages[i-first]) {
			if err := l.setAside(i); err != nil {
				return err
			}
		}
	}
	return l.fill(first, pages)
}

// step stores k, whose pages are in the log, and then takes readers there at once.
func (l *Ledger) step(k *cert.CertifiedCheckpoint, change *tree.Change) error {
	if err := l.store(k); err != nil {
		return err
	}
	l.exclusively(func() {
		l.tree.Apply(change)
		l.publish(k)
	})
	if !l.tended {
		_ = l.saveImages() // Damage to an image is dealt with by whoever needs the entries.
	}
	return nil
}
