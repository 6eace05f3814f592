package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// This file has the runs in which operators make bases, and newcomers begin from those.

// leastWaste is set so low that a base is made after every few updates.
const leastWaste = 300

// RunWithBases is like Run, but the registry has a history when the faults begin, and loses more disks.
func RunWithBases(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	return w.run(func() {
		s := w.drawSetting(seed)
		s.bases = true
		w.found(s)
		w.makeHistory()
		for range 3 {
			w.after(w.upTo(6000*ms), w.wipeOne)
		}
		w.storm()
		w.calm()
		if !w.reckless {
			w.await(w.historyMissing)
		}
	})
}

// wipeOne empties a disk during the storm, if the registry can spare that operator.
func (w *world) wipeOne() {
	if m := w.anyone(); w.stormy && w.canSpare(m.seat) {
		w.note("wipes", m)
		m.replaceData(faultfs.NewMemory())
	}
}

// makeHistory gives the names that are written most some versions, until there is a base.
func (w *world) makeHistory() {
	for range 4 {
		for _, name := range names {
			w.insist(w.sign(name, w.referee.newest[record.HashName(name)]))
		}
		w.await(w.unanswered)
	}
	w.await(w.referee.unsaved)
	w.pass(500 * ms)
}

func (m *machine) lacksHistory() bool {
	_, lacking := m.ledger.Size()
	return lacking > 0
}

func (w *world) historyMissing() string {
	for _, m := range w.serving() {
		if m.node == nil || m.lacksHistory() {
			return m.String() + " lacks its history"
		}
	}
	return ""
}

// keepHistory does a server's background work of making bases and fetching the history. It is deliberately slow, as it
// would be with a long history.
func (m *machine) keepHistory(maker *ledger.BaseMaker) {
	m.later(m.upTo(400*ms), func() {
		if made, _ := maker.Make(); made { // A server only logs a failure.
			m.note("bases made", m)
		}
		if peer := oneOf(m.world, m.routes...).to; !m.historyWaits && m.chance(0.1) && m.reaches(peer) && !peer.lies {
			copied, _ := m.ledger.CopyHistory(func(proof *cert.Checkpoint, into ledger.Sink) (err error) {
				for into.Lacks() < proof.Pages && err == nil {
					err = extend(into, proof, peer.ledger.Pages(&wire.GetPages{First: into.Lacks(), Count: 2, Size: proof.Pages}))
				}
				return err
			}, func() error { return nil })
			if copied {
				m.note("histories copied", m)
			}
		}
		m.keepHistory(maker)
	})
}

func extend(into ledger.Sink, proof *cert.Checkpoint, reply *wire.Pages) error {
	pages, err := ledger.Verify(proof, into.Lacks(), reply)
	if err != nil {
		return ledger.ErrIncomplete
	}
	return into.Extend(pages)
}

func (m *machine) reaches(peer *machine) bool {
	return peer.node != nil && m.takes(peer.seat, peer.public) && !m.network.blocked[peer.seat].Has(m.seat)
}

// fetchAsNewcomer stands in for the method of catchup.Fetcher. It calls fetch once only the ledger's own pages are left
// to fetch.
func (m *machine) fetchAsNewcomer(target *cert.Checkpoint, then func(error), fetch func()) {
	m.later(m.network.delay(), func() {
		offers, forged := m.poll()
		offer, found := m.ledger.ChooseBase(offers)
		switch {
		case !m.ledger.MayTakeBase() || !found && !m.ledger.IsOutdated(target, offers):
			fetch()
		case !found:
			m.turn(m.workTime(), func() { then(nil) })
		default:
			m.referee.judgeBase(m, offer)
			base, err := m.ledger.BeginBase(offer)
			m.fetchBase(base, err, forged, 40, func(err error) {
				if err == nil {
					m.note("bases taken", m)
					fetch()
					return
				} else if errors.Is(err, ledger.ErrIncomplete) || errors.Is(err, ledger.ErrStale) {
					err = nil
				}
				m.turn(m.workTime(), func() { then(err) })
			})
		}
	})
}

// fetchBase asks one peer at a time, so many times. Liars serve only the base that they have forged.
func (m *machine) fetchBase(base *ledger.BaseCopy, err error, forged forgedBase, tries int, then func(error)) {
	switch {
	case err != nil && (tries == 0 || !errors.Is(err, ledger.ErrIncomplete)):
		then(err)
	case base.Lacks() == base.Proof().Pages:
		then(base.Adopt())
	default:
		m.later(m.network.delay(), func() {
			reply := &wire.Pages{Pages: forged.pages}
			if peer := oneOf(m.world, m.routes...).to; m.reaches(peer) && !peer.lies {
				reply = peer.ledger.Pages(&wire.GetPages{First: base.Lacks(), Count: 1, Size: base.Proof().Pages, Base: base.Cut()})
			}
			m.fetchBase(base, extend(base, base.Proof(), reply), forged, max(tries-1, 0), then)
		})
	}
}

// poll returns the bases that each seat offers. All liars offer the same forged base. They add a true one, or do not,
// whichever is worse: that the newcomer votes while few operators hold the history, or that it gets no base.
func (m *machine) poll() (offers [][]wire.Base, forged forgedBase) {
	bySeat, helpful := make([][]wire.Base, m.size), m.liarsVouch || m.chance(0.7)
	var truth []wire.Base
	for _, r := range m.routes {
		if offered := r.to.ledger; m.reaches(r.to) && !r.to.lies {
			if bySeat[r.to.seat] = offered.Bases(); len(bySeat[r.to.seat]) > 0 {
				truth, forged = bySeat[r.to.seat][:1], forgeBase(offered, bySeat[r.to.seat][0])
			}
		}
	}
	for _, r := range m.routes {
		if m.reaches(r.to) && r.to.lies && truth != nil {
			if bySeat[r.to.seat] = []wire.Base{forged.Base}; helpful {
				bySeat[r.to.seat] = append(bySeat[r.to.seat], truth...)
			}
			m.note("forged bases offered", m)
		}
	}
	return bySeat, forged
}

// A forgedBase has every true record, but gives some the wrong place. No root would show that. An operator that
// accepted it would write a wrong page at the next update of such a name.
type forgedBase struct {
	wire.Base
	pages [][]byte
}

// forgeBase moves the first rows of a base by one byte. The base is too small to have more than a page of rows.
func forgeBase(source *ledger.Ledger, truth wire.Base) forgedBase {
	f := forgedBase{truth, source.Pages(&wire.GetPages{Count: truth.Pages, Size: truth.Pages, Base: truth.Cut}).Pages}
	if len(f.pages) != 2 {
		return forgedBase{}
	}
	const pageEntry = 4 + 32
	rows, block := f.pages[0], f.pages[1][truth.Cut*pageEntry:]
	rows[0], block[7] = rows[0]^1, block[7]^1
	binary.BigEndian.PutUint32(block[20:], crc32.Checksum(rows[:binary.BigEndian.Uint32(block[16:])], crc32.MakeTable(crc32.Castagnoli)))
	var hashes []record.Digest
	for _, page := range f.pages {
		hashes = append(hashes, sha256.Sum256(slices.Concat([]byte{merkle.LeafPrefix}, page)))
	}
	f.Root = merkle.Root(hashes)
	return f
}

// judgeBase checks the base that a machine has chosen. It must be an honest operator's, and more honest operators than
// may lie must hold the whole history.
func (r *referee) judgeBase(m *machine, chosen wire.Base) {
	if m.lies || r.faulty().Len() > r.size.Liars()+1 || m.ledger.Fetched() > m.ledger.Held() { // It may go on with what it has begun.
		return
	}
	holders := 0
	for _, route := range m.routes {
		if peer := route.to; peer.node != nil && !peer.lies && slices.Contains(peer.ledger.Bases(), chosen) && !peer.lacksHistory() {
			holders++
		}
	}
	if holders < r.size.OneHonest() {
		r.violate("%v takes a base, for which %d honest operators hold the history", m, holders)
	}
}
