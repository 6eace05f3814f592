package wide

import (
	"slices"
	"sync"
	"time"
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

// oneBadLeader is the most that it costs with the plain patience, which is so if it pulses and proposes nothing.
const oneBadLeader = 1800 * time.Millisecond

// fourBadLeaders is the least that they cost a write which needs the log.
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
