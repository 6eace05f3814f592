// Package fastpath certifies an owner's update ahead of the log, by Byzantine consistent broadcast: in two exchanges, with no leader
// and no timer. Records that follow the same record are rivals, and only an owner who signs two makes any.
//
//	An operator           only if
//	marks an update good  it is valid after a record that the operator holds, or certified in this epoch; its slot is not
//	                      settled; and the operator has endorsed no rival on the fast path
//	also marks it first   it has marked no rival good, the record before is executed or certified in this epoch, and the update
//	                      is no release and no change of roster
//	endorses it           nine have marked it first, it has marked it good itself, and it has marked no rival good
//
// This is safe because nine who endorsed a record on the fast path and nine who marked its rival good would share an honest operator, and
// the table forbids that in either order. So the executor, which takes only what nine have marked good, never takes a rival of a
// certified record. It is live because only one of the rivals can have nine firsts. So only that one is ever endorsed on the fast path,
// and every honest operator may mark it good.
//
// fastpath.go has the table, and tally.go how endorsements add up to certificates.
package fastpath

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/budget"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Names is the operator's executor, as far as this package asks it anything.
type Names interface {
	Newest(record.NameHash) cert.Leaf
	Stored(record.NameHash) cert.Leaf
	Prefetch([]*record.Record, func())
	Warm(n int, name func(i int) record.NameHash)
	Recent(record.NameHash) *record.Record
	Settled(record.Slot) bool
	IsFrozen(*record.Record) bool
}

// Marks holds what one operator has said of updates in one epoch.
type Marks struct {
	// Repairs gathers the updates that this operator must get into the log, because they may have been certified on the
	// fast path. Certified gathers the updates that are known to have been. The node takes both away.
	Repairs   []Repair
	Certified []*Certified
	// TakenUp is the newest roster under which every shard is known to have certified a checkpoint. The node keeps it
	// up to date. A change from any later roster is put off: a shard that fell two changes behind would have no
	// checkpoint that its operators could believe.
	TakenUp uint64
	// MidWindow is set by the node while a draw puts every change of roster off.
	MidWindow bool

	session *world.Session
	signer  *signer.Signer
	names   Names

	marks     world.Table[record.Digest, *mark]
	all       []*mark                             // the marks of that table, oldest first
	rivals    world.Table[record.Digest, *rivals] // by the record that they follow
	certified world.Table[record.NameHash, *mark] // the newest certified mark of each name
	tallies   map[wire.BundleTag]*tally
	thawed    map[record.Digest]bool // the frozen records whose certificates the operator has seen
	firsts    [roster.MaxSeats]int   // for each lane, the cost of its updates that are marked first and not yet in the ledger
	apart     [roster.MaxSeats]int   // for how many more bundles each lane's signatures are checked one by one: see apartFor

	unsettled []*mark // the marks that are first, in the order in which they became so; some may be settled
	turns     uint64  // how many marks have ever become first
	awaited   uint64  // how many of those a rejoin waits for
}

// A Repair is an update that this operator must see into the log. Item is where it gave a receipt for it, which is not
// known after a restart.
type Repair struct {
	Record *record.Record
	Item   lanes.Item
}

type mark struct {
	signer.Mark
	rivals *rivals // the set that it belongs to, or nil once it is forgotten
	lane   int
	turn   uint64 // its place in the order of first marks, from 1
	frame  uint64 // the frame of the write-ahead log that holds the mark
	proof  uint64 // the oldest frame with a part of its proof, if it is endorsed on the fast path
	// before is the version before, if that had a mark when this one was made.
	before *record.Record

	tally  *tally // the tally in which it has got nine endorsements, if any
	index  int    // its index in that tally's bundle
	quorum *cert.Quorum
}

type rivals struct {
	good     int   // how many of them the operator has marked good
	fastPath *mark // the one that it has endorsed on the fast path, if any
	// first is the bundle in which the operator has marked one of them first, unless it did so before a restart.
	first *lanes.Bundle
}

// awaitLog reports whether the operator must hold back its good mark from any other of these rivals, because it has
// marked one first and the log has yet to take that receipt. Marking a rival good would forbid it to endorse the first.
// If some operators had endorsed and the rest could not, nobody could read the name until the log moved. A good mark is
// of use only to the log, so it loses nothing by waiting. See journal/bugs/rivals-in-a-standstill.md.
func (rs *rivals) awaitLog() bool {
	return rs != nil && rs.first != nil && rs.first.ReceiptDecided == 0
}

// New returns the operator's marks as it stored them in these frames, less those whose slots are settled.
func New(sess *world.Session, s *signer.Signer, names Names, frames []*signer.Frame) *Marks {
	ms := &Marks{
		session: sess, signer: s, names: names,
		tallies: map[wire.BundleTag]*tally{}, thawed: map[record.Digest]bool{},
	}
	for _, f := range frames {
		for _, stored := range f.Marks {
			if !names.Settled(stored.Record.Slot()) {
				m, _ := ms.good(stored.Record, sess.Self)
				if stored.FastPath && !m.FastPath {
					m.proof = f.RestsOn()
				}
				m.Mark, m.frame = stored, f.Serial
			}
		}
	}
	for _, m := range ms.all {
		if m.FastPath {
			m.rivals.fastPath = m
			s.Witness.Note(m.Record)
		}
		if m.First {
			ms.queueFirst(m)
		}
		if m.First || m.FastPath {
			ms.Repairs = append(ms.Repairs, Repair{Record: m.Record})
		}
	}
	return ms
}

// good marks an update good in memory. It returns the mark, and whether that is new.
func (ms *Marks) good(r *record.Record, lane int) (m *mark, fresh bool) {
	if m = ms.marks.Get(r.Digest()); m != nil {
		return m, false
	}
	m = &mark{Mark: signer.Mark{Record: r}, rivals: ms.rivals.Get(r.Prev), lane: lane}
	if m.rivals == nil {
		m.rivals = new(rivals)
		ms.rivals.Set(r.Prev, m.rivals)
	}
	if before := ms.marks.Get(r.Prev); before != nil {
		m.before = before.Record
	}
	m.rivals.good++
	ms.marks.Set(r.Digest(), m)
	ms.all = append(ms.all, m)
	return m, true
}

func (ms *Marks) store(m *mark) {
	note := ms.signer.Note()
	m.frame, note.Marks = note.Serial, append(note.Marks, m.Mark)
}

// Mark implements lanes.Marker. It marks a bundle's updates good and first, by the table in the package's comment.
func (ms *Marks) Mark(b *lanes.Bundle, then func(good, first wire.Selection)) {
	ms.Arrived(b)
	ms.checkFrom(b.Seat, b.Updates, func(errs []error) {
		var good, first wire.Selection
		t := ms.tallyOf(b)
		ms.warm(b.Updates, ownMark|priorMark|rivalry|leaf)
		for i, r := range b.Updates {
			if errs[i] != nil || !ms.mayMarkGood(r) {
				continue
			}
			m, fresh := ms.good(r, b.Seat)
			t.marks[i] = m
			if good.Add(i); !m.First && ms.mayMarkFirst(m, b.Seat) {
				m.First, m.lane, m.rivals.first, fresh = true, b.Seat, b, true
				ms.firsts[b.Seat] += wire.UpdateCost(r)
				ms.queueFirst(m)
				ms.Repairs = append(ms.Repairs, Repair{r, lanes.Item{Bundle: b, Index: i}})
			}
			if m.First {
				first.Add(i)
			}
			// Nobody repairs an update that is merely good, so liars can keep its mark alive for ever. Storing it again
			// each time lets the old frame be deleted.
			if fresh || !m.First {
				ms.store(m)
			}
		}
		ms.certify(t) // Nine peers may have been quicker.
		then(good, first)
	})
}

func (ms *Marks) mayMarkGood(r *record.Record) bool {
	if r.Name == record.RosterName && r.Version > ms.TakenUp+1 {
		return false
	}
	if r.Name == record.RosterName && ms.MidWindow {
		return false
	}
	others := ms.rivals.Get(r.Prev)
	if others.awaitLog() && ms.marks.Get(r.Digest()) == nil {
		return false
	}
	return !ms.names.Settled(r.Slot()) && (others == nil || others.fastPath == nil || others.fastPath.Record.Digest() == r.Digest())
}

// mayMarkFirst reports whether an update that has been marked good may also be marked first.
//
// A release is never marked first. If it were certified ahead of the log, a new claim of the name could be opened
// before the executor had the release, and so be shown to all and lose. A lane with too many unsettled firsts gets no
// more, since each must be repaired. It still gets good marks, or the repairs could not pass.
func (ms *Marks) mayMarkFirst(m *mark, lane int) bool {
	sess, r := ms.session, m.Record
	room := world.AmountIn(time.Duration(sess.UpdateGrace)*sess.Patience, sess.Roster.Rules.UpdateBytes)
	room = sess.Budget.RoomForFirsts(budget.Lane(lane), room, sess.Ledger)
	if ms.names.IsFrozen(r) { // It may be a claim, and every claim of a new name follows the same zero digest.
		return false
	}
	return m.rivals.good == 1 && !r.Owner.IsNobody() && r.Name != record.RosterName && ms.firsts[lane] < room &&
		(ms.names.Newest(r.Slot().Name).Digest == r.Prev || ms.marks.Get(r.Prev).isCertified())
}

func (m *mark) isCertified() bool { return m != nil && (m.tally != nil || m.quorum != nil) }

// Endorse endorses the updates of a bundle that nine have marked first there, as far as the table in the package's
// comment allows.
//
// Endorsements are counted by bundle, and liars may have shown an update to only some operators in a bundle of their
// own. So an update that has been endorsed is endorsed again for each other bundle in which it has nine firsts.
func (ms *Marks) Endorse(b *lanes.Bundle, items wire.Selection) {
	var endorsed wire.Selection
	t, fresh := ms.tallyOf(b), make([]*record.Record, 0, items.Len())
	ms.warm(b.Updates, ownMark|priorMark|leaf)
	for i := range items.Indexes() {
		r, m := b.Updates[i], ms.markIn(t, i)
		if m == nil || m.rivals.good > 1 || ms.names.Settled(r.Slot()) {
			continue
		}
		if endorsed.Add(i); m.FastPath {
			continue
		}
		if !m.First {
			ms.Repairs = append(ms.Repairs, Repair{r, lanes.Item{Bundle: b, Index: i}})
		}
		m.FastPath, m.rivals.fastPath, fresh = true, m, append(fresh, r)
		ms.store(m)
	}
	ms.prove(b, fresh)
	if endorsed.Len() > 0 {
		ms.signer.Witness.Note(fresh...)
		ms.signer.Endorse(t.Endorsement(endorsed))
	}
}

// prove stores the proof that these updates of a bundle could be endorsed on the fast path, for a rescue. A rescue
// needs the versions before them too, so those are stored as well, unless they are settled or endorsed and so have
// proofs of their own.
func (ms *Marks) prove(b *lanes.Bundle, updates []*record.Record) {
	if len(updates) == 0 {
		return
	}
	var unproven []*record.Record
	for _, r := range updates {
		for before := ms.markedBefore(r); before != nil; before = ms.markedBefore(before) {
			if ms.Endorsed(before.Digest()) || ms.names.Settled(before.Slot()) {
				break
			}
			unproven = append(unproven, before)
		}
	}
	since := ms.signer.ProveFirsts(b.Bundle, b.FirstReports(), unproven)
	for _, r := range updates {
		ms.marks.Get(r.Digest()).proof = since
	}
}

// markedBefore returns the version before an update, if that version has a mark, or had one when the update was marked.
func (ms *Marks) markedBefore(r *record.Record) *record.Record {
	if m := ms.marks.Get(r.Digest()); m != nil && m.before != nil {
		return m.before
	}
	return ms.Record(r.Prev)
}

// Record returns an update that the operator has marked good and that is not in the ledger yet, or nil.
func (ms *Marks) Record(update record.Digest) *record.Record {
	if m := ms.marks.Get(update); m != nil {
		return m.Record
	}
	return nil
}

// LaneOf returns the lane that has brought an update, or this operator's own if that is not known.
func (ms *Marks) LaneOf(update record.Digest) int {
	if m := ms.marks.Get(update); m != nil {
		return m.lane
	}
	return ms.session.Self
}

// Endorsed reports whether the operator has endorsed an update on the fast path.
func (ms *Marks) Endorsed(update record.Digest) bool {
	return ms.marks.Get(update) != nil && ms.marks.Get(update).FastPath
}

func (ms *Marks) queueFirst(m *mark) {
	ms.turns++
	m.turn, ms.unsettled = ms.turns, append(ms.unsettled, m)
}

// Firsts counts the updates that the operator has marked first, in this session or in the frames from which the session
// began.
func (ms *Marks) Firsts() uint64 { return ms.turns }

// FirstsSettled reports whether the oldest count updates that the operator has marked first are all settled.
func (ms *Marks) FirstsSettled(count uint64) bool {
	for len(ms.unsettled) > 0 && ms.unsettled[0].turn <= count {
		if !ms.names.Settled(ms.unsettled[0].Record.Slot()) {
			return false
		}
		ms.unsettled[0], ms.unsettled = nil, ms.unsettled[1:]
	}
	return true
}

// AwaitFirsts notes that a rejoin waits for the oldest count first marks to be settled.
func (ms *Marks) AwaitFirsts(count uint64) { ms.awaited = count }

// ComesAfterARejoin reports whether a peer's rejoin is waiting, and the operator marked an update first only after it
// learnt of that. The rejoin need not wait for such an update to settle.
func (ms *Marks) ComesAfterARejoin(update record.Digest) bool {
	if ms.awaited == 0 {
		return false
	}
	m := ms.marks.Get(update)
	return m != nil && m.turn > ms.awaited
}

// AllSettled reports whether everything that the operator has endorsed on the fast path is settled.
func (ms *Marks) AllSettled() bool {
	for _, m := range slices.Backward(ms.all) { // This is asked for every report of a closing epoch, and the newest are settled last.
		if m.FastPath && !ms.names.Settled(m.Record.Slot()) {
			return false
		}
	}
	return true
}

// Land forgets the marks of the slots that have reached the ledger. It also forgets marks that are merely good, except
// the promised ones, whose receipts the log may still count. It returns the first frame of the write-ahead log that
// must be kept.
func (ms *Marks) Land(promised iter.Seq[record.Digest]) (floor uint64) {
	counted := map[record.Digest]bool{}
	if slices.ContainsFunc(ms.all, func(m *mark) bool { return !(m.First || m.FastPath) }) { // There is seldom any.
		for digest := range promised {
			counted[digest] = true
		}
	}
	floor, ms.firsts = ms.signer.Note().Serial, [roster.MaxSeats]int{}
	ahead := ms.warmer(ms.all, ownMark|rivalry|certificate|leaf)
	ms.all = slices.DeleteFunc(ms.all, func(m *mark) bool {
		r := m.Record
		ahead()
		if ms.names.Stored(r.Slot().Name).Slot.Version >= r.Version || !m.First && !m.FastPath && !counted[r.Digest()] {
			ms.forget(m)
			return true
		}
		if m.FastPath {
			floor = min(floor, m.proof)
		}
		if floor = min(floor, m.frame); m.First {
			ms.firsts[m.lane] += wire.UpdateCost(r)
		}
		return false
	})
	ms.unsettled = slices.DeleteFunc(ms.unsettled, func(m *mark) bool { return m.rivals == nil })
	return floor
}

func (ms *Marks) forget(m *mark) {
	r := m.Record
	ms.marks.Delete(r.Digest())
	if m.rivals.good--; m.rivals.good == 0 {
		ms.rivals.Delete(r.Prev)
	}
	if m.rivals = nil; ms.certified.Get(r.Slot().Name) == m {
		ms.certified.Delete(r.Slot().Name)
	}
}

// Check finds out, off the loop, whether each update is valid after a record that this operator holds. It gives nil for
// one whose slot is settled, which is not worth checking.
func (ms *Marks) Check(updates []*record.Record, then func([]error)) {
	ms.checkFrom(ms.session.Self, updates, then)
}

func (ms *Marks) checkFrom(lane int, updates []*record.Record, then func([]error)) {
	ms.names.Prefetch(updates, func() { ms.check(lane, updates, then) })
}

// apartFor is for how many bundles after a forged signature a lane's signatures are checked one by one. A batch check
// that fails adds half to the cost, and a liar could make each one fail.
const apartFor = 16

// fewUpdates is the most updates that are verified on the spot. Handing them to a thread of lower priority, and back,
// would cost as much as two signatures.
const fewUpdates = 4

func (ms *Marks) check(lane int, updates []*record.Record, then func([]error)) {
	sess := ms.session
	errs := make([]error, len(updates))
	var unchecked []int
	var records, prevs []*record.Record
	ms.warm(updates, ownMark)
	for i, r := range updates {
		var prev *record.Record
		if ms.marks.Get(r.Digest()) != nil || ms.names.Settled(r.Slot()) {
			continue
		}
		if ms.names.IsFrozen(r) {
			errs[i] = ms.checkFrozen(r)
		} else if prev, errs[i] = ms.before(r); errs[i] == nil {
			unchecked, records, prevs = append(unchecked, i), append(records, r), append(prevs, prev)
		}
	}
	checker := sess.Curves.Checker(ms.apart[lane] > 0)
	ms.apart[lane] = max(ms.apart[lane]-1, 0)
	sess.Background(func() error {
		for at, r := range records {
			if prevs[at] == nil {
				var err error
				if prevs[at], err = sess.Ledger.Record(r.Slot().Name); err != nil && !errors.Is(err, ledger.ErrNotReady) {
					return err
				}
			}
		}
		var verdicts []error
		if verify := func() { verdicts = checker.Updates(sess.Verifier.ID(), records, prevs) }; len(records) > fewUpdates {
			parallel.Soon(verify)
		} else {
			verify()
		}
		for at, err := range verdicts {
			switch {
			case err != nil:
			case prevs[at].Owner.IsNobody():
				err = wire.Unsealed.Err()
			case records[at].Name == record.RosterName: // This takes a key exchange for each seat, so it comes after the signatures.
				err = admit(prevs[at], records[at])
			}
			errs[unchecked[at]] = err
		}
		return nil
	}, func() {
		if slices.Contains(errs, record.ErrBadSignature) {
			ms.apart[lane] = apartFor
		}
		then(errs)
	})
}

// Thaw notes that the operator has seen a frozen record's certificate from before the rescue, so the record may be
// saved again.
func (ms *Marks) Thaw(r *record.Record) { ms.thawed[r.Digest()] = true }

// checkFrozen checks an update that a rescue has frozen. It is taken only if the operator has seen its certificate. The
// owner's signatures need no check, since an honest signer of that certificate has checked them.
func (ms *Marks) checkFrozen(r *record.Record) error {
	switch newest := ms.names.Newest(r.Slot().Name); {
	case !ms.thawed[r.Digest()]:
		return wire.Frozen.Err()
	case newest.Slot.Version+1 < r.Version:
		return wire.FutureVersion.Err()
	case newest.Digest != r.Prev:
		return record.ErrWrongParent
	}
	return nil
}

// admit checks a change of roster against the record that it follows. A revision of the rules that no release can run
// would stop the registry for good, so an operator votes only for a revision that it can run itself.
func admit(before, change *record.Record) error {
	current, err := roster.Parse(before)
	if err != nil {
		return err
	}
	next, err := current.Admit(change)
	if err == nil && next.Rules.NeedsUpgrade() {
		return fmt.Errorf("%w: this release cannot run revision %d of the rules", roster.ErrBadRoster, next.Rules.Revision)
	}
	return err
}

// before returns the record that an update follows, or nil if that must be read from the ledger.
func (ms *Marks) before(r *record.Record) (*record.Record, error) {
	sess, name := ms.session, r.Slot().Name
	newest := ms.names.Newest(name)
	switch {
	case name.Shard(sess.Verifier.Shards()) != sess.Shard:
		return nil, wire.WrongShard.Err()
	case bills.IsName(r.Name): // Anybody can sign for it, and only the executor may.
		return nil, record.ErrBadName
	case r.Version == 1:
		return nil, wire.Unsealed.Err()
	case r.ReleasedIn != 0: // The executor dates a release. Anybody could otherwise make any number of rivals out of one.
		return nil, wire.Malformed.Err()
	case r.Format > sess.Roster.Rules.RecordFormat(): // Its writer may know of an amendment that this shard has yet to begin.
		return nil, wire.NotReady.Err()
	case r.Name == record.RosterName: // A change waits until the one before it is in force, so each is certified by its own roster.
		if r.Version > sess.Roster.Version()+1 {
			return nil, wire.FutureVersion.Err()
		}
		if newest.Slot == sess.Roster.Record.Slot() && newest.Digest != sess.Roster.Record.Digest() {
			return nil, nil // Retired keys have shown the operator that change with other signatures. The ledger has the true record.
		}
		return sess.Roster.Record, nil
	case newest.Digest == r.Prev:
		return ms.names.Recent(name), nil
	case newest.Slot.Version+1 == r.Version:
		return nil, record.ErrWrongParent
	case ms.marks.Get(r.Prev) != nil:
		return ms.marks.Get(r.Prev).Record, nil
	}
	return nil, wire.FutureVersion.Err()
}
