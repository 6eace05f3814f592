// Package sim runs a whole registry in one goroutine, on a virtual clock, from a seed.
//
// The operators are the production code: package node, with its log and its ledger, on disks in memory. All else belongs
// to the adversary: the network, the order in which background work finishes, the power, and the liars' keys. A referee
// sees every signature that an honest operator issues, and judges by the certificates that could be made of them, not
// only by those that someone did make.
//
// A run has two parts. In the storm anything may happen, and only safety is demanded. In the calm the network heals, the
// liars fall silent (or, in some runs, fight on) and no client retries; every write that an honest operator has voted on
// must then be decided and reach every ledger, a new write and a fresh read must succeed, and every old roster must be
// closed. The liars help only for as long as they and the operators without memory are more than the threat model allows.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const ms = time.Millisecond

// A Result is what one run did. Its seed determines all of it.
type Result struct {
	Size        roster.Size
	Err         error  // the first violation
	Fingerprint uint64 // of every event and signature
	Counts      map[string]int
	Calm        time.Duration // how long the operators took to settle everything in the calm
}

// One seed in changesEvery has changes of roster.
const changesEvery = 13

// Run simulates one seed. If trace is not nil, it is told what happens.
func Run(seed uint64, trace io.Writer) Result {
	size := roster.Size(4)
	switch {
	case seed%50 == 0:
		size = 13
	case seed%10 == 0, seed%(3*changesEvery) == 0: // with 4, only one seat at a time can be without its memory
		size = 7
	}
	rules := [...]roster.Rules{roomy(0), roomy(0), roomy(0), roomy(1300 * ms), tight(0), tight(0), tight(300 * ms)}
	w := newWorld(seed, size, rules[seed%uint64(len(rules))], trace)
	if seed%changesEvery == 0 {
		w.verifier = nil
	}
	return w.run(func() {
		w.storm()
		w.calm()
	})
}

type world struct {
	*rand.Rand
	trace  io.Writer
	now    time.Duration
	events events
	result Result

	size      roster.Size
	cast      *cast
	verifier  *cert.Verifier // shared, so that each signature is verified once; nil if the roster is to change
	operators []*operator    // the honest ones: past, present and to come
	network   network
	adversary adversary
	referee   referee

	stormy    bool
	clockless bool             // operators get no help from the time of day
	changes   []*record.Record // of the roster, as they were submitted
	// segmentBytes is the size of the logs' files. With 1 each frame has its own, and so is deleted as soon as it is given up.
	segmentBytes int64
	coined       int // names that are written to only once
}

func newWorld(seed uint64, size roster.Size, rules roster.Rules, trace io.Writer) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0xa12c)), trace: trace, now: time.Second, size: size, cast: castOf(size, rules), segmentBytes: 1}
	w.result = Result{Size: size, Counts: map[string]int{}}
	w.verifier = cert.NewVerifier(w.cast.genesis)
	w.network = network{world: w, latency: 5 * ms}
	w.adversary = newAdversary(w)
	w.referee = newReferee(w)
	return w
}

// A violation unwinds a run. One without an error ends a run that has left the threat model.
type violation struct{ error }

func (w *world) violate(format string, args ...any) {
	panic(violation{fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))})
}

func (w *world) run(script func()) (result Result) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case violation:
			w.result.Err = p.error
		default:
			w.result.Err = fmt.Errorf("at %v: panic: %v\n%s", w.now, p, debug.Stack())
		}
		result = w.result
	}()
	script()
	return
}

// note counts something that a run is meant to exercise.
func (w *world) note(what string, details ...any) {
	w.result.Counts[what]++
	if w.trace != nil {
		w.log("%s %v", what, details)
	}
}

func (w *world) log(format string, args ...any) {
	fmt.Fprintf(w.trace, "%9.4f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
}

func (w *world) mix(value uint64) {
	w.result.Fingerprint = (w.result.Fingerprint ^ value) * 0x100000001b3
}

func (w *world) chance(p float64) bool { return w.Float64() < p }

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.Int64N(int64(limit) + 1))
}

// someOf returns each seat of a set with even odds.
func (w *world) someOf(seats roster.Set) roster.Set { return seats & roster.Set(w.Uint32()) }

func oneOf[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

type event struct {
	at     time.Duration
	number uint64
	do     func()
}

type events struct {
	queue     []*event
	scheduled uint64
}

func (e *events) Len() int      { return len(e.queue) }
func (e *events) Swap(i, j int) { e.queue[i], e.queue[j] = e.queue[j], e.queue[i] }
func (e *events) Push(x any)    { e.queue = append(e.queue, x.(*event)) }

func (e *events) Less(i, j int) bool {
	a, b := e.queue[i], e.queue[j]
	return a.at < b.at || a.at == b.at && a.number < b.number
}

func (e *events) Pop() any {
	last := e.queue[len(e.queue)-1]
	e.queue = e.queue[:len(e.queue)-1]
	return last
}

func (w *world) after(delay time.Duration, do func()) {
	w.events.scheduled++
	heap.Push(&w.events, &event{w.now + max(0, delay), w.events.scheduled, do})
}

// maxEvents is far more than any run needs, so that one which spins without time passing fails.
const maxEvents = 20_000_000

func (w *world) pass(d time.Duration) {
	end := w.now + d
	for w.events.Len() > 0 && w.events.queue[0].at <= end {
		e := heap.Pop(&w.events).(*event)
		w.now = e.at
		w.mix(uint64(e.at) ^ e.number<<40)
		e.do()
		if w.events.scheduled > maxEvents {
			w.violate("the operators are spinning")
		}
	}
	w.now = end
}

// patience is how long progress may take. Timers grow with the round, and liars can push a slot through many.
const patience = 2 * time.Minute

// await lets time pass until nothing is missing.
func (w *world) await(missing func() string) {
	for deadline := w.now + patience; ; w.pass(100 * ms) {
		if what := missing(); what == "" {
			return
		} else if w.now > deadline {
			w.violate("no progress: %s", what)
		}
	}
}
