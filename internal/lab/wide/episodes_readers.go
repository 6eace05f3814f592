package wide

import (
	"slices"
	"time"
)

func (s *script) mirrorsKilled() {
	s.kill(s.mirrors...)
	s.served("all mirrors and relays are killed", 6*time.Second)
	s.start(s.mirrors...)
	s.served("all mirrors and relays are starting", 6*time.Second)
}

func (s *script) mirrorsPaused() {
	s.pause(s.mirrors...)
	s.served("all mirrors and relays are paused", 22*time.Second)
}

func (s *script) mirrorsPowerCut() {
	s.pause(s.mirrors...)
	must(s.unplug(hostsOf(s.mirrors)...))
	s.served("all mirrors and relays are unplugged", 15*time.Second)
	s.powerCut(s.mirrors...)
}

func (s *script) mirrorsSilent() {
	must(s.cut(hostsOf(s.mirrors), allBut()))
	s.served("all mirrors and relays are cut off from the operators", 25*time.Second)
}

// mirrorsOld restarts the mirrors on their disks from the run's first seconds.
func (s *script) mirrorsOld() {
	for range 2 {
		for _, n := range s.mirrors {
			if s.rng.IntN(3) == 0 {
				s.wipe(n)
			} else {
				s.rollBack(n)
			}
		}
		s.start(s.mirrors...)
		s.window(event{Kind: kindOldDisks}, func() {
			s.pending.Go(func() { s.askEach(s.mirrors...) })
			s.served("all mirrors and relays are started on old or empty disks", 6*time.Second)
		})
	}
}

// mirrorsOldAlone does the same as mirrorsOld, but leaves the mirrors nobody to catch up with.
func (s *script) mirrorsOldAlone() {
	s.rollBack(s.mirrors...)
	must(s.cut(hostsOf(s.mirrors), allBut()))
	s.start(s.mirrors...)
	s.window(event{Kind: kindAlone}, func() {
		s.served("all mirrors and relays are started on old disks, and cut off from the operators", 12*time.Second)
		// Use new clients. An old one has left these mirrors by now, and a new one has yet to find out.
		for range hotNames {
			name, _ := s.hotName()
			c := s.dial(viaNew)
			s.lookup(c, kindStale, name)
			c.Close()
		}
	})
}

// gatewaysPaused freezes readers between their asks and the answers.
func (s *script) gatewaysPaused() {
	s.note("pause the gateways and mirrors in mid-request, again and again")
	for _, pause := range []time.Duration{300, 800, 1500, 1900, 3000, 7000} {
		s.pause(s.readers()...)
		s.sleep(pause * time.Millisecond)
		s.start(s.readers()...)
		s.wait(time.Second)
	}
}

// gatewaysCutOff takes the uplink of every mirror and gateway away. The operators are well throughout.
func (s *script) gatewaysCutOff() {
	must(s.sever(hostsOf(s.gateways), slices.Concat(allBut(), hostsOf(s.mirrors))))
	must(s.sever(hostsOf(s.mirrors), allBut()))
	s.note("no packet passes between the gateways, the mirrors and the operators for %v", longCut)
	s.sleep(longCut)
}

// relaysLonely leaves each mirror its own operator and no other. A relay then takes writes and answers pings, but can prove no lookup.
func (s *script) relaysLonely() {
	for _, n := range s.mirrors {
		must(s.sever([]int{n.host}, allBut(n.seat)))
	}
	s.served("each mirror and relay reaches only its own operator", 25*time.Second)
}
