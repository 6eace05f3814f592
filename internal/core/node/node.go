// Package node is one operator of one shard, without sockets, clocks or goroutines. It takes messages and the time, and
// acts through a world.Env, so the simulator runs exactly the code that production does.
//
// A Node only wires its parts together, and hands each message to the one that it concerns:
//
//   - signer holds the key and the log, and membership the rosters, incarnations and evidence;
//   - slots holds the names' open slots, each of which package agree decides;
//   - checkpoint folds decided slots into the ledger;
//   - desk serves clients, and lanes bounds what each peer can take.
package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/checkpoint"
	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/internal/core/membership"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/slots"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Config says which operator a Node is.
type Config struct {
	Verifier *cert.Verifier
	Key      record.PrivateKey
	Shard    int
	FS       disk.FS
	Ledger   *ledger.Ledger
	// Epoch should grow from one start to the next, as the time in seconds does. It helps to pick an unused incarnation.
	Epoch uint64
	Log   *slog.Logger
	// SegmentBytes is the size of the log's files, or 0 for the usual one. The simulator's logs are too short to fill that.
	SegmentBytes int64
}

// A Node is one operator of one shard.
type Node struct {
	world       *world.World
	signer      *signer.Signer
	members     *membership.Membership
	slots       *slots.Table
	checkpoints *checkpoint.Keeper
	desk        *desk.Desk
	lanes       [roster.MaxSeats]lanes.Lane
	ripeness    lanes.Ripeness

	peers      [roster.MaxSeats]peer
	nextPulse  time.Duration
	nextSurvey time.Duration
	batches    uint64
}

// Open reads the operator's memory from cfg.FS. Call members.LoadRosters first.
func Open(cfg Config, env world.Env) (*Node, error) {
	self, err := membership.Seat(cfg.Verifier, cfg.Key.Public())
	if err != nil {
		return nil, err
	}
	w := &world.World{Self: self, Shard: cfg.Shard, Size: cfg.Verifier.Size(), Verifier: cfg.Verifier, Ledger: cfg.Ledger, Log: cfg.Log}
	n := &Node{world: w}
	var memory signer.Memory
	n.signer, memory, err = signer.Open(signer.Config{
		Registry: cfg.Verifier.ID(), Key: cfg.Key, Shard: cfg.Shard, Seat: self, FS: cfg.FS, Log: cfg.Log, SegmentBytes: cfg.SegmentBytes,
	})
	if err != nil {
		return nil, err
	}
	w.Attach(env, sha256.Sum256(fmt.Append(nil, "ark/dice", cfg.Key.Seed(), cfg.Epoch)), n.signer.Hush) // secret, yet replayable
	seat := membership.Config{Verifier: cfg.Verifier, Key: cfg.Key.Public(), Seat: self, Epoch: cfg.Epoch, Log: cfg.Log}
	n.members, err = membership.Open(seat, host{n}, n.signer, memory, cfg.FS)
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.desk = desk.New(desk.Parts{World: w, Lane: &n.lanes[self], Ripeness: &n.ripeness, Live: n.live})
	n.slots = slots.New(slots.Parts{World: w, Signer: n.signer, Members: n.members, Lanes: &n.lanes, Ripeness: &n.ripeness, Desk: n.desk})
	n.desk.Slots = n.slots
	parts := checkpoint.Parts{World: w, Signer: n.signer, Members: n.members, Lanes: &n.lanes, Slots: n.slots, Leapt: n.desk.Leapt}
	n.checkpoints = checkpoint.New(parts, memory.Checkpoint)
	n.members.Start()
	return n, nil
}

// Close releases the files. No work that was handed to Env.Go may be running.
func (n *Node) Close() error { return n.signer.Close() }

// Seat returns the operator's seat.
func (n *Node) Seat() int { return n.world.Self }

// Err returns the failure of storage that stopped the Node, if any.
func (n *Node) Err() error { return n.world.Err() }

// live reports whether the operator takes part.
func (n *Node) live() bool { return n.members.State() == wire.Live && n.Err() == nil }

// Statement signs the operator's word on a question, or returns nil if it may not. It is safe for concurrent use.
func (n *Node) Statement(q *cert.Question) *cert.Statement { return n.signer.Statement(q) }

// Desk begins a turn in which clients are served.
func (n *Node) Desk() *desk.Desk {
	n.world.Begin()
	return n.desk
}

// Press tells the Node whether five or more peers have had messages waiting for it for a while. It then begins few new claims.
func (n *Node) Press(pressed bool) { n.world.Pressed = pressed }

// Tick does what is due, and returns when it must be called again if nothing else happens.
func (n *Node) Tick() (wake time.Duration) {
	if !n.world.Begin() {
		return world.Never
	}
	n.members.FollowRoster()
	if n.world.Now >= n.nextPulse {
		n.nextPulse = n.world.Now + pulseEvery
		n.review()
	}
	// The desk goes first, since a bundle gives the slots work, and the log last, since both give it something to store.
	wake = min(n.nextPulse, n.desk.Tick())
	if n.live() {
		wake = min(wake, n.slots.Tick(), n.checkpoints.Tick())
	}
	n.desk.SendOutcomes()
	return min(wake, n.flush())
}

func (n *Node) review() {
	n.reviewPeers()
	if n.world.Now >= n.nextSurvey {
		n.survey()
	}
	n.checkpoints.Review()
	n.ripeness.Age(n.world.Now, n.world.Rules())
	n.desk.Review()
	n.sendPulses()
}

// survey is the part of a review that visits every open slot. It rests for several times as long as it took. Otherwise an
// operator with many open slots and little of the processor would have no time left to hear the votes that close them.
func (n *Node) survey() {
	const restFactor, longestRest = 4, time.Second
	began := n.world.Now
	n.members.Review(began)
	if n.live() {
		n.slots.Review()
	}
	n.world.Begin()
	n.nextSurvey = n.world.Now + min(restFactor*(n.world.Now-began), longestRest)
}

// flush writes the next frame of the log, if one is due.
func (n *Node) flush() (wake time.Duration) {
	at, due := n.signer.Due(n.members.State())
	if !due {
		return world.Never
	}
	if n.world.Now < at {
		return at
	}
	standing := n.members.Standing(n.checkpoints.Reached())
	w := n.signer.Seal(n.world.Now, n.members.State(), standing, n.members.Incarnations(), n.members.Unsaved())
	n.world.Background(w.Store, func() { n.flushed(n.signer.Stored(w)) })
	return world.Never
}

// flushed lets out what a frame has made durable.
func (n *Node) flushed(f *signer.Frame) {
	if b := f.Batch; b != nil {
		n.batches++
		n.members.Adopt(b.Header)
		for seat := range n.world.Peers().Seats() {
			n.sendBatch(seat, b)
		}
		if n.live() && f.Incarnation == n.signer.Incarnation() {
			n.signer.Issue(f)
			n.hearBatch(b) // an operator counts its own entries only now
		}
	}
	// The frames of retired slots may go once a frame has recorded the checkpoint that retired them.
	if n.signer.TrimDue() && f.Checkpoint == n.checkpoints.Reached() && f.Lost == n.members.Lost() {
		n.world.Background(n.signer.Trim(n.floor()), nil)
	}
}

// floor returns the first frame that holds something of a slot that is not yet in the ledger.
func (n *Node) floor() uint64 {
	if !n.members.Replayed() {
		return 0
	}
	return min(n.slots.Floor(), n.checkpoints.Floor())
}

// Check tests the invariants of the Node's parts. The simulator calls it after every turn.
func (n *Node) Check() error { return errors.Join(n.slots.Check(), n.desk.Check()) }
