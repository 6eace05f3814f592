package node

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// One vote makes every operator work on a write, so under overload they must all turn away the same ones. Each says in its
// pulse what share it would shed, all go by the median, and all draw the same lot for each write.
//
// The sign of overload is how long slots have been waiting for their first 9 votes. That takes in every queue on the way,
// and liars can do nothing to lengthen it.

const (
	// tolerableWait compares with 120 to 220 ms on a world-wide network when all is well.
	tolerableWait = 400 * time.Millisecond
	// lotsTurn is how long every write's lot takes to go through all values, so that a retry is a new draw.
	lotsTurn = 8 * time.Second
	// So many records are kept for so long, twice over, in case a peer takes them on. Each holds on to its connection.
	maxDeclined, declinedLife = 1 << 14, 2 * time.Second
	// fewWaiting is a number of slots that is no burden, however long they wait.
	fewWaiting = 256
	// maxUnlisted is how many decided slots, for each that may be open, can wait for a checkpoint.
	maxUnlisted = 5
)

type admission struct {
	wait   time.Duration // the latest measure
	steady float64       // the share to shed that has been found to hold the wait where it should be
	own    int           // the share that this operator would shed, out of wire.ShedAll
	agreed int           // the median of the operators' shares

	quorate  int     // slots that have had their ninth vote since the last review
	rate     float64 // of those, each second
	reviewed time.Duration
	outage   time.Duration // when there was last no quorum

	declined, declinedBefore map[record.Digest]declined
	declinedSince            time.Duration
}

type declined struct {
	record *record.Record
	client Client
}

func (n *Node) reviewLoad() {
	a := &n.admission
	if n.now > a.declinedSince+declinedLife {
		a.ageDeclined(n.now)
	}
	// Without a quorum, writes wait however light the load. They may queue up to the bound, and go through when it is back.
	if n.active().Len() < n.size.Quorum() {
		a.steady, a.outage = 0, n.now
	}
	elapsed := (n.now - a.reviewed).Seconds()
	a.reviewed = n.now
	n.measureWait(elapsed)
	n.chooseShare(elapsed)
	a.agreed = n.medianShare()
}

// measureWait estimates how long a slot now waits for its first 9 votes. It last did so elapsed seconds ago.
func (n *Node) measureWait(elapsed float64) {
	a := &n.admission
	var total time.Duration
	waiting := 0
	for _, s := range n.open {
		if s.awaitsVotes() && s.takenAt > a.outage {
			waiting++
			total += min(n.now-s.takenAt, 2*tolerableWait)
		}
	}
	a.rate += (float64(a.quorate)/elapsed - a.rate) * min(1, 2*elapsed)
	a.quorate = 0
	// Two estimates of the wait. Twice the mean age is too high while a queue drains, and the queue's length over its rate
	// is too high at the start of a rush.
	byAge := 2 * total.Seconds() / float64(max(waiting, fewWaiting))
	byLength := float64(waiting) / (a.rate + 1)
	a.wait = time.Duration(min(byAge, byLength) * float64(time.Second))
}

// awaitsVotes reports whether the operator has taken a slot on, and has yet to hear 9 votes in its round 0.
func (s *slot) awaitsVotes() bool {
	_, quorate := s.Voters()
	return quorate == 0 && s.Round() == 0 && (s.counted || s.checking > 0)
}

// chooseShare answers an excess of waiting at once, and drifts towards the share that would leave none.
func (n *Node) chooseShare(elapsed float64) {
	a := &n.admission
	excess := min(float64(a.wait)/float64(tolerableWait)-1, 1)
	drift := (1 - a.steady) * max(excess, -0.4) * min(elapsed, 0.3) / 2
	a.steady = max(0, min(0.9, a.steady+drift))
	forWait := 1 - (1-a.steady)*(1-excess*0.6)

	backlog := max(float64(n.load.undecided), float64(n.checkpoints.unlisted)/maxUnlisted) / float64(n.cfg.OpenSlots)
	forBacklog := 3*backlog - 2 // nothing at two thirds of the bound, and everything at the bound
	a.own = int(wire.ShedAll * max(0, min(1, max(forWait, forBacklog))))
}

// medianShare returns the share that all go by. It is never the liars' word alone.
func (n *Node) medianShare() int {
	shares := []int{n.admission.own}
	for seat := range (n.active() & n.view.Awaited).Without(n.self).Seats() {
		shares = append(shares, n.peers[seat].shed)
	}
	slices.Sort(shares)
	return shares[max(0, min(len(shares)/2, len(shares)-n.size.OneHonest()))]
}

// active returns this operator and the present peers that take part.
func (n *Node) active() roster.Set {
	seats := n.present()
	for seat := range seats.Without(n.self).Seats() {
		if !n.peers[seat].live {
			seats = seats.Without(seat)
		}
	}
	return seats
}

// admits reports whether a new write is taken on.
func (n *Node) admits(id record.Slot) bool {
	shed := n.admission.agreed
	if id.Version > 1 {
		shed = 4*shed - 3*wire.ShedAll // owners' updates go ahead of new claims
	}
	turned := int((n.cfg.Wall + n.now) % lotsTurn * wire.ShedAll / lotsTurn)
	lot := (int(binary.BigEndian.Uint16(id.Name[16:])) + turned) % wire.ShedAll
	return lot >= shed
}

// decline turns a write away, but keeps its record for a moment. The operators never shed quite the same, and fetching
// what the others took on would cost more than the shedding saves.
func (n *Node) decline(c Client, r *record.Record) {
	n.refuse(c, r.Digest(), wire.Overloaded)
	a := &n.admission
	if len(r.Bytes()) > 1024 || c.Suspect() {
		return
	}
	if a.declined == nil || len(a.declined) == maxDeclined {
		a.ageDeclined(n.now)
	}
	a.declined[r.Digest()] = declined{r, c}
}

func (a *admission) ageDeclined(now time.Duration) {
	a.declined, a.declinedBefore, a.declinedSince = map[record.Digest]declined{}, a.declined, now
}

// reconsider offers a slot the record with this digest, if that was declined.
func (n *Node) reconsider(s *slot, digest record.Digest) bool {
	d, ok := n.admission.declined[digest]
	if !ok {
		d, ok = n.admission.declinedBefore[digest]
	}
	if !ok || d.record.Slot() != s.ID || !s.await(waiter{d.client, digest}) {
		return false
	}
	return n.offer(s, &offer{digest: digest, record: d.record, client: d.client, suspect: d.client.Suspect()}) != nil
}

// slack is added to the timers while everything is slow, since another round would only add to the load.
func (n *Node) slack() time.Duration { return 2 * max(0, n.admission.wait-tolerableWait*2/3) }
