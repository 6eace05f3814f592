package main

import (
	"slices"
	"time"

	"github.com/ark-registry/ark/cmd/arkcheck/internal/loopback"
)

// aimed returns the episodes that chance would seldom find: those that hit the leader, a change of view, or the end of an epoch.
func (s *schedule) aimed() []func() {
	episodes := []func(){s.bounceLeader, s.killAllBetweenViews, s.longOutage, s.rollingCrash, s.newKey, s.newKeyInBlackout}
	if s.spare() > 0 {
		episodes = append(episodes, s.killLeaders, s.pauseLeader, s.deafenLeader, s.muteLeader, s.narrowLeader,
			s.wipeLeaders, s.rollBackLeaders, s.damageLeader)
	}
	return episodes
}

func (s *schedule) leader() int { return s.load.Foremost(s.ctx).Leader }

// leaders returns the next n honest seats that are to lead, beginning with the present leader.
func (s *schedule) leaders(n int) (seats []int) {
	for seat := s.leader(); len(seats) < n; seat = (seat + 1) % loopback.Seats {
		if !slices.Contains(s.liars, seat) {
			seats = append(seats, seat)
		}
	}
	return seats
}

// endure holds a fault that leaves nine honest operators in touch, who must carry on.
func (s *schedule) endure(format string, args ...any) {
	s.note(format, args...)
	s.wait(time.Second)
	s.load.DemandProgress(s.ctx, "during "+s.latest)
}

func (s *schedule) killLeaders() {
	seats := s.leaders(s.spare())
	s.cluster.Kill(seats...)
	s.endure("kill the next leaders %v", seats)
}

// pauseLeader wakes the leader only once its peers have forgotten the blocks that it missed.
func (s *schedule) pauseLeader() {
	seats := s.leaders(1)
	s.cluster.Pause(seats...)
	s.endure("pause the leader %v", seats)
	s.wait(8 * time.Second)
}

func (s *schedule) deafenLeader() {
	seats := s.leaders(s.spare())
	s.cluster.Cut(func(from, to loopback.Party) bool { return from < loopback.Seats && slices.Contains(seats, to) })
	s.endure("the next leaders %v hear only clients", seats)
}

func (s *schedule) muteLeader() {
	seats := s.leaders(s.spare())
	s.cluster.Cut(func(from, to loopback.Party) bool { return to < loopback.Seats && slices.Contains(seats, from) })
	s.endure("the next leaders %v are heard only by clients", seats)
}

// narrowLeader cuts the leader from five peers. That leaves it no quorum, though the seven others still hear from it.
func (s *schedule) narrowLeader() {
	leader := s.leaders(1)[0]
	far := slices.DeleteFunc(s.honest(loopback.Seats), func(seat int) bool { return seat == leader })[:tolerated+1]
	s.cluster.Cut(func(from, to loopback.Party) bool {
		return from == leader && slices.Contains(far, to) || to == leader && slices.Contains(far, from)
	})
	s.endure("cut the leader %d from %v", leader, far)
}

// bounceLeader brings the leader back before anyone has complained, with whatever it had not synced forgotten.
func (s *schedule) bounceLeader() {
	s.note("kill and restart the leader, again and again")
	for range 6 {
		leader := s.leader()
		s.cluster.Kill(leader)
		s.cluster.Start(leader)
		s.wait(time.Second)
	}
}

// killAllBetweenViews strikes about when the operators run out of patience with a dead leader.
func (s *schedule) killAllBetweenViews() {
	s.note("kill the leader, and then all")
	for range 3 {
		leader := s.leader()
		s.cluster.Kill(leader)
		time.Sleep(time.Second)
		s.wait(400 * time.Millisecond)
		seats := s.anyone(loopback.Seats)
		s.cluster.Kill(seats...)
		s.cluster.Start(seats...)
		s.wait(2 * time.Second)
	}
}

// longOutage outlasts the time for which a seat holds a write.
func (s *schedule) longOutage() {
	seats := s.honest(tolerated + 1)
	s.cluster.Pause(seats...)
	time.Sleep(16 * time.Second)
	s.outage("%v have been paused for 16 s", seats)
}

// rollingCrash does not wait for one operator to return before it kills the next.
func (s *schedule) rollingCrash() {
	s.note("kill and restart each in turn")
	for _, seat := range s.anyone(loopback.Seats) {
		s.cluster.Kill(seat)
		s.wait(400 * time.Millisecond)
		s.cluster.Start(seat)
	}
}

// wipeLeaders kills the wiped operators once more, while they ask to rejoin.
func (s *schedule) wipeLeaders() {
	seats := s.leaders(s.spare())
	s.cluster.Wipe(seats...)
	s.cluster.Start(seats...)
	s.note("wipe the next leaders %v, and kill them as they return", seats)
	s.wait(600 * time.Millisecond)
	s.cluster.Kill(seats...)
}

// rollBackLeaders takes back only a moment, so that the old disks still have the present checkpoint and view.
func (s *schedule) rollBackLeaders() {
	seats := s.leaders(s.spare())
	s.cluster.Snapshot(seats...)
	s.wait(400 * time.Millisecond)
	s.cluster.RollBack(seats...)
	s.note("roll the next leaders %v back by a moment", seats)
}

func (s *schedule) damageLeader() {
	for i, seat := range s.leaders(min(s.spare(), 3)) {
		pattern := []string{"wal-0*", "ledger-pages", "ledger-checkpoint"}[i]
		s.cluster.Damage(seat, pattern)
		s.note("damage %s of %d", pattern, seat)
	}
}

func (s *schedule) newKey() { s.rekeyLeader("", func() {}) }

func (s *schedule) newKeyInBlackout() {
	s.rekeyLeader(", and kill all once that is certified", func() {
		seats := s.anyone(loopback.Seats)
		s.cluster.Kill(seats...)
		s.cluster.Start(seats...)
	})
}

// rekeyLeader follows "A new key for the same operator" in docs/recovery.md.
func (s *schedule) rekeyLeader(and string, meanwhile func()) {
	seat := s.leaders(1)[0]
	s.note("give the leader %d a new key%s", seat, and)
	keyFile, change := s.cluster.DraftNewKey(s.load.Roster(), seat)
	if change != nil && s.load.ChangeRoster(s.ctx, change, meanwhile) {
		s.cluster.Rekey(seat, keyFile)
	}
}
