package slots

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const (
	// rumourLife is how long, beyond the wait for a notice, a bundle is kept although none of its records has proved valid.
	rumourLife = 3 * time.Second
	// pastLife is how long at least the root of a bundle that was let go is remembered, so that late runs do not fetch it back.
	pastLife = 5 * time.Second

	// A run waits for its bundle for missingLife, and each voter may have maxWaiting such runs. One keeps its whole batch in
	// memory, so it counts once more for every leavesPerRun of that.
	missingLife  = 3 * time.Second
	maxWaiting   = 4096
	leavesPerRun = 64
)

// bundles is those that the Table holds, and those that it has only heard of.
type bundles struct {
	byRoot map[record.Digest]*bundle
	all    []*bundle // the same, oldest first

	past, longPast map[record.Digest]bool
	pastSince      time.Duration

	missing map[record.Digest]*missing
	waiting [roster.MaxSeats]int        // the weight of the runs, by voter
	awaited [roster.MaxSeats][]*missing // and what they wait for, oldest first
	timers  world.Timers[*missing]
}

func newBundles() bundles {
	return bundles{byRoot: map[record.Digest]*bundle{}, past: map[record.Digest]bool{}, missing: map[record.Digest]*missing{}}
}

// A bundle is held while any of its slots is open, to read runs on it, to serve it, and to make certificates.
type bundle struct {
	*cert.Bundle
	spots    []spot
	aside    []asideRun
	signers  roster.Set // several seats may sign the very same list
	holders  roster.Set // those that have mentioned it
	bytes    int        // that Bundle.Seat's lane holds for it
	arrived  time.Duration
	storedIn uint64 // a frame of the log, or 0
	released bool
}

// A spot is what one of a bundle's records is to this operator. Having it at hand spares a lookup for every entry heard.
type spot struct {
	slot    *slot  // nil if it was settled when the bundle came
	offer   *offer // nil if the record has no place in the slot
	decided bool   // the record has won, so nothing more is to be heard of it
	lull    lull
}

// heldBack reports whether the operator has no vote to give in the slot yet, since the record is a junior claim.
func (at spot) heldBack() bool {
	return at.offer != nil && at.offer.ripening.Junior && !at.slot.Active()
}

// A missing is a bundle that runs have named, and that has not come.
type missing struct {
	root          record.Digest
	runs          []waitingRun
	voters, asked roster.Set
	since         time.Duration
	vouched       bool // five have run on it, so it is taken whatever its signer has spent
	ended         bool
}

type waitingRun struct {
	batch *cert.Batch
	index int
}

func (r waitingRun) weight() int { return 1 + r.batch.Header.Count/leavesPerRun }

// HearBundle takes a verified bundle, from its signer or from a peer that was asked for it.
func (t *Table) HearBundle(from int, m *wire.Bundle) {
	b, awaited := m.Bundle, t.bundles.missing[m.Root()]
	a := arrival{bundle: b, load: lanes.LoadOf(b.Records)}
	if from == b.Seat {
		a.number = m.Number
	}
	switch held := t.bundles.byRoot[b.Root()]; {
	case from != b.Seat && awaited == nil:
	case held != nil && held.signers.Has(b.Seat) || t.intake.signers[b.Root()].Has(b.Seat):
		if a.number != 0 {
			t.enqueue(b.Seat, arrival{number: a.number})
		}
	case !t.hasRoom(a, awaited):
	case t.retired(b):
		t.unpack(b)
	case from != b.Seat && !slices.ContainsFunc(b.Records, func(r *record.Record) bool { return !t.Settled(r.Slot()) }):
		t.unpack(b) // it is free, or a liar could spend an honest seat's budget on its old bundles
	default:
		t.Lanes[b.Seat].Charge(t.Now, t.Rules(), a.load)
		t.enqueue(b.Seat, a)
	}
}

func (t *Table) retired(b *cert.Bundle) bool {
	return t.Verifier.Retired(&cert.Header{Roster: b.Roster, Seat: b.Seat})
}

// hasRoom reports whether a bundle's lane takes it, and counts the verdict.
func (t *Table) hasRoom(a arrival, awaited *missing) bool {
	lane := &t.Lanes[a.bundle.Seat]
	verdict := lane.Judge(t.Now, t.Rules(), a.load)
	if t.retired(a.bundle) {
		verdict = lanes.Barred
	}
	if t.vouched(awaited) && lane.Held() < 2*lanes.MaxHeld {
		verdict = lanes.Taken
	}
	t.counters.Bundles[verdict]++
	if verdict != lanes.Taken {
		t.Log.Debug("dropping a bundle", "seat", a.bundle.Seat, "why", verdict)
	}
	return verdict == lanes.Taken
}

// vouched reports whether five have run on a missing bundle, which may be nil. An honest operator has then, and a liar must not
// keep that vote from being read by overspending.
func (t *Table) vouched(m *missing) bool { return m != nil && m.voters.Len() >= t.Size.OneHonest() }

// unpack opens a bundle's slots, offers them its records, and hears the runs that have waited for it.
func (t *Table) unpack(b *cert.Bundle) {
	if held := t.hold(b); held != nil && !t.retired(b) {
		t.bring(held, b.Seat)
		// Liars choose who takes a claim for junior. Without a word from those, its lane would look lonely to the rest.
		if slices.ContainsFunc(held.spots, spot.heldBack) {
			t.Signer.Mention(held.Bundle)
		}
	}
	t.found(t.bundles.missing[b.Root()])
}

// hold keeps a bundle, and opens its slots. It returns nil if they are all settled.
func (t *Table) hold(b *cert.Bundle) *bundle {
	if held := t.bundles.byRoot[b.Root()]; held != nil {
		return held
	}
	held := &bundle{Bundle: b, spots: make([]spot, len(b.Records)), arrived: t.Now}
	t.Warm(b.Records)
	for i, r := range b.Records {
		held.spots[i] = spot{slot: t.open(r.Slot(), b.Seat)}
	}
	if !slices.ContainsFunc(held.spots, func(at spot) bool { return at.slot != nil }) {
		t.bundles.past[b.Root()] = true
		return nil
	}
	held.bytes = lanes.LoadOf(b.Records).Bytes
	t.Lanes[b.Seat].Hold(held.bytes)
	t.bundles.byRoot[b.Root()] = held
	t.bundles.all = append(t.bundles.all, held)
	return held
}

// bring offers a bundle's records to their slots, in the name of a seat that has signed it.
func (t *Table) bring(b *bundle, seat int) {
	b.signers = b.signers.With(seat)
	t.counters.Records += uint64(len(b.spots))
	for i := range b.spots {
		at := &b.spots[i]
		if at.slot == nil || at.slot.gone {
			continue
		}
		at.offer = at.slot.offer(b.Records[i], seat)
		if o := at.offer; o != nil {
			o.backers = o.backers.With(seat)
			o.spell(spelling{b, i, seat})
			t.pursue(o, seat)
		}
	}
}

// Pack makes this seat's next bundle out of valid records, and votes for them. It leaves out those of slots that are decided,
// or in which it stands for a rival, and returns nil if that leaves none.
func (t *Table) Pack(valid []*record.Record) *cert.Bundle {
	packed := make(map[record.Slot]bool, len(valid))
	valid = slices.DeleteFunc(valid, func(r *record.Record) bool {
		s := t.slots.Get(r.Slot())
		switch {
		case packed[r.Slot()]:
			return true
		case s == nil && t.Settled(r.Slot()):
			return true
		case s != nil && (s.winner != nil || s.Active() && s.Standing() != r.Digest()):
			return true
		}
		packed[r.Slot()] = true
		return false
	})
	if len(valid) == 0 {
		return nil
	}
	b := t.Signer.Bundle(t.Members.Roster(), valid)
	held := t.hold(b)
	if held == nil {
		return nil
	}
	for i, at := range held.spots {
		if at.slot != nil {
			t.approve(at.slot.admit(valid[i]))
		}
	}
	t.bring(held, t.Self)
	for _, at := range held.spots {
		if at.slot != nil {
			t.step(at.slot)
		}
	}
	t.found(t.bundles.missing[b.Root()])
	return b
}

// await sets a run aside until its bundle comes. It holds up nothing else that its voter says.
func (t *Table) await(batch *cert.Batch, index int) {
	b, root, voter := &t.bundles, batch.Runs[index].Bundle, batch.Header.Seat
	if b.past[root] || b.longPast[root] || voter == t.Self {
		return
	}
	run := waitingRun{batch, index}
	t.makeRoom(voter, run.weight())
	m := b.missing[root]
	if m == nil {
		m = &missing{root: root, since: t.Now}
		b.missing[root] = m
		b.timers.Set(t.Now+fetchAfter, m)
	}
	m.runs, m.voters = append(m.runs, run), m.voters.With(voter)
	b.waiting[voter] += run.weight()
	b.awaited[voter] = append(b.awaited[voter], m)
}

// makeRoom drops a voter's oldest waiting runs until there is room for so much more. Liars can fill an honest voter's share, by
// sending it bundles that nobody else takes, and its newest runs are the ones that have only overtaken an honest bundle.
func (t *Table) makeRoom(voter, weight int) {
	b := &t.bundles
	for len(b.awaited[voter]) > 0 {
		oldest := b.awaited[voter][0]
		if !oldest.ended && b.waiting[voter]+weight <= maxWaiting && len(b.awaited[voter]) < maxWaiting {
			return
		}
		b.awaited[voter][0] = nil
		b.awaited[voter] = b.awaited[voter][1:]
		oldest.runs = slices.DeleteFunc(oldest.runs, func(r waitingRun) bool {
			own := r.batch.Header.Seat == voter
			if own {
				b.waiting[voter] -= r.weight()
			}
			return own
		})
		if len(oldest.runs) == 0 && !oldest.ended {
			t.stopAwaiting(oldest)
		}
	}
}

// fetchBundle asks for a missing bundle: first two of those who have run on it, and then each of the others.
func (t *Table) fetchBundle(m *missing) {
	if m.ended {
		return
	}
	if t.intake.signers[m.root] != 0 {
		m.since = t.Now
		t.bundles.timers.Set(t.Now+refetchAfter, m)
		return
	}
	if t.Now > m.since+missingLife {
		t.stopAwaiting(m)
		return
	}
	if !m.vouched && t.vouched(m) {
		m.vouched, m.asked = true, 0 // those who were asked before may have held it back
	}
	if ask := m.voters &^ m.asked; ask != 0 {
		if m.asked == 0 {
			ask = t.Draw(2, ask)
		}
		want := &wire.WantBundle{Root: m.root}
		if !m.vouched {
			want.Unless = t.shutLanes()
		}
		m.asked |= ask
		t.counters.Fetches[ForBundle] += uint64(ask.Len())
		t.SendTo(ask, want)
	}
	t.bundles.timers.Set(t.Now+refetchAfter, m)
}

func (t *Table) shutLanes() (seats roster.Set) {
	for seat := range t.Peers().Seats() {
		if t.Lanes[seat].Shut(t.Now, t.Rules()) {
			seats = seats.With(seat)
		}
	}
	return seats
}

// found hears the runs that waited for a bundle. There may be none.
func (t *Table) found(m *missing) {
	if m == nil {
		return
	}
	runs := m.runs
	t.stopAwaiting(m)
	if b := t.bundles.byRoot[m.root]; b != nil {
		for _, r := range runs {
			if !t.Verifier.Retired(r.batch.Header) {
				t.hearRun(r.batch, r.index, b)
			}
		}
	}
}

func (t *Table) stopAwaiting(m *missing) {
	for _, r := range m.runs {
		t.bundles.waiting[r.batch.Header.Seat] -= r.weight()
	}
	m.runs, m.ended = nil, true
	delete(t.bundles.missing, m.root)
}

// HearWantBundle serves a bundle to a peer.
func (t *Table) HearWantBundle(seat int, m *wire.WantBundle) {
	if b := t.bundles.byRoot[m.Root]; b != nil && !m.Unless.Has(b.Seat) && t.Lanes[seat].TakeCopy(t.Now, b.bytes) {
		t.Send(seat, &wire.Bundle{Bundle: b.Bundle})
	}
}

// sweepBundles lets go of each bundle that has no slot left, or only rumours that have had their time. A claim that waits to
// ripen has not, however long that takes: it would wait afresh each time that it came. The slots of the others are marked as seen.
func (t *Table) sweepBundles() {
	b := &t.bundles
	if t.Now >= b.pastSince+pastLife {
		b.past, b.longPast, b.pastSince = map[record.Digest]bool{}, b.past, t.Now
	}
	young := t.Now - t.Rules().Notice() - rumourLife
	b.all = slices.DeleteFunc(b.all, func(held *bundle) bool {
		needed := slices.ContainsFunc(held.spots, func(at spot) bool {
			return at.slot != nil && !at.slot.gone && (held.arrived > young || at.slot.engaged() || at.slot.unripeUntil != 0)
		})
		if !needed {
			t.release(held)
			return true
		}
		for i, at := range held.spots {
			if at.slot != nil && at.slot.gone {
				held.spots[i] = spot{}
			} else if at.slot != nil {
				at.slot.seen = t.sweeps
			}
		}
		return false
	})
}

func (t *Table) release(b *bundle) {
	// A bundle that goes as a rumour may yet be voted on by others, and must then be fetched again.
	if !slices.ContainsFunc(b.spots, func(at spot) bool { return at.slot != nil && !at.slot.gone }) {
		t.bundles.past[b.Root()] = true
	}
	delete(t.bundles.byRoot, b.Root())
	t.Lanes[b.Seat].Hold(-b.bytes)
	b.released, b.spots, b.aside = true, nil, nil
}
