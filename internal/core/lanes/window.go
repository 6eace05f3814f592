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
	// growth is how much a window widens in a second in which answers are prompt, as a multiple of itself.
	growth = 1.0
)

// A Window limits a seat's bundles that a quorum has not yet answered, so that under overload the excess waits, or is refused,
// at the seat, and never piles up at its peers. The honest are a quorum, so liars cannot make the answers late.
type Window struct {
	sent       []sent // oldest first
	last       uint64 // the number of the newest bundle
	answers    [roster.MaxSeats]uint64
	unanswered int // the cost of what has been sent

	narrowed  float64       // the limit, or 0 while the window is as wide as it may be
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

// Review narrows the window under congestion, to what the peers get through in the time of a prompt answer, and otherwise
// widens it. It is called several times a second.
func (w *Window) Review(now time.Duration, rules roster.Rules) {
	elapsed := (now - w.reviewed).Seconds()
	if elapsed <= 0 {
		return
	}
	w.rate += (float64(w.answered)/elapsed - w.rate) * min(1, 2*elapsed)
	w.answered, w.reviewed = 0, now
	for w.Delay(now) > giveUpAfter {
		w.forgetOldest()
	}
	switch {
	case w.Delay(now) <= promptAnswer:
		w.lateSince = 0
		w.widen(min(elapsed, 1), rules)
	case w.lateSince == 0:
		w.lateSince = now
	case w.Congested(now):
		w.narrowed = max(leastWindow, w.rate*promptAnswer.Seconds()*0.9)
	}
}

func (w *Window) widen(seconds float64, rules roster.Rules) {
	if w.narrowed == 0 {
		return
	}
	w.narrowed += (w.narrowed*growth + widest(rules)/16) * seconds
	if w.narrowed >= widest(rules) {
		w.narrowed = 0
	}
}
