package order

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// grievances holds what an operator needs to tell when a view should end.
//
// That takes nine complaints, and an operator that has complained goes on voting. So neither the liars nor a few late
// packets can depose a good leader. An operator that complains of a view also "doubts" the next ones, which is to
// complain in advance, for as long as their leaders have been silent or idle. A run of such leaders then costs one
// change of view.
type grievances struct {
	heardFrom  [roster.MaxSeats]time.Duration // when each peer last said that it takes part
	complaints []cert.Signed                  // each seat's latest complaint and latest doubt, for the current view and the next four
	// complained and doubted are the first views for which this operator has made no complaint, and no doubt, in this
	// era.
	complained, doubted uint64
	era                 uint64 // the era in which complaints now count: see Tick
	falls               int    // how many views had ended of late when the current one began
}

// doubtful is added to the era to mark a complaint as a doubt, which is of a view that has yet to begin. So doubts add
// up only with other doubts. Most honest leaders are far from a few operators and seem idle to them, and liars could
// otherwise add those doubts to their own complaints.
const doubtful = 1 << 40

// mostDoublings is how often the patience and the slack can be doubled.
const mostDoublings = 3

// longAgo is before any time, by more than any patience.
const longAgo = -time.Hour

// recentFalls returns how many leaders have lately been deposed. The count drops by one for each minute that the
// present view has lasted.
func (l *Log) recentFalls() int { return max(l.falls-int((l.session.Now-l.entered)/time.Minute), 0) }

func (l *Log) mostFalls() int { return mostDoublings * l.session.Size.OneHonest() }

// doublings returns how often the timeouts for a leader are doubled at present. Four leaders in a row that fall may be
// liars, but a fifth shows that the network or the machines are too unsteady for the usual timeouts.
func (l *Log) doublings() int { return l.recentFalls() / l.session.Size.OneHonest() }

// Patience returns how long the leader may now be silent.
func (l *Log) Patience() time.Duration { return l.session.Patience << l.doublings() }

// HearHeartbeat notes that a peer takes part in this epoch, and how far it says that it has got.
func (l *Log) HearHeartbeat(peer int, p *wire.Heartbeat) {
	l.heardFrom[peer], l.claimed[peer], l.peersHave[peer] = l.session.Now, p.Decided, p.Heard
	l.noteWants(peer, p.Wants)
	if p.Leaving {
		l.Excuse(peer)
	}
}

// Excuse notes that a seat is about to be stopped, which may be the operator's own. The seat then counts as long
// silent, so the operator complains at once if that seat leads.
func (l *Log) Excuse(seat int) {
	l.heardFrom[seat] = longAgo
}

// watchLeader complains of the leader if there is a ground for that. Complaints add up only within one era. Otherwise
// any nine hiccups, however far apart, would depose a leader.
func (l *Log) watchLeader(era uint64) {
	sess := l.session
	if era != l.era {
		l.era, l.unhappy, l.complained, l.doubted = era, 0, 0, 0
	}
	if l.OldestHeard() != world.Never {
		l.noteExcuses()
	}
	if l.judgeSupply(); l.dallies() {
		l.seekDetours()
	}
	ground, found := l.groundNow()
	if l.acquit(); !found || l.held {
		return
	}
	first, last := max(l.number+1, l.doubted), l.number
	if ground == world.Idle {
		first = max(l.number, l.doubted)
	}
	for last < l.number+uint64(sess.Size.Liars()) && l.passesOver(last+1) {
		last++
	}
	for view := last + 1; view > first; view-- { // The furthest goes first, so that peers do not enter the views between.
		l.doubted = last + 1
		l.signer.Say(l.doubtOf(view - 1))
	}
	if ground == world.Idle {
		l.ground = ground
	} else if l.complained <= l.number {
		l.complain(ground)
	}
}

func (l *Log) complain(ground world.Ground) {
	sess := l.session
	if ground != l.ground {
		l.ground = ground
		sess.Log.Info("complaining of the leader", "view", l.number, "leader", l.Leader(), "why", ground)
	}
	l.complained = l.number + 1
	sess.Counters.Complaints++
	sess.Counters.ComplaintsBy[ground]++
	l.signer.Say(l.complaint())
}

func (l *Log) complaint() cert.Entry {
	return cert.Entry{Kind: cert.KindComplaint, Number: l.era, Round: l.number}
}

func (l *Log) doubtOf(view uint64) cert.Entry {
	return cert.Entry{Kind: cert.KindComplaint, Number: l.era + doubtful, Round: view}
}

// groundNow returns the gravest ground for complaining of the leader, and whether there is any.
func (l *Log) groundNow() (_ world.Ground, found bool) {
	sess, leader, lost := l.session, l.Leader(), l.losesRace()
	switch {
	case l.convicted:
		return world.Deceitful, true
	case l.heardFrom[leader] == longAgo:
		return world.Leaving, true
	case sess.Reached(l.silenceDue(leader)):
		return world.Silent, true
	case lost:
		return world.Late, true
	case l.dallies():
		return world.Tardy, true
	case sess.Reached(l.lastResort()):
		return world.Undecided, true
	case l.mostAreUnhappy():
		return world.Unseen, true
	}
	return world.Idle, l.openable == world.Never && l.passesOver(l.number)
}

// passesOver reports whether the operator would skip a view, because its leader is silent or idle. An operator that has
// had no clients of late cannot tell who is idle, and goes by the majority's doubts.
func (l *Log) passesOver(view uint64) bool {
	sess, leader := l.session, LeaderOf(view, l.firstLeader, l.session.Size)
	switch {
	case sess.Now >= l.silenceDue(leader):
		return true
	case l.recentFalls() == l.mostFalls(): // Operators that differ on who is idle might pass over every honest seat.
		return false
	case l.idlers().Has(leader):
		return true
	case sess.Now < l.probedAt+sess.Patience/2:
		return false
	}
	count := 0
	for i := range l.complaints {
		if l.complaints[i].Entry == l.doubtOf(view) {
			count++
		}
	}
	return count > int(sess.Size)/2
}

// mostAreUnhappy reports whether the operator should join its peers' complaints, although it has no ground of its own.
// A lying leader could otherwise stay by serving one honest operator well. It takes more than half of the seats, so
// that liars and two slow operators are too few. Five of them must not be idlers, so that liars who hold the shard up
// gain no say by this.
func (l *Log) mostAreUnhappy() bool {
	size := l.session.Size
	if l.session.Now < l.deafAt+l.session.Patience { // It may be reading old complaints, of a stall that is over.
		return false
	}
	return l.unhappy.Len() > int(size)/2 && (l.unhappy&^l.idlers()).Len() >= size.OneHonest()
}

// acquit undoes the last doubling of the leader's times, once this view has decided a block and has long kept within
// the undoubled slack. The network is then quick again, and liars who lead next must not inherit the longest times.
func (l *Log) acquit() {
	if sess := l.session; l.decided.View == l.number && sess.Now > max(l.lateAt, l.entered)+2*sess.Patience {
		l.falls = min(l.falls, l.mostFalls()-sess.Size.OneHonest())
	}
}

func (l *Log) countComplaint(v ballot.Vote) {
	view := v.Entry().Round
	if view < l.number || view > l.number+uint64(l.session.Size.Liars()) {
		return
	}
	if v.Entry() == l.complaint() && v.Seat() != l.session.Self {
		l.unhappy = l.unhappy.With(v.Seat())
	}
	at := slices.IndexFunc(l.complaints, func(s cert.Signed) bool {
		return s.Header.Seat == v.Seat() && s.Round == view && (s.Number >= doubtful) == (v.Entry().Number >= doubtful)
	})
	switch {
	case at < 0:
		l.complaints = append(l.complaints, v.Signed())
	case l.complaints[at].Header.Number < v.Batch.Header.Number: // Its era may be an earlier one, if the seat has restarted.
		l.complaints[at] = v.Signed()
	}
	if q := ballot.Assemble(l.complaints, v.Entry(), l.session.Size); q != nil {
		l.NewView(q)
	}
}
