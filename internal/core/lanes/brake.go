package lanes

import (
	"math"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// A brake slows this seat's lane of claims to the rate at which the registry certifies them, while an operator that is
// needed is overloaded.
//
// Every operator opens every claim, and beside four liars each certificate needs the slowest honest one. Claims that
// came faster than it can open them would wait for longer and longer. The sign of that is claims which are due, and
// late to be certified.
//
// Liars can make claims late too, by keeping bundles back and by misdealing, and fewer honest claims would then help
// nobody. But an honest operator knows when it has been held up so, and says that it is hindered. While anybody says
// so, claims may take hinderedFactor times as long. So liars can release the brake, which matters only beside a fifth
// fault, and cannot apply it. See journal/feeds.md.
type brake struct {
	backlog []due // the claims that are due and not finished, oldest first
	cost    int   // of the backlog
	// lately is the cost of the claims that have been finished of late. It fades over the time that a claim may take
	// from its lane to its certificate.
	lately  float64
	fadedAt time.Duration
	// trusted is the cost of the claims that may be under way while none is late. It grows by what is finished in time,
	// and shrinks for what is not.
	trusted int
	// allowed is the fraction of its rate that the brake leaves a lane, from 0 to 1.
	allowed float64
	pace    world.Pace // of this seat's lane, at that rate

	doubts        uint64 // the last value of Counters.Doubts, whose rise shows that the executor has needed proofs
	hinderedUntil time.Duration
	hindered      roster.Set // the peers that say that they are hindered
	// lateUntil is how long it is remembered that claims have been late, for whatever cause.
	lateUntil                   time.Duration
	strainedUntil, swampedUntil time.Duration
}

// A due is some claims of a bundle that the log has made due, and that the registry has yet to finish.
type due struct {
	cost   int
	height uint64
	at     time.Duration
}

const (
	hinderedFactor = 4
	// leastAllowed is the fraction of its rate that a lane keeps under the hardest braking. Liars ignore the brake, so
	// if honest lanes stopped altogether, only liars' claims would get through.
	leastAllowed = 1.0 / 128
)

// noteDue adds the claims of a bundle that the last block has made due to the brake's backlog.
func (l *Lanes) noteDue(b *Bundle, count int) {
	cost := count * seal.SignatureCost
	if b.Bundle != nil {
		if cost = b.Cost() * count / b.Len(); b.Class() == Updates {
			return
		}
	}
	l.brake.backlog, l.brake.cost = append(l.brake.backlog, due{cost, l.height, l.session.Now}), l.brake.cost+cost
}

// Hindered reports whether this operator's executor has lately waited for proofs, or for a bundle although its link had room.
func (l *Lanes) Hindered() bool { return l.session.Now < l.brake.hinderedUntil && !l.isJammed() }

func (l *Lanes) noteHindrance() {
	sess, k := l.session, &l.brake
	waits := sess.Counters.Doubts != k.doubts
	for _, b := range l.missing {
		waits = waits || b.search != nil && b.dueAt != 0 && sess.Now > b.dueAt+sess.QueueAim
	}
	if k.doubts = sess.Counters.Doubts; waits {
		k.hinderedUntil = sess.Now + sess.ResumeAfter
	}
}

// Finished adjusts the brake, given the height up to which the log's blocks are drawn and certified.
func (l *Lanes) Finished(height uint64) {
	sess, k := l.session, &l.brake
	within, toBeDue := sess.FinishWithin+l.beyondEarth(), 2*sess.FetchAfter
	if len(k.backlog) > 0 && sess.Now > k.backlog[0].at+within {
		k.lateUntil = sess.Now + sess.ResumeAfter
	}
	if l.noteHindrance(); l.Hindered() || k.hindered&sess.Live != 0 {
		within *= hinderedFactor
	}
	sharedRate := Claims.Total(sess.Roster)
	usual := world.AmountIn(within, sharedRate)
	k.lately, k.fadedAt = k.lately*math.Exp(-float64(sess.Now-k.fadedAt)/float64(toBeDue+within)), sess.Now
	for len(k.backlog) > 0 && k.backlog[0].height <= height {
		d := k.backlog[0]
		k.backlog, k.cost = k.backlog[1:], k.cost-d.cost
		if took := sess.Now - d.at; took > within {
			counts := float64(d.cost) * float64(toBeDue+within) / float64(toBeDue+took)
			k.lately, k.trusted = k.lately+counts, max(min(k.trusted, usual)-d.cost+int(counts), 0)
		} else {
			k.lately, k.trusted = k.lately+float64(d.cost), k.trusted+d.cost
		}
	}

	sess.Rushing = int(k.lately) > world.AmountIn(toBeDue+within, sharedRate)/5

	// The registry may have under way what it finishes in the time that a claim may take, and a little more with which to grow.
	room := int(k.lately) + sharedRate/6
	late := len(k.backlog) > 0 && sess.Reached(k.backlog[0].at+within)
	if !late {
		room = max(room, min(k.trusted, usual))
	}
	// While all is well, claims that are not yet due are assumed to take the usual time. So the lanes keep flowing
	// through a change of leader.
	k.allowed = min(float64(max(room-k.cost, 0))/float64(world.AmountIn(toBeDue, sharedRate)+1), 1)
	if wary := late || k.trusted < sharedRate; wary && k.cost+l.undecidedCost() >= room {
		k.allowed = 0
	}
	// A few late claims do not show that this operator is overloaded, so the backlog must also be large.
	if l.isJammed() || k.cost > sharedRate/12 && sess.Now > k.backlog[0].at+max(within, 2*sess.FinishWithin) {
		k.swampedUntil = sess.Now + sess.FetchAfter
	}
	if late || l.feedsAreBehind() {
		k.strainedUntil = sess.Now + sess.FetchAfter
	}
}

// slowedRate returns the rate of a lane of claims that gets the given part of what the brake allows.
func (l *Lanes) slowedRate(part float64) int {
	return max(int(float64(Claims.Rate(l.session.Roster.Rules))*max(part*l.brake.allowed, leastAllowed)), 1)
}

// isBraked reports whether this seat's next bundle of claims must wait for the brake.
func (l *Lanes) isBraked() bool {
	k := &l.brake
	return k.allowed < 1 && !l.session.Reached(k.pace.Next(0))
}

// Allowed returns the cost of claims that the brake lets this seat bundle in a second.
func (l *Lanes) Allowed() int { return l.slowedRate(1) }

// Strained reports whether this seat's claims are being held back by more than its lane's rate.
func (l *Lanes) Strained() bool { return l.session.Now < l.brake.strainedUntil }

// Swamped reports whether this operator is so far behind that a claim would do better at another seat.
func (l *Lanes) Swamped() bool { return l.session.Now < l.brake.swampedUntil }
