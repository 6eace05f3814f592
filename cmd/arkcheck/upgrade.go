package main

import (
	"path/filepath"
	"slices"

	"github.com/ark-registry/ark/cmd/arkcheck/internal/loopback"
	"github.com/ark-registry/ark/roster"
)

// upgrade follows "Upgrading" in docs/operating.md. It moves every operator to the newer program in turn, and then two honest ones
// back, unless the older refuses their files. If the newer has a later revision of the rules, the roster then switches to that.
// It stops at a stall.
func (s *schedule) upgrade(older, newer string) {
	if s.spare() > 0 { // Otherwise nothing promises that a write is saved while an operator is down.
		defer s.load.WriteSteadily(s.ctx)()
	}
	for _, seat := range s.anyone(loopback.Seats) {
		if !s.install(seat, newer) {
			return
		}
	}
	revision := s.load.Foremost(s.ctx).Revision
	var laggards []int
	for _, seat := range s.honest(2) {
		program := newer
		if s.cluster.Refuses(s.ctx, seat, older) {
			s.note("%d cannot go back, since the older program refuses its files", seat)
		} else {
			program, laggards = older, append(laggards, seat)
		}
		if !s.install(seat, program) {
			return
		}
	}
	if revision > s.load.Roster().Rules.Revision {
		s.revise(revision, laggards, newer)
	}
}

// install restarts an operator as another program. Writes must go on while it is down, if the liars leave room for that, and once it has returned.
func (s *schedule) install(seat int, program string) bool {
	s.cluster.Install(seat, program)
	s.note("stop %d, and install %s", seat, filepath.Base(program))
	wentOn := s.spare() == 0 || s.load.DemandProgress(s.ctx, "during "+s.latest)
	return s.heal() && wentOn
}

// revise switches to a revision of the rules, which must be refused while some honest seats run the older program. If the liars leave
// room for it, one of those is left behind by the switch, and upgrades only afterwards.
func (s *schedule) revise(revision int, laggards []int, newer string) {
	change := s.cluster.DraftRevision(s.load.Roster(), revision)
	if change == nil {
		return
	}
	var excused roster.Set
	for _, seat := range s.liars {
		excused = excused.With(seat)
	}
	laggards = slices.DeleteFunc(laggards, func(seat int) bool { return s.load.CanRun(s.ctx, seat, revision) })
	for len(laggards) > 0 {
		s.note("submit revision %d, which %v cannot run", revision, laggards)
		if !s.load.DemandRefusal(s.ctx, change, excused) {
			return
		}
		if len(laggards) == 1 && s.spare() > 0 {
			excused = excused.With(laggards[0])
			break
		}
		if !s.install(laggards[0], newer) {
			return
		}
		laggards = laggards[1:]
	}
	s.note("switch to revision %d without %v", revision, slices.Collect(excused.Seats()))
	if !s.load.Revise(s.ctx, change, excused) || !s.load.DemandProgress(s.ctx, "after "+s.latest) {
		return
	}
	for _, seat := range laggards {
		if s.load.AwaitLeftBehind(s.ctx, seat) {
			s.install(seat, newer)
		}
	}
}
