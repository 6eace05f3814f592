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
	// order holds no pointers, so that an insertion is one quick move of memory even while garbage is being collected.
	order  []place
	items  map[uint64]*item // by the serials of their places
	serial uint64
	cost   int // of the items
	// privileged is the part of that cost which sponsors have queued ahead of everybody.
	privileged int

	// floor is what a new or idle source counts as having had. It trails the turns that are being served by savings.
	floor int64
	had   map[Source]int64 // each source's last turn, unless the floor has passed it
	swept int              // the length of had when those that the floor had passed were last removed
}

type place struct {
	turn   int64
	serial uint64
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
	return len(q.order) == 0 || q.cost+cost <= capacity || turn < q.lastTurn()
}

func (q *fairQueue) lastTurn() int64 { return q.order[len(q.order)-1].turn }

// push takes a write whose source and turn are set.
func (q *fairQueue) push(it *item) {
	if q.items == nil {
		q.items = map[uint64]*item{}
	}
	if q.had == nil {
		q.had = map[Source]int64{}
	}
	if q.cost += it.cost(); it.privileged {
		q.privileged += it.cost()
	} else {
		q.had[it.source] = it.turn
	}
	byTurn := func(other place, turn int64) int { return cmp.Compare(other.turn, turn) }
	at, _ := slices.BinarySearchFunc(q.order, it.turn+1, byTurn)
	q.serial++
	q.order, q.items[q.serial] = slices.Insert(q.order, at, place{it.turn, q.serial}), it
}

// pop takes out the write with the lowest turn, or returns nil.
func (q *fairQueue) pop() *item {
	if len(q.order) == 0 {
		return nil
	}
	it := q.release(q.order[0])
	q.order = q.order[1:]
	q.floor = max(q.floor, it.turn-savings)
	switch {
	case len(q.items) == 0 || len(q.had) > mostSources: // Nobody has been kept waiting by what is forgotten.
		q.had, q.swept = nil, 0
	case len(q.had) > 2*q.swept:
		maps.DeleteFunc(q.had, func(_ Source, turn int64) bool { return turn <= q.floor })
		q.swept = len(q.had)
	}
	return it
}

// popLast takes out the write with the highest turn, and gives its source that turn back.
func (q *fairQueue) popLast() *item {
	last := len(q.order) - 1
	it := q.release(q.order[last])
	if q.order = q.order[:last]; q.had[it.source] == it.turn {
		q.had[it.source] -= int64(it.cost())
	}
	return it
}

func (q *fairQueue) release(p place) *item {
	it := q.items[p.serial]
	delete(q.items, p.serial)
	if q.cost -= it.cost(); it.privileged {
		q.privileged -= it.cost()
	}
	return it
}
