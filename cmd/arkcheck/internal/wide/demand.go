package wide

import (
	"context"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/cmd/arkcheck/internal/proof"
	"github.com/ark-registry/ark/record"
)

// stall is where slow becomes stalled. It is the limit that docs/promises.md gives.
const stall = time.Minute

// until repeats try until it succeeds or a limit has passed, and returns how long that took.
func (l *load) until(limit time.Duration, try func() bool) (took time.Duration, ok bool) {
	began := time.Now()
	for !try() {
		if time.Since(began) > limit || l.ctx.Err() != nil {
			return time.Since(began), false
		}
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(began), time.Since(began) <= limit
}

// all runs tasks together, and reports whether each succeeded.
func all[T any](list []T, task func(T) bool) bool {
	var failed atomic.Bool
	var tasks sync.WaitGroup
	for _, element := range list {
		tasks.Go(func() {
			if !task(element) {
				failed.Store(true)
			}
		})
	}
	tasks.Wait()
	return !failed.Load()
}

func (l *load) nameIn(shard int) string {
	for {
		if name := secretName(); record.HashName(name).Shard(l.shards) == shard {
			return l.use(name)
		}
	}
}

// demandProgress has an old client and a new one claim, update, read and release a name in each shard. Each step has a limit.
func (l *load) demandProgress(promise int, limit time.Duration, when string) bool {
	tasks := make([]int, 2*l.shards)
	for i := range tasks {
		tasks[i] = i
	}
	return all(tasks, func(i int) bool {
		c, name := pick(l.clients), l.nameIn(i/2)
		if i%2 == 1 {
			c = l.dial("new")
			defer c.Close()
		}
		step := func(what string, try func() bool) bool {
			took, ok := l.until(max(limit, stall), try)
			l.rec.check(promise, ok && took <= limit, took, "the %s by a %q client in shard %d took %.1f s %s", what, c.via, i/2, took.Seconds(), when)
			return ok
		}
		var prev *record.Record
		write := func(what string, next record.Content) bool {
			r := l.sign(next, prev)
			defer func() { prev = r }()
			return step(what, func() bool { return l.save(c, what, prev, r, writeLimit) == saved })
		}
		l.keepApart(name)
		if !write("claim", record.Content{Name: name, Version: 1, Owner: l.newOwner(record.Owner{}), Data: dataOf(l.token())}) {
			return false
		}
		update, _ := client.DraftSet(prev, dataOf(l.token()))
		if !write("update", update) || !step("lookup", func() bool { return l.lookup(c, kindRead, name) }) {
			return false
		}
		release, _ := client.DraftRelease(prev)
		return write("release", release)
	})
}

// keepApart keeps the rest of the load from a name.
func (l *load) keepApart(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.apart[name] = true
}

// demandLive waits until each of some operators says, at its own admin address, that it is live.
func (l *load) demandLive(promise int, when string, nodes ...*node) bool {
	return all(honest(nodes), func(n *node) bool {
		took, ok := l.until(stall+stall/2, n.ready)
		l.rec.check(promise, ok && took <= stall, took, "%s took %.1f s to be live (%t) %s", n.name, took.Seconds(), ok, when)
		return ok
	})
}

// demandService waits until every honest mirror and gateway answers for every shard.
func (l *load) demandService(promise int, when string) bool {
	return all(honest(slices.Concat(l.mirrors, l.gateways)), func(n *node) bool {
		took, ok := l.until(stall, func() bool {
			for shard := range l.shards {
				name := l.nameIn(shard)
				if n.role == gateway && !l.dnsLookup(n, name) || n.role == mirror && !(n.ready() && l.httpLookup(n, kindRead, name)) {
					return false
				}
			}
			return true
		})
		return l.rec.check(promise, ok, took, "%s took %.1f s to serve %s", n.name, took.Seconds(), when)
	})
}

func (l *load) status(c *caller) []client.Status {
	ctx, cancel := context.WithTimeout(l.ctx, 5*time.Second)
	defer cancel()
	return c.Status(ctx)
}

// demandStatus compares what an old client and a new one are told of the operators with what those say themselves.
func (l *load) demandStatus(when string) {
	fresh := l.dial("new")
	defer fresh.Close()
	for _, c := range []*caller{l.observer, fresh} {
		before := map[*node]bool{}
		for _, n := range honest(l.allOperators()) {
			before[n] = n.ready()
		}
		for _, s := range l.status(c) {
			n := l.operators[s.Seat][s.Shard]
			if before[n] && (s.Err == nil || n.ready()) {
				l.rec.check(47, s.Err == nil, 0, "%s is live, but a %q client's Status says %v %s", n.name, c.via, s.Err, when)
			}
			if !n.lies {
				for accused := range s.Convicted.Seats() {
					l.rec.check(30, slices.Contains(l.liars, accused), 0, "%s holds evidence against honest seat %d %s", n.name, accused, when)
				}
			}
			if k := s.Checkpoint; k != nil {
				first, _ := l.checkpoints.LoadOrStore([2]uint64{uint64(s.Shard), k.Number}, k.Digest())
				l.rec.check(14, first == k.Digest(), 0, "%s has another checkpoint %d %s", n.name, k.Number, when)
			}
		}
	}
}

// foremost returns the status of the honest operator that is in a shard's latest epoch and view.
func (l *load) foremost(shard int) (best client.Status) {
	ctx, cancel := context.WithTimeout(l.ctx, time.Second)
	defer cancel()
	for _, s := range l.observer.Status(ctx) {
		later := slices.Compare([]uint64{s.Epoch, s.View}, []uint64{best.Epoch, best.View}) >= 0
		if later && s.Shard == shard && s.State == "live" && !slices.Contains(l.liars, s.Seat) {
			best = s
		}
	}
	return best
}

var epochInLog = regexp.MustCompile(`msg=live .*epoch=(\d+)`)

// epoch returns the latest that an honest operator has logged. Status will not do, since it shows nothing of an operator whose
// checkpoint a retired key has signed.
func (l *load) epoch(shard int) (latest uint64) {
	for _, shards := range l.operators {
		if n := shards[shard]; !n.lies {
			for _, found := range epochInLog.FindAllSubmatch(get(os.ReadFile(l.log(n))), -1) {
				latest = max(latest, get(strconv.ParseUint(string(found[1]), 10, 64)))
			}
		}
	}
	return latest
}

// audit ends a recording. A client that knows only the genesis file reads every version of every name, or else an older one does.
func (l *load) audit() {
	c := l.dial("new")
	defer c.Close()
	if _, ok := l.until(prompt, func() bool { return l.lookup(c, kindRead, l.nameIn(0)) }); !ok {
		l.rec.check(14, false, 0, "a client with only the genesis file can read nothing at the end")
		c = l.observer
	}
	names := slices.Sorted(maps.Keys(l.newest))
	var gaveUp atomic.Bool
	var tokens sync.Map
	all(slices.Collect(slices.Chunk(names, len(names)/64+1)), func(share []string) bool {
		for _, name := range share {
			_, ok := l.until(stall, func() bool {
				ctx, cancel := context.WithTimeout(l.ctx, stall)
				defer cancel()
				e := event{Kind: kindFinal, Name: name, Start: l.rec.now(), Outcome: answered}
				records, err := c.History(ctx, name)
				for _, r := range records {
					e.Got = append(e.Got, r.Bytes())
					tokens.Store(name, string(tokenIn.Find(r.Data)))
				}
				if err == nil {
					l.rec.add(e)
				}
				return err == nil || gaveUp.Load()
			})
			if !ok || gaveUp.Load() {
				gaveUp.Store(true)
				break
			}
		}
		return true
	})
	l.demandStatus("at the end")
	for _, change := range l.observer.Verifier().Changes(1) {
		l.rec.add(event{Kind: kindRoster, Proof: get(change.MarshalBinary())})
	}
	ctx, cancel := context.WithTimeout(l.ctx, stall)
	defer cancel()
	cases, err := c.Evidence(ctx)
	l.rec.check(30, err == nil, 0, "the evidence could not be had: %v", err)
	for _, e := range cases {
		l.rec.check(30, slices.Contains(l.liars, e.Seat()), 0, "the evidence accuses an honest operator: %v", e)
	}
	if gaveUp.Load() {
		return
	}
	l.renew(c, names)
	time.Sleep(6 * time.Second) // The audit and the zone are of a checkpoint.
	out, err := l.ark("audit", "--timeout", "60s").CombinedOutput()
	l.rec.check(69, err == nil, 0, "ark audit: %v: %s", err, out)
	l.compareZone(&tokens)
}

// renew asks for today's certificates of the first versions of some names.
func (l *load) renew(c *caller, names []string) {
	registry := get(proof.NewRegistry(get(os.ReadFile(l.path("genesis.json")))))
	for _, change := range c.Verifier().Changes(1) {
		must(registry.Change(get(change.MarshalBinary())))
	}
	ctx, cancel := context.WithTimeout(l.ctx, stall)
	defer cancel()
	for _, name := range names[:min(50, len(names))] {
		if r := l.newest[name]; r != nil {
			certified, err := c.Renew(ctx, r)
			if err == nil {
				_, err = registry.Certified(get(certified.MarshalBinary()), c.Verifier().Roster().Version())
			}
			l.rec.check(53, err == nil, 0, "renewing %v: %v", r.Slot(), err)
		}
	}
}

func (l *load) compareZone(tokens *sync.Map) {
	out, err := l.ark("zone", "--timeout", "60s").Output()
	if !l.rec.check(65, err == nil, 0, "ark zone: %v", err) {
		return
	}
	exported := map[string]string{}
	for line := range strings.Lines(string(out)) {
		if token := tokenIn.FindString(line); token != "" {
			exported[strings.TrimSuffix(strings.Fields(line)[0], ".")] = token
		}
	}
	for name, token := range tokens.Range {
		// The liars may claim a released name at any time, but their data has no token.
		l.rec.check(65, exported[name.(string)] == token, 0, "the zone has %q for %s, and the history %q", exported[name.(string)], name, token)
	}
}

func seatsOf(nodes []*node) string { return fmt.Sprint(hostsOf(nodes)) }
