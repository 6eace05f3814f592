package wide

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/lab/users"
	"github.com/ark-registry/ark/record"
)

// blip is workloads/blip.json: five pause for 5 s in a rush, which goes on.
func (s *script) blip() {
	s.rush.Store(int64(s.rushRate))
	defer s.rush.Store(0)
	s.note("a rush of %d claims a second", s.rushRate)
	s.sleep(8 * time.Second)
	s.demandProgress(progress, stall, "in the rush, before the blip")
	victims := s.ofSeats(s.honestSeats(tolerated + 1)...)
	s.pause(victims...)
	s.note("pause %s for 5 s in a rush", seatsOf(victims))
	s.window(event{Kind: kindOutage}, func() { s.sleep(5 * time.Second) })
	s.start(victims...)
	s.sleep(12 * time.Second)
	s.demandProgress(recoveryUnderLoad, prompt, "12 s after: "+s.latest)
}

func (s *script) overload() {
	s.rush.Store(int64(4 * s.rushRate))
	s.note("an overload of %d claims a second, in which the leader is killed and another is wiped", 4*s.rushRate)
	s.sleep(5 * time.Second)
	victims := s.leaders(2)
	s.kill(s.ofSeats(victims[0])...)
	if s.spare() > 1 {
		s.owed = forgetfulOperatorsReturn
		s.wipe(s.ofSeats(victims[1])...)
	}
	s.sleep(3 * time.Second)
	s.start(s.all()...)
	s.sleep(7 * time.Second)
	s.rush.Store(0)
	s.sleep(20 * time.Second)
	s.demandProgress(recoveryUnderLoad, prompt, "20 s after: "+s.latest)
}

// slowOperator lets one honest operator run for a third of the time.
func (s *script) slowOperator() { s.throttle(s.ofSeats(s.honestSeats(1)...), 50*time.Millisecond) }

// starvedOperator leaves just nine operators, of which one has too little processor to keep up with the rush.
func (s *script) starvedOperator() {
	list := s.honestSeats(1 + s.spare())
	s.kill(s.ofSeats(list[1:]...)...)
	s.note("kill %v", list[1:])
	s.sleep(4 * time.Second)
	s.throttle(s.ofSeats(list[0]), 10*time.Millisecond)
}

func (s *script) throttle(victim []*node, turn time.Duration) {
	s.rush.Store(int64(s.rushRate))
	defer s.rush.Store(0)
	s.note("%s runs for %v after each pause of 100 ms, in a rush of %d claims a second", seatsOf(victim), turn, s.rushRate)
	done := make(chan struct{})
	var throttle sync.WaitGroup
	throttle.Go(func() {
		for {
			s.pause(victim...)
			time.Sleep(100 * time.Millisecond)
			s.start(victim...)
			select {
			case <-done:
				return
			case <-time.After(turn):
			}
		}
	})
	defer throttle.Wait()
	defer close(done)
	s.sleep(30 * time.Second)
	s.demandProgress(slowOperatorStopsNothing, stall, "while "+s.latest)
}

// bigRace has 300 claimants, behind 30 new clients, go for one name at once.
func (s *script) bigRace() {
	s.note("300 claimants race for one name, three times")
	for range 3 {
		name := s.names.Use(users.SecretName())
		s.names.KeepApart(name)
		all(make([]struct{}, 30), func(struct{}) bool {
			c := s.dial(viaNew)
			defer c.Close()
			return all(make([]struct{}, 10), func(struct{}) bool {
				r := s.sign(record.Content{Name: name, Version: 1, Owner: s.newOwner(record.Owner{}), Data: dataOf(s.token())}, nil)
				began := time.Now()
				outcome := s.save(c, "race", nil, r, writeLimit)
				return s.rec.check(racesEnd, (outcome == saved || outcome == lost) && time.Since(began) < 10*time.Second, time.Since(began), "a claim in a race was %s", outcome)
			})
		})
	}
}

// convictions checks that there is evidence against the liars who sign two things where they may sign one, as the
// load's races tempt them to.
func (s *script) convictions() {
	for i, seat := range s.liars {
		if strings.Contains(s.lies[i%len(s.lies)], "equivocate") {
			took, ok := s.until(stall, func() bool { return slices.Contains(s.convicted(s.observer), seat) })
			s.rec.check(liarsAreConvicted, ok, took, "the evidence against seat %d took %.1f s", seat, took.Seconds())
		}
	}
}
