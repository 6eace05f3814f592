package wide

import (
	"slices"
	"time"
)

func (s *script) killAll() {
	for range 2 {
		s.wait(2 * time.Second)
		s.kill(s.all()...)
		late := s.honestSeats(s.spare())
		s.note("kill every process, and start all but seats %v", late)
		s.start(slices.Concat(s.ofSeats(allBut(late...)...), s.readers())...)
		s.demandProgress(progress, stall, "after: "+s.latest)
		s.start(s.all()...)
	}
}

// crashLoop kills operators at every stage of their starts.
func (s *script) crashLoop() {
	s.note("operators are killed again and again, most of them as they start")
	for began := time.Now(); time.Since(began) < 20*time.Second; {
		victims := s.ofSeats(s.honestSeats(1 + s.rng.IntN(seats))...)
		s.kill(victims...)
		s.start(victims...)
		s.wait(10 * time.Millisecond << s.rng.IntN(8))
	}
}

func (s *script) powerCutAll() {
	s.powerCut(slices.Concat(s.allOperators(), s.mirrors)...)
	s.note("cut the power of all operators and mirrors")
	s.wait(2 * time.Second)
}

// powerCutSome cuts the power of some hosts, which leaves the others with connections that those hosts have forgotten.
func (s *script) powerCutSome() {
	for _, count := range []int{s.spare(), 7} {
		victims := s.ofSeats(s.honestSeats(count)...)
		s.powerCut(victims...)
		for _, n := range victims { // With so few lost, they must return without an administrator.
			n.machine.Lock()
			n.machine.booted = count > s.spare()
			n.machine.Unlock()
		}
		s.note("cut the power of %s", seatsOf(victims))
		s.wait(2 * time.Second)
		s.recover()
	}
}

func (s *script) outage() {
	victims := s.honestSeats(tolerated + 1)
	s.pause(s.ofSeats(victims[:2]...)...)
	s.kill(s.ofSeats(victims[2:]...)...)
	s.note("pause %v and kill %v", victims[:2], victims[2:])
	s.window(event{Kind: kindOutage}, func() {
		s.sleep(9 * time.Second)
		s.kill(s.gateways[0], s.mirrors[0])
		s.start(s.gateways[0], s.mirrors[0])
		s.sleep(9 * time.Second)
	})
}

// partition splits the operators so that neither side has nine keys. The liars are on both sides, and the mirrors reach
// all.
func (s *script) partition() {
	list := s.honestSeats(seats)
	size := 8 - len(s.liars)
	for len(list) > size {
		must(s.cut(list[:size], list[size:]))
		must(s.cut(list[size:], list[:size]))
		list = list[size:]
	}
	s.note("part the honest operators into groups of at most %d", size)
	s.sleep(200 * time.Millisecond)
	s.window(event{Kind: kindParted}, func() { s.sleep(12 * time.Second) })
}

// longCut is how long a long partition lasts. It ends just after one of TCP's retransmissions, which by then are 100 s
// apart.
const longCut = 125 * time.Second

// longPartition parts five honest operators from the rest, so that neither side has a quorum.
func (s *script) longPartition() {
	few := s.honestSeats(tolerated + 1)
	must(s.sever(few, allBut(few...)))
	s.note("no packet passes between %v and the other operators for %v", few, longCut)
	s.window(event{Kind: kindParted}, func() { s.sleep(longCut) })
}

// longPowerCut has five hosts stay dark for a while, and then start afresh.
func (s *script) longPowerCut() {
	few := s.honestSeats(tolerated + 1)
	must(s.sever(few, slices.Concat(allBut(few...), hostsOf(s.mirrors), hostsOf(s.gateways))))
	s.powerCut(s.ofSeats(few...)...)
	s.note("%v have no power for %v", few, longCut)
	s.window(event{Kind: kindOutage}, func() { s.sleep(longCut) })
}

// pauseAll pauses every server for longer than any timer, even that of an idle connection. Only the clients go on.
func (s *script) pauseAll() {
	s.pause(s.all()...)
	s.note("pause every server for 65 s")
	s.sleep(65 * time.Second)
}

// chaos makes one fault after another, without waiting for recovery. Only operators of one fixed group lose their
// memory, so that those and the liars never exceed four.
func (s *script) chaos() {
	forgetful := s.honestSeats(s.spare())
	s.owed = forgetfulOperatorsReturn
	s.snapshot(s.ofSeats(forgetful...)...)
	s.note("chaos, in which %v may lose their memory", forgetful)
	for began := time.Now(); time.Since(began) < 40*time.Second; s.wait(1500 * time.Millisecond) {
		list := s.rng.Perm(seats)[:1+s.rng.IntN(6)]
		some, reader := s.ofSeats(list...), s.readers()[s.rng.IntN(len(s.readers()))]
		switch dice := s.rng.IntN(14); {
		case dice == 0:
			s.kill(append(some, reader)...)
			s.note("  kill %v and %s", list, reader.name)
		case dice == 1:
			s.pause(append(some, reader)...)
			s.note("  pause %v and %s", list, reader.name)
		case dice == 2:
			must(s.heal())
			must(s.cut(list, allBut(list...)))
			s.note("  nobody else hears %v", list)
		case dice == 3:
			must(s.heal())
			must(s.cut(allBut(list...), list))
			s.note("  %v hear nobody else", list)
		case dice == 4:
			s.powerCut(some...)
			s.start(some...)
			s.note("  cut the power of %v, and start them", list)
		case dice < 7 && len(forgetful) > 0:
			victim := s.ofSeats(forgetful[s.rng.IntN(len(forgetful))])
			if dice == 5 {
				s.wipe(victim...)
				s.note("  wipe %s", seatsOf(victim))
			} else {
				s.rollBack(victim...)
				s.note("  roll back %s", seatsOf(victim))
			}
			s.start(victim...)
		case dice == 7 && reader.role == mirror:
			s.rollBack(reader)
			s.start(reader)
			s.note("  roll back %s", reader.name)
		default:
			must(s.heal())
			s.start(s.all()...)
		}
	}
	s.latest = "chaos"
}
