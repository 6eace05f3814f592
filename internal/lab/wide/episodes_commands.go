package wide

import (
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/internal/lab/users"
)

// repeatedCommands runs the same command line again, which the load never does, as it gives each change data of its
// own. Its names are not audited, since the judge would take a change that is meant to be made twice for a fault.
func (s *script) repeatedCommands() {
	leader := s.ofSeats(s.leaders(min(1, s.spare()))...)
	s.note("owners run their commands again, and the leader %s is killed meanwhile", seatsOf(leader))
	var owners sync.WaitGroup
	defer owners.Wait()
	for range 4 {
		owners.Go(s.repeatCommands)
	}
	s.wait(time.Second)
	s.kill(leader...)
}

func (l *load) repeatCommands() {
	name, home := users.SecretName(), l.newHome()
	defer os.RemoveAll(home)
	run := func(home, verb string, args ...string) int {
		return exitCode(l.ark(slices.Concat([]string{verb, name, "--key", "owner-0.key", "--home", home}, args)...).Run())
	}
	demand := func(what string, codes, wanted []int, version uint64) {
		var found uint64
		l.until(stall, func() bool {
			now, err := pick(l.clients).Lookup(l.ctx, name)
			if err == nil && now.Record != nil {
				found = now.Record.Version
			}
			return err == nil
		})
		l.rec.check(eachRunIsANewRequest, slices.Equal(codes, wanted) && found == version, 0, "%s of %s exited with %v at version %d, and not with %v at %d", what, name, codes, found, wanted, version)
	}
	const first, second, third = "@ TXT first", "@ TXT second", "@ TXT third"
	demand("a claim, twice", []int{run(home, "claim", first), run(home, "claim", first)}, []int{exitOK, exitOK}, 1)
	demand("a change, its undoing and the change again", []int{run(home, "set", second), run(home, "set", first), run(home, "set", second)}, []int{exitOK, exitOK, exitOK}, 4)
	demand("the first change again, with its --from", []int{run(home, "set", second, "--from", "1")}, []int{exitDuplicate}, 4)

	codes := make([]int, 4)
	all([]int{0, 1, 2, 3}, func(i int) bool {
		other := l.newHome()
		defer os.RemoveAll(other)
		codes[i] = run(other, "set", third, "--from", "4")
		return true
	})
	slices.Sort(codes)
	demand("one change from four homes at once", codes, []int{exitOK, exitDuplicate, exitDuplicate, exitDuplicate}, 5)

	// A plain claim so soon after the release would show the name to thieves.
	demand("a release and the claim again", []int{run(home, "release", "--yes"), run(home, "claim", first, "--from", "6")}, []int{exitOK, exitOK}, 7)
	demand("the claim with its --from, and the release again", []int{run(home, "claim", first, "--from", "6"), run(home, "release", "--yes")}, []int{exitDuplicate, exitLost}, 7)
}
