package epoch

import (
	"time"

	"github.com/ark-registry/ark/roster"
)

// The rejoins that the fold grants at once are the whole shard's, so one liar can spend them, and an honest operator that readers need would
// then wait for most of a minute. But nobody waits when five seats ask. So proven operators second a seat's first request of a day: each
// asks to rejoin too, under the nonce that it has already, and so stays proven. The fold needs no rule for that.
// See journal/bugs/one-liar-spends-the-rejoins.md.

// sameRequest reports whether two nonces differ at most in their boots. A seat that has never rejoined first names its boot when it seconds.
func sameRequest(a, b [16]byte) bool { return [12]byte(a[len(Boot{}):]) == [12]byte(b[len(Boot{}):]) }

// Requests is what one operator has seen of each seat's requests to rejoin, since its process started.
type Requests struct {
	begun     bool
	nonces    [roster.MaxSeats][16]byte
	quietFrom [roster.MaxSeats]time.Duration // a day after the last
	first     roster.Set                     // the seats that are rejoining after such a day
}

// DeserveASecond takes the epoch as it stands, and reports whether a seat's first request of a day is waiting there.
func (r *Requests) DeserveASecond(e *Epoch, now time.Duration) bool {
	for seat, last := range e.Rejoins {
		if r.begun && !sameRequest(last.Nonce, r.nonces[seat]) {
			if r.first = r.first.Without(seat); now >= r.quietFrom[seat] {
				r.first = r.first.With(seat)
			}
			r.quietFrom[seat] = now + time.Duration(quietDay)*time.Millisecond
		}
		r.nonces[seat] = last.Nonce
	}
	r.begun, r.first = true, r.first&e.Rejoining
	return r.first != 0 && !e.Due && !e.Held
}
