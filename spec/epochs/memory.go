package epochs

import "github.com/ark-registry/ark/spec/size"

// fail stops an operator, and starts it again on each kind of disk that the world has.
func (m *model) fail(s *state, i int, to next) {
	o := &s.operators[i]
	// A proven operator whose process is killed gets its grant back, and has all that it has signed on its disk, so
	// that changes nothing in this state. An unproven one asks to rejoin again. The machine's memory then shows only
	// that its log is the one which the last run left.
	if t := *s; m.restarts && o.restored && !m.keeps("start: the machine's memory speaks only for a log that was trusted") {
		t.operators[i].restored, t.operators[i].run = false, run{unproven: true}
		to(t, by(i, "is killed, and starts on", "the same log", false))
	}
	if !m.restarts || m.inTurn && !s.atEase() {
		return
	}
	start := func(d disk, unused bool, object string) {
		t := *s
		n := &t.operators[i]
		n.fenced = false
		n.restored = !m.falseWord && !d.lost && (o.restored || d != o.disk)
		n.disk, n.run = d, run{unproven: d.lost || m.keeps("start: it is unproven, whatever its disk holds"), unused: unused}
		if !m.keeps("rejoin: each run has a nonce of its own") {
			n.granted = o.granted
		}
		to(t, by(i, "starts on", object, false))

		// The machine's memory may hold a request, whatever has become of the disk. A run that takes it up is fenced.
		if m.requests && (o.unproven && !o.helped || !m.keeps("rejoin: a request leaves the machine's memory before its run votes")) {
			n.unproven, n.unused, n.fenced, n.accepted, n.granted = true, false, true, o.accepted, o.granted
			to(t, by(i, "takes up its request on", object, false))
		}
	}
	start(o.disk, false, "its own disk")
	if m.emptyDisks {
		start(disk{lost: true}, false, "an empty disk")
	}
	if m.prepared && (s.epoch > 0 || m.headersArrive) { // Otherwise nobody could tell it from a first start.
		start(disk{}, true, "a directory that has been prepared again")
	}
	for epoch := uint8(0); m.oldDisks && epoch <= o.epoch; epoch++ {
		for _, part := range []words{0, endorsement, endorsement | done} {
			start(disk{epoch: epoch, remembered: o.said[epoch] & part, roster: m.rosterOf(epoch)}, false, "an old disk")
		}
	}
}

// rejoin is an unproven operator's request, which names the epoch at which its ledger stands, and the grant of that.
func (m *model) rejoin(s *state, i int, to next) {
	o := &s.operators[i]
	if !o.unproven || !o.seatedIn(m.rosterOf(o.epoch)) {
		return
	}
	if t := *s; o.epoch == s.epoch && s.epoch < m.epochs-1 && o.granted == 0 {
		t.operators[i].accepted, t.closing = true, true
		to(t, by(i, "has", "its request accepted", true))
	}
	if o.granted != 0 && (o.epoch >= o.granted || !m.keeps("rejoin: it goes on from a checkpoint that shows the grant")) ||
		o.accepted && !m.keeps("rejoin: a request that is only accepted is not granted") {
		t := *s
		n := &t.operators[i]
		if n.unproven, n.needed, n.restored = false, false, false; o.lost {
			n.lost, n.remembered = false, 0
		}
		to(t, by(i, "finds", "its nonce granted", true))
	}
}

// forgot reports whether an operator has signed something that it does not remember, in its own epoch or a later one.
func (o *operator) forgot() bool {
	forgot := o.said[o.epoch] != o.remembered
	for _, said := range o.said[o.epoch+1:] {
		forgot = forgot || said != 0
	}
	return forgot
}

// askPeers models what an unproven operator does with its peers' heartbeats. The code votes from its disk only when its
// vote is needed. Here it may think so at any time, which allows more behaviours than the code has.
func (m *model) askPeers(s *state, i int, to next) {
	o, roster := &s.operators[i], m.rosterOf(s.operators[i].epoch)
	if !o.unproven || o.lost || !o.seatedIn(roster) {
		return
	}
	// eight reports whether so many peers can pass a test with the liars' help, and whether they can without it.
	eight := func(passes func(*operator) bool) (helped, alone bool) {
		sincere, liars := s.count(roster, func(p *operator) bool { return p != o && passes(p) })
		return sincere+liars >= quorum-1, sincere >= quorum-1
	}
	if t := *s; m.oldDisks && o.forgot() && m.keeps("header: one that it has forgotten stops it") {
		n := &t.operators[i]
		n.lost, n.needed, n.unused, n.restored, n.remembered = true, false, false, false, 0
		to(t, by(i, "is shown", "a header that it has forgotten", false))

		// Where every header reaches every peer, only one that has lost its own memory can fail to show it.
		if unwarned, _ := eight(func(p *operator) bool {
			return !m.headersArrive || p.lost && !m.keeps("header: the eight peers that answer have their memory")
		}); !unwarned && m.keeps("header: it waits for eight peers to answer") {
			return
		}
	}

	level, alone := eight(func(p *operator) bool {
		return (!p.lost || !m.keeps("header: the eight peers that answer have their memory")) && p.epoch <= o.epoch
	})
	// After a power cut, an administrator who knows that nothing was restored can always say so.
	sincere, liars := s.count(roster, func(p *operator) bool { return p != o && !p.lost && p.epoch <= o.epoch })
	vouched := !o.restored || !m.keeps("needed: something speaks for its disk") ||
		sincere+liars == size.Operators-1 && !m.keeps("needed: the answers of all its peers do not")
	if t := *s; vouched && (level || !m.keeps("needed: eight peers are in no later epoch")) && m.keeps("needed: it votes from its disk") {
		t.operators[i].needed, t.operators[i].helped = true, m.requests
		to(t, by(i, "votes", "from its disk", alone))
	}
	if t := *s; o.unused && (m.firstEpoch(o) && level || !m.keeps("prepared: eight peers are at the start of the key's first epoch")) {
		t.operators[i].run, t.operators[i].restored = run{}, false
		to(t, by(i, "believes", "its new directory", false))
	}
}
