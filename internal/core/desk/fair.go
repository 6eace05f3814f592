package desk

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ark-registry/ark/seal"
)

// A fairQueue holds the writes that wait for one of this seat's lanes (Demers, Keshav and Shenker, 1989).
//
// A write's turn is how much of the lane its source will have had once the write is bundled. The lowest turn goes
// first, and the highest is refused if too much waits. So a source that asks for less than its share overtakes all that
// ask for more, and is never refused for their sake.
type fairQueue struct {
	items []*item // by turn
	cost  int     // of those
	// privileged is the part of that cost which sponsors have queued ahead of everybody.
	privileged int

	// floor is what a new or idle source counts as having had. It trails the turns that are being served by savings.
	floor int64
	had   map[Source]int64 // each source's last turn, unless the floor has passed it
	swept int              // the length of had when those that the floor had passed were last removed
}

// savings is how far an idle source may fall behind the busy ones, and so the burst that it can send ahead of them.
// Without it, each of a mob's many slow addresses would look like a newcomer, and tie with a real one.
const savings = 128 * seal.SignatureCost

// mostSources bounds the memory of a queue. Beyond it every source is new again.
const mostSources = 1 << 17

// turnOf returns the turn that a source's next write would have.
func (q *fairQueue) turnOf(source Source, cost int) int64 {
	return max(q.floor, q.had[source]) + int64(cost)
}

// wouldKeep reports whether a write with some turn would stay in a queue that may hold so much.
func (q *fairQueue) wouldKeep(turn int64, cost, capacity int) bool {
	return len(q.items) == 0 || q.cost+cost <= capacity || turn < q.items[len(q.items)-1].turn
}

// push takes a write whose source and turn are set.
func (q *fairQueue) push(it *item) {
	if q.had == nil {
		q.had = map[Source]int64{}
	}
	if q.cost += it.cost(); it.privileged {
		q.privileged += it.cost()
	} else {
		q.had[it.source] = it.turn
	}
	byTurn := func(other *item, turn int64) int { return cmp.Compare(other.turn, turn) }
	at, _ := slices.BinarySearchFunc(q.items, it.turn+1, byTurn)
	q.items = slices.Insert(q.items, at, it)
}

// served notes that the first write has been taken out of items.
func (q *fairQueue) served(it *item) {
	q.release(it)
	q.floor = max(q.floor, it.turn-savings)
	switch {
	case len(q.items) == 0 || len(q.had) > mostSources: // Nobody has been kept waiting by what is forgotten.
		q.had, q.swept = nil, 0
	case len(q.had) > 2*q.swept:
		maps.DeleteFunc(q.had, func(_ Source, turn int64) bool { return turn <= q.floor })
		q.swept = len(q.had)
	}
}

// popLast takes out the write with the highest turn, and gives its source that turn back.
func (q *fairQueue) popLast() *item {
	last := len(q.items) - 1
	it := q.items[last]
	q.items = slices.Delete(q.items, last, last+1)
	if q.release(it); q.had[it.source] == it.turn {
		q.had[it.source] -= int64(it.cost())
	}
	return it
}

func (q *fairQueue) release(it *item) {
	if q.cost -= it.cost(); it.privileged {
		q.privileged -= it.cost()
	}
}
