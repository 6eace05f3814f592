package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// An operator believes five voices, because one of five is honest. In these attacks a liar speaks and is replaced, and long after
// that another operator is coerced. There are never more than four liars, but an operator that still counted the ousted one's word
// would have heard five.

// The ousted liar is one of the usual four, and the coerced operator takes its place among them.
const ousted, coerced = 1, 12

var laterLiars = liars.Without(ousted).With(coerced)

// An ousting is the liars' plot around one forged record.
type ousting struct {
	*world
	forgery *record.Record
	over    bool
}

// plant opens a slot at every operator with a forgery, and has the liars keep it open.
func (w *world) plant(forgery *record.Record) *ousting {
	w.adversary.mood = scripted
	p := &ousting{world: w, forgery: forgery}
	p.broadcast(ousted, &wire.Bundle{Bundle: w.adversary.bundle(ousted, 1, forgery)})
	w.pass(500 * ms)
	p.remind()
	return p
}

// remind sends the forgery again each second, since operators soon forget a slot that has no valid record.
func (p *ousting) remind() {
	if !p.over {
		p.after(time.Second, p.remind)
		p.broadcast(4, &wire.Bundle{Bundle: p.adversary.bundle(4, p.referee.roster().Version(), p.forgery, p.adversary.junk())})
	}
}

func (p *ousting) broadcast(liar int, m wire.Message) {
	for _, o := range p.operators {
		p.adversary.tell(o, liar, 0, m)
	}
}

func (p *ousting) saying(liar int, e cert.Entry) *wire.Batch {
	return &wire.Batch{Batch: p.adversary.say(liar, p.referee.roster().Version(), e)}
}

// sayFiveTimes has one liar say an entry and be ousted. A minute after every operator has closed the old roster, the attacker
// gains another seat, and its four say the same.
func (p *ousting) sayFiveTimes(e cert.Entry) {
	p.broadcast(ousted, p.saying(ousted, e))
	p.pass(100 * ms)
	p.replace(ousted)
	p.await(p.unclosed)
	p.pass(time.Minute)

	victim := p.holder(coerced)
	victim.crash(1000 * time.Hour)
	p.operators = slices.DeleteFunc(p.operators, func(o *operator) bool { return o == victim })
	p.adversary.seats = p.adversary.seats.With(coerced)
	p.pass(2 * time.Second)
	for liar := range laterLiars.Seats() {
		p.broadcast(liar, p.saying(liar, e))
	}
	p.pass(100 * ms)
}

// end silences the liars for good.
func (p *ousting) end() { p.over, p.adversary.mood = true, silent }

// claimCoordinatedLastBy saves a claim of a name whose second version has some seats as its coordinators, from the last round that
// can be encoded on.
func (w *world) claimCoordinatedLastBy(seats ...int) *record.Record {
	for i := 0; ; i++ {
		name := fmt.Sprintf("victim-%d.ark", i)
		order := agree.Ranking(record.Slot{Name: record.HashName(name), Version: 2}, w.size)
		turns := slices.Repeat(order[:w.size], 2)[(cert.MaxRound-agree.FirstCoordinated)%int(w.size):]
		if slices.Equal(turns[:len(seats)], seats) {
			claim := w.sign(name, nil)
			w.settle(w.submit(claim, w.size.All(), 0))
			return claim
		}
	}
}

// A first claim that five have voted for is taken without a check of its signature.
func TestAttackByAnOustedLiarWithAForgedClaim(t *testing.T) {
	amongFourLiars(t, func(w *world, _ *adversary) {
		forgery := w.forge("framed.ark", nil) // The referee ends the run if an honest operator votes for it.
		w.plant(forgery).sayFiveTimes(cert.Entry{Kind: cert.Vote, Slot: forgery.Slot(), Digest: forgery.Digest()})
		w.pass(10 * time.Second)
		for _, o := range w.operators {
			if o.holds(forgery.Slot()) {
				w.violate("%v has in its ledger a claim that its owner never signed", o)
			}
		}
	})
}

// An operator skips to a round that five have reached. In the last round the timers run for days, and its coordinator lies.
func TestAttackByAnOustedLiarToFreezeAName(t *testing.T) {
	amongFourLiars(t, func(w *world, liar *adversary) {
		const coordinator = 7
		claim := w.claimCoordinatedLastBy(coordinator)
		update := w.sign(claim.Name, claim)
		plot := w.plant(w.forge(claim.Name, claim))
		plot.sayFiveTimes(cert.Entry{Kind: cert.Endorsement, Round: cert.MaxRound, Slot: update.Slot()})

		owner := w.submit(update, w.size.All(), 0)
		w.pass(time.Second)
		proposal := plot.saying(coordinator, cert.Entry{Kind: cert.Proposal, Round: cert.MaxRound, Slot: update.Slot(), Digest: update.Digest()})
		for _, o := range w.operators[:7] {
			liar.tell(o, coordinator, 0, proposal)
		}
		w.pass(time.Second)
		plot.end()
		w.settle(owner)

		w.replace(4) // A newcomer waits for every open slot, so a frozen one would keep it out.
		w.await(w.notLive)
	})
}

// The liars split the votes of the last round between two updates of a name of their own. An operator that restarts does not sit its
// round out again, and this one would coordinate the next, whose number cannot be encoded. It would stop at every start.
func TestAttackByAnOustedLiarToStopAnOperator(t *testing.T) {
	amongFourLiars(t, func(w *world, liar *adversary) {
		const coordinator = 7
		victim := w.operators[0]
		claim := w.claimCoordinatedLastBy(coordinator, victim.seat)
		rivals := []*record.Record{w.sign(claim.Name, claim), w.sign(claim.Name, claim)}
		slot := rivals[0].Slot()
		plot := w.plant(w.forge(claim.Name, claim))
		plot.sayFiveTimes(cert.Entry{Kind: cert.Vote, Round: cert.MaxRound, Slot: slot})

		for i, o := range w.operators {
			liar.tell(o, 10, 0, &wire.Bundle{Bundle: liar.bundle(10, 2, rivals[i%2])})
		}
		for range 2 { // The newcomer follows the others only once they have voted.
			w.pass(time.Second)
			for i, o := range w.operators {
				proposal := cert.Entry{Kind: cert.Proposal, Round: cert.MaxRound, Slot: slot, Digest: rivals[i%2].Digest()}
				liar.tell(o, coordinator, 0, plot.saying(coordinator, proposal))
			}
		}
		w.pass(time.Second)
		plot.end()
		w.pass(10 * time.Second)

		victim.crash(0)
		w.pass(10 * time.Second)
		w.settle(w.submit(rivals[0], w.size.All(), 0))
	})
}
