package send

import (
	"time"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// An uplink estimates how many of a busy Client's writes are still queued on its own link. Hedges would only add to
// such a queue, so they are slowed. Writes that wait inside the registry must not count, or claims would be held up
// most just when liars have made a backlog.
//
// So the Client sends a ping behind its writes. A liar can keep its reply back, so the first four seats whose pings are
// late are set aside: they are not counted, and are the last to be asked. An uplink does no I/O and reads no clock.
type uplink []outflow // by seat

// An outflow is what has been sent to one seat while the Client was busy.
type outflow struct {
	unheard    int           // the writes that were sent after the last ping that has been answered
	pinged     time.Time     // zero unless a ping is awaited
	took       time.Duration // how long the last ping took
	asideUntil time.Time
}

// review sets aside the seats whose pings are late, and returns all the seats that are now set aside.
func (u uplink) review(now time.Time) (aside roster.Set) {
	for seat := range u {
		if now.Before(u[seat].asideUntil) {
			aside = aside.With(seat)
		}
	}
	for seat := range u {
		o := &u[seat]
		if o.lag(now) > 0 && (aside.Has(seat) || aside.Len() < roster.Size(len(u)).Liars()) {
			o.asideUntil, aside = now.Add(limits.WaryFor), aside.With(seat)
		}
	}
	return aside
}

// queue returns how many writes may be on the link, and for how long a late ping has been.
func (u uplink) queue(aside roster.Set, now time.Time) (writes int, lag time.Duration) {
	for seat := range (roster.Size(len(u)).All() &^ aside).Seats() {
		writes, lag = max(writes, u[seat].unheard), max(lag, u[seat].lag(now))
	}
	return writes, lag
}

// lag returns how long this seat's pings are taking, or 0 unless that is late. That is the age of the ping that is
// awaited, or the time that the last one took if more writes have been sent since.
func (o *outflow) lag(now time.Time) time.Duration {
	if lag := max(o.took, now.Sub(o.pinged)); !o.pinged.IsZero() && lag >= limits.LatePing {
		return lag
	}
	return 0
}

func (ws *writes) isBusy() bool { return ws.pending > limits.Bulk }

// ping sends a seat a ping behind its writes, if there are enough of those and none is awaited.
func (ws *writes) ping(seat int) {
	o := &ws.uplink[seat]
	covered := o.unheard
	if covered < limits.PingAfter || !o.pinged.IsZero() {
		return
	}
	o.pinged = time.Now()
	ws.Spawn(func() {
		// A refusal or a broken connection shows just as well that those writes are no longer on the link.
		_, _ = conn.Exchange[*wire.Status](ws.Ctx, ws.Operators[seat], func(id uint64) wire.Message { return &wire.GetStatus{ID: id, Ping: true} })
		ws.mu.Lock()
		defer ws.mu.Unlock()
		o.unheard, o.took, o.pinged = o.unheard-covered, time.Since(o.pinged), time.Time{}
		ws.ping(seat)
	})
}
