package wide

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// leaders returns the next n honest seats that are to lead shard 0.
func (s *script) leaders(n int) (list []int) {
	for seat := s.foremost(0).Leader; len(list) < n; seat = (seat + 1) % seats {
		if !slices.Contains(s.liars, seat) {
			list = append(list, seat)
		}
	}
	return list
}

// endure harms the next leaders. Claims must get through within seconds, and an update and a lookup must not wait for them.
func (s *script) endure(count int, harm func(seats []int), what string) {
	prev, victims := s.ownedName(0), s.leaders(count)
	harm(victims)
	s.note(what, victims)
	var updating sync.WaitGroup
	defer updating.Wait()
	updating.Go(func() {
		c, update := pick(s.clients), s.nextVersion(prev)
		took, ok := s.until(stall, func() bool {
			return s.save(c, "update", prev, update, writeLimit) == saved && s.lookup(c, kindRead, prev.Name)
		})
		s.rec.check(updatesNeedNoLeader, ok && took < fourBadLeaders, took, "an update and a lookup took %.1f s while "+what, took.Seconds(), victims)
	})
	s.demandProgress(badLeadersCostSeconds, time.Duration(count)*oneBadLeader+grace, "while "+s.latest)
}

// oneBadLeader is the most that one bad leader may cost a claim, before any timeout has grown. The worst case is a
// leader that sends heartbeats and proposes nothing.
const oneBadLeader = 1800 * time.Millisecond

// fourBadLeaders is the least that four bad leaders in a row cost a write which needs the log.
const fourBadLeaders = 4 * 1200 * time.Millisecond

func (s *script) leaderPaused() {
	s.endure(min(1, s.spare()), func(seats []int) { s.pause(s.ofSeats(seats...)...) }, "the leader %v is paused for 35 s")
	s.sleep(35 * time.Second)
}

func (s *script) leadersKilled() {
	s.endure(s.spare(), func(seats []int) { s.kill(s.ofSeats(seats...)...) }, "the next leaders %v are dead")
}

func (s *script) leadersDeaf() {
	s.endure(s.spare(), func(seats []int) { must(s.cut(allBut(), seats)) }, "the next leaders %v hear no peer")
}

func (s *script) leadersMute() {
	s.endure(s.spare(), func(seats []int) { must(s.cut(seats, allBut())) }, "no peer hears the next leaders %v")
}

// timeClaims makes one claim after another, at honest operators alone, until during returns. It returns how long each took, in rising order.
func (s *script) timeClaims(during func()) (times []time.Duration) {
	var addrs []string
	for _, n := range honest(s.allOperators()) {
		addrs = append(addrs, n.addr())
	}
	c := s.dialThrough(viaGo, addrs, dialAmong(addrs, s.newSource()))
	defer c.Close()
	claim := func() time.Duration {
		name := s.nameIn(0)
		s.names.KeepApart(name)
		r := s.sign(get(client.DraftClaim(name, nil, s.newOwner(record.Owner{}), dataOf(s.token()))), nil)
		took, _ := s.until(stall, func() bool { return s.save(c, "timed", nil, r, writeLimit) == saved })
		return took
	}
	claim() // The client connects.
	var over atomic.Bool
	var claiming sync.WaitGroup
	claiming.Go(func() {
		for ; len(times) == 0 || !over.Load(); time.Sleep(20 * time.Millisecond) {
			times = append(times, claim())
		}
		slices.Sort(times)
	})
	defer claiming.Wait()
	defer over.Store(true)
	during()
	return
}

// restartsCostAtMost bounds what a restart may cost a claim. A leader that leaves without handing over costs about as
// much, so this limit alone would not expose one. Most restarts must therefore cost less than half of it.
const restartsCostAtMost = time.Second

// restartEach stops operators for some time, each as soon as the one before says that it is ready. Every request is owed an answer meanwhile,
// no claim may be held up, and nobody may have to rejoin.
func (s *script) restartEach(count int, down time.Duration, next func(turn int) *node, what string) {
	s.sleep(2 * time.Second) // A rejoin that the last episode has brought about is over by then.
	before := s.rejoins()
	s.note("%s", what)
	times := s.timeClaims(func() {
		s.window(event{Kind: kindServed}, func() {
			for turn := range count {
				n := next(turn)
				s.stop(n)
				s.sleep(down)
				s.start(n)
				s.demandLive(restartedOperatorsReturn, "while "+what, n)
			}
		})
	})
	after, slowest, usual := s.rejoins(), slices.Max(times), times[max(0, len(times)-count/2)]
	s.rec.check(restartedOperatorsReturn, len(s.liars) > 0 || before == after, 0, "operators have logged %d rejoins for those restarts", after-before)
	s.rec.check(restartsHoldNothingUp, len(s.liars) > 0 || slowest < restartsCostAtMost && usual < restartsCostAtMost/2, slowest,
		"the slowest of %d claims took %.2f s, and %d took %.2f s or more, while %s", len(times), slowest.Seconds(), count/2, usual.Seconds(), what)
}

// leadersStopped restarts each leader in turn, which is the worst order for a rolling upgrade. Each stays down for a
// while, or a quick return would hide that it had not handed over.
func (s *script) leadersStopped() {
	s.restartEach(10, 2*restartsCostAtMost, func(int) *node { return s.operators[s.leaders(1)[0]][0] }, "whoever leads is restarted, ten times in a row")
}

// lateLeadersAdd is the delay that a leader may add to every claim without being replaced. A claim is allowed as much
// again for its normal latency.
const lateLeadersAdd = 250 * time.Millisecond

// demandLittleDelay times claims for some 20 s. A few may wait while leaders are replaced, but the usual one only as long as a leader may be late.
func (s *script) demandLittleDelay(step func()) {
	times := s.timeClaims(func() {
		for began := time.Now(); time.Since(began) < 20*time.Second; {
			step()
		}
	})
	// Weight the median by time, so that many quick claims cannot make up for a long spell of slow ones.
	var total, sum, usual time.Duration
	for _, took := range times {
		total += took
	}
	for i := 0; sum <= total/2; i++ {
		usual, sum = times[i], sum+times[i]
	}
	slowest := slices.Max(times)
	s.rec.check(lateLeadersGainLittle, usual < 2*lateLeadersAdd && slowest < tolerated*oneBadLeader+grace, usual,
		"of %d claims the usual one took %.2f s, and the slowest %.2f s, while %s", len(times), usual.Seconds(), slowest.Seconds(), s.latest)
}

// leaderFitful has the leader be late again and again: first by a little less than it may be, and then by much more, though never for the
// 1.2 s after which a silent one is replaced.
func (s *script) leaderFitful() {
	for _, late := range []time.Duration{200 * time.Millisecond, 800 * time.Millisecond} {
		leader := s.ofSeats(s.leaders(1)...)
		s.note("the leader %s runs for %v after each pause of %v", seatsOf(leader), late/8, late)
		s.demandLittleDelay(func() {
			s.pause(leader...)
			s.sleep(late)
			s.start(leader...)
			s.sleep(late / 8)
		})
	}
}

// leadersLate is for liars in the first seats, who are the first to lead.
func (s *script) leadersLate() {
	s.note("the liars %v send everything late, and seat %d leads", s.liars, s.foremost(0).Leader)
	s.demandLittleDelay(func() { s.sleep(time.Second) })
	s.note("seat %d leads", s.foremost(0).Leader)
}
