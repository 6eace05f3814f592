package epoch

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A rejoin ends one seat's life, in three steps. Everybody else goes on marking, endorsing and voting meanwhile.
//
//	accept  The log takes one request for the end of a life, and gives the next life to its nonce. Each later report shows that
//	        its author knows this, so the old life's marks no longer count beside it: see wire.Lives.
//	begin   The operator sees that in a checkpoint, and signs the new life's first report. That takes the old life's receipts out of
//	        the tallies, and its votes out of the log: see package order.
//	drain   Each operator reports when all that it had marked first before the request is settled.
//
// The request is granted once the life has begun and nine have drained. The old life can have endorsed an update only on nine firsts
// that did not know of its end. One of those is from an honest operator that has drained, so the update's slot is settled.

// A Rejoin is a seat's latest accepted request to rejoin, with what is remembered of its earlier requests.
type Rejoin struct {
	Nonce   [16]byte
	Life    cert.Life  // the life that it has been given, or 0 if the request is from an earlier epoch
	Asked   uint64     // the checkpoint that first shows it, or 0 likewise
	Drained roster.Set // the operators that have drained for it, while the seat is rejoining

	// Granted is the checkpoint that shows the seat's last grant, or 0. GrantedTo is the boot from which that request
	// came, and GrantedLife the life that it got, if that is of this epoch. A new request does not reset them, or liars
	// could hide from an operator that a spare machine has used its key.
	Granted     uint64
	GrantedTo   Boot
	GrantedLife cert.Life
}

// A Boot identifies one boot of one machine. The nonce of a request to rejoin begins with it, and the rest of the nonce
// is random.
type Boot [4]byte

// Boot returns the boot from which the request came.
func (r *Rejoin) Boot() Boot { return Boot(r.Nonce[:]) }

// CodeLives reads or writes the part of an Epoch that ends the executor's state, once HasLives is set.
func (e *Epoch) CodeLives(c *codec.Codec) {
	if c.Reading() {
		e.HasLives = true
	}
	for seat := range e.Rejoins {
		r := &e.Rejoins[seat]
		codec.Uint(c, &r.Life, cert.LastLife)
		c.Uint64(&r.Asked)
		codec.Uint(c, &r.Drained, ^roster.Set(0))
		codec.Uint(c, &r.GrantedLife, cert.LastLife)
	}
}

// Lives returns each seat's newest life.
func (e *Epoch) Lives() (lives wire.Lives) {
	for seat := range e.Rejoins {
		lives[seat] = e.Rejoins[seat].Life
	}
	return lives
}

// Admits reports whether a well-signed request to rejoin would be accepted, after so many checkpoints. A seat gets at
// most one between two checkpoints, which is enough, since an honest operator learns of its new life only from a
// checkpoint.
func (e *Epoch) Admits(r *wire.Rejoin, checkpoints uint64, size roster.Size) bool {
	last := &e.Rejoins[r.Seat]
	endsLife := r.Epoch == e.Number && r.Life == last.Life && r.Life < cert.LastLife
	return endsLife && r.Seat < int(size) && last.Asked <= checkpoints
}

// Signed reports whether a request to rejoin is signed by the holder of its seat. The request must have passed Admits.
func Signed(r *wire.Rejoin, v *cert.Verifier, shard int, current *roster.Roster) bool {
	return current.Operators[r.Seat].Key.Verify(r.Message(v.ID(), shard), &r.Signature)
}

// verify checks the signature of a request that a report has brought, and adds the reporter to Forgers if it is bad.
func (e *Epoch) verify(r *wire.Rejoin, reporter int, v *cert.Verifier, shard int) bool {
	if !e.Forgers.Has(reporter) && !Signed(r, v, shard, v.RosterAt(e.Roster)) {
		e.Forgers = e.Forgers.With(reporter)
	}
	return !e.Forgers.Has(reporter)
}

func (e *Epoch) applyLives(r *wire.Report, checkpoints uint64, v *cert.Verifier, shard int) {
	for _, request := range r.Rejoins {
		if e.Admits(request, checkpoints, v.Size()) && e.verify(request, r.Seat(), v, shard) {
			last := &e.Rejoins[request.Seat]
			last.Nonce, last.Life, last.Asked, last.Drained = request.Nonce, last.Life+1, checkpoints+1, 0
			e.Rejoining = e.Rejoining.With(request.Seat)
		}
	}
	for seat := range (r.Drained & e.Rejoining).Seats() {
		if last := &e.Rejoins[seat]; r.Lives[seat] == last.Life {
			last.Drained = last.Drained.With(r.Seat())
		}
	}
}

// Grant lets back in each rejoining seat whose new life has begun in the log, and for which nine have drained. It is
// called after each block, with the number of each seat's next report.
func (e *Epoch) Grant(next *[roster.MaxSeats]uint64, checkpoints uint64, size roster.Size) {
	for seat := range e.Rejoining.Seats() {
		last := &e.Rejoins[seat]
		if hasBegun := cert.LifeOf(next[seat]) == last.Life; hasBegun && last.Drained.Len() >= size.Quorum() {
			last.Granted, last.GrantedTo, last.GrantedLife = checkpoints+1, last.Boot(), last.Life
			last.Drained, e.Rejoining = 0, e.Rejoining.Without(seat)
		}
	}
}

// Grants reports whether a seat's request with this nonce has been granted.
func (e *Epoch) Grants(seat int, nonce [16]byte) bool {
	return !e.Rejoining.Has(seat) && e.Rejoins[seat].Granted != 0 && e.Rejoins[seat].Nonce == nonce
}

// drainedWithin is the number of checkpoints within which nine honest operators finish draining for a rejoin, unless
// they have a backlog of repairs.
const drainedWithin = 3

// Stalled reports whether a seat's rejoin has lacked nine drains for several checkpoints, although the log goes on.
// Liars may be voting, so that the log has a quorum, and withholding their drains.
func (e *Epoch) Stalled(seat int, checkpoints uint64, size roster.Size) bool {
	last := &e.Rejoins[seat]
	return e.HasLives && e.Rejoining.Has(seat) && last.Drained.Len() < size.Quorum() && checkpoints >= last.Asked+drainedWithin
}

// LastEvent returns the checkpoint at which the epoch began, or the last one that shows a new request to rejoin.
func (e *Epoch) LastEvent() uint64 {
	last := e.Number
	for seat := range e.Rejoins {
		last = max(last, e.Rejoins[seat].Asked)
	}
	return last
}

// Holders returns, for each seat, the checkpoint of its last request to rejoin or of the grant that followed. Unlike
// lives, those outlast the epoch. A process is proven only at a checkpoint that shows its own grant, so any later
// request has a higher number.
func (e *Epoch) Holders() (holders cert.Holders) {
	for seat := range e.Rejoins {
		holders[seat] = max(e.Rejoins[seat].Asked, e.Rejoins[seat].Granted)
	}
	return holders
}
