package sim

import (
	"flag"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	core "github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Some attacks need more precision than chance supplies. In a scenario the liars' machines are usually switched off, and the
// script says what is signed with their keys. The referee judges as in any run.

// -trace prints a transcript. It is off by default because that is long; give it to follow one scenario, as
// journal/simulator.md shows.
var traced = flag.Bool("trace", false, "print all that happens in the scenarios")

// The liars of most scenarios. With seat 0 among them, they lead the first view.
var (
	followers = setOf(3, 6, 9, 12)
	leaders   = setOf(0, 3, 6, 9)
)

// play runs a script from the start of a registry. If the script itself goes wrong, that is reported in other words than a
// violation, since a mutation that merely derails a script has not been caught.
func play(t *testing.T, s setting, script func(w *world)) {
	t.Parallel()
	perform(t, s, script)
}

var scripted = flag.Uint64("world", 1, "the seed of the world in which scripts are played")

func perform(t *testing.T, s setting, script func(w *world)) {
	var trace io.Writer
	if *traced {
		trace = os.Stdout
	}
	w, finished := newWorld(*scripted, trace), false
	result := w.run(func() {
		w.found(s)
		w.network.latency = 20 * ms
		script(w)
		finished = true
	})
	if result.Err != nil {
		t.Fatalf("the attack worked %v", result.Err)
	} else if !finished {
		t.Fatalf("the script has gone wrong at %v", w.now)
	}
}

// attack plays a script among 13 operators, with liars who do only what it says.
func attack(t *testing.T, liars roster.Set, script func(w *world)) {
	play(t, usual(13, liars), func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		script(w)
	})
}

// assume ends a script that has not reached the state that it is about.
func (w *world) assume(ok bool) {
	if !ok {
		panic(violation{})
	}
}

// until lets time pass, in small steps, until a step of the script is complete.
func (w *world) until(done func() bool) {
	for deadline := w.now + patience; !done(); w.pass(ms) {
		w.assume(w.now < deadline)
	}
}

// inTime fails if a step of progress takes longer than a limit, on the virtual clock.
func (w *world) inTime(limit time.Duration, what string, step func()) {
	began := w.now
	if step(); w.now-began > limit {
		w.violate("%s took %v", what, w.now-began)
	}
}

// at returns the honest holder of a seat, in shard 0.
func (w *world) at(seat int) *machine {
	serving := w.serving()
	return serving[slices.IndexFunc(serving, func(m *machine) bool { return m.seat == seat })]
}

func (m *machine) status() wire.Status {
	if m.node == nil {
		return wire.Status{}
	}
	return m.node.Status()
}

// honest returns the seats of the honest, less some.
func (w *world) honest(but ...int) roster.Set {
	return w.size.All() &^ w.adversary.seatsIn(w.referee.roster()) &^ setOf(but...)
}

// present returns a header of the epoch in which the first honest operator is.
func (w *world) present() cert.Header {
	m := w.serving()[0]
	return cert.Header{Roster: m.inForce, Epoch: m.status().Epoch}
}

// tell has a liar send a message to some of the honest.
func (w *world) tell(to roster.Set, liar int, message wire.Message) {
	for _, m := range w.serving() {
		if to.Has(m.seat) {
			w.adversary.tell(m, liar, message)
		}
	}
}

// liarsSay has every liar say some entries to some of the honest.
func (w *world) liarsSay(to roster.Set, entries ...cert.Entry) {
	for liar := range w.adversary.seatsIn(w.referee.roster()).Seats() {
		w.tell(to, liar, w.adversary.say(w.present(), liar, entries...))
	}
}

// liarsEndorse has every liar give some of the honest a fast-path endorsement.
func (w *world) liarsEndorse(to roster.Set, e wire.Endorsement) {
	for liar := range w.adversary.seatsIn(w.referee.roster()).Seats() {
		w.tell(to, liar, w.adversary.endorse(w.present(), liar, []wire.Endorsement{e}))
	}
}

// report signs a liar's report.
func (w *world) report(like cert.Header, liar int, r wire.Report) *wire.Reports {
	r.Member = w.adversary.say(like, liar, r.Entry()).Signed(0).Member
	return &wire.Reports{Reports: []*wire.Report{&r}}
}

// liarsReport has every liar show some of the honest a report.
func (w *world) liarsReport(to roster.Set, r wire.Report) {
	for liar := range w.adversary.seatsIn(w.referee.roster()).Seats() {
		w.tell(to, liar, w.report(w.present(), liar, r))
	}
}

// vouch returns a report that marks all of some bundles good and first.
func vouch(number uint64, bundles ...*wire.Bundle) wire.Report {
	r := wire.Report{Number: number}
	for _, b := range bundles {
		r.Receipts = append(r.Receipts, wire.Receipt{Bundle: b.Key(), Good: wire.All(b.Len()), First: wire.All(b.Len())})
	}
	return r
}

// bundle has a liar show some of the honest a bundle of updates.
func (w *world) bundle(to roster.Set, liar int, updates ...*record.Record) *wire.Bundle {
	b := &wire.Bundle{Epoch: w.present().Epoch, Seat: liar, Number: w.Uint64N(1 << 32), Updates: updates}
	w.tell(to, liar, b)
	return b
}

// certifyAhead has an update endorsed on the fast path by five operators, and keeps it out of the log. The liars show it to those five
// alone, and show them reports that mark it first. The leader has been given other reports under the same numbers, and
// takes those.
func (w *world) certifyAhead(five roster.Set, liar int, number uint64, updates ...*record.Record) *wire.Bundle {
	b, leader := w.bundle(five, liar, updates...), w.serving()[0].status().Leader
	w.assume(five.Len() == 5 && !five.Has(leader))
	w.liarsReport(setOf(leader), wire.Report{Number: number})
	w.liarsReport(five, vouch(number, b))
	last := updates[len(updates)-1]
	w.until(func() bool { return w.referee.winners[last.Slot()] == last })
	return b
}

// claimed returns the claim of a name, once it is in every ledger.
func (w *world) claimed(name string) *record.Record { return w.save(w.sign(name, nil)) }

// mustWin waits for a client's outcome, and demands that it is the client's own record.
func (w *world) mustWin(c *client) {
	w.await(func() string {
		if c.outcome == nil {
			return c.record.Name + " has no outcome"
		}
		return ""
	})
	if !c.outcome.SameRequest(c.record) {
		w.violate("%s is lost to another record", c.record.Name)
	}
}

// drop loses the messages that a test picks, until the function that it returns is called. That breaks every connection, as a
// real loss would have.
func (w *world) drop(which func(from, to *machine, m wire.Message) bool) (mend func()) {
	w.network.drops = which
	return func() {
		w.network.drops = nil
		w.network.cut(func(*route) bool { return true })
	}
}

func is[T wire.Message](m wire.Message) bool {
	_, ok := m.(T)
	return ok
}

// says reports whether a message is a batch with an entry of some kind.
func says(m wire.Message, kind cert.Kind) bool {
	b, ok := m.(*wire.Batch)
	return ok && slices.ContainsFunc(b.Entries, func(e cert.Entry) bool { return e.Kind == kind })
}

// recordReports returns a function by which a liar passes on all the reports that have been sent since.
func (w *world) recordReports() (replay func(to roster.Set, liar int)) {
	var reports []wire.Message
	w.adversary.eavesdrop = func(m wire.Message) {
		if is[*wire.Reports](m) {
			reports = append(reports, m)
		}
	}
	return func(to roster.Set, liar int) {
		for _, m := range reports {
			w.tell(to, liar, m)
		}
		w.pass(time.Second)
	}
}

// A podium is where the liar in seat 0 leads the first view, and makes its blocks by hand.
type podium struct {
	*world
	reports map[[2]uint64]*wire.Report // that the honest have sent, by seat and number
	leaves  map[uint64][]*wire.Leave   // by view
	stopped bool                       // the liars' heartbeats have
}

// mislead plays a script in which the liars lead.
func mislead(t *testing.T, liars roster.Set, script func(w *world, p *podium)) {
	play(t, usual(13, liars), func(w *world) {
		p := &podium{world: w, reports: map[[2]uint64]*wire.Report{}, leaves: map[uint64][]*wire.Leave{}}
		w.adversary.silence()
		w.adversary.eavesdrop = func(message wire.Message) {
			switch m := message.(type) {
			case *wire.Reports:
				for _, r := range m.Reports {
					p.reports[[2]uint64{uint64(r.Seat()), r.Number}] = r
				}
			case *wire.Leave:
				if !slices.Contains(p.leaves[m.View], m) {
					p.leaves[m.View] = append(p.leaves[m.View], m)
				}
			}
		}
		p.heartbeat(1)
		w.await(w.absent)
		script(w, p)
	})
}

func (p *podium) heartbeat(serial uint64) {
	if !p.stopped {
		for liar := range p.liars.Seats() {
			p.tell(p.honest(), liar, &wire.Heartbeat{Serial: serial, Live: true, Remembers: true, Roster: 1})
		}
		p.after(100*ms, func() { p.heartbeat(serial + 1) })
	}
}

// block returns one that follows parent, with all the reports that are waiting.
func (p *podium) block(parent *wire.Block) *wire.Block {
	b := &wire.Block{Height: 1}
	if parent != nil {
		b.Height, b.Parent, b.Next = parent.Height+1, parent.Digest(), parent.Next
	}
	for seat := range uint64(p.size) {
		for r := p.reports[[2]uint64{seat, b.Next[seat]}]; r != nil; r = p.reports[[2]uint64{seat, b.Next[seat]}] {
			b.Reports, b.Next[seat] = append(b.Reports, r), b.Next[seat]+1
		}
	}
	return b
}

// put shows a block to some of the honest, with the liars' prepares. The liars' commits go only to those who are to decide it.
func (p *podium) put(b *wire.Block, to, deciders roster.Set) {
	vote := cert.Entry{Kind: cert.KindPrepare, Number: b.Height, Round: b.View, Digest: b.Digest()}
	p.tell(to, 0, &wire.Proposal{Block: b})
	p.liarsSay(to, vote)
	vote.Kind = cert.KindCommit
	p.liarsSay(deciders, vote)
	p.pass(100 * ms)
	p.assume(p.at(1).status().View == 0)
}

// forgive has the referee forget what an operator has said, which a script has kept from everybody.
func (r *referee) forgive(m *machine) {
	m.conduct = conduct{batches: map[place]*cert.Header{}, words: map[uint64]*word{}}
	for _, t := range r.allTallies {
		t.seats = t.seats.Without(m.seat)
	}
}

// missTurns lets time pass in which a machine's background work goes on, and its node has no tick until the end.
func (m *machine) missTurns(d time.Duration) {
	m.poked, m.wakeAt = true, 0
	m.pass(d)
	m.poked, m.wakeAt = false, core.Never
	m.tick()
}
