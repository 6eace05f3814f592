package send

import (
	"time"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// An uplink tells how many of a busy Client's writes may still be on its own link. More copies would only add to such a queue. But writes
// that wait in the registry are no reason to hedge more slowly, and to count those would hold claims up most when liars have made a backlog.
//
// So the Client sends a ping behind its writes. A liar can keep its reply back, so as many late seats as can lie are set aside: they are
// not counted, and are the last to be asked. It does no I/O and reads no clock.
type uplink []outflow // by seat

// An outflow is what has been sent to one seat while the Client was busy.
type outflow struct {
	unheard    int           // the writes that no reply to a ping has followed
	pinged     time.Time     // zero unless a ping is awaited
	took       time.Duration // by the last ping
	asideUntil time.Time
}

// review sets aside the seats whose pings are late, and returns all that are.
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

// lag returns how long the ping has been awaited, or how long the last one took while more are, if that is late.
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
