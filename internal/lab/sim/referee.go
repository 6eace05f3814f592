package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/node"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// The referee knows all that the honest operators have signed, and assumes that the liars sign whatever does most harm.
type referee struct {
	*world
	rosters []*roster.Roster
	batches map[batchID]record.Signature
	slots   map[record.Slot]*history
	order   []*history
	records map[record.Digest]*record.Record // the valid ones
	bundles map[record.Digest]*cert.Bundle   // of the honest and of the liars, by root
	past    []past                           // each checkpoint that a ledger has been seen at, in order

	forgetful []record.PublicKey // the operators that have carried on after a rollback that nobody noticed
	unsafe    bool               // one of those had forgotten an entry, and with the liars they were too many
}

type batchID struct {
	signer              record.PublicKey
	incarnation, number uint64
}

// A history is all that has been said about a slot.
type history struct {
	id      record.Slot
	bodies  []record.Digest // valid or not
	bundles []*cert.Bundle  // that have a record of it
	said    []utterance     // but for repeats that could stand in no further quorum
	proofs  []cert.Entry    // those that could be assembled
	decided *cert.Entry     // the first certificate that could be
}

// An utterance is an entry of an honest operator's: a plain one, or one that a run selects.
type utterance struct {
	cert.Entry
	by     *operator
	batch  *cert.Batch
	run    int
	bundle *cert.Bundle // of the run; nil for a plain entry
	index  int          // in the bundle, or else in the batch
	undone bool         // by a rollback that nobody noticed
}

func (u *utterance) signed() cert.Signed {
	if u.bundle != nil {
		return u.batch.Selected(u.run, u.bundle, u.index)
	}
	return u.batch.Signed(u.index)
}

// repeats reports whether an operator is saying again what it remembers having said.
func (u *utterance) repeats(before *utterance) bool {
	return before.by == u.by && before.Entry == u.Entry && !before.undone && before.batch.Header.Incarnation() == u.batch.Header.Incarnation()
}

// A past is what a mirror could have kept of a checkpoint.
type past struct {
	checkpoint *cert.CertifiedCheckpoint
	items      []cert.Item // for names
}

func newReferee(w *world) referee {
	return referee{
		world: w, rosters: []*roster.Roster{w.cast.genesis.Roster},
		batches: map[batchID]record.Signature{}, slots: map[record.Slot]*history{}, records: map[record.Digest]*record.Record{},
		bundles: map[record.Digest]*cert.Bundle{},
	}
}

func (r *referee) roster() *roster.Roster { return r.rosters[len(r.rosters)-1] }

func (r *referee) slot(id record.Slot) *history {
	if r.slots[id] == nil {
		r.slots[id] = &history{id: id}
		r.order = append(r.order, r.slots[id])
	}
	return r.slots[id]
}

// meet notes a record that someone has made.
func (r *referee) meet(body *record.Record, valid bool) {
	h := r.slot(body.Slot())
	h.bodies = append(h.bodies, body.Digest())
	if valid {
		r.records[body.Digest()] = body
	}
}

// meetBundle notes a bundle that someone has signed, so that runs on it can be read.
func (r *referee) meetBundle(b *cert.Bundle) {
	if r.bundles[b.Root()] != nil {
		return
	}
	r.bundles[b.Root()] = b
	for _, body := range b.Records {
		if s := r.slots[body.Slot()]; s != nil {
			s.bundles = append(s.bundles, b)
		}
	}
}

// bundled takes a bundle that an honest operator has signed.
func (r *referee) bundled(o *operator, b *cert.Bundle) {
	r.note("bundles", o, len(b.Records))
	r.meetBundle(b)
	for _, body := range b.Records {
		if r.records[body.Digest()] == nil {
			r.violate("%v bundles an invalid record of %v", o, body.Slot())
		}
	}
}

// winner returns the record for which a certificate could be made, or nil.
func (r *referee) winner(id record.Slot) *record.Record {
	if h := r.slots[id]; h != nil && h.decided != nil {
		return r.records[h.decided.Digest]
	}
	return nil
}

// newest returns the last winner of a name, or nil.
func (r *referee) newest(name string) (newest *record.Record) {
	id := record.Slot{Name: record.HashName(name), Version: 1}
	if name == record.RosterName {
		id.Version++
	}
	for ; r.winner(id) != nil; id.Version++ {
		newest = r.winner(id)
	}
	return newest
}

func (r *referee) signerOf(h *cert.Header) record.PublicKey {
	return r.rosters[h.Roster-1].Operators[h.Seat].Key
}

func (r *referee) clashes(h *cert.Header) bool {
	known, ok := r.batches[batchID{r.signerOf(h), h.Incarnation(), h.Number}]
	return ok && known != h.Signature && h.Number > 0
}

// issue takes a batch that an honest operator has let out.
func (r *referee) issue(o *operator, b *cert.Batch) {
	h := b.Header
	if r.signerOf(h) == o.key.Public() && (o.lastBatch == nil || o.lastBatch.Compare(h) <= 0) {
		o.lastBatch = h
	}
	id := batchID{r.signerOf(h), h.Incarnation(), h.Number}
	if r.clashes(h) {
		r.violate("%v signed two batches numbered %d", o, h.Number)
	}
	if _, known := r.batches[id]; known {
		return
	}
	r.batches[id] = h.Signature
	r.mix(binary.LittleEndian.Uint64(h.Signature[:]))
	r.result.Counts["batches"]++
	if o.node != nil && o.node.Status().State == wire.Live && h.Number > 0 && o.forgotten == nil {
		o.lost = false
	}
	for _, u := range r.spellOut(o, b) {
		r.hear(u)
	}
}

// spellOut returns all that a batch says. A batch keeps no order, so it is read in the one that the rules allow.
func (r *referee) spellOut(o *operator, b *cert.Batch) (said []utterance) {
	for i, e := range b.Entries {
		said = append(said, utterance{Entry: e, by: o, batch: b, index: i})
	}
	for i, run := range b.Runs {
		bundle := r.bundles[run.Bundle]
		if bundle == nil || run.Count != len(bundle.Records) {
			r.violate("%v runs on a bundle that does not exist", o)
		}
		for index := range run.Selected.All() {
			body := bundle.Records[index]
			e := cert.Entry{Kind: run.Kind, Round: run.Round, Slot: body.Slot(), Digest: body.Digest()}
			said = append(said, utterance{Entry: e, by: o, batch: b, run: i, bundle: bundle, index: index})
		}
		if r.adversary.seatsIn(r.rosters[bundle.Roster-1]).Has(bundle.Seat) {
			r.result.Counts["runs on liars' bundles"]++
		}
	}
	slices.SortStableFunc(said, func(a, b utterance) int { return cmp.Or(cmp.Compare(a.Round, b.Round), cmp.Compare(a.Kind, b.Kind)) })
	return said
}

func (r *referee) hear(u utterance) {
	s, h := r.slot(u.Slot), u.batch.Header
	if r.trace != nil {
		r.log("%v (roster %d, %v): %v %v round %d %x %s", u.by, h.Roster, h.Incarnations, u.Kind, u.Slot, u.Round, u.Digest[:3], spelt(u.bundle))
	}
	r.checkRules(s, u)
	if slices.ContainsFunc(s.said, func(before utterance) bool { return u.repeats(&before) && before.batch.Header.Roster == h.Roster }) {
		r.result.Counts["entries repeated"]++
		return
	}
	s.said = append(s.said, u)
	if u.Kind != cert.Proposal && !u.Digest.IsZero() && r.assemble(s, u.Entry) != nil {
		r.quorum(s, u.Entry)
	}
	r.adversary.react(s, u)
}

// spelt names the bundle of a run, for a trace.
func spelt(b *cert.Bundle) string {
	if b == nil {
		return ""
	}
	root := b.Root()
	return fmt.Sprintf("on %x of seat %d", root[:3], b.Seat)
}

// checkRules holds an operator to the rules of package agree, which shows a broken rule long before it does harm.
func (r *referee) checkRules(s *history, u utterance) {
	proven := func(after func(uint32) bool) bool {
		return slices.ContainsFunc(s.proofs, func(p cert.Entry) bool { return p.Digest == u.Digest && after(p.Round) })
	}
	if !u.Digest.IsZero() && u.Slot.Name != cert.CheckpointName && r.records[u.Digest] == nil {
		r.violate("%v stands for an invalid record in %v", u.by, u.Slot)
	}
	if u.Kind == cert.Endorsement && !proven(func(round uint32) bool { return round == u.Round }) {
		r.violate("%v endorses without a proof in %v", u.by, u.Slot)
	}
	if u.Kind == cert.Vote && slices.ContainsFunc(s.said, func(before utterance) bool { return u.repeats(&before) }) {
		return // it was checked when it was first cast, and an endorsement may have followed it
	}
	for _, before := range s.said {
		switch {
		case before.undone || before.by != u.by || before.batch.Header.Incarnation() != u.batch.Header.Incarnation():
		case before.Kind == u.Kind && before.Round == u.Round && before.Digest != u.Digest:
			r.violate("%v contradicts its own %v in %v", u.by, u.Kind, u.Slot)
		case u.Kind == cert.Endorsement && before.Round > u.Round:
			r.violate("%v endorses in a round of %v that it has left", u.by, u.Slot)
		case u.Kind == cert.Vote && before.Kind == cert.Endorsement && !u.Digest.IsZero() && u.Digest != before.Digest &&
			!proven(func(round uint32) bool { return round > before.Round }):
			r.violate("%v votes against its lock in %v", u.by, u.Slot)
		}
	}
}

// An assembly is a quorum that could be made: what some honest operators said, and the liars that would join them.
type assembly struct {
	honest []utterance
	liars  roster.Set
	roster uint64
}

// assemble looks for a quorum that the production verifier would accept.
func (r *referee) assemble(s *history, e cert.Entry) *assembly {
	for _, version := range r.rosters {
		liars := r.adversary.seatsIn(version)
		for _, latest := range []bool{false, true} { // an operator may have said it in two incarnations
			var said [roster.MaxSeats]utterance
			var headers [roster.MaxSeats]*cert.Header
			candidates := liars
			for _, u := range s.said {
				if h := u.batch.Header; u.Entry == e && h.Roster == version.Version() && (latest || !candidates.Has(h.Seat)) {
					candidates, said[h.Seat], headers[h.Seat] = candidates.With(h.Seat), u, h
				}
			}
			if candidates.Len() < r.size.Quorum() {
				break
			}
			for seat := range liars.Seats() {
				headers[seat] = r.adversary.header(seat, version.Version())
			}
			if seats := cert.Assemble(r.size, candidates, &headers); seats != 0 {
				a := &assembly{liars: seats & liars, roster: version.Version()}
				for seat := range (seats &^ liars).Seats() {
					a.honest = append(a.honest, said[seat])
				}
				return a
			}
		}
	}
	return nil
}

// quorum takes an entry of which a proof or a certificate could now be made.
func (r *referee) quorum(s *history, e cert.Entry) {
	if e.Kind == cert.Vote {
		if i := slices.IndexFunc(s.proofs, func(p cert.Entry) bool { return p.Round == e.Round }); i < 0 {
			s.proofs = append(s.proofs, e)
			r.adversary.reveal(s, e)
		} else if s.proofs[i] != e {
			r.breach("two proofs in round %d of %v", e.Round, e.Slot)
		}
		return
	}
	if s.decided != nil {
		if s.decided.Digest != e.Digest {
			r.breach("two certificates for %v, in rounds %d and %d", e.Slot, s.decided.Round, e.Round)
		}
		return
	}
	s.decided = &e
	if e.Slot.Name == cert.CheckpointName {
		r.note("checkpoints", e.Slot.Version)
	} else {
		r.note(fmt.Sprint("decided in round ", []string{"0", "1", "2", "3", "4", "5+"}[min(e.Round, agree.FirstCoordinated+1)]), e.Slot)
		r.checkWinner(s)
	}
	r.adversary.reveal(s, e)
}

func (r *referee) checkWinner(s *history) {
	winner := r.winner(s.id)
	if winner.Name == record.RosterName {
		r.rosters = append(r.rosters, must(r.roster().Successor(winner)))
	} else if prev := r.winner(record.Slot{Name: s.id.Name, Version: s.id.Version - 1}); winner.Follows(prev) != nil {
		r.violate("%v does not follow the version before", s.id)
	} else {
		r.read(winner.Name)
	}
}

// inspect looks an operator over after each of its turns.
func (r *referee) inspect(o *operator) {
	if err := o.node.Check(); err != nil {
		r.violate("%v breaks an invariant: %v", o, err)
	}
	status, stats := o.node.Status(), o.node.Stats()
	if o.forgotten != nil && status.State == wire.Live {
		switch {
		case status.Incarnation > o.forgotten.Incarnation() || o.forgotten.Number == 0 && stats.Recoveries > 0:
			r.note("recoveries", o)
		case o.reminded || o.onDisk == nil && stats.Recoveries > 0:
			r.violate("%v takes part again in incarnation %d, which it has forgotten", o, status.Incarnation)
		default:
			r.overlookRollback(o)
		}
		o.forgotten = nil
	}
	if o.rolledBack != nil && status.State != wire.Live {
		o.lost = true // a peer may have given the loss away at last
	} else if o.rolledBack != nil && status.Incarnation > o.rolledBack.Incarnation() {
		o.rolledBack = nil
	}
	for _, e := range o.node.Evidence() {
		key := o.verifier.Key(e.A.Header)
		liar := r.adversary.seats.Has(e.Seat()) && key == r.cast.keys[e.Seat()].Public()
		if !liar && !slices.Contains(r.forgetful, key) {
			r.violate("%v holds evidence against an honest operator: %v", o, e)
		}
	}
	r.checkLanes(o, &stats)
	if k := status.Checkpoint; k != o.checkpoint && k != nil {
		r.checkLedger(o, k)
		o.checkpoint = k
	}
}

// checkLanes holds that an operator shuts no honest seat's lane, and opens no more slots for liars than they have bundled and can pay for.
func (r *referee) checkLanes(o *operator, stats *node.Stats) {
	if stats.Barred != 0 {
		if honest := stats.Barred &^ r.adversary.seatsIn(r.rosters[o.node.Status().Roster-1]); honest != 0 {
			r.violate("%v has shut the lanes of the honest seats %b", o, honest)
		}
		r.result.Counts["runs in which a lane was shut"] = 1
	}
	if stats.Outbox.Congested {
		r.result.Counts["runs in which a seat was congested"] = 1
	}
	if stats.Slots.Bundles[lanes.OverBudget] > 0 {
		r.result.Counts["runs in which a lane was over its budget"] = 1
	}
	if stats.InMemory <= len(r.order)+2 {
		return
	}
	const leastCost = 256
	var perSecond, burst float64
	for _, version := range r.rosters {
		perSecond = max(perSecond, float64(version.Rules.ClaimBytes+version.Rules.UpdateBytes)/leastCost)
		burst = max(burst, float64(version.Rules.BurstSeconds))
	}
	// A budget is full at each start, and the bundle that empties it may be of any size.
	each := o.life*int(2*burst*perSecond+2*cert.MaxBundle) + int(1.1*perSecond*r.now.Seconds())
	// Only a record opens a slot, so the liars' invented entries and runs add nothing to the bound.
	if limit := min(r.adversary.seats.Len()*each, r.adversary.junked) + len(r.order) + 2; stats.InMemory > limit {
		r.violate("%v holds %d slots, over the bound of %d", o, stats.InMemory, limit)
	}
}

// overlookRollback lets the run go on after an operator has started from an old disk, and no peer that answered knew
// better. It is held to all that the disk remembers, and to nothing else. What it has forgotten stays in the liars' hands.
func (r *referee) overlookRollback(o *operator) {
	r.note("rollbacks that no peer could see", o)
	forgot := func(h *cert.Header) bool { return o.onDisk == nil || h.Compare(o.onDisk) > 0 }
	entries := false
	for _, s := range r.order {
		for i := range s.said {
			if u := &s.said[i]; u.by == o && forgot(u.batch.Header) {
				u.undone, entries = true, true
			}
		}
	}
	maps.DeleteFunc(r.batches, func(id batchID, _ record.Signature) bool {
		header := &cert.Header{Seat: o.seat, Number: id.number, Incarnations: slices.Repeat([]uint64{id.incarnation}, o.seat+1)}
		return id.signer == o.key.Public() && forgot(header)
	})
	if !slices.Contains(r.forgetful, o.key.Public()) {
		r.forgetful = append(r.forgetful, o.key.Public())
	}
	if entries {
		r.note("rollbacks that no peer could see, and that forgot entries")
		r.unsafe = r.unsafe || r.adversary.seats.Len()+len(r.forgetful) > r.size.Liars()
	}
	o.rolledBack, o.lastBatch = o.forgotten, o.onDisk
}

// breach reports a broken promise of safety. Only if a rollback has made one liar too many does the run end without a verdict.
func (r *referee) breach(format string, args ...any) {
	if !r.unsafe {
		r.violate(format, args...)
	}
	r.note("runs without a verdict: a promise broke with one liar too many", fmt.Sprintf(format, args...))
	panic(violation{})
}

func (r *referee) checkLedger(o *operator, k *cert.CertifiedCheckpoint) {
	if s := r.slots[k.Slot()]; k.Number > 0 && (s == nil || s.decided == nil || s.decided.Digest != k.Digest()) {
		r.violate("%v is at a checkpoint %d that is not certified", o, k.Number)
	}
	if len(r.past) > 0 && r.past[len(r.past)-1].checkpoint.Number >= k.Number {
		return
	}
	hashes := make([]record.NameHash, len(names))
	for i, name := range names {
		hashes[i] = record.HashName(name)
	}
	_, items, err := o.ledger.Prove(hashes)
	if err != nil {
		return // it is in the middle of catching up
	}
	for i, item := range items {
		if item.Record != nil && r.winner(item.Record.Slot()).Digest() != item.Record.Digest() {
			r.violate("checkpoint %d holds a record of %s that is not certified", k.Number, names[i])
		}
		if len(r.past) > 0 && item.Version() < r.past[len(r.past)-1].items[i].Version() {
			r.violate("checkpoint %d rolls %s back", k.Number, names[i])
		}
	}
	r.past = append(r.past, past{k, items})
}

// outstanding names a write that must be in every ledger and is not: one that could be certified, or one that an
// operator remembers voting on.
func (r *referee) outstanding() string {
	serving := r.serving()
	remembered := func(u utterance) bool {
		return !u.undone && slices.Contains(serving, u.by) &&
			(u.by.lastBatch == nil || u.batch.Header.Incarnation() == u.by.lastBatch.Incarnation())
	}
	for _, s := range r.order {
		if s.id.Name == cert.CheckpointName || s.decided == nil && !slices.ContainsFunc(s.said, remembered) {
			continue
		}
		if s.decided == nil {
			return fmt.Sprintf("%v is undecided", s.id)
		}
		for _, o := range serving {
			if o.node == nil || !o.holds(s.id) {
				return fmt.Sprintf("%v is not in the ledger of %v", s.id, o)
			}
		}
	}
	return ""
}
