// Package views models when a view ends, by "Detours", "False blocks" and "Views" in docs/operator-protocol.md. None of that
// bears on safety, since package order lets any operator move to any later view at any time.
//
// shown.go has a lying leader that tries to stay while nothing is decided. falls.go counts complaints.
package views

import (
	"github.com/ark-registry/ark/spec/search"
	"github.com/ark-registry/ark/spec/size"
)

// A block is one with which the leader may try to open its view.
type block uint8

const (
	none block = iota
	low
	twin    // at the height of low
	high    // a second opening, on another lock
	unsound // at the height of high. Its leaves are good, but nobody can prepare it
	blocks
)

var names = [blocks]string{"nothing", "a block", "its twin", "a higher opening", "an unsound opening"}

func sameHeight(a, b block) bool { return a != none && b != none && (a >= high) == (b >= high) }

type operator struct {
	opening, bare block // what it holds with leaves, and without
	vouched       block // what it holds the leader's prepare for
	prepared      bool  // its opening
	convicts      bool
}

func (o *operator) holdsSigned(b block) bool {
	return b != none && o.vouched == b && (o.opening == b || o.bare == b)
}

type standing struct {
	operators [size.Operators - size.Liars]operator
	exposed   bool // Two rivals have been sent to all.
}

// shown is the model of one view's first block. The leader signs each block in another life, so there is never any
// evidence. The liars cast no other vote, and an operator that has prepared a block is content.
type shown struct{ without string }

func (m *shown) keeps(rule string) bool { return m.without != rule }

func (m *shown) Start() (s standing) { return s }

func (m *shown) Steps(s standing, to func(standing, search.Step)) {
	for i, o := range s.operators {
		step := func(t standing, verb string, b block, owed bool) {
			if n := &t.operators[i]; n.opening != unsound && n.opening != none && n.vouched == n.opening {
				n.prepared = true
			}
			to(t, search.Step{Actor: size.Seats[i], Verb: verb, Object: names[b], Owed: owed})
		}
		for b := low; b < blocks && !o.prepared; b++ {
			if t := s; o.opening == none {
				t.operators[i].opening = b
				step(t, "is proposed", b, false)
			}
			if t := s; o.bare == none {
				t.operators[i].bare = b
				step(t, "is given, without leaves,", b, false)
			}
			if t := s; o.vouched == none {
				t.operators[i].vouched = b
				step(t, "is given the leader's prepare for", b, false)
			}
		}
		for b := low; b < blocks; b++ {
			step(m.pass(s, i, b), "is passed by a liar", b, false)
		}
		for _, peer := range s.operators {
			if peer.prepared && m.isSent(o, peer) {
				step(m.pass(s, i, peer.opening), "is passed by a peer", peer.opening, true)
			}
		}
		if t := s; s.exposed {
			t.operators[i].convicts = true
			step(t, "is shown two rivals, and trusts", none, true)
		}
	}
}

// isSent reports whether an operator is sent the block that a peer has prepared.
func (m *shown) isSent(o, peer operator) bool {
	switch {
	case o.prepared:
		below := sameHeight(o.opening, peer.opening) || o.opening < peer.opening
		return o.opening != peer.opening && below && m.keeps("rival: a peer that has prepared another block is shown this one")
	case peer.convicts: // It passes nothing on.
		return false
	}
	return !o.holdsSigned(peer.opening) || m.keeps("ask: an operator asks until it has prepared the block")
}

// pass gives an operator a block with its leaves and the leader's prepare.
func (m *shown) pass(s standing, i int, b block) standing {
	o := &s.operators[i]
	switch {
	case o.vouched != b && sameHeight(o.vouched, b) && o.holdsSigned(o.vouched),
		o.prepared && o.opening != b && m.keeps("rival: a second opening convicts"):
		o.convicts, s.exposed = true, s.exposed || m.keeps("rival: whoever convicts shows both blocks to all")
		return s
	case o.prepared:
		return s
	case o.vouched != b && sameHeight(o.vouched, b) && !m.keeps("passed: it replaces a prepare that has no block"):
		return s
	}
	if o.vouched = b; o.opening == none || m.keeps("passed: it replaces an opening that is not prepared") {
		o.opening = b
	}
	return s
}

func (m *shown) Judge(*standing) search.Verdict { return search.Holds }

// Goal is that all have prepared one block, which is then decided, or that none is content.
func (m *shown) Goal(s *standing) bool {
	agree, content := true, false
	for _, o := range s.operators {
		agree = agree && o.prepared && o.opening == s.operators[0].opening
		content = content || o.prepared && !o.convicts
	}
	return agree || !content
}

func (m *shown) Reduce(s *standing) {
	for i := range s.operators {
		if o := &s.operators[i]; o.prepared || o.bare == o.opening {
			o.bare = none
		}
	}
	search.Sort(s.operators[:])
}
