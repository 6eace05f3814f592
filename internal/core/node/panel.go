package node

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Round 1 has no proposer, so it works only if the honest operators base it on the same votes. A liar spoils that by
// showing its vote to some, or just too late for some. So each header carries its signer's complaints, and everyone works
// out the same panel from those: as many operators as have no complaint about each other. A liar that is late, silent or
// two-faced towards anyone draws a complaint, and from then on nobody waits for it or ranks it.

const (
	silentAfter      = 5 * pulseEvery
	blameLasts       = 10 * time.Second
	longestBlame     = 5 * time.Minute
	complaintLingers = 2 * time.Second // after it is withdrawn, so that a liar cannot make the panel flicker
	probeEvery       = 10 * time.Millisecond
	lateAfter        = grace * 3 / 4 // from the ninth vote
	maxLate          = 20            // of the last 32 probes
)

// Blame implements agree.Host.
func (s *slot) Blame(seats roster.Set) {
	if s.isCheckpoint() {
		return // nobody is waiting for it, and a busy coordinator is no reason to change the panel
	}
	n := s.n
	for seat := range seats.Without(n.self).Seats() {
		// Each change of the panel splits the races under way, so one that keeps coming back is kept out for longer.
		p := &n.peers[seat]
		if p.blamedUntil <= n.now {
			if n.panelStale = true; n.now > p.blamedUntil+longestBlame {
				p.blameLasts = 0
			}
			p.blameLasts = min(max(blameLasts, 3*p.blameLasts), longestBlame)
		}
		p.blamedUntil = n.now + p.blameLasts
	}
}

// planProbe says when to see who has not voted in a slot. Sampling all slots finds a slow peer before a race does.
func (n *Node) planProbe(quorate time.Duration) time.Duration {
	if n.now < n.nextProbe {
		return agree.Never
	}
	n.nextProbe = n.now + probeEvery
	return quorate + lateAfter + n.slack()
}

// probe blames the peers that are late more often than not: a far one is late now and then, and anyone can stumble. It
// returns when to look again, for any whose vote has not come at all.
func (n *Node) probe(s *slot) time.Duration {
	voters, quorate := s.Voters()
	missing, limit := n.size.All()&^voters, quorate+n.view.Grace*3/2
	if n.now >= limit {
		s.Blame(missing)
		return agree.Never
	}
	for seat := range int(n.size) {
		p := &n.peers[seat]
		p.late <<= 1
		if missing.Has(seat) {
			p.late |= 1
		}
		p.lateness += (float64(p.late&1) - p.lateness) / 512
		if bits.OnesCount32(p.late) > maxLate {
			s.Blame(roster.Set(0).With(seat))
		}
	}
	return limit
}

// present returns this operator and the peers that it has heard from lately.
func (n *Node) present() (seats roster.Set) {
	for seat := range int(n.size) {
		if heard := n.peers[seat].heardAt; seat == n.self || heard != 0 && n.now < heard+silentAfter {
			seats = seats.With(seat)
		}
	}
	return seats
}

// suspects returns the convicted and the silent, and the worst of the blamed. Under strain everyone is late at times, and
// with more complaints than there can be liars, one of those could take an honest operator's place on the panel.
func (n *Node) suspects() roster.Set {
	seats := (n.members.Convicted() | n.size.All()&^n.present()).Without(n.self)
	for seats.Len() < n.size.Liars() {
		worst := -1
		for seat := range (n.size.All() &^ seats).Seats() {
			if p := &n.peers[seat]; n.now < p.blamedUntil && (worst < 0 || p.lateness > n.peers[worst].lateness) {
				worst = seat
			}
		}
		if worst < 0 {
			break
		}
		seats = seats.With(worst)
	}
	return seats
}

// sendToSome sends m to so many peers out of a set. It draws lots: if they took turns, liars could see to it that whoever
// needs help always asks one of them.
func (n *Node) sendToSome(count int, among roster.Set, m wire.Message) {
	among = among.Without(n.self)
	left := among.Len()
	for seat := range among.Seats() {
		if n.lots.IntN(left) < count {
			n.send(seat, m)
			count--
		}
		left--
	}
}

// choosePanel works out from the complaints whom the slots wait for, and for how long.
func (n *Node) choosePanel() {
	n.panelStale = false
	suspects := n.suspects()
	if own := n.members.Newest(n.self); own != nil && own.Suspects != suspects {
		n.signer.Speak()
	}
	if disputes := n.currentDisputes(); disputes != n.disputes || n.view.Panel == 0 {
		n.disputes, n.view.Panel = disputes, disputes.panel(n.size)
	}
	n.view.Awaited = n.view.Panel | n.size.All()&^suspects
	n.checkpointView = n.view
	for seat := range n.view.Awaited.Without(n.self).Seats() {
		if p := &n.peers[seat]; !p.live || p.checkpoint+1 < n.checkpoints.reached { // it cannot draft the next one soon
			n.checkpointView.Awaited = n.checkpointView.Awaited.Without(seat)
		}
	}
	n.view.Grace = grace + n.slack()
	n.checkpointView.Grace = checkpointGrace + n.slack() + 2*min(n.checkpoints.effort, checkpointGrace)
}

// currentDisputes gathers the complaints that stand, from every operator's headers.
func (n *Node) currentDisputes() disputes {
	d := disputes{excluded: n.members.Convicted()}
	for seat := range int(n.size) {
		for other := range int(n.size) {
			if other == seat || !n.complains(seat, other) {
				continue
			}
			d.with[seat], d.with[other] = d.with[seat].With(other), d.with[other].With(seat)
			if !d.excluded.Has(seat) {
				d.accused = d.accused.With(other)
			}
		}
	}
	return d
}

func (n *Node) complains(seat, of int) bool {
	newest := n.members.Newest(seat)
	return newest != nil && newest.Suspects.Has(of) || n.now < n.peers[seat].complaints[of]
}

// disputes says between whom there is a complaint, either way: nobody else can tell which of the two is at fault.
type disputes struct {
	with              [roster.MaxSeats]roster.Set
	accused, excluded roster.Set
}

// panel returns the largest of the sets, of a quorum or more, that have the fewest disputes inside. Other things
// being equal, it is the accused who goes.
func (d *disputes) panel(size roster.Size) roster.Set {
	pool := size.All() &^ d.excluded
	if pool.Len() < size.Quorum() {
		pool = size.All()
	}
	best, fewest := pool, d.within(pool)
	for set := pool; set != 0 && (fewest > 0 || best != pool); set = (set - 1) & pool {
		if set.Len() < size.Quorum() {
			continue
		}
		count := d.within(set)
		if cmp.Or(count-fewest, best.Len()-set.Len(), (set&d.accused).Len()-(best&d.accused).Len()) < 0 {
			best, fewest = set, count
		}
	}
	return best
}

func (d *disputes) within(set roster.Set) (count int) {
	for seat := range set.Seats() {
		count += (d.with[seat] & set).Len()
	}
	return count
}
