package names

// restart is a power cut, which any operator may have any number of times, or a leap to a checkpoint that it has not reached by executing
// the log. Either way its executor starts again from its ledger, so a slot that was settled may not be any more.
func (m *model) restart(s *state, i int, to next) {
	if !m.restarts {
		return
	}
	t := *s
	n := &t.operators[i]
	switch n.settled = n.filed; {
	case !m.keeps("restart: it remembers its marks"):
		n.good, n.first = 0, 0
	case !m.keeps("restart: it remembers its fast-path endorsements"):
		n.fastPath = 0
	case !m.keeps("restart: it remembers the winners that it has endorsed"):
		n.noted = n.filed
	case !m.keeps("restart: it remembers that it is done"):
		n.done = false
	}
	to(t, by(i, "is", "restarted", false))

	for version := n.filed + 1; version <= s.end(n); version++ {
		if s.nine(func(o *operator) bool { return o.endorsed >= version }) {
			m.resume(n, version)
			to(t, by(i, "resumes from", "a later checkpoint", false))
		}
	}
}

// fail has the faults that a world allows only so often.
func (m *model) fail(s *state, i int, to next) {
	o, t := &s.operators[i], *s
	n := &t.operators[i]
	t.faults++
	allEntered := s.nineHonest(func(p *operator) bool { return p.role == honest && p.epoch == 1 })
	switch {
	case s.faults < m.wipes && o.role == honest && (s.epoch == 0 || m.safetyOnly):
		if n.memory, n.role, t.requested = (memory{}), waiting, true; s.epoch == 1 {
			n.role = stranded
		}
		to(t, by(i, "loses", "its disk", false))

	case m.rollback && s.faults == 0 && s.epoch == 0:
		n.memory, n.unproven = memory{}, true
		to(t, by(i, "is rolled back", "and votes from that disk", false))

	// Another operator turns liar, once the one before has stopped counting.
	case (m.oust && s.faults == 0 && s.closed || m.rollback && s.faults == 1 && allEntered) && o.role == honest && !o.ousted:
		*n = operator{role: liar}
		to(t, by(i, "is coerced", "and signs for both epochs", false))
	}
}
