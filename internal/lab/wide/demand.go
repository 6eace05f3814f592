package wide

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/users"
	"github.com/ark-registry/ark/record"
)

// stall is the time after which a slow step counts as stalled. It is the limit that cmd/arkcheck/README.md gives.
const stall = time.Minute

// prompt is the limit where the documents speak of seconds.
const prompt = 15 * time.Second

// memoryLimitMiB is several times what a server needs for the few names of a run.
const memoryLimitMiB = 1024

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
		if name := users.SecretName(); record.HashName(name).Shard(l.shards) == shard {
			return l.names.Use(name)
		}
	}
}

// demandProgress has an old client and a new one claim, update, read and release a name in each shard. Each step has a limit.
func (l *load) demandProgress(p promise, limit time.Duration, when string) bool {
	tasks := make([]int, 2*l.shards)
	for i := range tasks {
		tasks[i] = i
	}
	return all(tasks, func(i int) bool {
		c, name := pick(l.clients), l.nameIn(i/2)
		if i%2 == 1 {
			c = l.dial(viaNew)
			defer c.Close()
		}
		step := func(what string, try func() bool) bool {
			took, ok := l.until(max(limit, stall), try)
			l.rec.check(p, ok && took <= limit, took, "the %s by a %q client in shard %d took %.1f s %s", what, c.via, i/2, took.Seconds(), when)
			return ok
		}
		var prev *record.Record
		write := func(what string, next record.Content) bool {
			r := l.sign(next, prev)
			defer func() { prev = r }()
			return step(what, func() bool { return l.save(c, what, prev, r, writeLimit) == saved })
		}
		l.names.KeepApart(name)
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

// demandSaved writes a record, however often it has to be sent.
func (l *load) demandSaved(p promise, prev, r *record.Record) {
	took, ok := l.until(stall, func() bool { return l.save(pick(l.clients), "demanded", prev, r, writeLimit) == saved })
	l.rec.check(p, ok, took, "saving version %d of a name took %.1f s", r.Version, took.Seconds())
}

// ownedName claims a name in some shard for the caller alone.
func (l *load) ownedName(shard int) *record.Record {
	return l.claimApart(l.nameIn(shard), l.newOwner(record.Owner{}))
}

func (l *load) claimApart(name string, owner record.Owner) *record.Record {
	l.names.KeepApart(l.names.Use(name))
	r := l.sign(get(client.DraftClaim(name, nil, owner, dataOf(l.token()))), nil)
	l.demandSaved(progress, nil, r)
	return r
}

// await is until, for something that one server must do. If that server has exited by itself, it says so and gives up at once.
func (l *load) await(n *node, limit time.Duration, try func() bool) (took time.Duration, ok bool) {
	took, ok = l.until(limit, func() bool { return n.crash.Load() != nil || try() })
	if crash := n.crash.Load(); crash != nil {
		fmt.Fprintf(os.Stderr, "%s has exited by itself: %v\n", n.name, *crash)
		return took, false
	}
	return took, ok
}

// demandLive waits until each of some operators says, at its own admin address, that it is live.
func (l *load) demandLive(p promise, when string, nodes ...*node) bool {
	return all(honest(nodes), func(n *node) bool {
		took, ok := l.await(n, stall+stall/2, n.ready)
		l.rec.check(p, ok && took <= stall, took, "%s took %.1f s to be live (%t) %s", n.name, took.Seconds(), ok, when)
		return ok
	})
}

// demandService waits until every honest mirror and gateway answers for every shard.
func (l *load) demandService(p promise, when string) bool {
	return all(honest(l.readers()), func(n *node) bool {
		took, ok := l.await(n, stall, func() bool { return l.serves(n) })
		return l.rec.check(p, ok, took, "%s took %.1f s to serve %s", n.name, took.Seconds(), when)
	})
}

// serves first asks whether a server is ready, since a query over UDP that is sent before it listens would be waited for in vain.
func (l *load) serves(n *node) bool {
	switch {
	case !n.ready():
		return false
	case n.role == updater:
		return l.dynamicUpdate()
	case n.role == primary:
		return true
	}
	for shard := range l.shards {
		name := l.nameIn(shard)
		if n.role == gateway && !l.dnsLookup(n, name) || n.role == mirror && !l.httpLookup(n, kindRead, name) {
			return false
		}
	}
	return true
}

// demandWebService checks that the mirrors do take writes over HTTP, and answer RDAP. A mirror that refused them all
// would break none of the promises about answers. A claim goes only to the mirror's nearest seat, so none is demanded
// if that seat may lie.
func (l *load) demandWebService() {
	all(honest(l.mirrors), func(n *node) bool {
		update := l.nextVersion(l.ownedName(0))
		claim := l.sign(get(client.DraftClaim(l.nameIn(0), nil, l.newOwner(record.Owner{}), dataOf(l.token()))), nil)
		took, ok := l.until(stall, func() bool {
			return l.httpWrite(n, update, false) == saved && l.rdapLookup(n, update.Name) && (len(l.liars) > 0 || l.httpWrite(n, claim, true) == saved)
		})
		return l.rec.check(readersReturn, ok, took, "%s took %.1f s to serve writes and RDAP", n.name, took.Seconds())
	})
}

// demandNoFalseAlarm checks that no operator has mistaken a crash for a damaged or restored disk. One that does gives
// up its memory, and five such would stop the registry.
func (l *load) demandNoFalseAlarm(when string) {
	for _, n := range honest(l.allOperators()) {
		l.rec.check(restartedOperatorsReturn, n.tampered || l.setAside(n) == nil, 0, "%s has set aside %v, though its disk is sound, %s", n.name, l.setAside(n), when)
	}
}

func (l *load) demandModestMemory(when string) {
	for _, n := range honest(l.all()) {
		peak := n.peakMiB()
		l.rec.check(noCrash, peak < memoryLimitMiB, 0, "%s has taken %d MiB %s", n.name, peak, when)
	}
}

func (l *load) status(c *caller) []client.Status {
	ctx, cancel := context.WithTimeout(l.ctx, 5*time.Second)
	defer cancel()
	return c.Status(ctx)
}

// demandStatus compares what an old client and a new one are told of the operators with what those say themselves.
func (l *load) demandStatus(when string) {
	fresh := l.dial(viaNew)
	defer fresh.Close()
	for _, c := range []*caller{l.observer, fresh} {
		before := map[*node]bool{}
		for _, n := range honest(l.allOperators()) {
			before[n] = n.ready()
		}
		for _, s := range l.status(c) {
			n := l.operators[s.Seat][s.Shard]
			if before[n] && (s.Err == nil || n.ready()) {
				l.rec.check(statusShowsTheLive, s.Err == nil, 0, "%s is live, but a %q client's Status says %v %s", n.name, c.via, s.Err, when)
			}
			if !n.lies {
				for accused := range s.Convicted.Seats() {
					l.rec.check(noFalseAccusation, slices.Contains(l.liars, accused), 0, "%s holds evidence against honest seat %d %s", n.name, accused, when)
				}
			}
			if k := s.Checkpoint; k != nil {
				first, _ := l.checkpoints.LoadOrStore([2]uint64{uint64(s.Shard), k.Number}, k.Digest())
				l.rec.check(agreement, first == k.Digest(), 0, "%s has another checkpoint %d %s", n.name, k.Number, when)
			}
		}
	}
}

// foremost returns the status of the honest operator that is in a shard's latest epoch and view.
func (l *load) foremost(shard int) client.Status {
	return users.Foremost(l.ctx, l.observer.Client, shard, l.liars)
}

var epochInLog = regexp.MustCompile(`msg=live .*epoch=(\d+)`)

const rejoinInLog = "a seat has been let back in"

// rejoins counts those that the honest operators have logged, in all shards.
func (l *load) rejoins() (count int) {
	for _, n := range slices.Concat(l.operators[:]...) {
		if !n.lies {
			count += bytes.Count(get(os.ReadFile(l.log(n))), []byte(rejoinInLog))
		}
	}
	return count
}

// epoch returns the latest that an honest operator has logged. It does not rely on Status, which is itself being checked.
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

func seatsOf(nodes []*node) string { return fmt.Sprint(hostsOf(nodes)) }
