package sim

import (
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/core/membership"
	"github.com/ark-registry/ark/internal/core/node"
	"github.com/ark-registry/ark/internal/core/signer"
	core "github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// An operator is an honest operator's machine. It is its node's Env.
type operator struct {
	*world
	seat int
	key  record.PrivateKey
	disk *faultfs.Memory
	heir *operator // is to have the disk, once this one has retired

	node     *node.Node // nil while it is down
	ledger   *ledger.Ledger
	verifier *cert.Verifier
	links    [roster.MaxSeats][wire.Channels]*link

	life                int // counts its starts and crashes; what was scheduled in another life does not happen
	wakeAt, pausedUntil time.Duration
	failAt              int // the step at which its disk fails, or 0
	roster              uint64
	checkpoint          *cert.CertifiedCheckpoint
	bundled             uint64 // the number of the last bundle that it has sent in this life

	lost       bool         // its disk has been tampered with, and it has not been seen to get over that
	lastBatch  *cert.Header // the newest that it has ever signed
	forgotten  *cert.Header // that, while its disk does not have it
	onDisk     *cert.Header // the newest that it found there
	reminded   bool         // a peer has shown it a newer one
	rolledBack *cert.Header // the newest that it forgot and carried on without, until it takes a later incarnation
}

func newOperator(w *world, seat int, key record.PrivateKey) *operator {
	return &operator{world: w, seat: seat, key: key, disk: faultfs.NewMemory()}
}

func (o *operator) isNewcomer() bool { return o.key.Public() != o.cast.keys[o.seat].Public() }

func (o *operator) String() string {
	if o.isNewcomer() {
		return fmt.Sprintf("newcomer %d", o.seat)
	}
	return fmt.Sprintf("operator %d", o.seat)
}

func (o *operator) init() {
	if err := signer.Init(o.disk); err != nil {
		panic(err)
	}
}

func (o *operator) start() {
	o.life++
	o.wakeAt, o.checkpoint, o.bundled = agree.Never, nil, 0
	switch err := o.open(); {
	case errors.Is(err, faultfs.ErrInjected) || errors.Is(err, membership.ErrNoSeat):
		o.crash(200 * ms)
		return
	case err != nil:
		o.violate("%v cannot start: %v", o, err)
	}
	o.roster = o.verifier.Roster().Version()
	for seat := range o.size.All().Without(o.seat).Seats() {
		for channel := range wire.Channels {
			o.links[seat][channel] = &link{from: o, seat: seat, channel: channel}
			o.links[seat][channel].redial(10 * ms)
		}
	}
	o.tick()
}

// linksTo yields the operator's links to some seats.
func (o *operator) linksTo(seats roster.Set) iter.Seq[*link] {
	return func(yield func(*link) bool) {
		for seat := range seats.Seats() {
			for _, l := range o.links[seat] {
				if l != nil && !yield(l) {
					return
				}
			}
		}
	}
}

func (o *operator) open() (err error) {
	// A batch may have become durable without being sent. From now on it can be.
	batches, _ := signer.Batches(o.disk.Clone())
	o.onDisk, o.forgotten, o.reminded = nil, nil, false
	if len(batches) == 0 {
		o.onDisk = o.trimmedBatch()
	}
	for _, b := range batches {
		// Unless the disk is from a past that an earlier rollback undid. Then the peers must never be shown it.
		if o.lost && o.referee.clashes(b.Header) {
			o.note("disks from another past", o)
			if shared := *b.Header; o.onDisk == nil { // the log has been trimmed of the last batch that the two pasts share
				shared.Number--
				o.onDisk = &shared
			}
			break
		}
		o.referee.issue(o, b)
		if o.referee.signerOf(b.Header) == o.key.Public() {
			o.onDisk = b.Header
		}
	}
	if o.lastBatch != nil && (o.onDisk == nil || o.onDisk.Compare(o.lastBatch) < 0) {
		o.forgotten = o.lastBatch
		if !o.lost {
			o.violate("%v sent batch %d before it was durable", o, o.lastBatch.Number)
		}
	}
	o.verifier = o.world.verifier
	if o.verifier == nil {
		o.verifier = cert.NewVerifier(o.cast.genesis)
	}
	if err := members.LoadRosters(o.disk, o.verifier); err != nil {
		return err
	}
	if peer := o.anyone(); o.isNewcomer() && peer.node != nil {
		o.verifier.Follow(peer.verifier.Changes(1)...)
	}
	o.ledger, err = ledger.Open(o.disk, o.verifier, 0)
	if err != nil {
		return err
	}
	cfg := node.Config{Verifier: o.verifier, Key: o.key, FS: o.disk, Ledger: o.ledger, Log: o.logger(), SegmentBytes: o.segmentBytes}
	if !o.clockless {
		cfg.Epoch = uint64(o.now / time.Second)
	}
	o.node, err = node.Open(cfg, o)
	return err
}

// trimmedBatch returns the newest batch that the operator's disk stands for, if its log has been trimmed of them all.
func (o *operator) trimmedBatch() *cert.Header {
	standing := standingOn(o.disk.Clone())
	for _, h := range standing.Headers {
		if o.referee.signerOf(h) == o.key.Public() {
			return h
		}
	}
	if !o.lost && o.referee.rosters[standing.Roster-1].Operators[o.seat].Key != o.key.Public() {
		return o.lastBatch // it has retired, and drops its own header when the seat changes hands again
	}
	return nil
}

func (o *operator) logger() *slog.Logger {
	if o.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(o.trace, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration(a.Key, o.now)
		}
		return a
	}})).With("seat", o.seat)
}

// holds reports whether a slot is in the operator's ledger.
func (o *operator) holds(id record.Slot) bool {
	if id.Name == cert.CheckpointName {
		return o.checkpoint != nil && id.Version <= o.checkpoint.Number
	}
	return id.Version <= o.ledger.Newest(id.Name).Slot.Version
}

// crash cuts the power, and brings it back later.
func (o *operator) crash(downtime time.Duration) {
	if o.node != nil {
		o.note("crash", o)
	}
	o.life++
	o.node, o.pausedUntil, o.failAt = nil, 0, 0
	o.disk.Crash(o.Rand)
	o.network.cut(func(l *link) bool { return l.from == o || l.to == o })
	o.later(downtime, o.start)
}

func (o *operator) wipe() { o.replaceDisk("wipe", faultfs.NewMemory()) }

func (o *operator) replaceDisk(why string, disk *faultfs.Memory) {
	if o.stormy && (o.lost || o.canSpare(o.seat)) {
		o.note(why, o)
		o.disk, o.lost = disk, true
		o.crash(o.upTo(300 * ms))
	}
}

// relieve ends a failure of the disk that the storm has left pending, or that the node has yet to hear of.
func (o *operator) relieve() {
	if o.failAt != 0 && o.disk.Steps() >= o.failAt {
		o.crash(0)
	}
	o.disk.FailStep(0, faultfs.Lost)
}

// later schedules something within this life of the process, and after any pause.
func (o *operator) later(delay time.Duration, do func()) {
	life := o.life
	o.after(delay, func() {
		switch {
		case o.life != life:
		case o.now < o.pausedUntil:
			o.later(o.pausedUntil-o.now, do)
		default:
			do()
		}
	})
}

// turn schedules something in the node's turn.
func (o *operator) turn(delay time.Duration, do func()) {
	if o.node == nil {
		return
	}
	o.later(delay, func() {
		do()
		o.tick()
	})
}

func (o *operator) tick() {
	o.node.Press(o.stormy && o.now/(300*ms)%4 == time.Duration(o.seat%4)) // now and then it has more to hear than it can
	wake := o.node.Tick()
	if err := o.node.Err(); errors.Is(err, faultfs.ErrInjected) {
		o.note("disk failure", o)
		o.crash(o.upTo(300 * ms))
		return
	} else if err != nil {
		o.violate("%v stopped: %v", o, err)
	}
	o.referee.inspect(o)
	if version := o.verifier.Roster().Version(); version > o.roster {
		o.roster = version
		// As package operator does, it hangs up on the keys that have come or gone. One that calls again is told the news.
		o.network.cut(func(l *link) bool {
			_, seated := o.verifier.Roster().Seat(l.from.key.Public())
			return (l.from == o || l.to == o) && (l.stranger || l.to != l.callee()) || l.to == o && !seated
		})
	}
	if wake <= o.now {
		o.violate("%v asks to be woken at %v, which has come", o, wake)
	}
	if wake < o.wakeAt {
		o.wakeAt = wake
		o.later(wake-o.now, func() {
			if o.wakeAt == wake {
				o.wakeAt = agree.Never
				o.tick()
			}
		})
	}
}

// receive is what package operator does with a peer's message.
func (o *operator) receive(seat int, key record.PublicKey, m wire.Message) error {
	if rosters, ok := m.(*wire.Rosters); ok {
		return o.verifier.Follow(rosters.Changes...)
	}
	if o.verifier.Roster().Operators[seat].Key != key {
		return nil
	}
	verified, err := o.node.Verify(seat, m)
	if verified == nil || err != nil {
		return err
	}
	if pulse, ok := verified.(*wire.Pulse); ok && o.forgotten != nil {
		for _, h := range pulse.Headers {
			o.reminded = o.reminded || o.verifier.Key(h) == o.key.Public() && (o.onDisk == nil || h.Compare(o.onDisk) > 0)
		}
	}
	o.node.Receive(seat, verified)
	return nil
}

// Now implements core.Env.
func (o *operator) Now() time.Duration { return o.now }

// Send implements core.Env. The adversary hears everything, whether or not it arrives.
func (o *operator) Send(seat int, m wire.Message) {
	if b, ok := m.(*wire.Batch); ok && b.Header != o.lastBatch {
		o.referee.issue(o, b.Batch)
	}
	if b, ok := m.(*wire.Bundle); ok && b.Number > o.bundled {
		o.bundled = b.Number
		o.referee.bundled(o, b.Bundle)
	}
	o.adversary.overhear(o, seat, m)
	if l := o.links[seat][wire.ChannelOf(m)]; l != nil && l.from.node != nil {
		l.send(m)
	}
}

// Go implements core.Env. A crash may come before the work, or between it and the node's hearing of it.
func (o *operator) Go(work func() (then func())) {
	o.later(o.workTime(), func() { o.turn(o.workTime(), work()) })
}

func (o *operator) workTime() time.Duration {
	if o.chance(o.network.spikes) {
		return o.upTo(300 * ms)
	}
	return o.upTo(2 * ms)
}

// CatchUp implements core.Env, a page or two at a time from anyone, liars included.
func (o *operator) CatchUp(target *cert.CertifiedCheckpoint, then func(error)) {
	o.catchUp(target, o.now, then)
}

func (o *operator) catchUp(target *cert.CertifiedCheckpoint, lastPage time.Duration, then func(error)) {
	o.later(o.network.delay()+5*ms, func() {
		err := o.ledger.Advance(target)
		if errors.Is(err, ledger.ErrIncomplete) {
			held := o.ledger.Held()
			if err = o.fetch(&target.Checkpoint); o.ledger.Held() > held {
				lastPage = o.now
			}
			if err == nil && o.now < lastPage+core.CatchUpPatience {
				o.catchUp(target, lastPage, then)
				return
			}
		}
		o.note("catch-up", o, target.Number)
		o.turn(o.workTime(), func() { then(err) })
	})
}

func (o *operator) fetch(target *cert.Checkpoint) error {
	peer, first := o.anyone(), o.ledger.Held()
	if peer.node == nil || o.network.pageless || o.network.blocked[peer.seat].Has(o.seat) {
		return nil
	}
	reply := peer.ledger.Pages(&wire.GetPages{First: first, Count: uint64(1 + o.IntN(2)), Size: target.Pages})
	forged := o.adversary.forgePages(reply)
	pages, err := ledger.Verify(target, first, reply)
	if err != nil {
		return nil
	} else if forged {
		o.violate("%v took forged pages", o)
	}
	return o.ledger.Extend(pages)
}
