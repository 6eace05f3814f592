package node

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// An echoChamber runs one real operator, which leads, among peers who repeat all that it says under their own keys. So a load that would
// need a machine for each seat can be timed on one core. Its clock stands still while there is work.
type echoChamber struct {
	world.Env
	b    *testing.B
	rig  *coretest.Rig
	node *Node
	flaw flaw // of the claims that it makes

	now     time.Duration
	events  map[time.Duration][]func()
	batches map[uint64]*wire.Batch      // the operator's, by number
	shares  map[seal.Share][]seal.Share // of some peers, by the operator's own

	// For envelopes in doubt: the operator's columns by height, and each whole envelope by the operator's share. They may be nil.
	columns map[uint64][]byte
	wholes  map[seal.Share]seal.Envelope
	openers map[int]*seal.Opener
	watch   func() time.Duration // by which the operator is timed

	// The time that the operator's turns have taken, the longest of them, and what it has done off the loop.
	loop, longest, beside time.Duration
}

// grain is the step of the clock. A busy operator ticks about so often.
const grain = time.Millisecond

func newEchoChamber(b *testing.B, opening roster.Opening) *echoChamber {
	return echoChamberOf(b, coretest.New(b, 0), opening)
}

func echoChamberOf(b *testing.B, rig *coretest.Rig, opening roster.Opening) *echoChamber {
	c := &echoChamber{b: b, rig: rig, now: time.Second, events: map[time.Duration][]func(){}}
	c.batches, c.shares = map[uint64]*wire.Batch{}, map[seal.Share][]seal.Share{}
	began := time.Now()
	c.watch = func() time.Duration { return time.Since(began) }
	r, fs := c.rig, must(disk.OpenDir(b.TempDir()))
	r.Roster.Rules.ClaimBytes, r.Roster.Rules.UpdateBytes, r.Roster.Rules.Opening = 16_000_000, 4_500_000, opening
	r.RestAfter = grain // or idle ticks would be much of what is timed
	must(0, signer.Init(fs))
	clock := func() time.Time { return time.Unix(1e9, 0).Add(c.now) }
	intact := func() bool { return true }
	c.node = must(Open(Config{Verifier: r.Verifier, Key: r.Keys[0], FS: fs, Ledger: r.Ledger, Log: r.Log, Limits: r.Limits, Curves: r.Curves, Clock: clock, Intact: intact}, c))
	b.Cleanup(func() { c.node.Close(); fs.Close() })
	c.runUntil(func() bool { return c.node.session != nil && c.node.snapshot.Checkpoint.Number > 0 })
	return c
}

func (c *echoChamber) Now() time.Duration { return c.now }

func (c *echoChamber) after(delay time.Duration, event func()) {
	at := c.now + delay.Truncate(grain) + grain
	c.events[at] = append(c.events[at], event)
}

func (c *echoChamber) runUntil(done func() bool) {
	for deadline := c.now + time.Minute; !done(); {
		if c.now += grain; c.now > deadline || c.node.Err() != nil {
			c.b.Fatalf("the operator has stalled, with the error %v", c.node.Err())
		}
		for _, event := range c.events[c.now] {
			event()
		}
		delete(c.events, c.now)
		c.turn(func() { c.node.Tick() })
	}
}

func (c *echoChamber) turn(do func()) {
	began := c.watch()
	do()
	took := c.watch() - began
	c.loop, c.longest = c.loop+took, max(c.longest, took)
}

func (c *echoChamber) aside(do func()) {
	began := c.watch()
	do()
	c.beside += c.watch() - began
}

func (c *echoChamber) Go(work func() func()) {
	c.after(0, func() {
		var then func()
		c.aside(func() { then = work() })
		c.turn(then)
	})
}

func (c *echoChamber) Send(to roster.Set, m wire.Message) {
	c.encode(m)
	if batch, is := m.(*wire.Batch); is {
		c.batches[batch.Header.Number] = batch
	}
	if shares, is := m.(*wire.Shares); is && c.columns != nil {
		c.columns[shares.Height] = shares.Column
	}
	for peer := range to.Seats() {
		c.after(time.Duration(60+4*peer)*time.Millisecond, func() {
			if echo := c.echo(peer, m); echo != nil {
				c.deliver(peer, echo)
			}
		})
	}
}

// SendDealt implements world.Dealer. The peers have no use for a bundle.
func (c *echoChamber) SendDealt(to roster.Set, m *wire.Bundle) {
	c.Go(func() func() {
		for _, dealt := range m.Deal(to) {
			c.encode(dealt)
		}
		return func() {}
	})
}

var scratch []byte

// encode stands for sending.
func (c *echoChamber) encode(m wire.Message) { scratch = must(wire.Append(scratch[:0], m)) }

func (c *echoChamber) deliver(from int, m wire.Message) {
	encoded := must(wire.Append(nil, m))
	c.aside(func() {
		m = must(wire.Decode(encoded))
		must(0, c.node.Verify(m))
	})
	c.turn(func() { c.node.Receive(from, m) })
}

func (c *echoChamber) echo(peer int, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Heartbeat:
		heartbeat := *m
		heartbeat.Headers, heartbeat.Missed, heartbeat.Retransmissions = nil, 0, m.Missed
		return &heartbeat
	case *wire.Progress:
		return m
	case *wire.Batch:
		return c.signAs(peer, m)
	case *wire.Reports:
		theirs := new(wire.Reports)
		for _, r := range m.Reports {
			report := *r
			report.Member = c.signAs(peer, c.batches[r.Member.Header.Number]).Signed(0).Member
			theirs.Reports = append(theirs.Reports, &report)
		}
		return theirs
	case *wire.WantPaths:
		c.deliver(peer, m) // The peer is in the same doubt.
		theirs, opener := &wire.Paths{Epoch: m.Epoch, Height: m.Height}, c.openerOf(peer)
		for _, i := range m.Envelopes {
			own := seal.Share(c.columns[m.Height][i*seal.ShareSize:])
			theirs.Shares = append(theirs.Shares, wire.ProvenShare{Envelope: i, Share: c.shares[own][peer], Path: opener.Path(c.wholes[own])})
		}
		return theirs
	case *wire.Shares:
		if peer >= c.rig.Size.OneHonest() {
			return nil
		}
		theirs := &wire.Shares{Epoch: m.Epoch, Height: m.Height}
		for at := 0; at < len(m.Column); at += seal.ShareSize {
			theirs.Column = append(theirs.Column, c.shares[seal.Share(m.Column[at:])][peer][:]...)
		}
		return theirs
	}
	return nil
}

func (c *echoChamber) signAs(peer int, b *wire.Batch) *wire.Batch {
	header := *b.Header
	header.Seat = peer
	return wire.NewBatch(c.rig.Verifier.ID(), c.rig.Keys[peer], header, b.Entries, b.FastPath...)
}

func (c *echoChamber) openerOf(seat int) *seal.Opener {
	if c.openers[seat] == nil {
		c.openers[seat] = seal.NewOpener(c.rig.Verifier.ID(), c.rig.Roster, 0, seat, c.rig.Keys[seat])
	}
	return c.openers[seat]
}
