package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ark-registry/ark/cmd/arkcheck/internal/load"
	"github.com/ark-registry/ark/cmd/arkcheck/internal/loopback"
	"github.com/ark-registry/ark/internal/lab/history"
)

// tolerated is how many operators may lie, or have lost their memory, at once.
const tolerated = (loopback.Seats - 1) / 3

var behaviours = []string{"equivocate", "forge", "withhold", "replay", "stale", "erase", "censor", "slow"}

// drawLies chooses the liars' behaviours. Each gets two in turn, so that four liars have all eight between them, and
// each of the others by chance. If there are too many liars, the run is meant to show that the checks can fail. They
// then all equivocate, and do nothing that would get in the way.
func drawLies(rng *rand.Rand, liars []int) map[int][]string {
	lies, order := map[int][]string{}, rng.Perm(len(behaviours))
	for i, seat := range liars {
		if len(liars) > tolerated {
			lies[seat] = []string{"equivocate"}
			continue
		}
		for b, behaviour := range behaviours {
			if order[b]/2 == i%4 || rng.IntN(4) == 0 {
				lies[seat] = append(lies[seat], behaviour)
			}
		}
	}
	return lies
}

// A schedule draws every fault from the seed alone, whatever the cluster does in between, except that some aim at the leader.
type schedule struct {
	ctx     context.Context
	rng     *rand.Rand
	cluster *loopback.Cluster
	load    *load.Load
	rec     *history.Recorder
	log     io.Writer
	liars   []int
	latest  string // fault
}

// random returns the episodes whose victims are drawn by chance.
func (s *schedule) random() []func() {
	episodes := []func(){s.tolerable, s.killFive, s.pauseFive, s.split, s.splitBrain, s.oneWay, s.flap, s.killAll, s.churn}
	if s.spare() > 0 {
		episodes = append(episodes, s.wipe, s.rollBack, s.wipeInTrouble)
	}
	return episodes
}

// play goes through the episodes in a random order, rounds times. After each it repairs all that it broke, and waits
// for everyone to recover, so that lost disks never add up to too many. It stops at a stall.
func (s *schedule) play(episodes []func(), rounds int) {
	for range rounds {
		for _, i := range s.rng.Perm(len(episodes)) {
			episodes[i]()
			healed := s.heal()
			if !healed {
				return
			}
		}
	}
}

func (s *schedule) heal() bool {
	when := "after " + s.latest
	if s.rng.IntN(2) == 0 {
		s.cluster.Reset()
	}
	s.cluster.Cut(nil)
	s.cluster.Start(s.anyone(loopback.Seats)...)
	s.note("heal")
	return s.load.Await(s.ctx, history.Recovered, when) && s.load.DemandProgress(s.ctx, when)
}

func (s *schedule) note(format string, args ...any) {
	s.latest = fmt.Sprintf(format, args...)
	s.rec.Note(history.Fault, "%s", s.latest)
	fmt.Fprintf(s.log, "%6.1fs %s\n", s.rec.Now().Seconds(), s.latest)
}

// wait sleeps for between half of most and all of it.
func (s *schedule) wait(most time.Duration) {
	select {
	case <-time.After(most/2 + time.Duration(s.rng.Int64N(int64(most/2)))):
	case <-s.ctx.Done():
	}
}

func (s *schedule) spare() int { return max(0, tolerated-len(s.liars)) }

func (s *schedule) anyone(n int) []int { return s.rng.Perm(loopback.Seats)[:n] }

func (s *schedule) honest(n int) []int {
	seats := slices.DeleteFunc(s.anyone(loopback.Seats), func(seat int) bool { return slices.Contains(s.liars, seat) })
	return seats[:min(n, len(seats))]
}

// outage holds a fault that leaves no quorum.
func (s *schedule) outage(format string, args ...any) {
	s.note(format, args...)
	window := history.Event{Kind: history.Outage, Start: s.rec.Now(), Note: s.latest}
	s.load.DemandStale(s.ctx)
	s.wait(2 * time.Second)
	s.rec.Add(window)
}

// tolerable leaves exactly a quorum of honest operators, who must carry on.
func (s *schedule) tolerable() {
	seats := s.honest(s.spare())
	if len(s.liars) > 0 {
		seats = append(seats, s.liars[s.rng.IntN(len(s.liars))])
	}
	s.cluster.Pause(seats[0])
	s.cluster.Kill(seats[1:]...)
	s.note("pause %v, kill %v", seats[:1], seats[1:])
	s.wait(time.Second)
	s.load.DemandProgress(s.ctx, "during "+s.latest)
}

func (s *schedule) killFive() {
	seats := s.honest(tolerated + 1)
	s.cluster.Kill(seats...)
	s.outage("kill %v", seats)
}

func (s *schedule) pauseFive() {
	seats := s.honest(tolerated + 1)
	s.cluster.Pause(seats...)
	s.outage("pause %v", seats)
}

// partition parts the seats, with the even clients, from everyone else. Bridges reach both sides, and loners neither.
func (s *schedule) partition(seats, bridges, loners []int) {
	inside := func(p loopback.Party) bool {
		return slices.Contains(seats, p) || p >= loopback.Seats && (p-loopback.Seats)%2 == 0
	}
	bridges = append([]int{loopback.Client(load.Observer)}, bridges...)
	s.cluster.Cut(func(from, to loopback.Party) bool {
		apart := inside(from) != inside(to) || slices.Contains(loners, from) || slices.Contains(loners, to)
		return apart && !slices.Contains(bridges, from) && !slices.Contains(bridges, to)
	})
}

// split partitions the operators so that no side has a quorum. Liars sign with each other's keys, so all of them count
// on a side that has any. The honest seats that would then make a ninth are cut off alone.
func (s *schedule) split() {
	seats, signers, loners := s.anyone(5+s.rng.IntN(4)), map[bool]int{}, []int{}
	for _, liar := range s.liars {
		signers[slices.Contains(seats, liar)] = len(s.liars)
	}
	for seat := range loopback.Seats {
		if side := slices.Contains(seats, seat); !slices.Contains(s.liars, seat) {
			signers[side]++
			if signers[side] >= loopback.Seats-tolerated {
				loners = append(loners, seat)
			}
		}
	}
	s.partition(seats, nil, loners)
	s.outage("part %v from the rest, and %v from all", seats, loners)
}

// splitBrain is the liars' best chance: with them, one side has just a quorum, and the other as much as is left.
func (s *schedule) splitBrain() {
	seats := s.honest(tolerated)
	s.partition(seats, s.liars, nil)
	s.note("part %v from the rest, with the liars on both sides", seats)
	s.wait(4 * time.Second)
}

func (s *schedule) oneWay() {
	seats := s.anyone(2 + s.rng.IntN(4))
	deaf, mute := seats[:len(seats)/2], seats[len(seats)/2:]
	s.cluster.Cut(func(from, to loopback.Party) bool { return slices.Contains(deaf, to) || slices.Contains(mute, from) })
	s.note("one way: %v hear nothing, %v are not heard", deaf, mute)
	s.wait(3 * time.Second)
}

// flap cuts a new random fifth of all directions, again and again.
func (s *schedule) flap() {
	s.note("flap random links, one way each")
	for range 5 {
		cut := map[[2]loopback.Party]bool{}
		for parties := loopback.Client(load.Clients); len(cut) < parties*parties/5; {
			cut[[2]loopback.Party{s.rng.IntN(parties), s.rng.IntN(parties)}] = true
		}
		s.cluster.Cut(func(from, to loopback.Party) bool { return cut[[2]loopback.Party{from, to}] })
		s.wait(800 * time.Millisecond)
	}
}

// killAll kills every operator, and brings just a quorum back first. So a saved write must be on more disks than those
// that are still down.
func (s *schedule) killAll() {
	seats := s.anyone(loopback.Seats)
	s.wait(time.Second)
	s.cluster.Kill(seats...)
	s.cluster.Start(seats[tolerated:]...)
	s.note("kill all, and start all but %v", seats[:tolerated])
	s.wait(3 * time.Second)
}

func (s *schedule) churn() {
	s.note("kill and restart three at a time")
	for range 5 {
		seats := s.anyone(3)
		s.cluster.Kill(seats...)
		s.cluster.Start(seats...)
		s.wait(600 * time.Millisecond)
	}
}

func (s *schedule) wipe() {
	seats := s.honest(s.spare())
	s.cluster.Wipe(seats...)
	s.note("wipe %v", seats)
}

func (s *schedule) rollBack() {
	seats := s.honest(s.spare())
	s.cluster.Snapshot(seats...)
	s.note("snapshot %v", seats)
	s.load.DemandProgress(s.ctx, "after "+s.latest)
	s.wait(time.Second)
	s.cluster.RollBack(seats...)
	s.note("roll back %v", seats)
}

// wipeInTrouble wipes operators while a partition holds writes up, and kills everyone while they recover.
func (s *schedule) wipeInTrouble() {
	s.splitBrain()
	s.wipe()
	s.cluster.Start(s.anyone(loopback.Seats)...)
	s.wait(time.Second)
	s.cluster.Cut(nil)
	s.wait(time.Second)
	s.cluster.Kill(s.anyone(loopback.Seats)...)
	s.note("kill all during a recovery")
}
