package names

// certifiedOnFastPath reports whether a fast-path certificate of an epoch can be assembled. Those who know of a change of roster refuse
// one with the ousted key, but the operators of the first epoch count it.
func (m *model) certifiedOnFastPath(s *state, r set, epoch uint8, withOusted bool) bool {
	return s.nine(func(o *operator) bool {
		return o.earlies[epoch]&r != 0 || withOusted && o.ousted || o.earlies[0]&r != 0 && !m.keeps("epoch: no certificate mixes epochs")
	})
}

// repaired reports whether an honest operator of some epoch will bundle a record again and again, until its slot is settled.
func (m *model) repaired(s *state, r record, epoch uint8) bool {
	sincere, _ := s.count(func(o *operator) bool {
		return o.role == honest && o.epoch == epoch && (o.first|o.fastPath)&r.id != 0 && o.settled < r.version
	})
	return sincere > 0 && m.keeps("repair: what is marked first or endorsed on the fast path is bundled until it is settled")
}

// mark generates the steps of the first two rows of the table under "Fast path". Any record may be put before any
// operator at any time, as often as a liar likes.
func (m *model) mark(s *state, i int, r record, to next) {
	o := &s.operators[i]
	prevExecuted := r.prev == 0 || s.executed&r.prev != 0 && o.settled >= r.version-1
	prevMarked := o.marked()&r.prev != 0 && o.settled < r.version-1
	switch {
	case !prevExecuted && !prevMarked && !m.certifiedOnFastPath(s, r.id, o.epoch, o.epoch == 0), // It has nothing to check the update against.
		r.id == Forged && m.keeps("good: the update is valid"),
		r.isClaim() && m.keeps("good: the record before is no release"),
		r.version <= o.settled && m.keeps("good: the slot is not settled"),
		o.fastPath&r.rivals() != 0 && m.keeps("good: it has endorsed no rival on the fast path"):
		return
	}
	t := *s
	n := &t.operators[i]
	if n.good |= r.id; o.epoch == s.epoch || !m.keeps("epoch: tallies are dropped") {
		n.bits |= r.id
	}
	// A first is decided once, and then repeated in every receipt for the record.
	n.firsts[o.epoch] |= o.first & r.id
	// This models a full lane: B is put at the head of every lane, and one update that has not settled is enough to
	// fill it.
	blocked := o.marked()&B != 0 && r.id != B && !m.keeps("repair: a full lane loses its firsts, and not its receipts")
	to(t, by(i, "marks good", r.name, m.repaired(s, r, o.epoch) && !blocked))

	prevCertified := m.certifiedOnFastPath(s, r.prev, o.epoch, o.epoch == 0) ||
		!m.keeps("first: that certificate is of this epoch") && m.certifiedOnFastPath(s, r.prev, 0, true)
	switch {
	case o.marked()&r.rivals() != 0 && m.keeps("first: it has marked no rival good"),
		!prevExecuted && !prevCertified && m.keeps("first: the record before is executed or certified"),
		r.id == R && m.keeps("first: the update is no release"):
		return
	}
	n.first, n.firsts[o.epoch] = o.first|r.id, o.firsts[o.epoch]|r.id
	to(t, by(i, "marks first", r.name, false))
}

// endorseOnFastPath generates the steps of the table's last row. The code stops as soon as it sees that the epoch is
// closing. Here it may go on until it is done, which allows more behaviours than the code has.
func (m *model) endorseOnFastPath(s *state, i int, r record, to next) {
	o := &s.operators[i]
	firsts := s.nine(func(p *operator) bool {
		return p.firsts[o.epoch]&r.id != 0 || o.epoch == 0 && p.ousted || p.firsts[0]&r.id != 0 && !m.keeps("epoch: no nine firsts mix epochs")
	})
	switch {
	case r.version <= o.settled && m.keeps("fast path: the slot is not settled"),
		!firsts && m.keeps("fast path: nine have marked it first"),
		o.marked()&r.id == 0 && m.keeps("fast path: it has marked it good itself"),
		o.marked()&r.rivals() != 0 && m.keeps("fast path: it has marked no rival good"),
		o.done && m.keeps("fast path: it has not said that it is done"):
		return
	}
	t := *s
	n := &t.operators[i]
	n.fastPath, n.earlies[o.epoch] = o.fastPath|r.id, o.earlies[o.epoch]|r.id
	to(t, by(i, "endorses on the fast path", r.name, false))
}

// lapse generates the lapse of a tally, or the withdrawal of a receipt from it. The operator learns of that from a
// checkpoint in its own ledger, which has whatever the tally made due. A mark that is more than good stays.
func (m *model) lapse(s *state, i int, r record, to next) {
	o := &s.operators[i]
	won := s.executed&upTo[s.end(o)]&r.id != 0
	switch {
	case o.good&r.id == 0,
		won && m.keeps("lapse: the operator waits for its own ledger to show it"),
		!m.keeps("lapse: a mark that is only good is forgotten"):
		return
	}
	t := *s
	n := &t.operators[i]
	if n.good &^= r.id; m.keeps("lapse: a mark outlasts the tally that counts it") {
		n.bits &^= r.id
	}
	if !m.keeps("lapse: a first is not forgotten") {
		n.first &^= r.id
	}
	if !m.keeps("lapse: a fast-path endorsement is not forgotten") {
		n.fastPath &^= r.id
	}
	to(t, by(i, "sees the lapse of its receipt for", r.name, true))
}
