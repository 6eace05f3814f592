// Package node is one operator of one shard, without sockets, clocks or goroutines. It takes messages and the time, and
// acts through an Env, so the simulator runs exactly the code that production does.
//
// Package agree decides each slot. A Node does all around that. It
//
//   - answers owners and readers: clients.go, admission.go, witness.go;
//   - hears its peers, and moves slots on: receive.go, hear.go, slots.go, step.go;
//   - validates bodies, and fetches what it lacks: offers.go, checks.go, repair.go;
//   - makes what it says durable before anyone hears it: speak.go, over package signer;
//   - folds decisions into checkpoints: checkpoint.go, draft.go, lag.go;
//   - keeps track of its peers: peers.go, panel.go;
//   - starts again, with its memory or without: restart.go, and host.go for package membership.
package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/core/membership"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// An Env is a Node's world. A Node's methods, and the functions that it hands over as "then", run one at a time, and
// each run of them is followed by Tick.
type Env interface {
	// Now is the time since some moment before the Node was opened. It serves progress only.
	Now() time.Duration
	// Send passes m to a peer, in order, unless the link is down.
	Send(seat int, m wire.Message)
	// Go runs slow work beside the Node, and then, in the Node's turn, the function that the work returned.
	Go(work func() (then func()))
	// CatchUp brings the ledger to target, or beyond, from the peers. It gives up, with no error, after CatchUpPatience
	// without a page.
	CatchUp(target *cert.CertifiedCheckpoint, then func(error))
}

// Timers, for progress only. The grace is agree.View's.
const (
	grace           = 200 * time.Millisecond
	checkpointGrace = 600 * time.Millisecond // drafts are large, and take time to check
	pulseEvery      = 100 * time.Millisecond
)

// CatchUpPatience is how long Env.CatchUp waits for a page.
const CatchUpPatience = 10 * time.Second

// Config says which operator a Node is.
type Config struct {
	Verifier *cert.Verifier
	Key      record.PrivateKey
	Shard    int
	FS       disk.FS
	Ledger   *ledger.Ledger
	// OpenSlots bounds the undecided slots that clients, or any one peer, can open.
	OpenSlots int
	// Epoch should grow from one start to the next, as the time in seconds does. It helps to pick an unused incarnation.
	Epoch uint64
	// Wall is the time of day at which Env.Now was 0. Operators that roughly agree on it shed the same writes.
	Wall time.Duration
	Log  *slog.Logger
}

// Counters only grow.
type Counters struct {
	Decided                      [3]uint64 // in round 0, in round 1, and later
	Batches, Refused, Recoveries uint64
}

// A Node is one operator of one shard.
type Node struct {
	cfg  Config
	env  Env
	self int
	size roster.Size
	now  time.Duration
	err  error // once set, the Node says nothing more

	signer   *signer.Signer
	members  *membership.Membership
	counters Counters

	slots     map[record.Slot]*slot
	all       []*slot // the same, oldest first: maps have no order that a simulation could replay
	open      []*slot // those of them that may be undecided
	resolved  []*slot // scratch
	warmth    int     // never read: it keeps the compiler from dropping the reads in resolve
	stalled   bool    // in a slot that it takes part in
	timers    timers
	load      load
	checks    checks
	admission admission

	view, checkpointView agree.View
	peers                [roster.MaxSeats]peer
	disputes             disputes
	panelStale           bool
	lots                 *rand.Rand

	nextPulse, nextProbe time.Duration

	checkpoints checkpoints
}

// Open reads the operator's memory from cfg.FS. Call members.LoadRosters first.
func Open(cfg Config, env Env) (*Node, error) {
	self, err := membership.Seat(cfg.Verifier, cfg.Key.Public())
	if err != nil {
		return nil, err
	}
	n := &Node{cfg: cfg, env: env, self: self, size: cfg.Verifier.Size(), now: env.Now(), slots: map[record.Slot]*slot{}}
	seed := sha256.Sum256(fmt.Append(nil, "ark/lots", cfg.Key.Seed(), cfg.Epoch)) // secret, yet replayable
	n.lots = rand.New(rand.NewChaCha8(seed))
	n.view = agree.View{Size: n.size, Self: n.self, Grace: grace}
	var memory signer.Memory
	n.signer, memory, err = signer.Open(signer.Config{Registry: cfg.Verifier.ID(), Key: cfg.Key, Shard: cfg.Shard, Seat: self, FS: cfg.FS, Log: cfg.Log})
	if err != nil {
		return nil, err
	}
	n.checkpoints.reached = memory.Checkpoint
	seat := membership.Config{Verifier: cfg.Verifier, Key: cfg.Key.Public(), Seat: self, Epoch: cfg.Epoch, Log: cfg.Log}
	n.members, err = membership.Open(seat, host{n}, n.signer, memory, cfg.FS)
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.members.Start()
	n.choosePanel()
	return n, nil
}

// Statement signs the operator's word on a question, or returns nil if it may not. It is safe for concurrent use.
func (n *Node) Statement(q *cert.Question) *cert.Statement { return n.signer.Statement(q) }

// Close releases the files. No work that was handed to Env.Go may be running.
func (n *Node) Close() error { return n.signer.Close() }

// Seat returns the operator's seat.
func (n *Node) Seat() int { return n.self }

// Err returns the failure of storage that stopped the Node, if any.
func (n *Node) Err() error { return n.err }

func (n *Node) fail(err error) {
	if n.err == nil {
		n.err = fmt.Errorf("storage failed, so this operator signs nothing more: %w", err)
		n.signer.Hush()
	}
}

// live reads the time, and reports whether the operator takes part.
func (n *Node) live() bool {
	n.now = n.env.Now()
	return n.members.State() == wire.Live && n.err == nil
}

// Status returns the operator's account of itself.
func (n *Node) Status() wire.Status {
	return wire.Status{
		State: n.members.State(), Roster: n.members.Roster(), Checkpoint: n.cfg.Ledger.Checkpoint(), Incarnation: n.signer.Incarnation(),
		OpenSlots: n.load.undecided, Panel: n.view.Panel, Convicted: n.members.Convicted(),
	}
}

// Dispensable returns the peers whose batches are not worth reading just now: proven liars, while the operator is busy and
// has a quorum without them.
func (n *Node) Dispensable() roster.Set {
	liars := n.members.Convicted()
	if n.load.undecided < n.cfg.OpenSlots/8 || (n.active()&n.view.Awaited&^liars).Len() < n.size.Quorum() {
		return 0
	}
	return liars
}

// Counters returns what the operator has done since it started.
func (n *Node) Counters() Counters {
	c := n.counters
	c.Recoveries = n.members.Recoveries()
	return c
}

// Evidence returns the evidence held, one case for each key. It must not be modified.
func (n *Node) Evidence() []*cert.Evidence { return n.members.Evidence() }

// OldestOpenRoster returns the oldest roster whose retired keys may still count here. Soon after a change it is the newest.
func (n *Node) OldestOpenRoster() uint64 { return n.members.OldestOpen() }

// Slots returns how many slots are in memory.
func (n *Node) Slots() int { return len(n.slots) }

// Tick does what is due, and returns when it must be called again if nothing else happens.
func (n *Node) Tick() (wake time.Duration) {
	if n.now = n.env.Now(); n.err != nil {
		return agree.Never
	}
	n.members.FollowRoster()
	n.runTimers()
	if n.now >= n.nextPulse {
		n.nextPulse = n.now + pulseEvery
		n.panelStale = true
		n.members.Review(n.now)
		n.reviewCheckpoint()
		n.reviewSlots()
		n.reviewLoad()
		n.sendPulses()
	}
	if n.panelStale {
		n.choosePanel()
	}
	wake = min(n.nextPulse, n.dispatchChecks(), n.flush())
	if len(n.timers) > 0 {
		wake = min(wake, n.timers[0].at)
	}
	return wake
}

func (n *Node) send(seat int, m wire.Message) {
	if seat != n.self && n.err == nil {
		n.env.Send(seat, m)
	}
}

func (n *Node) broadcast(m wire.Message) {
	for seat := range int(n.size) {
		n.send(seat, m)
	}
}

// background runs work beside the Node. An error from it is a failure of storage.
func (n *Node) background(work func() error, then func()) {
	n.env.Go(func() func() {
		err := work()
		return func() { n.resume(err, then) }
	})
}

func (n *Node) resume(err error, then func()) {
	if n.now = n.env.Now(); err != nil {
		n.fail(err)
	} else if n.err == nil && then != nil {
		then()
	}
}
