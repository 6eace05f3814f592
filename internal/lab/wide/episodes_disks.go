package wide

import (
	"fmt"
	"io/fs"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/lab/rig"
)

func (s *script) powerCutAndWipe() {
	s.powerCutAll()
	victims := s.ofSeats(s.honestSeats(s.spare())...)
	s.wipe(victims...)
	s.owed = forgetfulOperatorsReturn
	s.note("cut the power of all, and wipe %s", seatsOf(victims))
}

// inTurn harms all honest operators, as many at a time as may lose their memory, and waits for each to be live again.
func (s *script) inTurn(what string, harm func(...*node)) {
	for group := range slices.Chunk(s.honestSeats(seats), max(1, s.spare())) {
		victims := s.ofSeats(group...)
		harm(victims...)
		s.note("%s %v", what, group)
		s.start(victims...)
		if !s.demandLive(forgetfulOperatorsReturn, "after: "+s.latest, victims...) {
			return
		}
	}
}

func (s *script) wipeInTurn() { s.inTurn("wipe", s.wipe) }

// rollBackInTurn takes every disk back to one moment, one group after another.
func (s *script) rollBackInTurn() {
	s.snapshot(honest(s.allOperators())...)
	s.wait(4 * time.Second)
	s.inTurn("roll back", s.rollBack)
}

// restoreInTurn is the same with backups that the machines can recognise.
func (s *script) restoreInTurn() {
	s.snapshot(honest(s.allOperators())...)
	s.wait(4 * time.Second)
	s.inTurn("restore", s.restore)
}

func (s *script) rollBackAndRestart(age time.Duration) {
	victims := s.ofSeats(s.honestSeats(s.spare())...)
	s.snapshot(victims...)
	s.wait(age)
	s.kill(s.allOperators()...)
	s.rollBack(victims...)
	s.owed = forgetfulOperatorsReturn
	s.note("kill all, and roll %s back by up to %v", seatsOf(victims), age)
}

func (s *script) rollBackAndRestartAll() { s.rollBackAndRestart(6 * time.Second) }
func (s *script) rollBackAMoment()       { s.rollBackAndRestart(40 * time.Millisecond) }

// killAtRejoin kills a wiped operator just as a peer has the checkpoint that grants its rejoin.
func (s *script) killAtRejoin() {
	list := s.honestSeats(2)
	victim, peer := s.operators[list[0]][0], s.operators[list[1]][0]
	s.wipe(victim)
	s.owed = forgetfulOperatorsReturn
	for range 2 {
		granted := s.awaitLog(peer, rejoinInLog)
		s.start(victim)
		granted(stall)
		s.kill(victim)
		s.note("kill the wiped %s just as its rejoin is granted", victim.name)
	}
}

// ancientDisks restores disks from before their seats' new keys, a rejoin and a restart of all.
func (s *script) ancientDisks() {
	list := s.honestSeats(s.spare())
	victims := s.ofSeats(list...)
	s.snapshot(victims...)
	for _, seat := range list[:(len(list)+1)/2] {
		s.rekeySeat(seat, s.trouble)
		s.start(s.operators[seat]...)
		s.demandLive(changesComplete, "after: "+s.latest, s.operators[seat]...)
	}
	s.wait(3 * time.Second)
	s.kill(s.allOperators()...)
	s.rollBack(slices.Concat(victims, s.mirrors)...)
	s.owed = forgetfulOperatorsReturn
	s.note("kill all, and roll %v and the mirrors back to before the changes of key", list)
}

// wipesAndKills wipes the leaders again as soon as they are back, and kills them as they return.
func (s *script) wipesAndKills() {
	victims := s.ofSeats(s.leaders(s.spare())...)
	s.wipe(victims...)
	s.start(victims...)
	s.note("wipe the next leaders %s", seatsOf(victims))
	s.demandLive(forgetfulOperatorsReturn, "after: "+s.latest, victims...)
	s.wipe(victims...)
	s.owed = forgetfulOperatorsReturn
	s.note("wipe %s again, and kill them twice as they return", seatsOf(victims))
	for range 2 {
		s.start(victims...)
		s.wait(time.Second)
		s.kill(victims...)
	}
}

// disksFull lets no file of an honest server grow beyond a size that its busiest will soon reach, so that a write is cut short.
func (s *script) disksFull() {
	victims := honest(slices.Concat(s.allOperators(), s.mirrors))
	for _, n := range victims {
		var largest int64
		filepath.Walk(s.path("%s", n.data()), func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				largest = max(largest, info.Size())
			}
			return nil
		})
		n.mayExit.Store(true)
		s.do(exec.Command("prlimit", "--pid", fmt.Sprint(n.Process().Pid()), fmt.Sprint("--fsize=", largest+s.rng.Int64N(20_000))))
	}
	s.note("the disks of all operators and mirrors fill up")
	s.sleep(8 * time.Second)
	exited := len(victims) - len(rig.Processes(victims...))
	s.rec.check(badDisksAreNoticed, exited > 0, time.Nanosecond, "%d of %d servers exited when their disks were full", exited, len(victims))
	s.kill(victims...)
	for _, n := range victims {
		n.mayExit.Store(false)
	}
}

func (s *script) damage() {
	for i, seat := range s.honestSeats(s.spare()) {
		n := s.operators[seat][s.rng.IntN(s.shards)]
		s.kill(n)
		n.tampered = true
		before := len(s.setAside(n))
		file := s.path("data-%s/%s", n.name, []string{"ledger-pages", "ledger-checkpoint"}[i%2])
		flipByte(file, func(size int) int { return size / 2 })
		s.note("damage %s", file[len(s.dir):])
		s.start(n)
		s.demandSetAside(n, before)
	}
	s.owed = forgetfulOperatorsReturn
}

// fiveOldDisks checks a case that could fork the registry although nobody lies. Four operators are down while the other
// nine save writes. Then five of those nine are restored from backups, and the other four, who have the writes, are
// down for a while. The five must count as having lost their disks. So the registry has to wait until it is rescued,
// even once the four are back.
func (s *script) fiveOldDisks() { s.fiveGoBack("old disks", s.restore) }

// fiveSnapshots is like fiveOldDisks, but restores whole machines, on which nothing shows that they have gone back. To
// the nine that then run, it looks just like a power cut. The five are kept from voting only because no administrator
// vouches for them.
func (s *script) fiveSnapshots() { s.fiveGoBack("been restored whole", s.rollBack) }

func (s *script) fiveGoBack(how string, goBack func(...*node)) {
	list := s.rng.Perm(seats)
	behind, old, wise := s.ofSeats(list[:4]...), s.ofSeats(list[4:9]...), s.ofSeats(list[9:]...)
	s.pause(s.allOperators()...)
	s.kill(behind...)
	s.snapshot(old...)
	s.start(wise...)
	s.sleep(5 * time.Second)
	s.kill(slices.Concat(wise, s.mirrors)...)
	lostAt := s.rec.Now()
	goBack(old...)
	s.start(slices.Concat(behind, old)...)
	s.note("%v were down for 5 s; now %v have %s, and %v are down", list[:4], list[4:9], how, list[9:])
	s.window(event{Kind: kindOutage}, func() {
		s.sleep(15 * time.Second)
		s.start(s.all()...)
		s.sleep(10 * time.Second)
	})
	s.followRescueRunbook(lostAt, list[4:9])
}
