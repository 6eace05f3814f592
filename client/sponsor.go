package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Sponsor is a party, such as a registrar, for which some seats keep a part of their allowances of claims.
type Sponsor struct {
	// Key is the one that those seats' operators have listed. It signs no record and owns no name.
	Key record.PrivateKey
	// Seats are their numbers. The key is shown to their operators alone, and to no relay, mirror or other seat.
	Seats []int
}

// sponsorship is Config.Sponsor as a Client uses it. Its zero value has no seats.
type sponsorship struct {
	key   record.PrivateKey
	seats roster.Set
}

func (s *Sponsor) check(size roster.Size) (checked sponsorship, _ error) {
	if s == nil {
		return checked, nil
	}
	if len(s.Seats) == 0 || s.Key.Public() == (record.PublicKey{}) {
		return checked, errors.New("client: a sponsor needs a key, and the seats that list it")
	}
	checked.key = s.Key
	for _, seat := range s.Seats {
		if seat < 0 || seat >= int(size) {
			return checked, fmt.Errorf("client: the sponsor names seat %d, and the seats are 0 to %d", seat, size-1)
		}
		checked.seats = checked.seats.With(seat)
	}
	return checked, nil
}

// isSponsoring reports whether the server is a seat that lists this Client's key.
func (s *server) isSponsoring() bool { return s.seat != noSeat && s.shard.sponsor.seats.Has(s.seat) }

// awaitsSponsoring dials the sponsoring seats for a claim, and reports whether that should wait for one. A nearer seat would
// otherwise have it first, and take it from the public's quota or refuse it.
func (ws *writes) awaitsSponsoring(w *write, now time.Time) (awaits bool) {
	ss := ws.seatsFor(w)
	for seat := range (ss.sponsoring &^ ss.connected).Seats() {
		_, failure := ws.operators[seat].state()
		awaits = ws.connector.dial(ws.operators[seat]) && failure == nil || awaits
	}
	return awaits && ss.sponsoring&ss.connected&^w.asked == 0 && now.Sub(w.began) < newSeatWait
}

// chooseSponsoring is choose among the sponsoring seats that are open to a claim. They come first even while they are suspected,
// since liars could otherwise slander them, and so send every claim to seats that have no quota for it.
func (ss *seats) chooseSponsoring(open roster.Set) (number int, alone time.Duration, found bool) {
	at := slices.IndexFunc(ss.order, (open & ss.sponsoring).Has)
	if at < 0 {
		return 0, 0, false
	}
	if number = ss.order[at]; (ss.proven &^ ss.suspects).Has(number) {
		return number, provenHedgeAfter, true
	}
	return number, hedgeAfter, true
}

// returnToSponsoring gives another turn to those of the sponsoring seats that were only busy, each time that a claim has gone elsewhere.
// The other seats may have nothing left for the public, and to go round them all would take longer than a draw's window.
func (d *delivery) returnToSponsoring(sponsoring roster.Set) {
	for seat := range (sponsoring & d.asked &^ d.holders).Seats() {
		if m := d.refusals[seat]; m == nil || m.Reason == wire.Overloaded || m.Reason == wire.NotReady || m.Reason == wire.Closed {
			d.asked = d.asked.Without(seat)
		}
	}
}

// mayHaveQuota reports whether a sponsoring seat has yet to say that the quota is used up. That seat may only be restarting, so the
// others' refusals are no reason to give the claim up.
func (d *delivery) mayHaveQuota() bool {
	for seat := range d.sponsoring.Seats() {
		if m := d.refusals[seat]; m == nil || m.Reason != wire.NoAllowance {
			return true
		}
	}
	return false
}
