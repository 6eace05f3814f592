package wide

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/child"
	"github.com/ark-registry/ark/internal/lab/users"
)

// wrongClocks leaves the clocks jumping for the rest of the run: the operators' by years, which outlasts the relays' warrants,
// the mirrors' by weeks, and the gateways' by nearly as much as DNSSEC allows.
func (s *script) wrongClocks() {
	const day = 24 * time.Hour
	most := map[role]time.Duration{operator: 10 * 365 * day, mirror: 60 * day}
	s.note("the clocks of all operators, mirrors and DNS gateways jump back and forth")
	for _, n := range honest(slices.Concat(s.allOperators(), s.mirrors, s.gateways)) {
		s.kill(n)
		// A gateway may be two minutes behind a validator, and twenty ahead.
		n.program, n.wrongBy = s.program(arkWithWrongClock), skew{behind: 110 * time.Second, ahead: 19 * time.Minute}
		if n.role != gateway {
			by := time.Duration(s.rng.Int64N(int64(2*most[n.role]))) - most[n.role]
			n.wrongBy = skew{by, by}
		}
		s.start(n)
		s.demandLive(noClockIsTrusted, "with a wrong clock", n)
	}
	s.sleep(20 * time.Second)
	s.demandProgress(noClockIsTrusted, stall, "while "+s.latest)
}

// files aims the output of commands at files that cannot be replaced, and gives operators files of a format from the future.
func (s *script) files() {
	name := s.ownedName(0).Name
	victims := s.ofSeats(s.honestSeats(min(3, s.spare()))...)
	if len(victims) == 0 {
		return
	}
	stopped := victims[0]
	s.stop(victims...)
	s.note("commands are told to write over keys and a ledger")
	config, mirrorKey := s.configure(stopped), s.secrets.MirrorKey(0).Public().Checksummed()
	for _, file := range []string{s.path("owner-7.key"), stopped.keyFile, s.path("%s/ledger-pages", stopped.data()), s.path("genesis.json")} {
		for _, args := range [][]string{
			{"keygen", file},
			{"lookup", name, "--out", file},
			{"lookup", name, "--proof", file},
			{"claim", users.SecretName(), "--key", "owner-0.key", "--out", file},
			{"claim", users.SecretName(), "--key", "owner-0.key", "--propose", file},
			{"request", name, "--key", "owner-0.key", "--out", file},
			{"zone", "--out", file},
			{"page", "--gateway", "https://example.org", "--out", file},
			{"roster", "amend", "--claim-bytes", "100000", "--out", file},
			{"operator", "certify", "--config", config, "--mirror-key", mirrorKey, "--addr", "example.org:7300", "--out", file},
			{"operator", "init", "--config", config},
			{"dns", "--listen", "127.0.0.1:5300", "--anchor", file},
		} {
			before := get(os.ReadFile(file))
			s.runBriefly(args...)
			after, _ := os.ReadFile(file)
			s.rec.check(filesAreKept, bytes.Equal(before, after), 0, "ark %v changed %s", args, file)
		}
	}
	for i, n := range victims {
		file := get(filepath.Glob(s.path("%s/%s", n.data(), []string{"ledger-pages", "ledger-checkpoint", "wal-0*"}[i%3])))[0]
		future := inFutureFormat(get(os.ReadFile(file)))
		must(os.WriteFile(file, future, 0o600))
		code := s.runBrieflyOn(n, "operator", "run", "--config", s.configure(n))
		after, _ := os.ReadFile(file)
		s.rec.check(filesAreKept, code == exitUsage && bytes.Equal(future, after), 0, "with %s in a future format, %s exited with %d, and kept it: %t", file, n.name, code, bytes.Equal(future, after))
	}
	s.wipe(victims...)
	s.owed = forgetfulOperatorsReturn
	s.note("%s are given files of a future format, and then wiped", seatsOf(victims))
}

// inFutureFormat gives a file the first line that a later release might: "ark", the kind of file, a version, and a checksum of those.
func inFutureFormat(file []byte) []byte {
	line, rest, _ := bytes.Cut(file, []byte("\n"))
	words := fmt.Appendf(nil, "ark %s 9", bytes.Fields(line)[1])
	sum := sha256.Sum256(words)
	return append(fmt.Appendf(words, " %x\n", sum[:4]), rest...)
}

// runBriefly runs ark, and kills it if it goes on for long, as a server would. It returns the exit code.
func (s *script) runBriefly(args ...string) int { return s.runOrKill(s.ark(args...)) }

func (s *script) runBrieflyOn(n *node, args ...string) int {
	return s.runOrKill(s.at(n, s.command(slices.Concat(s.enter(n.host), []string{s.program(ark)}, args)...)))
}

func (s *script) runOrKill(cmd *exec.Cmd) int {
	p := get(child.Start(cmd, s.path("commands.log")))
	defer time.AfterFunc(writeLimit, func() { child.Kill(p) }).Stop()
	return exitCode(p.Wait())
}
