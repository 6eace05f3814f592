package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Nobody guards a retired key. So the adversary is given each operator key and offline key as soon as every honest
// operator has left its last epoch, and in time it holds a quorum of an old roster. This file has what it forges with
// those keys. deceit.go judges what the honest operators make of that.

// A mint holds what the adversary needs for its forgeries.
type mint struct {
	guarded    bool // In some runs the honest keep their retired keys safe, so that those can be seated again.
	retired    map[record.PublicKey]bool
	ledgers    [2]*ledger.Ledger           // by shard
	requests   map[*machine]*wire.Rejoin   // the last of each
	offers     map[*machine]*wire.Snapshot // the last that each was shown
	completed  map[record.Digest]bool      // the checkpoints that the deceived have signed
	heartbeats uint64
}

func newMint() mint {
	return mint{
		retired: map[record.PublicKey]bool{}, requests: map[*machine]*wire.Rejoin{}, offers: map[*machine]*wire.Snapshot{},
		completed: map[record.Digest]bool{},
	}
}

// inherit switches off the honest operators that have lost their seats, and gives their keys to the adversary.
func (a *adversary) inherit() {
	for _, m := range a.machines {
		if !m.ousted() {
			continue
		}
		if !m.lies && !m.off {
			m.switchOff()
		}
		if !a.retired[m.public] && (m.lies || !a.guarded) {
			a.note("retired keys kept", m)
			a.retired[m.public], a.keys[m.public] = true, true
			a.referee.weighAgain()
		}
	}
}

// forgeable returns a roster of which the adversary holds a quorum, or nil. It is most often the last such before one that is known.
func (a *adversary) forgeable(known *roster.Roster) *roster.Roster {
	rosters := slices.DeleteFunc(slices.Clone(a.referee.rosters), func(r *roster.Roster) bool {
		return r.Version() > known.Version() || a.signers(r.Version()) == nil
	})
	if len(rosters) == 0 {
		return nil
	}
	return oneOf(a.world, rosters[len(rosters)-1], oneOf(a.world, rosters...))
}

// signers returns a quorum of the adversary's seats in a roster, or nil. All whose keys are still seated are among them, and come last.
func (a *adversary) signers(version uint64) []int {
	r := a.referee.rosters[version-1]
	held, seated := a.seatsIn(r), sameKeys(r, a.referee.roster())
	if held.Len() < a.size.Quorum() {
		return nil
	}
	return slices.AppendSeq(slices.Collect((held &^ seated).Seats()), (held & seated).Seats())[held.Len()-a.size.Quorum():]
}

// certify signs an entry with a quorum of the keys of an old roster.
func (a *adversary) certify(like cert.Header, e cert.Entry) *cert.Quorum {
	var votes []cert.Signed
	for _, seat := range a.signers(like.Roster) {
		votes = append(votes, a.say(like, seat, e).Signed(0))
	}
	return ballot.Assemble(votes, e, a.size)
}

// forgePast shows an operator one forgery. It picks on those who have lost the changes of roster, if there are any.
func (a *adversary) forgePast() {
	to := a.anyone()
	if unwary := slices.DeleteFunc(slices.Clone(a.machines), func(m *machine) bool { return !m.isUnwary() }); len(unwary) > 0 && a.chance(0.8) {
		to = oneOf(a.world, unwary...)
	}
	seat, ok := a.aLiar(to)
	if !ok {
		return
	}
	old := a.forgeable(to.verifier.Roster())
	if old == nil {
		return
	}
	a.sendHeartbeatsAsAll(to)
	switch {
	case a.chance(0.05):
		changes := a.referee.changes()
		a.tell(to, seat, &wire.Rosters{Changes: changes[:a.IntN(len(changes)+1)]})
	case to.isUnwary() && to.node.Status().State == wire.Live && a.chance(0.9):
		a.leadOn(to, seat)
	case to.isUnwary() && !to.lost && !to.deceived && a.chance(0.8): // It has been away, and may yet vote where it left off.
	case to.isUnwary() && a.offers[to] != nil && !to.onForgery && a.chance(0.7): // It takes a while to fetch the pages.
		a.tell(to, seat, a.offers[to])
	case a.chance(0.1) && !to.isUnwary(): // An unwary operator could never tell such a branch from the true chain.
		a.tell(to, seat, a.forgeBranch(old))
	case a.chance(0.1):
		a.note("rivals of true changes forged")
		rival := a.forgeChange(old, old, a.referee.rosters[old.Version()].Record.Content)
		a.tell(to, seat, &wire.Rosters{Changes: append(slices.Clone(a.referee.changes()[:old.Version()-1]), rival)})
	case a.chance(0.3) && !to.isUnwary() && len(a.referee.forgeries) > 0: // It may have an honest operator's signature.
		a.tell(to, seat, a.referee.forgeries[max(len(a.referee.forgeries)-1-a.IntN(10), 0)])
	default:
		if s := a.forgeSnapshot(to, old); s != nil {
			a.offers[to] = s
			a.tell(to, seat, oneOf[wire.Message](a.world, s, s, s, &wire.Checkpoint{Certified: s.Checkpoint}))
		}
	}
}

// sendHeartbeatsAsAll sends an operator a heartbeat from each retired key that it still believes to be a peer's. They
// say either that they are level with it, so that it may think its vote is needed, or that they are far ahead, so that
// it asks for a snapshot.
func (a *adversary) sendHeartbeatsAsAll(to *machine) {
	s := to.node.Status()
	p := wire.Heartbeat{Run: 1, Remembers: true, Live: a.chance(0.7), Roster: s.Roster, Epoch: s.Epoch, Checkpoint: oneOf[uint64](a.world, 1, 1<<40)}
	for seat, o := range to.node.Roster().Operators {
		if a.retired[o.Key] || a.keys[o.Key] && to.isUnwary() {
			a.heartbeats++
			p.Serial = a.heartbeats
			a.tell(to, seat, new(p))
		}
	}
}

// forgeSnapshot makes up a checkpoint whose state grants every request to rejoin that has been heard. Its number may be near the true
// ones or far beyond, and its state may name a true epoch, and any roster.
func (a *adversary) forgeSnapshot(to *machine, old *roster.Roster) *wire.Snapshot {
	stolen := a.stolenLedger(to.shard)
	if stolen == nil {
		return nil
	}
	number := oneOf(a.world, to.checkpoint, to.checkpoint, stolen.Checkpoint().Number, 1_000_000)
	if last := a.offers[to]; last != nil && to.isUnwary() { // It takes nothing older than it has been shown.
		number = last.Checkpoint.Number
	}
	number += 1 + a.Uint64N(2*uint64(a.limits.Kept))
	e, ended := epoch.Epoch{Number: number, Roster: old.Version()}, number
	switch a.IntN(10) {
	case 0, 1:
		e.Number = oneOf(a.world, append(a.referee.epochs[to.shard], 0)...)
	case 2:
		e.Roster++
	case 3:
		e.Roster = a.referee.roster().Version()
	case 4:
		ended++
	}
	if k := to.ledger.Checkpoint(); to.onForgery && a.chance(0.5) {
		e.Number = a.referee.forgedStates[k.Digest()].Epoch.Number
	}
	a.Read(e.Rejoins[roster.MaxSeats-1].Nonce[:]) // So it differs from every true state, as do all that follow from it.
	for _, m := range a.machines {
		if request := a.requests[m]; request != nil && m.shard == to.shard {
			e.Rejoins[m.seat] = epoch.Rejoin{Nonce: request.Nonce, Granted: max(e.Number, 1)}
		}
	}
	s := &wire.Snapshot{Checkpoint: &cert.CertifiedCheckpoint{Checkpoint: stolen.Checkpoint().Checkpoint}}
	s.ExecutorState = codec.Append(nil, &executor.State{Epoch: e, Ended: ended})
	k := s.Checkpoint
	k.Number = number
	executor.Bind(&k.Checkpoint, s.ExecutorState)
	k.Certificate = a.certify(cert.Header{Shard: to.shard, Roster: old.Version(), Epoch: min(e.Number, number-1)}, k.Entry())
	a.note("checkpoints forged", to, number, e.Number, e.Roster)
	a.referee.noteForgery(s)
	return s
}

// stolenLedger returns a shard's forged ledger, or nil if there is none yet. It is a copy of an honest one, with a theft of each name
// that owners fight over.
func (a *adversary) stolenLedger(shard int) *ledger.Ledger {
	m := a.anyone()
	if a.ledgers[shard] != nil || m.shard != shard || m.node == nil || m.deceived {
		return a.ledgers[shard]
	}
	copied := must(ledger.Open(m.disk.Clone(), m.verifier, shard))
	for _, name := range append([]string{a.coin(shard)}, names...) {
		prev, err := copied.Record(record.HashName(name))
		if err != nil {
			return nil
		}
		if record.HashName(name).Shard(a.shards) == shard {
			must(0, copied.Commit(must(copied.Prepare([]*record.Record{a.forge(name, prev)})), nil))
		}
	}
	a.ledgers[shard] = copied
	return copied
}

// leadOn makes an operator that takes part in a forged epoch, or in one that has long ended, decide a block that ends a
// checkpoint.
func (a *adversary) leadOn(to *machine, seat int) {
	s := to.node.Status()
	state := cmp.Or(a.referee.forgedStates[s.Checkpoint.Digest()], a.referee.states[place{shard: to.shard, number: s.Checkpoint.Number}])
	if state == nil || s.Height != state.Log.Height || a.signers(state.Epoch.Roster) == nil {
		return
	}
	like := cert.Header{Shard: to.shard, Roster: state.Epoch.Roster, Epoch: state.Epoch.Number}
	b := &wire.Block{Epoch: like.Epoch, Height: s.Height + 1, Parent: state.Log.Digest, Next: state.Log.Next}
	ends := a.chance(0.3) // the epoch too, in favour of the next roster
	for _, r := range []wire.Report{{Tick: state.Ended + 1, Change: ends}, {Done: ends}} {
		for _, signer := range a.signers(like.Roster) {
			r := r
			r.Number = b.Next[signer]
			r.Member = a.say(like, signer, r.Entry()).Signed(0).Member
			b.Reports, b.Next[signer] = append(b.Reports, &r), r.Number+1
		}
	}
	a.note("blocks forged", to)
	a.tell(to, seat, &wire.Blocks{Decision: a.certify(like, cert.Entry{Kind: cert.KindCommit, Number: b.Height, Digest: b.Digest()}), Blocks: []*wire.Block{b}})
}

// overhearDeceived completes the certificate of each checkpoint that an operator signs while it is deceived by retired
// keys.
func (a *adversary) overhearDeceived(from *machine, b *wire.Batch) {
	for _, e := range b.Entries {
		if e.Kind == cert.KindCheckpoint && a.signers(b.Header.Roster) != nil {
			a.completed[e.Digest] = true
			for _, seat := range a.signers(b.Header.Roster)[1:] {
				a.tell(from, seat, a.say(*b.Header, seat, e))
			}
		}
	}
}

// forgedRestart is where forged rescues restart the shards. Nothing verifies after one unless its epoch is as late.
const forgedRestart = 1 << 32

// forgeBranch makes amendments and rescues that branch off the chain of rosters at an old one. They may outnumber the true changes.
func (a *adversary) forgeBranch(old *roster.Roster) *wire.Rosters {
	changes, current := slices.Clone(a.referee.changes()[:old.Version()-1]), old
	for range 1 + a.IntN(len(a.referee.rosters)+1) {
		var change *cert.Certified
		if rules := current.Rules; a.chance(0.3) {
			change = a.forgeRescue(old, current)
		} else {
			rules.ClaimBytes++
			change = a.forgeChange(old, current, must(current.Amend(rules)))
		}
		changes, current = append(changes, change), must(roster.Parse(change.Record))
	}
	if err := cert.NewVerifier(a.cast.genesis).Follow(changes...); err != nil {
		a.violate("the adversary's forgery is too poor to deceive a newcomer: %v", err)
	}
	return &wire.Rosters{Changes: changes}
}

// offlineKeys returns a quorum of those of an old roster.
func (a *adversary) offlineKeys(old *roster.Roster) (keys []record.PrivateKey) {
	for _, seat := range a.signers(old.Version()) {
		keys = append(keys, a.cast.offline[a.cast.member[old.Operators[seat].Key]])
	}
	return keys
}

// forgeChange signs and certifies a change to a roster that has the keys of an old one.
func (a *adversary) forgeChange(old, current *roster.Roster, content record.Content) *cert.Certified {
	a.note("changes forged")
	change := &cert.Certified{Record: must(content.Sign(a.cast.id, current.Record, a.offlineKeys(old)...))}
	winners := cert.NewWinners([]*record.Record{change.Record})
	e := cert.Entry{Kind: cert.KindWinners, Number: 1, Digest: winners.Digest()}
	var votes []cert.Signed
	for _, seat := range a.signers(old.Version()) {
		h := cert.Header{Shard: executor.RosterName.Shard(a.shards), Roster: current.Version(), Epoch: forgedRestart, Seat: seat, Number: 1}
		votes = append(votes, wire.NewBatch(a.cast.id, a.cast.private[old.Operators[seat].Key], h, []cert.Entry{e}).Signed(0))
	}
	change.Certificate = ballot.Assemble(votes, e, a.size)
	change.Certificate.Place = winners.Place(0)
	return change
}

// forgeRescue signs a rescue of a roster that has the keys of an old one. It restarts every shard with no names.
func (a *adversary) forgeRescue(old, current *roster.Roster) *cert.Certified {
	a.note("rescues forged")
	next, rescue := must(current.Rescue(current.Operators)), new(cert.Rescue)
	for shard := range a.shards {
		rescue.Restarts = append(rescue.Restarts, cert.Restart{Checkpoint: cert.Checkpoint{Shard: shard, Number: forgedRestart}})
	}
	keys := a.offlineKeys(old)
	for i, public := range current.Record.Owner.Keys {
		if at := slices.IndexFunc(keys, func(k record.PrivateKey) bool { return k.Public() == public }); at >= 0 {
			rescue.Shares = append(rescue.Shares, record.OwnerSignature{Key: i, Signature: keys[at].Sign(rescue.Message(a.cast.id, next.Record))})
		}
	}
	return &cert.Certified{Record: next.Record, Rescue: rescue}
}

// age replaces operators, one at a time and with no other trouble, until the adversary holds a quorum of the first roster. If the
// liars are fewer than four, an operator may be away for all that time.
func (w *world) age() {
	w.note("registries that have aged")
	w.outgoingCalls = true // The operator that is away may leave too few of those who stay.
	var away []*machine
	if absentee := w.anyone(); w.canSpare(absentee.seat) && w.chance(0.5) {
		w.pass(w.upTo(2 * time.Second))
		away = slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.seat != absentee.seat })
	}
	for _, m := range away {
		m.exposed = true
		m.switchOff()
	}
	for _, seat := range w.Perm(int(w.size)) {
		if w.adversary.signers(1) != nil && w.chance(0.7) {
			break
		} else if len(away) > 0 && seat == away[0].seat {
			continue
		}
		w.changeRoster(seat, true)
		w.await(w.unanswered)
		w.await(w.absent)
		w.adversary.inherit()
		w.coerce()
	}
	w.aged = len(w.changes)
	for _, m := range away {
		w.note("operators that were away for it", m)
		m.off = false
		m.crash(0)
		w.expose(m)
	}
}
