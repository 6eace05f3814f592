package liar

import (
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// shelfLife is how long at least a bundle is remembered. Runs on an older one pass as they are.
const shelfLife = 8 * time.Second

// A Shelf holds the bundles that have lately passed a liar, without which it could not read a run. It is safe for concurrent use.
type Shelf struct {
	mu         sync.Mutex
	young, old map[record.Digest]*cert.Bundle
	born       time.Time
}

// Put remembers a bundle, and reports whether it is new.
func (s *Shelf) Put(b *cert.Bundle) bool {
	root := b.Root()
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.born) > shelfLife {
		s.young, s.old, s.born = map[record.Digest]*cert.Bundle{}, s.young, time.Now()
	}
	known := s.young[root] != nil || s.old[root] != nil
	s.young[root] = b
	return !known
}

// Get returns the bundle with a root, or nil.
func (s *Shelf) Get(root record.Digest) *cert.Bundle {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.young[root]; b != nil {
		return b
	}
	return s.old[root]
}

// A Source is where in a batch an entry is said.
type Source struct {
	Batch  *cert.Batch
	Bundle *cert.Bundle // nil for a plain entry
	Run    int
	Index  int // among the plain entries, or in the bundle
}

// Signed returns the entry with all that is needed to verify it alone.
func (at Source) Signed() cert.Signed {
	if at.Bundle == nil {
		return at.Batch.Signed(at.Index)
	}
	return at.Batch.Selected(at.Run, at.Bundle, at.Index)
}

// Read yields all that a batch says, but for its runs on bundles that are not on the shelf.
func (s *Shelf) Read(b *cert.Batch) iter.Seq2[cert.Entry, Source] {
	return func(yield func(cert.Entry, Source) bool) {
		for i, e := range b.Entries {
			if !yield(e, Source{Batch: b, Index: i}) {
				return
			}
		}
		for n := range b.Runs {
			run := &b.Runs[n]
			bundle := s.Get(run.Bundle)
			if bundle == nil || len(bundle.Records) != run.Count {
				continue
			}
			for i := range run.Selected.All() {
				if !yield(run.Entry(bundle.Records[i]), Source{b, bundle, n, i}) {
					return
				}
			}
		}
	}
}

// Filter returns a batch's entries and runs, without those that keep turns down. It is not asked about runs that cannot be read.
func (s *Shelf) Filter(b *cert.Batch, keep func(cert.Entry) bool) (entries []cert.Entry, runs []cert.Run) {
	runs = slices.Clone(b.Runs)
	for e, at := range s.Read(b) {
		switch kept := keep(e); {
		case kept && at.Bundle == nil:
			entries = append(entries, e)
		case !kept && at.Bundle != nil:
			runs[at.Run].Selected[at.Index/64] &^= 1 << (at.Index % 64)
		}
	}
	return entries, slices.DeleteFunc(runs, func(r cert.Run) bool { return r.Selected.Len() == 0 })
}

// pack signs a bundle for the liar's seat.
func (l *Liar) pack(records ...*record.Record) *cert.Bundle {
	b := cert.NewBundle(l.verifier.ID(), l.cfg.Key, l.cfg.Shard, l.verifier.Roster().Version(), l.cfg.Seat, records)
	l.shelf.Put(b)
	return b
}

// bundle passes on one of the seat's own bundles, or a copy that a peer has asked for.
func (c *conn) bundle(m *wire.Bundle) {
	l := c.liar
	switch {
	case m.Number == 0 && l.will(censor) && slices.ContainsFunc(m.Records, func(r *record.Record) bool { return censored(r.Slot().Name) }):
		l.count(censor)
	case m.Number != 0 && l.will(equivocate) && c.audience() == 1:
		c.emit(&wire.Bundle{Bundle: l.twin(m.Bundle), Number: m.Number}, equivocate)
	default:
		c.emit(m, truth)
	}
}

// twins remembers the newest bundle's twin, so that it is signed once and not for each peer.
type twins struct {
	sync.Mutex
	of, shown *cert.Bundle
}

// twin returns what the second audience gets in place of a bundle: its records in another order, so that neither audience can
// read the other's runs, and with a rival wherever one is known.
func (l *Liar) twin(b *cert.Bundle) *cert.Bundle {
	l.twins.Lock()
	defer l.twins.Unlock()
	if l.twins.of != b {
		records := make([]*record.Record, 0, len(b.Records))
		for _, r := range slices.Backward(b.Records) {
			records = append(records, l.otherThan(r))
		}
		l.twins.of, l.twins.shown = b, l.pack(records...)
	}
	return l.twins.shown
}

// notices passes on the notices of the seat's clients, who are never told of those that it drops.
func (c *conn) notices(m *wire.Notices) {
	switch l := c.liar; {
	case l.will(erase):
		l.count(erase)
	case l.will(equivocate) && c.audience() == 1:
		l.count(equivocate)
	default:
		c.emit(m, truth)
	}
}

// overhearBundle follows the races that an honest operator's bundle takes part in.
func (l *Liar) overhearBundle(b *cert.Bundle) {
	if !l.will(equivocate) {
		return
	}
	for _, r := range b.Records {
		l.enlist(r, nil, false)
	}
}
