package epoch

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// An operator that is upgraded executes its last stored blocks again, and must come to the checkpoints that it has signed. Protocols 3 and 4
// had no lives: a rejoin ended the epoch, after a wait that grew with the seat's earlier ones. This file keeps those rules, which hold until
// the log's first report that is not Legacy. They must not change.

// Legacy is the part of an Epoch that only the rules of protocols 3 and 4 use.
type Legacy struct {
	HasLives bool // those rules no longer hold
	Due      bool // a request has waited for as long as it must, so the epoch is to end
	Rations  [roster.MaxSeats]Ration
}

// A Ration is how often one seat has lately had an epoch ended for it.
type Ration struct {
	Used uint8  // rejoins since the seat last had a quiet day
	Last uint64 // the agreed time of the last of those
}

const (
	rejoinsAtOnce = 2
	mostUsed      = rejoinsAtOnce + 1
	quietDay      = uint64(24 * time.Hour / time.Millisecond)
)

// CodeRations reads or writes the part of an Epoch that follows the clocks in the executor's state.
func (e *Epoch) CodeRations(c *codec.Codec) {
	c.Bool(&e.Due)
	for seat := range e.Rations {
		codec.Uint(c, &e.Rations[seat].Used, mostUsed)
		c.Uint64(&e.Rations[seat].Last)
		c.Fixed(e.Rejoins[seat].GrantedTo[:])
	}
}

// beginLives gives a life to each request to rejoin that is waiting. An epoch that is due to end still ends, since some
// operators have already said that they are done with it.
func (e *Epoch) beginLives() {
	e.Legacy = Legacy{HasLives: true, Due: e.Due}
	for seat := range e.Rejoining.Seats() {
		e.Rejoins[seat].Life = 1
	}
}

func (e *Epoch) applyLegacy(r *wire.Report, now Moment, v *cert.Verifier, shard int, current *roster.Roster) {
	gap := uint64(current.Rules.RejoinCheckpoints)
	for _, request := range r.Rejoins {
		last, turn := &e.Rejoins[request.Seat], uint64(0) // Protocol 3 ignored a seat whose turn was far off.
		if !now.Timed && last.Granted != 0 && last.Granted+gap > now.Checkpoints {
			turn = last.Granted + gap
		}
		admitted := e.Admits(request, now.Checkpoints, v.Size()) && !e.Rejoining.Has(request.Seat)
		if !admitted || turn > now.Checkpoints+2*gap || !e.verify(request, r.Seat(), v, shard) {
			continue
		}
		if e.Rejoining, last.Nonce = e.Rejoining.With(request.Seat), request.Nonce; !now.Timed {
			last.Granted = turn
		}
	}
	for seat := range e.Rejoining.Seats() {
		e.Due = e.Due || !now.Timed || now.Idle || now.Checkpoints >= e.Number+e.wait(seat, now, gap)
	}
	e.Due = e.Due || e.Rejoining.Len() >= v.Size().OneHonest()
}

func (r Ration) usedBy(now Moment) uint8 {
	if now.Time > r.Last+quietDay {
		return 0
	}
	return r.Used
}

// wait returns how many checkpoints an epoch must have had, before a seat's request to rejoin may end it.
func (e *Epoch) wait(seat int, now Moment, gap uint64) uint64 {
	var byAll uint8
	for _, r := range e.Rations {
		byAll += r.usedBy(now)
	}
	if byAll < rejoinsAtOnce {
		return 0
	}
	return gap << (max(e.Rations[seat].usedBy(now), rejoinsAtOnce) - rejoinsAtOnce)
}

// legacyAfter returns the Legacy of the next epoch. Each seat whose rejoin has ended this one uses up a ration, unless
// five or more were rejoining.
func (e *Epoch) legacyAfter(now Moment, size roster.Size) Legacy {
	if e.HasLives || e.Changes(size) || !now.Timed {
		return Legacy{HasLives: e.HasLives}
	}
	rations := e.Rations
	for seat := range e.Rejoining.Seats() {
		if e.Rejoining.Len() < size.OneHonest() {
			rations[seat] = Ration{min(rations[seat].usedBy(now)+1, mostUsed), now.Time}
		}
	}
	return Legacy{Rations: rations}
}
