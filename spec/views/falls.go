package views

import (
	"fmt"

	"github.com/ark-registry/ark/spec/search"
)

// Framed says that a view has ended although fewer than five honest operators had a ground of their own, or doubted its leader.
const Framed search.Verdict = "framed"

// Complaints are only counted, so this model has the true numbers.
const (
	liars, honest    = 4, 9
	quorum, majority = 9, 7
	oneHonest        = liars + 1
)

// A count says how many have spoken against one view, in one era.
type count struct {
	wronged, joined uint8 // honest operators that have complained for a ground of their own, and of their peers'
	doubters        uint8 // other honest ones
	liars           uint8 // that have both complained and doubted
}

// falls is the model of one view's complaints.
type falls struct {
	wrongs  uint8 // So many honest operators come to have a ground. If that is 0, any number may, and the leader need not fall.
	flatter bool  // The liars give prompt receipts. Then they are no idlers, and four of each operator's honest peers are.
	without string
}

func (m *falls) keeps(rule string) bool { return m.without != rule }

func (m *falls) Start() (c count) { return c }

func (m *falls) Steps(c count, to func(count, search.Step)) {
	if t := c; c.liars < liars {
		t.liars++
		to(t, search.Step{Actor: "a liar", Verb: "complains"})
	}
	if c.wronged+c.joined+c.doubters == honest {
		return
	}
	if t := c; m.wrongs == 0 || c.wronged < m.wrongs {
		t.wronged++
		to(t, search.Step{Actor: "an operator", Verb: "complains", Owed: m.wrongs > 0})
	}
	if t := c; m.wrongs == 0 {
		t.doubters++
		to(t, search.Step{Actor: "an operator", Verb: "doubts"})
	}
	if t := c; m.joins(c) {
		t.joined++
		to(t, search.Step{Actor: "an operator", Verb: "joins", Owed: true})
	}
}

func (m *falls) joins(c count) bool {
	helpers := int(c.wronged + c.joined)
	if m.flatter {
		helpers = max(helpers-liars, 0) + int(c.liars)
	}
	return c.wronged+c.joined+c.liars >= majority && m.keeps("join: an operator joins seven complaints") &&
		(helpers >= oneHonest || !m.keeps("join: five of them are no idlers"))
}

func (m *falls) ended(c *count) bool {
	complaints := c.wronged + c.joined + c.liars
	if !m.keeps("doubt: it does not count with complaints") {
		complaints += c.doubters
	}
	return complaints >= quorum || c.doubters+c.liars >= quorum
}

func (m *falls) Judge(c *count) search.Verdict {
	if m.wrongs == 0 && m.ended(c) && c.wronged < oneHonest && c.doubters < oneHonest {
		return Framed
	}
	return search.Holds
}

func (m *falls) Goal(c *count) bool { return m.wrongs == 0 || m.ended(c) }

func (m *falls) Reduce(*count) {}

func (m falls) String() string {
	name := "complaints: an honest leader"
	if m.wrongs > 0 {
		name = fmt.Sprintf("complaints: a leader wrongs %d", m.wrongs)
	}
	if m.flatter {
		name += ", and liars give receipts"
	}
	return name
}
