package operator

import (
	"sync"
	"time"

	"github.com/ark-registry/ark/roster"
)

// A party is one of the groups among which the loop's time is shared. Each seat is one, together with its certified
// mirrors. Each seat's votes and blocks are another. The constants below are the rest.
type party int

const (
	ownMirrors party = 2*roster.MaxSeats + iota
	writers          // all clients together, so that no mob outweighs the peers
	askers           // all clients' watches and peeks together
	sponsored        // all sponsors together, whom no mob may keep waiting
	itself           // what has finished in the background, which goes first
	parties          // how many there are
)

// votesOf returns the party of a seat's votes and blocks. They are apart from the seat's own party, or they would wait
// behind its bundles.
func votesOf(seat int) party { return party(roster.MaxSeats + seat) }

func (p party) isVotes() bool { return p >= votesOf(0) && p < ownMirrors }

// An agenda holds the events that wait for the loop. The party that has had least of the loop's time goes next, and
// within a party its senders take turns. So when the loop is overloaded, the parties that overload it are the ones that
// wait. It is safe for concurrent use.
type agenda struct {
	ready chan struct{} // has a token whenever an event has been added

	mu    sync.Mutex
	lines [parties]agendaLine
	turn  time.Duration // the highest used that any party had when it was served
}

type agendaLine struct {
	events  fair[any, func()]
	used    time.Duration // the loop's time that the party has had; raised when it has been idle, so that it saves none up
	owed    time.Duration // time of long events that has yet to be charged: see longEvent
	since   time.Duration // when it last had nothing waiting, roughly
	drained bool          // it has had nothing waiting at some moment since the loop last asked
}

// writersWeight is how many seats' shares of an overloaded loop go to each of three parties: the writers, the sponsors
// and the seat's own mirrors.
const writersWeight = 4

// votesHeadStart is how much of the loop's time a seat's votes may take ahead of all other parties. Without it, each
// vote in a queue would wait for one long event of every other party. A liar who sends votes without end gets the head
// start only once.
const votesHeadStart = 2 * time.Millisecond

// Events are timed by the wall clock, so one seems to take tens of milliseconds if the kernel takes the loop's core
// away meanwhile. Charging that at once would make the party wait until every other had had as much, which for a seat's
// votes is 150 ms. So an event is charged longEvent at most. The party may owe the rest, up to mostOwed, which is all
// that a liar gains by this.
const longEvent, mostOwed = time.Millisecond, 100 * time.Millisecond

// itemCost is what one write or watch costs in the agenda's fair queues. It gives a sender some thirty of them in each
// of its turns.
const itemCost = 16

func newAgenda() *agenda { return &agenda{ready: make(chan struct{}, 1), turn: votesHeadStart} }

// add queues an event that deals with so many items. It never waits: the callers bound what each sender has queued.
func (a *agenda) add(p party, sender any, items int, event func()) {
	a.mu.Lock()
	line := &a.lines[p]
	if line.events.Len() == 0 {
		least := a.turn
		if p.isVotes() {
			least -= votesHeadStart
		}
		line.owed = max(line.owed-max(least-line.used, 0), 0)
		line.used, line.drained = max(line.used, least), true
	}
	line.events.Push(sender, event, itemCost*items)
	a.mu.Unlock()
	select {
	case a.ready <- struct{}{}:
	default:
	}
}

// offer is add for an event that may be dropped, as it is if the party has very many waiting.
func (a *agenda) offer(p party, sender any, items int, event func()) {
	const crowded = 4096
	a.mu.Lock()
	full := a.lines[p].events.Len() >= crowded
	a.mu.Unlock()
	if !full {
		a.add(p, sender, items, event)
	}
}

// next returns the event whose turn it is, or nil.
func (a *agenda) next() (party, func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	next := itself
	if a.lines[itself].events.Len() == 0 {
		for p := range itself {
			if a.lines[p].events.Len() > 0 && (next == itself || a.lines[p].used < a.lines[next].used) {
				next = p
			}
		}
		if next == itself {
			return itself, nil
		}
		a.turn = max(a.turn, a.lines[next].used)
	}
	_, event := a.lines[next].events.Pop()
	return next, event
}

// hasVotes reports whether any seat has votes waiting that are within its head start.
func (a *agenda) hasVotes() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for p := votesOf(0); p.isVotes(); p++ {
		if line := &a.lines[p]; line.events.Len() > 0 && line.used < a.turn {
			return true
		}
	}
	return false
}

// charge counts the time that a party's event took.
func (a *agenda) charge(p party, took time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if p == writers || p == sponsored || p == ownMirrors {
		took /= writersWeight
	}
	line := &a.lines[p]
	deferred := min(max(took-longEvent, 0), mostOwed-line.owed)
	line.used, line.owed = line.used+took-deferred, line.owed+deferred
}

// waiting returns how many seats have had events waiting for a while, and whether anyone has any. Only the loop calls it.
func (a *agenda) waiting(now time.Duration) (seats int, anyone bool) {
	const while = 15 * time.Millisecond
	a.mu.Lock()
	defer a.mu.Unlock()
	for p := range parties {
		line := &a.lines[p]
		if line.events.Len() == 0 || line.drained {
			line.since, line.drained = now, false
		}
		anyone = anyone || line.events.Len() > 0
		if p < votesOf(0) && now >= line.since+while {
			seats++
		}
	}
	return seats, anyone
}
