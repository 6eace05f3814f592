package wide

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// flipByte spoils the byte of a file at an offset that depends on its size.
func flipByte(file string, at func(size int) int) {
	data := get(os.ReadFile(file))
	data[at(len(data))] ^= 0xff
	must(os.WriteFile(file, data, 0o600))
}

func (s *script) demandSetAside(n *node, before int) {
	_, ok := s.until(stall, func() bool { return len(s.setAside(n)) > before })
	s.rec.check(badDisksAreNoticed, ok, 0, "%s has set nothing aside after: %s", n.name, s.latest)
}

// rotEverywhere spoils a byte of every honest server's ledger. Each has its bad byte in another place, so they can mend
// each other.
func (s *script) rotEverywhere() {
	victims, before := honest(append(s.allOperators(), s.mirrors...)), map[*node]int{}
	s.stop(victims...)
	for i, n := range victims {
		n.tampered, before[n] = true, len(s.setAside(n))
		flipByte(s.path("%s/ledger-pages", n.ledger()), func(size int) int { return size * (i + 1) / (len(victims) + 2) })
	}
	s.note("every ledger has a bad byte")
	s.start(victims...)
	for _, n := range victims {
		s.demandSetAside(n, before[n])
	}
}

// wrongLogs harms the write-ahead log of each honest operator in turn, in one of the ways that an accident or a
// careless administrator might.
func (s *script) wrongLogs() {
	const inTheFirstFrame = 100
	segments := func(n *node) []string { return get(filepath.Glob(s.path("%s/wal-0*", n.data()))) }
	borrow := func(n, lender *node, files string) {
		s.snapshot(lender)
		for _, file := range get(filepath.Glob(s.path("%s/%s", n.data(), files))) {
			must(os.Remove(file))
		}
		for _, file := range get(filepath.Glob(s.path("old-%s/%s", lender.name, files))) {
			s.do(exec.Command("cp", file, s.path("%s", n.data())))
		}
	}
	harms := []func(*node){
		func(n *node) { flipByte(segments(n)[0], func(int) int { return inTheFirstFrame }) },
		func(n *node) { must(os.Remove(segments(n)[0])) },
		func(n *node) { must(os.Truncate(segments(n)[len(segments(n))-1], inTheFirstFrame)) },
		func(n *node) { borrow(n, s.operators[(n.seat+1)%seats][n.shard], "*") },
		func(n *node) { borrow(n, s.operators[n.seat][(n.shard+1)%s.shards], "wal-*") },
	}
	s.inTurn("spoil, delete, cut short or swap the logs of", func(victims ...*node) {
		for _, n := range victims {
			if n.shard == 0 {
				s.kill(n)
				s.doubt(n)
				n.tampered = true
				harms[0](n)
				harms = append(harms[1:], harms[0])
			}
		}
	})
}

// disksFail keeps all the files of some operators from growing, so each of those must exit.
func (s *script) disksFail() {
	victims := s.ofSeats(s.honestSeats(s.spare())...)
	s.note("the disks of %s take no more writes", seatsOf(victims))
	for _, n := range victims {
		n.mayExit.Store(true)
		s.do(exec.Command("prlimit", "--pid", fmt.Sprint(n.Process().Pid()), "--fsize=0"))
	}
	all(victims, func(n *node) bool {
		took, exited := s.until(stall, func() bool { return n.Process() == nil })
		return s.rec.check(badDisksAreNoticed, exited, took, "%s exited (%t) %.1f s after its disk had failed", n.name, exited, took.Seconds())
	})
	s.demandProgress(progress, stall, "while "+s.latest)
	s.kill(victims...)
	for _, n := range victims {
		n.mayExit.Store(false)
	}
}

// secondProcesses starts two operators' keys again on another host, one on an empty directory and one on a copy. Both must wait.
func (s *script) secondProcesses() {
	var twins []*node
	for i, seat := range s.honestSeats(2) {
		n := s.operators[seat][0]
		twin := &node{role: operator, name: n.name + "-twin", host: s.primary.host, port: 7400 + i, seat: seat, program: n.program, keyFile: n.keyFile, prepared: true}
		twins = append(twins, twin)
	}
	s.wipe(twins[0])
	original := s.operators[twins[1].seat][0]
	s.snapshot(original)
	must(os.Rename(s.path("old-%s", original.name), s.path("old-%s", twins[1].name)))
	s.restore(twins[1])
	must(os.WriteFile(s.path("genesis.rosters"), nil, 0o644)) // Neither has a rollback guard, and would otherwise refuse to start at all.
	defer os.Remove(s.path("genesis.rosters"))
	s.start(twins...)
	defer s.kill(twins...)
	s.served(fmt.Sprintf("the keys of %d and %d run twice", twins[0].seat, twins[1].seat), 15*time.Second)
	for _, twin := range twins {
		s.rec.check(noFalseAccusation, !twin.ready(), 0, "%s is live beside the first process of its key", twin.name)
	}
}

// wrongRequests sends what the load never does, since it must change nothing: claims that are not sealed, a change of roster that
// is rightly signed but replaces two seats, and a change that has been made already.
func (s *script) wrongRequests() {
	s.note("claims are posted unsealed, two seats are to change at once, and a change is submitted again")
	for _, n := range honest(s.mirrors) {
		for path, field := range map[string]string{"/v1/claims": "envelope", "/v1/records": "record"} {
			name := s.nameIn(0)
			claim := s.sign(get(client.DraftClaim(name, nil, s.newOwner(record.Owner{}), dataOf(s.token()))), nil)
			e := event{Kind: kindWrite, Via: viaHTTP, Call: "claims", Name: name, Sent: claim.Bytes(), Wrong: "it was not sealed", Start: s.rec.Now(), Outcome: unknown}
			status, body := fetch(n.web()+path, map[string]any{field: claim.Bytes()})
			s.rec.add(e)
			s.rec.check(trueHTTPClaims, status/100 == 4, 0, "%s answered an unsealed claim at %s with %d %.200s", n.name, path, status, body)
		}
	}

	present := s.observer.Verifier().Roster()
	operators := slices.Clone(present.Operators)
	for _, seat := range s.honestSeats(2) {
		operators[seat], _ = s.newKey(seat)
	}
	s.demandNoChange("two seats have changed at once", s.signOffline(get(present.Rescue(operators)).Record.Content, present))

	if s.changeRules(func() {}) {
		made := s.observer.Verifier().Roster()
		ctx, cancel := context.WithTimeout(s.ctx, writeLimit)
		defer cancel()
		_, err := s.observer.HandOverSeat(ctx, made.Record)
		s.rec.check(changesVerify, err == nil && s.observer.Verifier().Roster().Version() == made.Version(), 0, "a change was submitted again: %v", err)
	}
}
