package operator

import (
	"slices"
	"testing"
	"time"
)

// ranBefore runs an agenda, in which each event of a party takes as long as given, and counts the events that go before one.
func ranBefore(a *agenda, took map[party]time.Duration, done *bool) (count int) {
	for !*done {
		p, event := a.next()
		event()
		a.charge(p, took[p])
		count++
	}
	return count - 1
}

func TestThoseWhoFillTheLoopAreTheOnesWhoWait(t *testing.T) {
	const liar, honest = party(1), party(2)
	a, done := newAgenda(), false
	for sender := range 100 {
		a.add(liar, sender, 1, func() {})
		a.add(askers, sender, 1, func() {})
	}
	for i := range 20 {
		a.add(honest, nil, 1, func() { done = i == 19 })
	}
	took := map[party]time.Duration{liar: time.Millisecond, askers: time.Millisecond, honest: 10 * time.Microsecond}
	if others := ranBefore(a, took, &done) - 19; others > 2 {
		t.Errorf("%d slow events went before a peer's quick ones", others)
	}
}

func TestVotesPassAQueueOfLongEventsButCannotStarveIt(t *testing.T) {
	const seat = 1
	took := map[party]time.Duration{seat: time.Millisecond, writers: 4 * time.Millisecond, votesOf(seat): 50 * time.Microsecond}
	a, done := newAgenda(), false
	for range 100 {
		a.add(seat, nil, 1, func() {})
		a.add(writers, nil, 1, func() {})
	}
	for i := range 20 {
		a.add(votesOf(seat), nil, 1, func() { done = i == 19 })
	}
	if others := ranBefore(a, took, &done) - 19; others > 0 {
		t.Errorf("%d long events went before a seat's votes", others)
	}
	for range 10_000 {
		a.add(votesOf(seat), nil, 1, func() {})
	}
	done = false
	a.add(askers, nil, 1, func() { done = true })
	if votes := ranBefore(a, took, &done); votes > 50 {
		t.Errorf("%d events of a flood of votes went before a watch", votes)
	}
}

func TestAPartyThatWasIdleHasSavedNothingUp(t *testing.T) {
	const busy, idle = party(1), party(2)
	a, done := newAgenda(), false
	a.charge(busy, time.Hour)
	a.add(busy, nil, 1, func() {})
	a.next()
	for range 100 {
		a.add(idle, nil, 1, func() {})
	}
	a.add(busy, nil, 1, func() { done = true })
	if others := ranBefore(a, map[party]time.Duration{idle: time.Millisecond}, &done); others > 1 {
		t.Errorf("%d events went first", others)
	}
}

func TestAModestClientPassesAMob(t *testing.T) {
	a, done := newAgenda(), false
	for sender := range slices.Values(slices.Repeat([]int{1, 2, 3, 4}, 4)) {
		a.add(askers, sender, 256, func() {})
	}
	a.add(askers, "owner", 1, func() { done = true })
	if others := ranBefore(a, nil, &done); others > 0 {
		t.Errorf("%d events went first", others)
	}
}

func TestOfferedEventsAreBounded(t *testing.T) {
	a := newAgenda()
	for range 10_000 {
		a.offer(askers, nil, 1, func() {})
	}
	if waiting := a.lines[askers].events.Len(); waiting == 0 || waiting == 10_000 {
		t.Errorf("%d wait", waiting)
	}
}

func TestOnlySeatsWhoseEventsNeverRunOutCountAsWaiting(t *testing.T) {
	const flooding, steady = party(1), party(2)
	a := newAgenda()
	for range 100 {
		a.add(flooding, nil, 1, func() {})
	}
	a.charge(flooding, time.Hour)
	var seats int
	for now := range 50 {
		a.add(steady, nil, 1, func() {})
		seats, _ = a.waiting(time.Duration(now) * time.Millisecond)
		a.next()
	}
	if seats != 1 {
		t.Errorf("%d seats count as waiting", seats)
	}
}

func TestVotesDoNotWaitForATimeInWhichTheLoopHadNoCore(t *testing.T) {
	const seat = 1
	took := map[party]time.Duration{writers: 4 * time.Millisecond, askers: time.Millisecond, votesOf(seat): 40 * time.Millisecond}
	a, done := newAgenda(), false
	for range 1000 {
		a.add(writers, nil, 1, func() {})
		a.add(askers, nil, 1, func() {})
	}
	vote := func() (others int) {
		done = false
		a.add(votesOf(seat), nil, 1, func() { done = true })
		return ranBefore(a, took, &done)
	}
	for range 5 {
		if others := vote() + vote(); others > 0 {
			t.Fatalf("%d events went before a seat's votes", others)
		}
		for range 200 { // The others go on, and the seat is idle.
			p, _ := a.next()
			a.charge(p, took[p])
			a.add(p, nil, 1, func() {})
		}
	}
	if others := vote() + vote() + vote() + vote() + vote(); others < 100 {
		t.Errorf("a seat whose events are always long let only %d others pass", others)
	}
}
