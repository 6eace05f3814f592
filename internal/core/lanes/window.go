package lanes

import (
	"time"

	"github.com/ark-registry/ark/roster"
)

const (
	// promptAnswer compares with 130 to 280 ms for the ninth answer on a world-wide network when all is well.
	promptAnswer = 400 * time.Millisecond
	// lateFor is how long answers must stay late to count as congestion. A lost packet makes them late for less.
	lateFor = 300 * time.Millisecond
	// giveUpAfter is when a bundle stops counting, answered or not. It may have been lost with a link.
	giveUpAfter = 5 * time.Second
	// leastWindow is the cost of some thirty records. It lets a seat find out that the congestion is over.
	leastWindow = 16 << 10
	// calmFor is how long a narrowed window must have gone unfilled to be opened wide again.
	calmFor = 2500 * time.Millisecond
)

// A Window limits a seat's bundles that a quorum has not yet answered, so that under overload the excess waits, or is refused,
// at the seat, and never piles up at its peers. The honest are a quorum, so liars cannot make the answers late.
type Window struct {
	sent       []sent // oldest first
	last       uint64 // the number of the newest bundle
	answers    [roster.MaxSeats]uint64
	unanswered int // the cost of what has been sent

	narrowed  float64       // the limit, or 0 while the window is as wide as it may be
	filledAt  time.Duration // when it last had no room for claims
	lateSince time.Duration // 0 while answers are prompt
	answered  int           // the cost answered since the last review
	rate      float64       // of that, each second
	reviewed  time.Duration
}

type sent struct {
	number uint64
	at     time.Duration
	cost   int
}

// Send counts a new bundle, and returns its number.
func (w *Window) Send(now time.Duration, cost int) uint64 {
	w.last++
	w.sent = append(w.sent, sent{w.last, now, cost})
	w.unanswered += cost
	if w.narrowed != 0 && float64(w.unanswered) >= w.narrowed {
		w.filledAt = now
	}
	return w.last
}

// Answer notes that a seat has dealt with the bundles up to a number.
func (w *Window) Answer(now time.Duration, size roster.Size, seat int, number uint64) {
	if number > w.last || number <= w.answers[seat] {
		return
	}
	w.answers[seat] = number
	for len(w.sent) > 0 && w.answerers(w.sent[0].number) >= size.Quorum() {
		w.answered += w.sent[0].cost
		w.forgetOldest()
	}
	if w.Delay(now) <= promptAnswer {
		w.lateSince = 0
	}
}

// Excuse stops waiting for a seat's answers to the bundles sent so far.
func (w *Window) Excuse(now time.Duration, size roster.Size, seat int) {
	w.Answer(now, size, seat, w.last)
}

func (w *Window) answerers(number uint64) (count int) {
	for _, answer := range w.answers {
		if answer >= number {
			count++
		}
	}
	return count
}

func (w *Window) forgetOldest() {
	w.unanswered -= w.sent[0].cost
	w.sent = w.sent[1:]
}

// Delay returns how long the oldest unanswered bundle has waited.
func (w *Window) Delay(now time.Duration) time.Duration {
	if len(w.sent) == 0 {
		return 0
	}
	return now - w.sent[0].at
}

// Congested reports whether answers have been late for longer than a lost packet explains.
func (w *Window) Congested(now time.Duration) bool {
	return w.lateSince != 0 && now >= w.lateSince+lateFor
}

// Lateness returns by how much the oldest unanswered bundle has waited longer than a world-wide network explains.
func (w *Window) Lateness(now time.Duration) time.Duration {
	return max(0, w.Delay(now)-promptAnswer*3/4)
}

// widest is what the seat's budget allows in the time of a prompt answer.
func widest(rules roster.Rules) float64 {
	return max(leastWindow, float64(rules.ClaimBytes+rules.UpdateBytes)*promptAnswer.Seconds())
}

// Room returns how much more of a class may be sent. Updates may fill the window twice, so that claims give way first.
func (w *Window) Room(rules roster.Rules, class Class) int {
	limit := w.narrowed
	if limit == 0 {
		limit = widest(rules)
	}
	if class == Updates {
		limit *= 2
	}
	return int(limit) - w.unanswered
}

// Review adjusts the window, and is called several times a second. Congestion narrows it to what the peers get through in a little
// less than the time of a prompt answer. It stays so for as long as it is filled: it then grows by itself while answers are quicker
// than that, and shrinks while they are slower. The constant part brings the seats to equal shares, as in FAST TCP (Wei et al., 2006).
func (w *Window) Review(now time.Duration, rules roster.Rules) {
	elapsed := now - w.reviewed
	if elapsed <= 0 {
		return
	}
	for w.Delay(now) > giveUpAfter {
		w.forgetOldest()
	}
	switch {
	case w.Delay(now) <= promptAnswer:
		w.lateSince = 0
	case w.lateSince == 0:
		w.lateSince = now
	}
	if w.Congested(now) || w.narrowed != 0 && w.Room(rules, Claims) <= 0 {
		w.filledAt = now
	}
	w.measure(now, elapsed)
	w.narrowed = min(leastWindow+w.rate*promptAnswer.Seconds()*0.85, widest(rules))
	if w.filledAt == 0 || now >= w.filledAt+calmFor {
		w.narrowed = 0
	}
}

// measure updates the rate at which the peers answer. It learns nothing from a time in which a narrowed window was not needed, or
// from an outage, after which the peers are as quick as before.
func (w *Window) measure(now, elapsed time.Duration) {
	sample := float64(w.answered) / elapsed.Seconds()
	unneeded := w.narrowed != 0 && now > w.filledAt+promptAnswer && sample < w.rate
	outage := w.answered == 0 && w.Congested(now)
	if !unneeded && !outage {
		w.rate += (sample - w.rate) * min(1, 2*elapsed.Seconds())
	}
	w.answered, w.reviewed = 0, now
}
