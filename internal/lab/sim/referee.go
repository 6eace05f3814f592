package sim

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// The referee checks the promises. It assumes that the liars have signed everything, so an entry counts as certified as
// soon as enough honest operators have sent it. Its files judge:
//
//   - referee.go: what the honest operators say together;
//   - rules.go: what each says by itself;
//   - bonds.go: what each must keep on disk;
//   - conduct.go: what each does after losing that;
//   - deceit.go: what each accepts from retired keys;
//   - gate.go: when each opens claims;
//   - grants.go: what a new life begins with;
//   - reads.go: what they tell readers.
type referee struct {
	*world
	rosters    []*roster.Roster // that are certified
	tallies    map[subject][]*tally
	allTallies []*tally // the same, oldest first

	records map[record.Digest]*known
	lists   map[record.Digest][]*record.Record // of winners
	winners map[record.Slot]*record.Record
	newest  map[record.NameHash]*record.Record
	owed    []record.Slot // that must reach every ledger, oldest first
	proofs  map[record.Slot]proof

	landed   map[record.Slot]uint64 // the first checkpoint that holds it
	horizons map[record.Slot]uint64 // the lowest that an endorser of a first version has told since
	unlanded []record.Slot
	epochs   [2][]uint64 // by shard

	checkpoints map[place]record.Digest
	snapshots   map[place]*wire.Snapshot  // of those that some ledger has reached
	states      map[place]*executor.State // the same, decoded
	blocks      map[record.Digest]*wire.Block
	decided     map[place]record.Digest
	decidedIn   map[place]uint64 // the view
	bundles     map[wire.BundleKey]*wire.Bundle
	tagged      map[wire.BundleTag]*wire.Bundle // the same

	shares  map[seal.Share]*record.Record // of the claims that have been sealed
	shown   map[record.Slot]showing
	reads   []*read
	gate    gateLog
	rejoins grantLog
	filling

	foretold     []*record.Record // that a replay has found only with a liar's survey
	forgeries    []*wire.Snapshot
	forgedStates map[record.Digest]*executor.State // by checkpoint
}

// known is what the referee knows of a record that the simulator has made.
type known struct {
	*record.Record
	valid bool
	made  time.Duration
}

// A showing is the moment at which the liars could first read a claim of some slot.
type showing struct {
	at    time.Duration
	epoch uint64
}

// A proof is the first certificate that could be made for a slot.
type proof struct {
	epoch, roster uint64
	honest        roster.Set
}

// A place is a block's height in an epoch, or with no epoch a checkpoint's number.
type place struct {
	shard         int
	epoch, number uint64
}

// A subject is an entry without its digest, such as a prepare at some height in some view. An honest operator signs at
// most one digest for each.
type subject struct {
	place
	kind  cert.Kind
	round uint64
	name  record.NameHash
}

// A tally holds the honest operators that have signed one entry. It is the referee's own count, and not the log's tally
// of receipts.
type tally struct {
	subject
	digest    record.Digest
	roster    *roster.Roster
	endorsed  []*record.Record
	seats     roster.Set
	lives     wire.Lives    // the last in which each has
	since     time.Duration // when the first of them did
	certified bool
}

func newReferee(w *world) referee {
	return referee{
		world: w, rosters: []*roster.Roster{w.cast.genesis.Roster}, tallies: map[subject][]*tally{},
		records: map[record.Digest]*known{}, lists: map[record.Digest][]*record.Record{},
		winners: map[record.Slot]*record.Record{}, newest: map[record.NameHash]*record.Record{}, landed: map[record.Slot]uint64{},
		checkpoints: map[place]record.Digest{}, blocks: map[record.Digest]*wire.Block{}, decided: map[place]record.Digest{},
		proofs: map[record.Slot]proof{}, decidedIn: map[place]uint64{}, bundles: map[wire.BundleKey]*wire.Bundle{},
		shares: map[seal.Share]*record.Record{}, shown: map[record.Slot]showing{}, tagged: map[wire.BundleTag]*wire.Bundle{},
		horizons: map[record.Slot]uint64{}, gate: newGateLog(), rejoins: newGrantLog(),
		filling:   filling{map[record.Digest]*record.Record{}, map[record.Digest]time.Duration{}, map[string][]*record.Record{}},
		snapshots: map[place]*wire.Snapshot{}, states: map[place]*executor.State{}, forgedStates: map[record.Digest]*executor.State{},
	}
}

// roster returns the newest that is certified.
func (r *referee) roster() *roster.Roster { return r.rosters[len(r.rosters)-1] }

// meet notes a record that has just been made.
func (r *referee) meet(made *record.Record, valid bool) *record.Record {
	r.records[made.Digest()] = cmp.Or(r.records[made.Digest()], &known{made, valid, r.now})
	if r.landed[made.Slot()] == 0 && !slices.Contains(r.unlanded, made.Slot()) {
		r.unlanded = append(r.unlanded, made.Slot())
	}
	return made
}

// hasWon reports whether a record that the simulator has made is certified.
func (r *referee) hasWon(digest record.Digest) bool {
	winner := r.winners[r.records[digest].Slot()]
	return winner != nil && winner.Digest() == digest || r.filled[digest] != nil
}

// isDoomed reports whether a record, or one that it follows, has lost to a rival.
func (r *referee) isDoomed(digest record.Digest) bool {
	k := r.records[digest]
	if k == nil {
		return false
	}
	if r.winners[k.Slot()] != nil {
		return !r.hasWon(digest)
	}
	return r.isDoomed(k.Prev)
}

// overhear is called with every message as it is sent.
func (r *referee) overhear(from *machine, message wire.Message) {
	switch m := message.(type) {
	case *wire.Proposal:
		r.meetBlock(from.shard, m.Block)
	case *wire.Bundle:
		r.meetBundle(m)
	}
	if from.lies || r.judgeHearsay(from, message) {
		return
	}
	switch m := message.(type) {
	case *wire.Batch:
		if from.says(m.Header) {
			r.hear(from, m)
		}
	case *wire.Reports:
		for _, report := range m.Reports {
			if report.Seat() == from.seat {
				r.judgeReport(from, report)
			}
		}
	case *wire.Leave:
		r.judgeLeave(from, m)
	case *wire.Blocks: // The decision may hold a commit of the sender's that no batch has brought to anybody.
		if m.Decision != nil && r.decided[place{from.shard, m.Decision.Members[0].Header.Epoch, m.Decision.Number}].IsZero() {
			r.countUnsent(from)
		}
	case *wire.Shares:
		r.expose(from, m)
		r.judgeGate(from, m)
	case *wire.Paths:
		for _, proven := range m.Shares {
			r.expose(from, &wire.Shares{Epoch: m.Epoch, Height: m.Height, Column: proven.Share[:]})
		}
	}
}

func (r *referee) hear(from *machine, b *wire.Batch) {
	r.mix(binary.LittleEndian.Uint64(b.Header.Root[:]))
	if epochs := &r.epochs[from.shard]; !slices.Contains(*epochs, b.Header.Epoch) {
		*epochs = append(*epochs, b.Header.Epoch)
	}
	before := len(from.endorsements)
	for _, e := range r.entriesOf(from, b) {
		for _, endorsed := range r.count(from, b.Header, e).endorsed {
			from.endorsements = append(from.endorsements, endorsement{endorsed, b.Header.Epoch})
		}
		r.judgeEntry(from, b.Header, e)
	}
	r.question(from, from.endorsements[before:])
}

// entriesOf returns all that an honest operator's batch signs. Its fast-path entries must be those of the updates that it names.
func (r *referee) entriesOf(from *machine, b *wire.Batch) (entries []cert.Entry) {
	for _, e := range b.FastPath {
		bundle := r.tagged[e.Bundle]
		if bundle == nil || !slices.Equal(e.Roots, bundle.Endorsement(e.Items).Roots) {
			r.violate("%v signs other fast-path entries than its batch names", from)
		}
		for i := range e.Items.Indexes() {
			entries = append(entries, cert.FastPathEntry(bundle.Updates[i]))
		}
	}
	return append(entries, b.Entries...)
}

func (r *referee) meetBundle(b *wire.Bundle) {
	r.bundles[b.Key()], r.tagged[b.Key().Tag()] = b, b
	if r.rules.Rationed() {
		r.gate.carry(b)
	}
}

// count adds an honest operator's entry to its tally.
func (r *referee) count(m *machine, h *cert.Header, e cert.Entry) *tally {
	s := subject{place{h.Shard, h.Epoch, e.Number}, e.Kind, e.Round, e.Name}
	var own *tally
	for _, t := range r.tallies[s] {
		switch {
		case t.digest == e.Digest:
			own = t
		case t.seats.Has(m.seat) && (t.lives[m.seat] == h.Life() || e.Kind != cert.KindPrepare && e.Kind != cert.KindLeave):
			r.violate("%v contradicts its own %v (number %d, round %d)", m, e.Kind, e.Number, e.Round)
		case e.Kind == cert.KindWinners || e.Kind == cert.KindCheckpoint:
			r.violate("the executor of %v differs from another's in its %v %d", m, e.Kind, e.Number)
		}
	}
	if own == nil {
		own = &tally{subject: s, digest: e.Digest, roster: m.verifier.RosterAt(h.Roster), since: r.now}
		r.tallies[s], r.allTallies = append(r.tallies[s], own), append(r.allTallies, own)
	}
	own.seats, own.endorsed = own.seats.With(m.seat), r.endorsed(m, e)
	own.lives[m.seat] = max(own.lives[m.seat], h.Life())
	r.weigh(own)
	return own
}

// weigh checks whether the liars' signatures would make a tally a quorum.
func (r *referee) weigh(t *tally) {
	if t.certified || !r.canComplete(t) {
		return
	}
	t.certified = true
	for _, winner := range t.endorsed {
		if r.certify(winner, t.kind.String()); r.proofs[winner.Slot()].honest == 0 {
			r.proofs[winner.Slot()] = proof{t.epoch, t.roster.Version(), t.seats}
		}
	}
	switch t.kind {
	case cert.KindCommit:
		r.decide(t.place, t.round, t.digest)
	case cert.KindCheckpoint:
		r.agree(place{shard: t.shard, number: t.number}, t.digest)
	}
}

// canComplete reports whether the adversary's keys would make a tally a quorum, for a reader who knows which keys have
// retired. Such a reader has some roster in which the adversary holds four keys at most, and counts only the signers
// that are still seated in that.
func (r *referee) canComplete(t *tally) bool {
	signers := t.seats | r.adversary.seatsIn(t.roster)
	return signers.Len() >= r.size.Quorum() && slices.ContainsFunc(r.rosters[t.roster.Version()-1:], func(known *roster.Roster) bool {
		return r.adversary.seatsIn(known).Len() <= r.size.Liars() && (signers&sameKeys(t.roster, known)).Len() >= r.size.Quorum()
	})
}

// weighAgain weighs every tally again, after the adversary has gained a key.
func (r *referee) weighAgain() {
	for _, t := range r.allTallies {
		r.weigh(t)
	}
}

// endorsed returns the records that an entry endorses. They must be valid, and the operator must have stored them.
func (r *referee) endorsed(m *machine, e cert.Entry) (records []*record.Record) {
	switch e.Kind {
	case cert.KindFastPath:
		if k := r.records[e.Digest]; k == nil || !k.valid {
			r.violate("%v endorses on the fast path an update that is not valid", m)
		}
		if r.chance(0.1) && !m.storedOnFastPath(e.Digest) {
			r.violate("%v endorses on the fast path an update that it has not stored", m)
		}
		return []*record.Record{r.records[e.Digest].Record}
	case cert.KindWinners:
		if r.lists[e.Digest] == nil {
			r.lists[e.Digest] = m.storedList(e.Digest)
		}
	}
	return r.lists[e.Digest]
}

// certify is called with each record for which a certificate could be made. It checks promises 2 and 5, and notes what
// promise 1 demands.
func (r *referee) certify(winner *record.Record, how string) {
	slot := winner.Slot()
	if earlier := r.winners[slot]; earlier != nil {
		if earlier.Digest() != winner.Digest() {
			r.violate("version %d of %s has two certificates", slot.Version, winner.Name)
		}
		return
	}
	before := r.winners[record.Slot{Name: slot.Name, Version: slot.Version - 1}]
	if winner.Name == record.RosterName {
		before = r.roster().Record
		r.rosters = append(r.rosters, must(r.roster().Successor(winner)))
	}
	k := r.meetWinner(winner)
	switch shown, was := r.shown[slot]; {
	case k == nil || !k.valid:
		r.violate("version %d of %s is certified, and is not valid", slot.Version, winner.Name)
	case winner.Follows(before) != nil:
		r.violate("version %d of %s is certified, and does not follow a certified record", slot.Version, winner.Name)
	case was && k.made >= shown.at:
		r.violate("%s is stolen by a claim that was made after the liars could read another", winner.Name)
	}
	r.judgeTenure(winner, before, k.made)
	r.note("certified by "+how, winner.Name, slot.Version)
	if before != nil && before.Owner.IsNobody() {
		r.note("released names claimed")
	}
	r.winners[slot], r.newest[slot.Name], r.owed = winner, winner, append(r.owed, slot)
}

// decide is called with each block for which nine commits could be shown. It checks that all such blocks lie on one
// chain.
func (r *referee) decide(at place, view uint64, digest record.Digest) {
	for ; at.number > 0 && r.decided[at] != digest; at.number-- {
		if !r.decided[at].IsZero() {
			r.violate("two blocks are decided at height %d of epoch %d", at.number, at.epoch)
		}
		b := r.blocks[digest]
		if b == nil || b.Height != at.number {
			r.violate("a block is decided at height %d that was not proposed for it", at.number)
		}
		for _, report := range b.Reports {
			if h := report.Member.Header; h.Shard != at.shard || h.Epoch != at.epoch {
				r.violate("a report of shard %d and epoch %d is decided in another", h.Shard, h.Epoch)
			}
		}
		r.decided[at], r.decidedIn[at], digest = digest, view, b.Parent
	}
}

func (r *referee) agree(at place, checkpoint record.Digest) {
	if earlier, ok := r.checkpoints[at]; ok && earlier != checkpoint {
		r.violate("there are two checkpoints numbered %d", at.number)
	}
	r.checkpoints[at] = checkpoint
}

// expose is called with an honest operator's shares. With the liars' own shares, one honest share is enough to read a
// claim. The claim's place in the log must be fixed by then, so its slot must get a winner even if every client has
// gone.
func (r *referee) expose(from *machine, m *wire.Shares) {
	for share := range slices.Chunk(m.Column, seal.ShareSize) {
		claim := r.shares[seal.Share(share)]
		if claim == nil || r.shown[r.slotOf(claim)].at != 0 {
			continue
		}
		block := place{from.shard, m.Epoch, m.Height}
		if r.decided[block].IsZero() {
			r.countUnsent(from)
		}
		if r.decided[block].IsZero() {
			r.violate("%v shows the claim of %s before its block is decided", from, claim.Name)
		}
		r.shown[r.slotOf(claim)], r.owed = showing{r.now, m.Epoch}, append(r.owed, r.slotOf(claim))
		r.adversary.steal(claim)
	}
}

// countUnsent counts the commits that an operator made durable while no peer was listening. They matter because the
// operator itself has counted them.
func (r *referee) countUnsent(m *machine) {
	for _, f := range m.stored() {
		for i := 0; f.Batch != nil && i < len(f.Batch.Entries); i++ {
			if e := f.Batch.Entries[i]; e.Kind == cert.KindCommit {
				r.count(m, f.Batch.Header, e)
			}
		}
	}
}

// inspectLedger notes what a checkpoint holds, the first time that any machine has it.
func (r *referee) inspectLedger(m *machine) {
	k := m.ledger.Checkpoint()
	if r.followForgery(m); k == nil || m.onForgery || k.Number == m.checkpoint {
		return
	}
	if k.Number == m.checkpoint+1 && m.checkpoint > 0 && k.Listed != cert.ListDigest(nil) {
		r.judgeNewPage(m, k)
	}
	m.checkpoint, m.questioned = k.Number, false
	r.agree(place{shard: m.shard, number: k.Number}, k.Digest())
	r.learnState(m, k)
	r.judgeBills(m)
	r.unlanded = slices.DeleteFunc(r.unlanded, func(slot record.Slot) bool {
		if m.holds(slot) {
			r.landed[slot] = k.Number
		}
		return m.holds(slot)
	})
}

// judgeEpochs checks promise 1, that no saved write is lost, through the ends of epochs. No vote of one epoch counts in
// the next, so the checkpoint between them must hold all that could have been certified, and all that has been shown.
func (r *referee) judgeEpochs() {
	for _, slot := range r.owed {
		p, certified := r.proofs[slot]
		if shown, was := r.shown[slot]; was && (!certified || shown.epoch < p.epoch) {
			p.epoch = shown.epoch
		} else if !certified {
			continue
		}
		for _, next := range r.epochs[slot.Name.Shard(r.shards)] {
			if next > p.epoch && (r.landed[slot] == 0 || r.landed[slot] > next) {
				r.violate("%v was certified or shown in epoch %d, and is not in the checkpoint that begins epoch %d", slot, p.epoch, next)
			}
		}
	}
}

// unsaved names a record that may be certified, or a claim that has been shown, and that some operator's ledger lacks.
func (r *referee) unsaved() string {
	for _, m := range r.serving() {
		for _, slot := range r.owed {
			if slot.Name.Shard(r.shards) == m.shard && !m.holds(slot) {
				return m.String() + " lacks " + slot.String()
			}
		}
	}
	return ""
}

// audit checks that every ledger has the very records that were certified, and that no honest operator stands accused.
func (r *referee) audit() {
	r.judgeForetold()
	for _, m := range r.serving() {
		if m.node == nil || m.onForgery { // Only a run that is excused from progress ends with one so.
			continue
		}
		for _, slot := range r.owed {
			if slot.Name.Shard(r.shards) != m.shard || !m.holds(slot) {
				continue
			}
			held, err := m.ledger.History(slot, 1)
			if isOld := slot.Version < m.ledger.Newest(slot.Name).Slot.Version; isOld && m.lacksHistory() && err != nil {
				continue
			}
			if r.winners[slot] == nil || must(held, err)[0].Digest() != r.winners[slot].Digest() {
				r.violate("%v holds a record of %v that is not the certified one", m, slot)
			}
		}
		for _, e := range m.node.Evidence() {
			if r.note("cases of evidence"); !r.adversary.keys[m.verifier.Key(e.A.Header)] {
				r.violate("%v holds evidence against an honest operator: %v", m, e)
			}
		}
		r.countWork(m)
	}
}
