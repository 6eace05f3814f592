package names

import "slices"

// sayDone is an operator's share of closing the first epoch.
func (m *model) sayDone(s *state, i int, to next) {
	o := &s.operators[i]
	unsettled := o.fastPath&^upTo[o.settled] != 0
	if !s.requested || s.epoch > 0 || o.done || unsettled && m.keeps("epoch: it is done once its fast-path endorsements are settled") {
		return
	}
	t := *s
	t.operators[i].done, t.operators[i].saidDone = true, true
	to(t, by(i, "says", "done", true))
}

// endEpoch generates the log's steps that end an epoch: a request, the ninth report of done, and the certificate of the
// last checkpoint.
func (m *model) endEpoch(s *state, to next) {
	saidDone := func(o *operator) bool { return o.saidDone }
	signs := func(o *operator) bool { return o.role == honest && o.settled == s.cut }
	switch t := *s; {
	case !s.requested && m.request:
		t.requested = true
		to(t, byLog("takes", "a request", false))

	case s.requested && s.epoch == 0:
		sincere, liars := s.count(saidDone)
		if sincere+liars < quorum-1 || sincere+liars < quorum && m.keeps("epoch: it ends with the ninth done") {
			return
		}
		t.epoch, t.cut = 1, s.newest
		for i := range t.operators {
			o := &t.operators[i]
			if o.saidDone = false; m.keeps("epoch: tallies are dropped") {
				o.bits = 0
			}
		}
		if m.oust {
			seat := slices.IndexFunc(t.operators[:], func(o operator) bool { return o.role == liar })
			t.operators[seat] = operator{role: waiting, ousted: true}
		}
		to(t, byLog("ends", "the epoch", sincere >= quorum))
		for _, r := range records {
			if due, _ := m.due(s, r); due && m.follows(s, r) && !m.keeps("epoch: later blocks are ignored") {
				t.beyond = r.id
				to(t, byLog("ends the epoch, and goes on to execute", r.name, false))
			}
		}

	case s.epoch == 1 && !s.closed && s.nine(func(o *operator) bool { return signs(o) || o.ousted }):
		t.closed = true
		to(t, byLog("has", "its last checkpoint certified", s.nineHonest(signs)))
	}
}

// enter begins the second epoch at one operator.
func (m *model) enter(s *state, i int, to next) {
	o := &s.operators[i]
	if !s.closed || o.epoch == 1 || o.role == stranded && m.keeps("rejoin: the nonce is fresh") {
		return
	}
	t := *s
	n := &t.operators[i]
	if n.role, n.epoch, n.done, n.unproven = honest, 1, false, false; m.keeps("epoch: marks are dropped") {
		n.good, n.first = 0, 0
	}
	if m.keeps("epoch: fast-path endorsements are dropped") {
		n.fastPath = 0
	}
	m.resume(n, s.cut)
	to(t, by(i, "enters", "the new epoch from its checkpoint", true))
}
