package lanes

import "time"

const (
	// aimedWait is how long claims should wait for a bundle under overload: enough to keep the window filled.
	aimedWait = 60 * time.Millisecond
	// settlesIn is over how long an excess of waiting claims is worked off. It must be well above the time from a notice to its
	// claim, or the rate would swing.
	settlesIn = 1500 * time.Millisecond
	// bestLasts is how long it takes to forget most of what the peers once managed, and mostDaring how far beyond that a seat goes.
	bestLasts, mostDaring = 20 * time.Second, 4
	// leastNotices a second let a seat find out that the overload is over.
	leastNotices = 100
)

// A Throttle decides how many notices a seat takes under overload. A claim that is turned away before it is revealed costs next to
// nothing and gives nothing away, so the seat takes only as many notices as it sees claims through. The zero Throttle takes any number.
type Throttle struct {
	// What has happened since the last review, for the seat to count. A claim counts only if it had the lead.
	Noticed, Revealed, Decided int

	noticed, revealed, decided float64 // each second, smoothed
	best                       float64 // of decided, of late
	daring                     float64 // how many times that it takes while no claim has to wait
	wait                       time.Duration
	neededAt                   time.Duration // when it last held a notice back, or claims waited long; 0 while it is off
	reviewed                   time.Duration
	budget                     Budget
}

// Wait returns how long claims have lately been waiting for a bundle.
func (t *Throttle) Wait() time.Duration { return t.wait }

// Review takes how long the claims that are queued have waited. It is called several times a second.
func (t *Throttle) Review(now, wait time.Duration) {
	seconds := (now - t.reviewed).Seconds()
	if seconds <= 0 {
		return
	}
	smooth := func(rate *float64, count int) { *rate += (float64(count)/seconds - *rate) * min(1, seconds) }
	smooth(&t.noticed, t.Noticed)
	smooth(&t.revealed, t.Revealed)
	smooth(&t.decided, t.Decided)
	t.best = max(t.decided, t.best*(1-min(1, seconds/bestLasts.Seconds())))
	t.Noticed, t.Revealed, t.Decided, t.reviewed = 0, 0, 0, now
	t.wait = max(wait, (t.wait+wait)/2)
	t.daring = min(t.daring*(1+seconds/2), mostDaring)
	if t.wait >= aimedWait/2 || t.neededAt == 0 {
		t.daring = 1
	}
	if wait > 2*aimedWait {
		t.neededAt = now
	} else if now > t.neededAt+calmFor {
		t.neededAt = 0
	}
}

// Take returns how many of the notices that are waiting may be passed on now.
func (t *Throttle) Take(now time.Duration, waiting int) int {
	if t.neededAt == 0 {
		return waiting
	}
	// A client needs five seats to take its notice, so when each refuses some, many that are taken lead to no claim.
	perClaim := min(max(1, t.noticed/max(1, t.revealed)), 3)
	claims := t.decided * max(0, 1+(aimedWait-t.wait).Seconds()/settlesIn.Seconds())
	if t.wait < aimedWait/2 {
		claims = t.best * t.daring // after an outage, the peers are as quick as before
	}
	perSecond := leastNotices + claims*perClaim
	rate := Rate{perSecond, perSecond / 10}
	taken := min(waiting, max(0, int(t.budget.Left(now, rate))))
	t.budget.Charge(now, rate, taken)
	if taken < waiting && t.daring < mostDaring { // after so long with no claim waiting, the excess is notices of nothing
		t.neededAt = now
	}
	return taken
}
