package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
)

// One honest operator is distant, and only one liar gives receipts. Those are prompt at first, and then late, though still before the distant
// operator's. So the seats seem to have a queue. The liar acknowledges nothing, so that bundles wait in its feeds, and has them from a fellow.
func TestAttackByPosingAsAQueueThatAQuorumNeeds(t *testing.T) {
	const fellow, poser, distant = 3, 6, 8
	playRushAmong(t, followers, func(*adversary) {}, func(r *rush) {
		r.avoided = followers
		r.hinder(150*ms, func(from, to *machine, _ wire.Message) bool { return from.seat == distant || to.seat == distant })
		r.pass(2 * time.Second)
		for seat := range r.honest().Seats() {
			late := max(r.cities.RoundTrip(seat, distant, false)+250*ms-r.cities.RoundTrip(seat, poser, false), 0)
			r.hinder(late, func(from, to *machine, m wire.Message) bool {
				return from.seat == poser && to.seat == seat && is[*wire.Reports](m)
			})
		}
		carry := r.network.drops
		r.network.drops = func(from, to *machine, m wire.Message) bool {
			if !from.lies && to.seat == fellow && is[*wire.Bundle](m) {
				carry(from, r.machines[poser], m)
			}
			withheld := from.seat == poser && is[*wire.Got](m) || from.lies && from.seat != poser && is[*wire.Reports](m)
			return withheld || carry(from, to, m)
		}
		r.pass(time.Second)
		r.mustAnswer(5*time.Second, 2*time.Second)
	})
}

// Three liars give prompt receipts that mark nothing good, so each claim is in doubt until the farthest honest operator's comes. The
// fourth gives none and acknowledges nothing, so it seems to be a slow link that the doubts wait for.
func TestAttackByPosingAsALinkThatDoubtsWaitFor(t *testing.T) {
	const poser = 6
	fellows := map[int]int{3: 9, 9: 12, 12: 3} // Each checks the slips of another.
	playRushAmong(t, followers, func(*adversary) {}, func(r *rush) {
		r.avoided = followers
		carry := r.network.drops
		r.network.drops = func(from, to *machine, m wire.Message) bool {
			if fellow, swaps := fellows[to.seat]; swaps && is[*wire.Bundle](m) {
				to = r.machines[fellow]
			}
			return from.seat == poser && (is[*wire.Got](m) || is[*wire.Reports](m)) || carry(from, to, m)
		}
		r.pass(2 * time.Second)
		r.mustAnswer(4*time.Second, 1200*ms)
	})
}
