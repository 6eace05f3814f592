package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/codec"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Nobody guards a retired key. So the adversary is given each operator key and offline key as soon as every honest operator has left
// its last epoch, and in time it holds a quorum of an old roster. This file has what it forges with those. deceit.go judges what
// the honest make of that.

// A mint holds what the adversary needs for its forgeries.
type mint struct {
	guarded   bool // In some runs the honest keep their retired keys safe, so that those can be seated again.
	retired   map[record.PublicKey]bool
	ledgers   [2]*ledger.Ledger           // by shard
	requests  map[*machine]*wire.Rejoin   // the last of each
	offers    map[*machine]*wire.Snapshot // the last that each was shown
	completed map[record.Digest]bool      // the checkpoints that the deceived have signed
	pulses    uint64
}

func newMint() mint {
	return mint{
		retired: map[record.PublicKey]bool{}, requests: map[*machine]*wire.Rejoin{}, offers: map[*machine]*wire.Snapshot{},
		completed: map[record.Digest]bool{},
	}
}

// inherit switches off the honest operators that have been ousted, and takes their keys.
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
	a.pulseAsAll(to)
	switch {
	case a.chance(0.05):
		changes := a.referee.changes()
		a.tell(to, seat, &wire.Rosters{Changes: changes[:a.IntN(len(changes)+1)]})
	case to.isUnwary() && to.node.Status().State == wire.Live && a.chance(0.9):
		a.leadOn(to, seat)
	case to.isUnwary() && !to.lost && !to.deceived && a.chance(0.8): // It has been away, and may yet vote where it left off.
	case to.isUnwary() && a.offers[to] != nil && !to.onForgery && a.chance(0.7): // It takes a while to fetch the pages.
		a.tell(to, seat, a.offers[to])
	case a.chance(0.1) && !to.isUnwary(): // One that is cannot tell a branch from the true chain, even when it is shown both.
		a.tell(to, seat, a.forgeChanges(old))
	case a.chance(0.3) && !to.isUnwary() && len(a.referee.forgeries) > 0: // It may have an honest operator's signature.
		a.tell(to, seat, a.referee.forgeries[max(len(a.referee.forgeries)-1-a.IntN(10), 0)])
	default:
		if s := a.forgeSnapshot(to, old); s != nil {
			a.offers[to] = s
			a.tell(to, seat, oneOf[wire.Message](a.world, s, s, s, &wire.Checkpoint{Certified: s.Checkpoint}))
		}
	}
}

// pulseAsAll has each retired key that an operator takes for a peer's say that it is level with that operator, which may then feel
// needed, or that it is far ahead, so that the operator asks for a snapshot.
func (a *adversary) pulseAsAll(to *machine) {
	s := to.node.Status()
	p := wire.Pulse{Run: 1, Remembers: true, Live: a.chance(0.7), Roster: s.Roster, Epoch: s.Epoch, Checkpoint: oneOf[uint64](a.world, 1, 1<<40)}
	for seat, o := range to.node.Roster().Operators {
		if a.retired[o.Key] || a.keys[o.Key] && to.isUnwary() {
			a.pulses++
			p.Serial = a.pulses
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
	s.Fold = codec.Append(nil, &fold.State{Epoch: e, Ended: ended})
	k := s.Checkpoint
	k.Number, k.Fold = number, fold.Hash(s.Fold)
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

// leadOn has an operator that takes part in a forged epoch, or in one that has long ended, decide a block that ends a checkpoint.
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

// overhearDeceived completes the certificate of each checkpoint that an operator signs on the word of retired keys.
func (a *adversary) overhearDeceived(from *machine, b *cert.Batch) {
	for _, e := range b.Entries {
		if e.Kind == cert.KindCheckpoint && a.signers(b.Header.Roster) != nil {
			a.completed[e.Digest] = true
			for _, seat := range a.signers(b.Header.Roster)[1:] {
				a.tell(from, seat, &wire.Batch{Batch: a.say(*b.Header, seat, e)})
			}
		}
	}
}

// forgeChanges makes a branch of the chain of rosters, from an old one on. It may be longer than the true one. It begins with the true
// change under other signatures, with another change, or with a rescue, and its later changes are amendments.
func (a *adversary) forgeChanges(old *roster.Roster) *wire.Rosters {
	var keys, offline []record.PrivateKey
	held := a.signers(old.Version())
	for _, seat := range held {
		member := a.cast.member[old.Operators[seat].Key]
		keys, offline = append(keys, a.cast.keys[member]), append(offline, a.cast.offline[member])
	}
	m := &wire.Rosters{Changes: slices.Clone(a.referee.changes()[:old.Version()-1])}
	for current, end := old, old.Version()+1+a.Uint64N(uint64(len(a.referee.rosters))+1); current.Version() < end; {
		change, rules := new(cert.Certified), current.Rules
		rules.ClaimBytes++
		content := must(current.Amend(rules))
		if current == old && a.chance(0.3) {
			content, end = a.referee.rosters[old.Version()].Record.Content, 0
		}
		if a.chance(0.3) {
			a.note("rescues forged")
			next := must(current.Rescue(current.Operators))
			change.Record, change.Rescue = next.Record, &cert.Rescue{Restarts: make([]cert.Restart, a.shards)}
			for shard := range a.shards {
				change.Rescue.Restarts[shard].Checkpoint = cert.Checkpoint{Shard: shard, Number: 1 << 32}
			}
			change.Rescue.Shares = sharesOf(current.Record.Owner, offline, change.Rescue.Message(a.cast.id, next.Record))
		} else {
			a.note("changes forged")
			change.Record = must(content.Sign(a.cast.id, current.Record, offline...))
			winners := cert.NewWinners([]*record.Record{change.Record})
			e := cert.Entry{Kind: cert.KindWinners, Number: 1, Digest: winners.Digest()}
			var votes []cert.Signed
			for i, seat := range held {
				h := cert.Header{Shard: fold.RosterName.Shard(a.shards), Roster: current.Version(), Seat: seat, Number: 1}
				votes = append(votes, cert.NewBatch(a.cast.id, keys[i], h, []cert.Entry{e}).Signed(0))
			}
			change.Certificate = ballot.Assemble(votes, e, a.size)
			change.Certificate.Place = winners.Place(0)
		}
		m.Changes, current = append(m.Changes, change), must(roster.Parse(change.Record))
	}
	if err := cert.NewVerifier(a.cast.genesis).Follow(m.Changes...); err != nil {
		a.violate("the adversary's forgery is too poor to deceive a newcomer: %v", err)
	}
	return m
}

func sharesOf(owner record.Owner, keys []record.PrivateKey, message []byte) (shares []record.Share) {
	for i, public := range owner.Keys {
		if at := slices.IndexFunc(keys, func(k record.PrivateKey) bool { return k.Public() == public }); at >= 0 {
			shares = append(shares, record.Share{Key: i, Signature: keys[at].Sign(message)})
		}
	}
	return shares
}

// age replaces operators, one at a time and with no other trouble, until the adversary holds a quorum of the first roster. If the
// liars are fewer than four, an operator may be away for all that time.
func (w *world) age() {
	w.note("registries that have aged")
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
