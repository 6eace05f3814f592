package epochs

// plan gives one honest operator's seat to the newcomer in roster 1, and back again in roster 2. The outgoing operator goes on running.
func (m *model) plan(outgoing, newcomer *operator) {
	outgoing.seats &^= 1 << 1
	*newcomer = operator{seats: 1 << 1, run: run{unproven: true, unused: true}}
}

// rosterOf returns the roster of an epoch. Each of the first epochs ends with a change, until the world's changes have been made.
func (m *model) rosterOf(epoch uint8) uint8 { return min(epoch, m.changes) }

func (o *operator) seatedIn(roster uint8) bool { return o.seats>>roster&1 == 1 }

// firstEpoch reports whether an operator stands in an epoch that gives its key a seat which it did not have in the one before.
func (m *model) firstEpoch(o *operator) bool {
	return o.epoch == 0 || !o.seatedIn(m.rosterOf(o.epoch-1))
}

// hearOfChange tells an operator of the next roster. That is certified in the epoch before its own, and the news may never come.
func (m *model) hearOfChange(s *state, i int, to next) {
	if t := *s; s.operators[i].roster < m.rosterOf(s.epoch+1) {
		t.operators[i].roster++
		to(t, by(i, "hears of", "a change of roster", false))
	}
}

// outdated reports whether an operator's ledger is under an older roster than the last but one that it knows.
func (m *model) outdated(o *operator) bool {
	return m.rosterOf(o.epoch)+1 < o.roster && m.keeps("roster: it leaves an epoch that is two changes old")
}

// hasHandedOver reports whether an operator has signed the beginning of an epoch whose roster it has yet to hear of.
func (m *model) hasHandedOver(o *operator) bool {
	return o.remembered&lastCheckpoint != 0 && o.roster < m.rosterOf(o.epoch+1)
}
