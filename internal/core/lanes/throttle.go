package lanes

import "time"

const (
	// aimedWait is how long claims should wait for a bundle under overload: enough to keep the window filled.
	aimedWait = 60 * time.Millisecond
	// settlesIn is over how long an excess of waiting claims is worked off. It must be well above the time from a notice to its
	// claim, or the rate would swing.
	settlesIn = 1500 * time.Millisecond
	// leastNotices a second let a seat find out that the overload is over.
	leastNotices = 100
)

// A Throttle decides how many notices a seat takes under overload. A claim that is turned away before it is revealed costs next to
// nothing and gives nothing away, so the seat takes only as many notices as it sees claims through. The zero Throttle takes any number.
type Throttle struct {
	// What has happened since the last review, for the seat to count. A claim counts only if it had the lead.
	Noticed, Revealed, Decided int

	noticed, revealed, decided float64 // each second, smoothed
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
	if t.Decided > 0 || wait < promptAnswer { // after an outage, the peers are as quick as before
		smooth(&t.decided, t.Decided)
	}
	t.Noticed, t.Revealed, t.Decided, t.reviewed = 0, 0, 0, now
	t.wait = max(wait, (t.wait+wait)/2)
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
	change := 1 + (aimedWait-t.wait).Seconds()/settlesIn.Seconds()
	if t.wait < aimedWait/2 {
		change = 1.3
	}
	perSecond := leastNotices + t.decided*perClaim*max(0, change)
	rate := Rate{perSecond, perSecond / 10}
	taken := min(waiting, max(0, int(t.budget.Left(now, rate))))
	t.budget.Charge(now, rate, taken)
	if taken < waiting {
		t.neededAt = now
	}
	return taken
}
