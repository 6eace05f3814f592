package main

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/record"
)

// A workload is the part of a workload file that concerns honest writes.
type workload struct {
	Seed        uint64                 `json:"seed"`
	Preload     int                    `json:"preload_names"`
	RecordBytes struct{ Min, Max int } `json:"record_bytes"`
	Phases      []phase                `json:"phases"`
}

type phase struct {
	Seconds   float64 `json:"seconds"`
	Fresh     float64 `json:"fresh_claims_per_s"`
	Contested float64 `json:"contested_claims_per_s"`
	Claimants int     `json:"claimants_per_name"`
	Updates   float64 `json:"updates_per_s"`
	Transfers float64 `json:"transfers_per_s"`
	Zipf      float64 `json:"write_zipf"`
}

// An owner holds one preloaded name. The fields are for whoever set busy.
type owner struct {
	busy atomic.Bool
	key  record.PrivateKey
	last *record.Record
}

// A step is one scheduled write. Claims are signed before the run; changes when they are due.
type step struct {
	write
	name     string // of a claim
	number   int    // in the whole run, from which a claimant's key comes
	transfer bool
}

// A part is one of several machines that share the load.
type part struct{ index, of int }

func (p part) has(city int) bool { return city%p.of == p.index }

type load struct {
	workload
	part    part
	run     string // is in every name, so that a cluster can be loaded again
	random  *rand.Rand
	preload []*step
	owners  []owner
	steps   []*step
	ranks   [][]float64 // for each phase, the running sum of the owners' popularity
	late    int         // steps that were sent over 50 ms after their time
}

// newLoad draws the whole run, and keeps the steps of the part's cities. A part changes only the names that it has preloaded.
func newLoad(w workload, scale float64, mine part, run string) *load {
	l := &load{workload: w, part: mine, run: run, random: rand.New(rand.NewPCG(w.Seed, 0))}
	for i := range w.Preload {
		l.preload = append(l.preload, &step{name: fmt.Sprintf("old%d-%s.ark", i, run), write: write{city: i % seats}})
	}
	start := 0.0
	for i, p := range w.Phases {
		l.schedule(i, start, scale)
		start += p.Seconds
	}
	for i, s := range slices.Concat(l.preload, l.steps) {
		s.number = i
	}
	others := func(s *step) bool { return !mine.has(s.city) }
	l.preload, l.steps = slices.DeleteFunc(l.preload, others), slices.DeleteFunc(l.steps, others)
	slices.SortStableFunc(l.steps, func(a, b *step) int { return cmp.Compare(a.at, b.at) })

	l.owners = make([]owner, len(l.preload))
	for _, p := range w.Phases {
		sums, sum := make([]float64, len(l.owners)), 0.0
		for rank := range sums {
			sum += math.Pow(float64(rank+1), -p.Zipf)
			sums[rank] = sum
		}
		l.ranks = append(l.ranks, sums)
	}
	l.signClaims()
	return l
}

func (l *load) schedule(index int, start, scale float64) {
	p := l.Phases[index]
	// add schedules groups of like steps at random times, each group's members together and from different cities.
	add := func(rate float64, group int, kind string, like step) {
		for n := range int(rate * scale * p.Seconds / float64(group)) {
			like.phase, like.at = index, time.Duration((start+l.random.Float64()*p.Seconds)*float64(time.Second))
			if kind != "" {
				like.name = fmt.Sprintf("%s%d-%d-%s.ark", kind, index, n, l.run)
			}
			cities := l.random.Perm(seats)
			for i := range group {
				s := like
				s.city = cities[i%seats]
				l.steps = append(l.steps, &s)
			}
		}
	}
	add(p.Fresh, 1, "fresh", step{})
	add(p.Contested, max(p.Claimants, 1), "hot", step{write: write{contested: true}})
	add(p.Updates, 1, "", step{})
	add(p.Transfers, 1, "", step{transfer: true})
}

func (l *load) signClaims() {
	all := slices.Concat(l.preload, l.steps)
	spread(len(all), 4096, func(from, to int) {
		for i := from; i < to; i++ {
			if all[i].name == "" {
				continue
			}
			var seed [32]byte
			binary.BigEndian.PutUint64(seed[:], uint64(all[i].number))
			key := record.KeyFromSeed(seed)
			claim := record.Content{Name: all[i].name, Version: 1, Owner: record.Sole(key.Public()), Data: l.data()}
			if all[i].record = must(claim.Sign(registry, nil, key)); i < len(l.owners) {
				l.owners[i].key, l.owners[i].last = key, all[i].record
			}
		}
	})
}

func (l *load) data() []byte {
	data := make([]byte, l.RecordBytes.Min+rand.IntN(l.RecordBytes.Max-l.RecordBytes.Min+1))
	for i := range data {
		data[i] = byte('!' + rand.IntN(94))
	}
	return data
}

// signChange gives s the next version of a name that has no write in flight, or no record if it finds none.
func (l *load) signChange(s *step) (release func()) {
	sums := l.ranks[s.phase]
	for range min(1000, len(sums)) {
		rank, _ := slices.BinarySearch(sums, l.random.Float64()*sums[len(sums)-1])
		o := &l.owners[rank]
		if o.busy.Swap(true) {
			continue
		}
		next, signer := o.last.Next(), o.key
		if next.Data = l.data(); s.transfer {
			o.key = record.GenerateKey()
			next.Owner = record.Sole(o.key.Public())
		}
		s.record = must(next.Sign(registry, o.last, signer))
		o.last = s.record
		return func() { o.busy.Store(false) }
	}
	return nil
}

// prepare connects a client for each of the part's cities, and claims the names that the run will update.
func (l *load) prepare(p *plan, t *tally) ([]*client, error) {
	clients, errs := make([]*client, seats), make([]error, seats)
	spread(seats, 1, func(city, _ int) {
		if l.part.has(city) {
			clients[city], errs[city] = dialClient(p, city, t)
		}
	})
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	if l.play(l.preload, clients, t, time.Now(), time.Minute); t.report(l.preload, 1).Unresolved > 0 {
		return nil, errors.New("the preload did not finish")
	}
	return clients, nil
}

// measure plays the phases from a given time.
func (l *load) measure(clients []*client, t *tally, start time.Time) *report {
	t.mu.Lock()
	clear(t.rounds)
	t.mu.Unlock()
	l.late = 0
	l.play(l.steps, clients, t, start, 30*time.Second)
	r := t.report(l.steps, len(l.Phases))
	r.Late = l.late
	return r
}

// play sends the steps on schedule, and waits a while for their outcomes.
func (l *load) play(steps []*step, clients []*client, t *tally, start time.Time, patience time.Duration) {
	var open atomic.Int64
	for _, s := range steps {
		if time.Sleep(time.Until(start.Add(s.at))); time.Since(start)-s.at > 50*time.Millisecond {
			l.late++
		}
		release := func() {}
		if s.name == "" {
			if release = l.signChange(s); release == nil {
				continue // counts as unresolved
			}
		}
		s.done = func(w *write) {
			t.complete(w, w.settled.Sub(start)-w.at)
			release()
			open.Add(-1)
		}
		open.Add(1)
		clients[s.city].submit(&s.write)
	}
	for deadline := time.Now().Add(patience); open.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
}
