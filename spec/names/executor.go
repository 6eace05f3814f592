package names

// due reports whether the log can give a record its ninth good bit, and whether it is bound to. The log may take the outstanding
// bits in any order, which covers every leader and every equivocation.
func (m *model) due(s *state, r record) (can, owed bool) {
	sincere, liars := s.count(func(o *operator) bool { return o.bits&r.id != 0 })
	return sincere+liars >= quorum || sincere+liars == quorum-1 && !m.keeps("executor: an item is due with nine good bits"), sincere >= quorum
}

func (m *model) follows(s *state, r record) bool {
	return r.version == s.newest+1 && (s.executed&r.prev == r.prev || !m.keeps("executor: a winner follows the newest record"))
}

// draw is the executor as a function of the log. It takes one due record.
func (m *model) draw(s *state, r record, to next) {
	if r.version <= s.newest {
		return
	}
	won, lost := *s, *s
	won.executed, won.newest = s.executed|r.id, r.version
	switch due, owed := m.due(s, r); {
	case due && m.follows(s, r):
		to(won, byLog("executes", r.name, owed))
	case due && !m.keeps("executor: an update that comes too soon is not settled"):
		lost.orphans |= r.id
		to(lost, byLog("passes over", r.name, false))
	}

	// Any envelope can become due, since its good bits say nothing of what is inside. A claimant seals one once it has seen the
	// release certified.
	switch {
	case m.follows(s, r) && r.id != Forged && (r.isClaim() || !m.keeps("executor: an envelope wins only a name that is free")):
		to(won, byLog("opens and executes", r.name, false))
	case r.isClaim() && s.certified&R != 0 && s.newest == 0:
		lost.exposed = true
		to(lost, byLog("opens and passes over", r.name, false))
	}
}

// end returns the newest version in the log of an operator's own epoch.
func (s *state) end(o *operator) uint8 {
	if o.epoch < s.epoch {
		return s.cut
	}
	return s.newest
}

// follow is how one operator's executor keeps up with the log, and its ledger with its executor.
func (m *model) follow(s *state, i int, to next) {
	o := &s.operators[i]
	if o.settled < s.end(o) || s.orphans&o.marked() != 0 {
		t := *s
		n := &t.operators[i]
		n.settled = min(o.settled+1, s.end(o))
		if n.endorsed = max(o.endorsed, n.settled); m.keeps("statement: it counts the executor's endorsements") {
			n.noted = max(o.noted, n.settled)
		}
		// Only a restart can tell a settled slot from one in the ledger, so the other worlds make one step of the two.
		if n.forget(s.orphans); !m.restarts {
			n.file(n.settled)
		} else if !m.keeps("restart: marks are kept until their slot is in the ledger") {
			n.forget(upTo[n.settled])
		}
		to(t, by(i, "draws and endorses", "what was executed", true))
	}
	if t := *s; o.filed < o.settled {
		t.operators[i].file(o.filed + 1)
		to(t, by(i, "adds", "a version to its ledger", true))
	}
	if t := *s; o.epoch < s.epoch && o.settled == s.cut && s.beyond != 0 {
		t.operators[i].earlies[0] |= s.beyond // A reader takes either kind of certificate, so one set will do for both.
		to(t, by(i, "endorses", "what was executed after the end", false))
	}
}

// file brings the ledger to a version, and so forgets all that has been said of the slots up to there.
func (o *memory) file(version uint8) {
	o.filed, o.settled = max(o.filed, version), max(o.settled, version)
	o.forget(upTo[o.filed])
}

func (o *memory) forget(gone set) {
	o.good, o.first, o.fastPath = o.good&^gone, o.first&^gone, o.fastPath&^gone
}

// resume starts from a certified checkpoint, whose records the operator may never have endorsed.
func (m *model) resume(o *operator, version uint8) {
	if o.file(version); m.keeps("statement: it names no checkpoint before the one resumed from") {
		o.noted = max(o.noted, version)
	}
}
