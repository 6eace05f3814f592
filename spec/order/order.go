// Package order models the log of internal/core/order, by the rules under "Order" in docs/operator-protocol.md.
//
// There are three honest operators and a liar, so three stand for the protocol's nine. Package size can make that five
// honest operators and two liars. The liar has signed everything, and there is no network: a quorum exists as soon as
// two honest operators have voted, and anyone may see it at any later time, or never.
//
// The liar leads every view, unless the world gives the last to an honest operator. Any operator may move to a later
// view at any time, which covers every pattern of complaints, and the skipping of views. A block needs its leader's
// prepare. That is no limit on a liar who has signed everything, and an honest leader prepares before it sends.
package order

import (
	"cmp"

	"github.com/ark-registry/ark/spec/search"
	"github.com/ark-registry/ark/spec/size"
)

// Fork says that two blocks have been decided which do not lie on one chain.
const Fork search.Verdict = "fork"

const (
	honest   = size.Operators - size.Liars
	maxViews = 4
)

// absent takes the place of a lock where an operator has signed no leave.
const absent block = 255

type operator struct {
	leads bool // the last view
	view  uint8
	tip   block // the last that it has prepared in this view, or start
	lock  block

	// What it has signed, which no restart takes back.
	leaves            [maxViews]block // the lock that it showed on entering each view
	prepares, commits set
}

type state struct {
	operators         [honest]operator
	prepared, decided set   // the blocks that have a quorum of prepares, and of commits
	longest           block // of those that have been decided
	forked            bool

	learned block // the highest block that the honest leader knows to be decided in its view
	unsaved block // one that it has sent, and then forgotten in a power cut
}

// A model is a world, and the rule that has been removed from it, if any.
type model struct {
	world
	tree
	without string
}

// keeps reports whether a rule is in force.
func (m *model) keeps(rule string) bool { return m.without != rule }

// needs returns how many honest operators must join the liar to make nine, or to make too few if a rule has been removed.
func needs(nine bool) int {
	if nine {
		return size.Quorum - size.Liars
	}
	return size.Quorum - size.Liars - 1
}

func (s *state) count(has func(*operator) bool) (n int) {
	for i := range s.operators {
		if has(&s.operators[i]) {
			n++
		}
	}
	return n
}

func (s *state) prepares(b block) int {
	return s.count(func(o *operator) bool { return o.prepares.has(b) })
}

func (s *state) commits(b block) int {
	return s.count(func(o *operator) bool { return o.commits.has(b) })
}

// calm reports whether a view has an honest leader. Only there is progress owed.
func (m *model) calm(view uint8) bool { return m.honestLeader && view == m.views-1 }

func (m *model) Start() (s state) {
	for i := range s.operators {
		s.operators[i].leaves = [maxViews]block{absent, absent, absent, absent}
	}
	s.operators[0].leads = m.honestLeader
	return s
}

type next = func(state, search.Step)

func (m *model) Steps(s state, to next) {
	for i := range s.operators {
		o := &s.operators[i]
		for b := range m.ofView[o.view].all() {
			m.prepare(&s, i, b, to)
		}
		for b := range s.prepared.all() {
			m.commit(&s, i, b, to)
		}
		for view := o.view + 1; view < m.views; view++ {
			m.leave(&s, i, view, to)
		}
		if m.restart(&s, i, to); o.leads {
			m.learn(&s, i, to)
		}
	}
}

// prepare generates the steps of rules 1 and 2 under "Order".
//
// In the code, an operator moves its tip to a decided block at once, and a restart may move it back. Here it makes that
// move only as it prepares the next block, which covers both.
func (m *model) prepare(s *state, i int, b block, to next) {
	o, info := &s.operators[i], &m.blocks[b]
	tip, parent := &m.blocks[o.tip], &m.blocks[info.parent]
	var owed bool
	switch {
	case !m.proposed(s, o, b):
		return
	case info.parent == o.tip && (o.tip != start || o.view == 0):
		owed = true
	case o.tip != start && parent.height == tip.height && !m.keeps("prepare: the block follows the last one prepared"):
	case o.tip == start && o.view > 0 && m.opens(s, o.view, info.parent):
		owed = !o.leads || m.honestOpening(s, o.view, info.parent)
	case s.decided.has(info.parent) && m.keeps("prepare: it may go on from a decided block") &&
		(parent.view == o.view || !m.keeps("prepare: that block was decided in this view")) &&
		(parent.height >= tip.height || !m.keeps("prepare: that block is no lower than the last one prepared")):
		owed = info.parent == s.learned
	default:
		return
	}
	// A leader sends again only the blocks that it does not know to be decided, and cannot send one that it has forgotten.
	owed = owed && m.calm(o.view) && info.height > m.blocks[s.learned].height && b != s.unsaved

	t := *s
	t.operators[i].tip, t.operators[i].prepares = b, o.prepares.with(b)
	if t.prepares(b) >= needs(m.keeps("commit: nine have prepared the block")) {
		t.prepared = t.prepared.with(b)
	}
	to(t, search.Step{Actor: size.Seats[i], Verb: "prepares", Object: info.name, Owed: owed})

	if t := *s; o.leads && m.calm(o.view) && s.unsaved == start && !m.keeps("lead: a block is sent once it is durable") {
		t.unsaved = b
		to(t, search.Step{Actor: size.Seats[i], Verb: "loses power after sending", Object: info.name})
	}
}

// proposed reports whether the leader of an operator's view may have shown it a block.
func (m *model) proposed(s *state, o *operator, b block) bool {
	info := &m.blocks[b]
	inUse := func(b block) bool { return s.prepared.has(b) || s.prepares(b) > 0 || b == s.unsaved }
	switch {
	case m.calm(o.view) && !o.leads:
		return b == s.unsaved || s.count(func(p *operator) bool { return p.leads && p.prepares.has(b) }) > 0
	case m.calm(o.view) && b == s.unsaved:
		return false
	case m.honestLeader && !m.calm(o.view) && info.height == m.heights: // The honest leader needs room for a block.
		return false
	}
	return info.twin == start || !m.noTwins && inUse(info.twin) // Twins are alike, so the first may as well be used first.
}

// opens reports whether there is an opening of a view whose highest lock is on this block. The liar's leave can show any lock
// that exists, so it takes only two honest leaves that show none higher.
func (m *model) opens(s *state, view uint8, lock block) bool {
	if lock != start && (!s.prepared.has(lock) && m.keeps("open: a lock is nine prepares") ||
		m.blocks[lock].view >= view && m.keeps("open: a lock is of an earlier view")) {
		return false
	}
	return s.count(func(o *operator) bool {
		for v, shown := range o.leaves {
			if shown != absent && (uint8(v) == view || !m.keeps("open: the leaves are for this view")) &&
				(!m.outranks(shown, lock) || !m.keeps("open: the block follows the highest lock")) {
				return true
			}
		}
		return false
	}) >= needs(m.keeps("open: nine have left"))
}

// honestOpening reports whether the honest operators' own leaves make an opening whose highest lock is on this block.
func (m *model) honestOpening(s *state, view uint8, lock block) bool {
	return s.count(func(o *operator) bool { return o.leaves[view] == lock }) > 0 &&
		s.count(func(o *operator) bool { return o.leaves[view] != absent && !m.outranks(o.leaves[view], lock) }) == honest
}

// outranks orders locks by view, and then by height.
func (m *model) outranks(a, b block) bool {
	byView, byHeight := cmp.Compare(m.blocks[a].view, m.blocks[b].view), cmp.Compare(m.blocks[a].height, m.blocks[b].height)
	switch {
	case !m.keeps("lock: a later view outranks a greater height"):
		return cmp.Or(byHeight, byView) > 0
	case !m.keeps("lock: within a view, the greater height outranks") && b != start:
		return byView > 0
	}
	return cmp.Or(byView, byHeight) > 0
}

// commit generates the steps of rules 3 and 4 under "Order", for a block that nine have prepared. The operator need not
// be one of them.
func (m *model) commit(s *state, i int, b block, to next) {
	o, info := &s.operators[i], &m.blocks[b]
	if info.view > o.view || info.view < o.view && m.keeps("commit: the block is of the current view") {
		return
	}
	t := *s
	n := &t.operators[i]
	if (m.outranks(b, o.lock) || !m.keeps("lock: it is the highest quorum, and not the latest")) && m.keeps("lock: a commit takes one") {
		n.lock = b
	}
	if n.commits = o.commits.with(b); t.commits(b) >= needs(m.keeps("decide: nine have voted to commit")) {
		t.decided = t.decided.with(b)
		if m.extends(b, t.longest) {
			t.longest = b
		}
		t.forked = !m.extends(t.longest, b)
	}
	to(t, search.Step{Actor: size.Seats[i], Verb: "votes to commit", Object: info.name, Owed: m.calm(o.view) && s.prepares(b) == honest})
}

var viewNames = [maxViews]string{"view 0", "view 1", "view 2", "view 3"}

// leave moves an operator to a later view. It may skip some, and then signs no leave for those.
func (m *model) leave(s *state, i int, view uint8, to next) {
	t := *s
	n := &t.operators[i]
	n.view, n.tip, n.leaves[view] = view, start, n.lock
	to(t, search.Step{Actor: size.Seats[i], Verb: "leaves for", Object: viewNames[view], Owed: m.calm(view)})
}

// learn lets the honest leader see a decision, which it then gives to any peer that asks.
func (m *model) learn(s *state, i int, to next) {
	for b := range s.decided.and(m.ofView[m.views-1]).all() {
		if t := *s; m.blocks[b].height > m.blocks[s.learned].height {
			t.learned = b
			to(t, search.Step{Actor: size.Seats[i], Verb: "sees the decision of", Object: m.blocks[b].name, Owed: s.commits(b) == honest})
		}
	}
}

// restart generates a restart. While every rule is in force that changes nothing, since all that an operator acts on
// here is durable.
func (m *model) restart(s *state, i int, to next) {
	t := *s
	switch n := &t.operators[i]; {
	case !m.keeps("restart: it remembers the last block prepared"):
		n.tip = start
	case !m.keeps("restart: it remembers its lock"):
		n.lock = start
	case !m.keeps("restart: it remembers its view") && n.view > 0:
		n.view, n.tip = 0, block(len(m.blocks)-1) // Nothing follows that tip, so the operator breaks no rule of preparing.
	default:
		return
	}
	to(t, search.Step{Actor: size.Seats[i], Verb: "is", Object: "restarted"})
}

func (m *model) Judge(s *state) search.Verdict {
	if s.forked {
		return Fork
	}
	return search.Holds
}

// Goal is that the honest leader has seen a block decided at the greatest height. A lying leader owes nothing.
func (m *model) Goal(s *state) bool {
	return !m.honestLeader || m.blocks[s.learned].height == m.heights
}

// Reduce drops the votes that can change nothing: those for a block that has its quorum, and all of a view that everyone has left.
// In the honest leader's view they stay, since it matters there whether the liar's vote is needed.
func (m *model) Reduce(s *state) {
	prepared, decided := s.prepared, s.decided
	if m.honestLeader {
		prepared, decided = prepared.minus(m.ofView[m.views-1]), decided.minus(m.ofView[m.views-1])
	}
	over := m.views // how many views everyone has left
	for i := range s.operators {
		over = min(over, s.operators[i].view)
	}
	if m.looksBack() {
		over = 0
	}
	for i := range s.operators {
		o := &s.operators[i]
		o.prepares, o.commits = o.prepares.minus(prepared), o.commits.minus(decided)
		for view := range over {
			o.prepares, o.commits, o.leaves[view] = o.prepares.minus(m.ofView[view]), o.commits.minus(m.ofView[view]), absent
			s.decided = s.decided.minus(m.ofView[view])
		}
		if o.view == m.views-1 && !m.looksBack() { // It will sign no more leaves.
			o.lock = start
		}
	}
	search.Sort(s.operators[:])
}

// looksBack reports whether the rule that has been removed lets an operator act on a view that it has left.
func (m *model) looksBack() bool {
	return !m.keeps("prepare: that block was decided in this view") || !m.keeps("commit: the block is of the current view") ||
		!m.keeps("open: the leaves are for this view") || !m.keeps("restart: it remembers its view")
}
