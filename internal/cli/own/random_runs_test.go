package own

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A scripted is one request of a script, with what its last run has reported.
type scripted struct {
	home       *clitest.User
	args       []string
	name, data string
	from       uint64
	code       exit.Code
	said       string
}

// run ends the command after limit, unless it has ended by itself. It reports whether the request has its outcome.
func (s *scripted) run(limit time.Duration) bool {
	ctx, interrupt := context.WithCancel(s.home.Context())
	defer time.AfterFunc(limit, interrupt).Stop()
	defer interrupt()
	var output strings.Builder
	err := s.home.Run(ctx, &output, slices.Clone(s.args)...)
	if s.code, s.said = exit.OK, fmt.Sprint(&output, err); err != nil {
		s.code = exit.Of(err)
	}
	return s.hasOutcome()
}

func (s *scripted) hasOutcome() bool {
	return slices.Contains([]exit.Code{exit.OK, exit.Duplicate, exit.Lost, exit.Refused}, s.code)
}

// asCommandOrJob gives the request the arguments of a single command, or of a job with one row.
func (s *scripted) asCommandOrJob(verb, id string, isJob bool) {
	s.args = []string{verb, s.name, s.data}
	header, row := "name,data", s.name+","+s.data
	if s.from > 0 {
		s.args = append(s.args, "--from", fmt.Sprint(s.from))
		header, row = header+",from", fmt.Sprint(row, ",", s.from)
	}
	if isJob {
		s.args = []string{"bulk", verb, writeText(s.home.File(id+".csv"), header+"\n"+row), "--job", id}
	}
}

// judge compares the request's outcome with its name's history.
func (s *scripted) judge(history []*record.Record) error {
	var versions []uint64
	for _, r := range history {
		if strings.HasSuffix(string(r.Data), s.data+"\n") {
			versions = append(versions, r.Version)
		}
	}
	isSaved := s.code == exit.OK || s.code == exit.Duplicate
	if len(versions) > 1 || isSaved != (len(versions) == 1) || isSaved && s.from > 0 && versions[0] != s.from+1 {
		return fmt.Errorf("ark %v exits with %d, and has made the versions %v:\n%s", s.args, s.code, versions, s.said)
	}
	return nil
}

// Two homes share a key, which one has in an agent. Two scripts in each make commands and jobs at the same time, interrupt them, and repeat
// them, through draws, empty allowances and an outage. The seed fixes what they do, but not how their steps interleave.
func TestEveryOutcomeOfRandomInterruptedRunsAgreesWithTheHistory(t *testing.T) {
	const seed, scripts, steps, toTheEnd = 1, 4, 8, time.Hour
	u := clitest.NewUserAtOpening(t, roster.Opening{DrawUntil: year2100, DrawCheckpoints: 1, ClaimsPerDay: 1, ClaimsBurst: 4})
	homes := []*clitest.User{u, u.Elsewhere()}
	keepKeyInAgent(homes[1])
	u.Want(exit.OK, "claim", "shop")
	c := u.Cluster.Client()

	requests := make([][]*scripted, scripts)
	each := func(step int, choose func(s *scripted, id string, random *rand.Rand), meanwhile func()) {
		var running sync.WaitGroup
		for script := range scripts {
			random, id := rand.New(rand.NewPCG(seed, uint64(step*scripts+script))), fmt.Sprint(step, "-", script)
			s := &scripted{home: homes[script%2], data: "; " + id}
			choose(s, id, random)
			requests[script] = append(requests[script], s)
			running.Go(func() {
				for range random.IntN(3) + 1 {
					if s.run(time.Millisecond << random.IntN(10)) {
						return
					}
				}
				if random.IntN(3) > 0 { // The others are left for later requests to come upon.
					s.run(toTheEnd)
				}
			})
		}
		meanwhile()
		running.Wait()
	}
	for step := range 2 {
		each(step, func(s *scripted, id string, random *rand.Rand) {
			s.name = fmt.Sprint("prize", random.IntN(3))
			s.asCommandOrJob("claim", id, random.IntN(2) == 0)
		}, func() {})
	}
	for step := 2; step < 2+steps; step++ {
		newest := patientHistory(t, c, "shop")
		each(step, func(s *scripted, id string, random *rand.Rand) {
			if s.name = "shop"; random.IntN(3) == 0 {
				s.asCommandOrJob("set", id, true)
				s.args = append(s.args, "--force")
				return
			}
			s.from = uint64(len(newest))
			s.data = fmt.Sprint("; after ", s.from, " comes ", random.IntN(2)) // Rivals often ask for the same.
			s.asCommandOrJob("set", id, random.IntN(2) == 0)
		}, func() {
			if step == steps {
				u.Cluster.Stop(0, 1)
				time.Sleep(300 * time.Millisecond)
				u.Cluster.Restart(0, 1)
			}
		})
	}

	all, toldSaved := slices.Concat(requests...), map[uint64]int{}
	for _, s := range all {
		for tries := 0; !s.hasOutcome(); tries++ {
			wasClaimed := len(patientHistory(t, c, s.name)) > 0
			if s.run(toTheEnd); s.code == exit.Rationed && !wasClaimed {
				break
			} else if s.code == exit.Rationed || tries == 3 {
				t.Fatalf("ark %v gets no outcome:\n%s", s.args, s.said)
			}
		}
	}
	for _, s := range all {
		if err := s.judge(patientHistory(t, c, s.name)); err != nil && s.code != exit.Rationed {
			t.Error(err)
		}
		if s.from > 0 && s.code == exit.OK {
			if toldSaved[s.from]++; toldSaved[s.from] > 1 {
				t.Errorf("two requests are told that they have saved version %d", s.from+1)
			}
		}
	}
}

// patientHistory waits for the checkpoint from which a history is served.
func patientHistory(t *testing.T, c *client.Client, name string) []*record.Record {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if history, err := c.History(t.Context(), name); err == nil {
			return history
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}
