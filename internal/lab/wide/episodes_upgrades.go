package wide

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/ark-registry/ark/internal/lab/users"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// upgradeAtOnce gives a registry a life under the older release, and then has all stop and start as this one, as CHANGELOG.md
// says for a new protocol. The Go client cannot talk to the older release, so until then all is done with that release's commands.
func (s *script) upgradeAtOnce() {
	s.commands = s.older
	s.note("the registry is founded, amended and used with the older release")
	s.start(slices.Concat(s.allOperators(), s.mirrors)...)
	s.demandLive(upgradesLoseNothing, "under the older release", s.allOperators()...)
	for _, name := range s.dynamicNames {
		s.names.KeepApart(s.names.Use(name))
		s.cliWrite("claim", name, s.token(), "--key", "owner-0.key")
	}
	s.start(s.readers()...)
	s.do(s.ark("roster", "amend", "--claim-bytes", "3000000", "--out", "change.json"))
	for seat := range seats - tolerated {
		s.do(s.ark("roster", "sign", "change.json", "--yes", "--key", s.offlineKeyFile(seat)))
	}
	s.do(s.ark("roster", "submit", "change.json"))
	all(make([]struct{}, 32), func(struct{}) bool {
		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(time.Second) {
			name := s.names.Use(users.SecretName())
			s.cliWrite("claim", name, s.token(), "--key", "owner-1.key")
			s.cliWrite("set", name, s.token(), "--key", "owner-1.key", "--from", "1")
		}
		return true
	})
	if _, ok := s.until(3*stall, s.isLongAfterAnEpochsEnd); !ok {
		must(errors.New("the older release does not get far enough beyond the start of its epoch"))
	}
	s.do(s.ark("lookup", s.dynamicNames[0], "--out", "older.cert"))

	s.stop(s.all()...)
	s.boot(s.allOperators()...) // The older release has left no note in memory, so its administrators have to vouch.
	s.commands = s.program(ark)
	for _, n := range s.all() {
		n.program = s.program(ark)
	}
	s.start(s.all()...)
	s.note("all are stopped, and started as this release")
	s.owed = upgradesLoseNothing
	out, err := s.ark("verify", "--offline", "older.cert").CombinedOutput()
	s.rec.check(upgradesLoseNothing, err == nil, 0, "a certificate from the older release: %v: %s", err, out)
	all(s.names.All(), func(name string) bool { // The load goes on with the names that it has read.
		took, ok := s.until(stall, func() bool { return s.lookup(pick(s.clients), kindRead, name) })
		return s.rec.check(upgradesLoseNothing, ok, took, "a name from the older release was read in %.1f s", took.Seconds())
	})
}

// revise is the last step of an upgrade, and brings records of format 2 while the load goes on.
func (s *script) revise() {
	s.note("the roster is amended to revision 3")
	s.changeRoster(func(r *roster.Roster) (record.Content, error) {
		rules := r.Rules
		rules.Revision = roster.Revision3
		return r.Amend(rules)
	}, func() {})
}

var checkpointInStatus = regexp.MustCompile(`at checkpoint (\d+)`)

// isLongAfterAnEpochsEnd reports whether every shard is at least rejoin_checkpoints beyond the start of its epoch, as
// it must be for the upgrade.
func (s *script) isLongAfterAnEpochsEnd() bool {
	out, _ := s.ark("status").Output()
	found := checkpointInStatus.FindAllSubmatch(out, -1)
	for shard, match := range found {
		if get(strconv.ParseUint(string(match[1]), 10, 64)) < s.epoch(shard)+uint64(roster.DefaultRules().RejoinCheckpoints) {
			return false
		}
	}
	return len(found) == s.shards
}

// upgradeInTurn is for releases that share a protocol. One process at a time is stopped, and started as this release. Two operators are then taken
// back, which they may refuse if they cannot read what this release has written, and upgraded again.
func (s *script) upgradeInTurn() {
	restart := func(n *node, program string) {
		s.stop(n)
		n.program = program
		s.start(n)
	}
	for _, n := range honest(s.all()) {
		s.note("upgrade %s", n.name)
		restart(n, s.program(ark))
		if n.role == operator && !(s.demandLive(upgradesLoseNothing, "after: "+s.latest, n) && s.demandProgress(upgradesLoseNothing, stall, "after: "+s.latest)) {
			return
		}
	}
	for _, n := range s.ofSeats(s.honestSeats(2)...) {
		s.note("take %s back", n.name)
		n.mayExit.Store(true)
		restart(n, s.older)
		p := n.Process()
		took, ok := s.until(stall, func() bool { return n.ready() || n.Process() == nil })
		refusedFiles := n.Process() == nil && (p == nil || exitCode(p.Wait()) == exitUsage)
		s.rec.check(upgradesLoseNothing, ok && (refusedFiles || n.ready()), took, "%s went back in %.1f s, or refused to (%t)", n.name, took.Seconds(), refusedFiles)
		s.sleep(2 * time.Second)
		restart(n, s.program(ark))
		n.mayExit.Store(false)
		s.demandLive(upgradesLoseNothing, "after: "+s.latest, n)
	}
}

// rollingRestart stops and starts every honest operator as an upgrade would.
func (s *script) rollingRestart() {
	list := honest(s.allOperators())
	s.restartEach(len(list), 0, func(turn int) *node { return list[turn] }, "every operator is restarted in turn")
}

func (s *script) epochs() (byShard []uint64) {
	for shard := range s.shards {
		byShard = append(byShard, s.epoch(shard))
	}
	return byShard
}
