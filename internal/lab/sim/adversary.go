package sim

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// The adversary holds the liars' keys. Each liar runs the real core, so that it knows what a useful lie would be, and
// the adversary tampers with what those machines hear and say. It also makes messages up: see garbage.go and
// retired.go.
type adversary struct {
	*world
	keys map[record.PublicKey]bool

	vices   vice
	side    roster.Set  // the honest seats that hear each liar's second machine, its twin, instead of the first
	victims roster.Set  // the seats that some of the vices single out
	kept    [kinds]bool // by kindOf: the messages that are withheld

	eavesdrop func(wire.Message)    // for a scenario
	ambush    func(cert.Entry) bool // picks an entry; an operator loses its power just after it has sent that
	heard     []overheard           // lately
	smuggled  []*wire.Bundle
	nagged    map[*machine][]*record.Record
	forks     map[record.Digest]*wire.Block // what the victims are shown in place of each block
	numbers   uint64                        // of the batches that it has signed

	mint
}

type overheard struct {
	shard int
	wire.Message
}

// A vice is one way of lying. The liars have any number at once.
type vice uint

const (
	// Each liar has two machines with one key, and each speaks to one side of the honest operators. So it equivocates
	// in all that it does, and each of its two stories is consistent in itself (Bano and others, "Twins", 2020).
	twins       vice = 1 << iota
	withholding      // some kinds of message do not reach the victims
	stalling         // as leader, it is nearly as late as it can be
	censoring        // as leader, it leaves the victims' reports out
	forking          // as leader, it shows the victims other blocks, and opens a view without regard to the locks
	flattering       // it tells each operator that it has voted as that operator has
	boasting         // its reports mark everything good and first, tick too soon, say that it is done and has drained, and make up lives
	spoiling         // its shares and its copies are wrong
	posing           // its heartbeats say that it is far ahead, and has missed everything
	thieving         // it claims each name that it can read
	silent           // it helps with nothing
)

func newAdversary(w *world) adversary {
	return adversary{
		world: w, keys: map[record.PublicKey]bool{}, forks: map[record.Digest]*wire.Block{}, nagged: map[*machine][]*record.Record{},
		mint: newMint(),
	}
}

func (a *adversary) has(v vice) bool { return a.vices&v != 0 }

// corrupt takes over an operator.
func (a *adversary) corrupt(key record.PublicKey) {
	a.keys[key] = true
	for _, m := range a.machines {
		m.lies = m.lies || m.public == key
	}
	a.referee.weighAgain()
}

// seatsIn returns the seats that the liars have in a roster.
func (a *adversary) seatsIn(r *roster.Roster) (seats roster.Set) {
	for seat := range r.Operators {
		if a.keys[r.Operators[seat].Key] {
			seats = seats.With(seat)
		}
	}
	return seats
}

// plot chooses the liars' vices again at random.
func (a *adversary) plot() {
	a.vices = vice(a.Uint32()&a.Uint32())%silent | thieving | oneOf(a.world, 0, 0, twins)
	if a.chance(0.1) {
		a.vices = silent
	}
	a.side, a.victims = a.someSeats(), a.someSeats()
	for kind := range a.kept {
		a.kept[kind] = a.chance(0.3)
	}
	a.log("the liars have vices %011b, side %013b, victims %013b", a.vices, a.side, a.victims)
	if a.has(twins) {
		a.makeTwins()
	}
	a.network.cut(func(r *route) bool { return !a.joins(r.from, r.to) })
}

// makeTwins gives each liar a second machine, with a copy of the first one's disk.
func (a *adversary) makeTwins() {
	for _, m := range a.machines {
		isTwin := func(other *machine) bool { return other.twin && other.public == m.public && other.shard == m.shard }
		if m.lies && !m.off && !slices.ContainsFunc(a.machines, isTwin) {
			twin := a.newMachine(m.seat, m.shard, m.key)
			twin.lies, twin.twin, twin.disk = true, true, m.disk.Clone()
			twin.crash(0)
		}
	}
}

// silence switches the liars' machines off for good.
func (a *adversary) silence() {
	a.vices = silent
	for _, m := range a.machines {
		if m.lies && !m.off {
			m.switchOff()
		}
	}
}

// joins reports whether the adversary lets one machine speak to another.
func (a *adversary) joins(from, to *machine) bool {
	switch {
	case from.lies && to.lies:
		return from.twin == to.twin
	case from.lies:
		return !a.has(silent) && from.twin == (a.has(twins) && a.side.Has(to.seat))
	}
	return true
}

// The kinds of message that liars withhold.
const (
	otherKind = iota
	batchKind
	reportKind
	proposalKind
	bundleKind
	sharesKind
	copyKind
	kinds
)

func kindOf(m wire.Message) int {
	switch m.(type) {
	case *wire.Batch:
		return batchKind
	case *wire.Reports:
		return reportKind
	case *wire.Proposal, *wire.Passed:
		return proposalKind
	case *wire.Bundle:
		return bundleKind
	case *wire.Shares, *wire.Paths:
		return sharesKind
	case *wire.Copy, *wire.Blocks, *wire.Snapshot:
		return copyKind
	}
	return otherKind
}

// tamper returns the message that arrives in place of one from or to a liar, and its extra delay. It returns nil to
// drop the message.
func (a *adversary) tamper(from, to *machine, message wire.Message) (_ wire.Message, late time.Duration) {
	if to.lies {
		return a.screen(message), 0
	}
	victim := a.victims.Has(to.seat)
	if a.has(withholding) && victim && a.kept[kindOf(message)] {
		return nil, 0
	}
	switch m := message.(type) {
	case *wire.Proposal:
		if a.has(stalling) {
			late = a.limits.Patience * 3 / 4
		}
		if a.has(forking) && victim {
			rival := a.fork(m)
			if from.last != nil { // The leader's prepare for it comes before that for the true block.
				a.tell(to, from.seat, a.say(*from.last, from.seat, prepareOf(rival.Block)))
			}
			return rival, late
		}
	case *wire.Reports:
		if a.has(boasting) {
			return a.boast(from, m), 0
		}
	case *wire.Shares:
		if a.has(spoiling) && len(m.Column) > 0 {
			spoilt := &wire.Shares{Epoch: m.Epoch, Height: m.Height, Column: slices.Clone(m.Column[a.IntN(2):])}
			spoilt.Column[a.IntN(len(spoilt.Column))] ^= 1
			return spoilt, 0
		}
	case *wire.Paths:
		if a.has(spoiling) && len(m.Shares) > 0 {
			spoilt := &wire.Paths{Epoch: m.Epoch, Height: m.Height, Shares: slices.Clone(m.Shares)}
			spoilt.Shares[0].Share[0] ^= 1
			return spoilt, 0
		}
	case *wire.Copy:
		if a.has(spoiling) {
			return &wire.Copy{Key: m.Key, Bundle: a.contraband(from.seat, from.shard, 0)}, 0
		}
	case *wire.Progress:
		if a.has(posing) { // To have heard everything brings the leader's deadlines forward.
			posed := &wire.Progress{Epoch: m.Epoch, Wants: a.size.All()}
			for seat := range posed.Heard {
				posed.Heard[seat] = 1 << 52
			}
			return posed, 0
		}
	case *wire.Heartbeat:
		if a.has(posing) {
			posed := *m
			posed.Checkpoint, posed.Decided, posed.Settled, posed.Missed, posed.Headers = m.Checkpoint+5, m.Decided+100, 0, m.Serial, nil
			posed.Ending = a.chance(0.5) // Either value can harm: one keeps a restarted operator fenced, and the other tempts it to answer too soon.
			posed.Life, posed.Lives = oneOf(a.world, m.Life, cert.LastLife), oneOf(a.world, m.Lives, wire.Lives{})
			return &posed, 0
		}
	}
	return message, late
}

// screen filters a message on its way to a liar's machine. That machine must not learn what else its key has signed, or
// its core would conclude that it had lost its memory.
func (a *adversary) screen(message wire.Message) wire.Message {
	switch m := message.(type) {
	case *wire.Heartbeat:
		bare := *m
		bare.Headers = nil
		return &bare
	case *wire.Reports:
		if a.has(censoring) {
			return &wire.Reports{Reports: slices.DeleteFunc(slices.Clone(m.Reports), func(r *wire.Report) bool { return a.victims.Has(r.Seat()) })}
		}
	}
	return message
}

func prepareOf(b *wire.Block) cert.Entry {
	return cert.Entry{Kind: cert.KindPrepare, Number: b.Height, Round: b.View, Digest: b.Digest()}
}

// fork returns a rival of a proposal, on a chain of its own that lacks one seat's reports. If the proposal opens a
// view, the rival may instead extend an earlier block than the locks allow, and show either all the Leave messages or
// only those that suit it.
func (a *adversary) fork(p *wire.Proposal) *wire.Proposal {
	b, rival := p.Block, &wire.Proposal{Block: a.forks[p.Block.Digest()], Opening: p.Opening}
	if rival.Block != nil {
		return rival
	}
	parent := a.referee.blocks[b.Parent]
	if forked := a.forks[b.Parent]; forked != nil && len(p.Opening) == 0 {
		parent = forked
	} else if parent != nil && len(p.Opening) > 0 && a.chance(0.5) {
		parent = a.referee.blocks[parent.Parent]
	}
	rival.Block = &wire.Block{Epoch: b.Epoch, View: b.View, Height: 1}
	if parent != nil {
		rival.Block.Height, rival.Block.Parent, rival.Block.Next = parent.Height+1, parent.Digest(), parent.Next
	}
	for _, r := range b.Reports {
		if next := &rival.Block.Next[r.Seat()]; r.Number == *next && r.Seat() != int(b.View)%int(a.size) {
			rival.Block.Reports, *next = append(rival.Block.Reports, r), *next+1
		}
	}
	a.forks[b.Digest()] = rival.Block
	return rival
}

// boast signs a liar's reports again, with all that could be to its advantage.
func (a *adversary) boast(from *machine, m *wire.Reports) *wire.Reports {
	boasts := new(wire.Reports)
	for _, r := range m.Reports {
		if r.Seat() == from.seat {
			boast := &wire.Report{Number: r.Number, Tick: from.checkpoint + 1, Change: true, Done: true, Rejoins: r.Rejoins, Clock: [...]uint64{0, 1, 1 << 50, 2 << 50}[r.Number%4]}
			boast.Lives, boast.Drained, boast.Legacy = oneOf(a.world, r.Lives, r.Lives, wire.Lives{}), a.size.All(), r.Number%7 == 0
			if boast.Lives[a.IntN(int(a.size))] += cert.Life(a.IntN(2)); boast.Legacy {
				boast.Lives, boast.Drained = wire.Lives{}, 0
			}
			var keys []wire.BundleKey
			for _, b := range a.smuggled[max(len(a.smuggled)-3, 0):] {
				keys = append(keys, b.Key())
			}
			for _, receipt := range r.Receipts {
				keys = append(keys, receipt.Bundle)
			}
			for _, key := range keys[:min(len(keys), wire.MaxReceipts)] {
				boast.Receipts = append(boast.Receipts, wire.Receipt{Bundle: key, Good: wire.All(key.Count), First: wire.All(key.Count)})
			}
			boast.Member = a.say(*r.Member.Header, from.seat, boast.Entry()).Signed(0).Member
			r = boast
		}
		boasts.Reports = append(boasts.Reports, r)
	}
	return boasts
}

// overhear is called with every message as it is sent.
func (a *adversary) overhear(from *machine, message wire.Message) {
	if a.eavesdrop != nil {
		a.eavesdrop(message)
	}
	if _, isHeartbeat := message.(*wire.Heartbeat); !isHeartbeat || a.chance(0.05) {
		if len(a.heard) < 256 {
			a.heard = append(a.heard, overheard{from.shard, message})
		} else {
			a.heard[a.IntN(len(a.heard))] = overheard{from.shard, message}
		}
	}
	if p, ok := message.(*wire.Heartbeat); ok && p.Rejoin != nil {
		a.requests[from] = p.Rejoin
	}
	m, ok := message.(*wire.Batch)
	if ok && from.isMisled() {
		a.overhearDeceived(from, m)
	}
	if !ok || from.lies || m.Header != from.last {
		return
	}
	if a.stormy && a.ambush != nil && slices.ContainsFunc(a.referee.entriesOf(from, m), a.ambush) {
		a.ambush = nil
		a.note("ambushes", from)
		from.later(a.upTo(2*a.network.latency), func() { from.crash(a.upTo(100 * ms)) })
	}
	if a.has(flattering) {
		for seat := range a.seatsIn(from.verifier.RosterAt(m.Header.Roster)).Seats() {
			a.tell(from, seat, a.endorse(*m.Header, seat, m.FastPath, m.Entries...))
		}
	}
}

// layAmbush arranges for the next operator that signs an entry of some kind to crash, at about the time when its peers
// hear that entry.
func (a *adversary) layAmbush() {
	kind := cert.Kind(a.IntN(int(cert.KindLeave) + 1))
	a.ambush = func(e cert.Entry) bool { return e.Kind == kind }
}

// say signs entries with a liar's key, in the shard and epoch of some header.
func (a *adversary) say(like cert.Header, seat int, entries ...cert.Entry) *wire.Batch {
	return a.endorse(like, seat, nil, entries...)
}

// endorse is say for a batch with fast-path endorsements. All that the adversary signs has one nonce.
func (a *adversary) endorse(like cert.Header, seat int, fastPath []wire.Endorsement, entries ...cert.Entry) *wire.Batch {
	a.numbers++
	like.Seat, like.Number = seat, like.Life().Start()+a.numbers
	key := a.cast.private[a.referee.rosters[like.Roster-1].Operators[seat].Key]
	b := wire.NewBatch(a.cast.id, key, like, entries, fastPath...)
	b.Header.Signature = liar.SignWithOneNonce(key, b.Header.Message(a.cast.id))
	return b
}

// tell sends a machine a message from a liar's seat, if the machine still believes the liar to hold that seat.
func (a *adversary) tell(to *machine, seat int, m wire.Message) {
	to.turn(a.upTo(ms), func() {
		if a.keys[to.node.Roster().Operators[seat].Key] {
			to.receive(seat, m, true)
		}
	})
}

// steal claims a name that the liars have just been able to read.
func (a *adversary) steal(claim *record.Record) {
	if a.has(thieving) && a.chance(0.5) {
		a.note("thefts tried", claim.Name)
		var prev *record.Record
		if k := a.referee.records[claim.Prev]; k != nil {
			prev = k.Record
		} else if newest := a.referee.newest[claim.Slot().Name]; newest.Released() {
			prev = newest
		}
		a.submit(a.sign(claim.Name, prev), a.size.All())
	}
}
