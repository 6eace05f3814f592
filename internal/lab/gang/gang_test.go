package gang

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// offerLoad updates the victim and claims names, through a neighbour of the liars and through an honest seat, until ctx ends. Each
// of the second kind of claim is also handed to the liars, as their friend's.
func (s *stage) offerLoad(ctx context.Context, victim *record.Record, writers *sync.WaitGroup) {
	near := s.neighbour(false)
	far := s.ClientWith(client.Config{Dial: only(s.Dial, s.isHonest)})
	writers.Go(func() {
		for victim != nil && ctx.Err() == nil {
			victim = s.write(ctx, far, victim, s.update(victim))
		}
	})
	writers.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			race := s.claim(fmt.Sprintf("race-%d.ark", i))
			writers.Go(func() { s.write(ctx, near, nil, s.claim(fmt.Sprintf("lone-%d.ark", i))) })
			writers.Go(func() { near.Lookup(ctx, victimName) })
			writers.Go(func() { s.write(ctx, far, nil, race) })
			writers.Go(func() { s.confide(ctx, race) })
			sleep(ctx, 100*time.Millisecond)
		}
	})
}

func (s *stage) confide(ctx context.Context, r *record.Record) {
	for _, seat := range s.liars {
		o := s.Genesis.Roster.Operators[seat]
		if conn, err := (transport.Dialer{Registry: s.Genesis.ID(), TCP: s.Dial}).Dial(ctx, o.Addrs[0], 0, o.Key); err == nil {
			conn.Send(&wire.Submit{Updates: [][]byte{r.Bytes()}})
			conn.Send(&wire.Peek{Name: record.HashName(victimName)}) // whose answer the gang's mirror can tamper with
			sleep(ctx, time.Second)
			conn.Close()
		}
	}
}

// Each move must act, the gang must leave no evidence, and the registry must stay safe and come back. The test does not demand
// that an attack succeeds: a better protocol must be able to beat it.
func TestEachAimActsAndLeavesNoEvidence(t *testing.T) {
	leader, follower := []int{0}, []int{3}
	for _, tc := range []struct {
		aim   string
		liars []int
		idle  []string // the moves that have nothing to do in that place
		deeds []string // that must reach the honest
	}{
		{"delay", leader, []string{"bypass"}, []string{"made-up claims", "stolen updates", "churn", "muddle", "land"}},
		{"delay", follower, []string{"dally", "shun"}, []string{"made-up claims", "refused copy", "own shares only", "false shares"}},
		{"tease:coax", follower, nil, nil},
		{"defer:swallow", follower, nil, nil},
		{"clog", follower, nil, nil},
		{"abet", follower, nil, nil},
		{"pander", follower, nil, nil},
		{"skimp", follower, nil, nil},
		{"frame", follower, nil, []string{"made-up claims"}},
		{"depose", follower, nil, []string{"churn"}},
		{"halt:stall", leader, nil, nil},
		{"halt:deceive", leader, nil, nil},
		{"freeze", follower, nil, []string{"churn", "muddle", "jam"}},
		{"exhaust", follower, nil, []string{"made-up claims", "litter", "nag", "muddle", "squat", "land", "jam", "watch", "ask"}},
		{"steal", follower, []string{"path"}, []string{"made-up claims", "churn"}},
		{"overrun", follower, nil, []string{"made-up claims"}},
		{"rig", leader, nil, []string{"made-up claims"}},
		{"delay", nil, []string{"dawdle"}, []string{"land"}},
		{"freeze", nil, []string{"omit"}, []string{"jam"}},
		{"exhaust", nil, nil, []string{"squat", "land", "jam", "watch", "ask"}},
	} {
		t.Run(fmt.Sprintf("%s from the seats %v", tc.aim, tc.liars), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := newStage(t, play{liars: tc.liars, behaviours: []string{tc.aim}})
				member, observer := s.members[0], s.Client()
				victim := s.save(patience, observer, nil, s.claim(victimName))

				// The load runs across the start and the stop, where the seat changes its voice.
				load, endLoad := context.WithCancel(t.Context())
				var writers sync.WaitGroup
				s.offerLoad(load, victim, &writers)
				time.Sleep(time.Second)
				if lies := member.Lies()[tc.aim]; lies > 0 || s.mob.Load() > 0 {
					t.Errorf("%d lies and %d connections of the mob before the start", lies, s.mob.Load())
				}
				s.attack()
				time.Sleep(time.Second)
				for name, p := range member.players {
					s.await("the move "+name, func() bool { return p.lies.Load() > 0 || slices.Contains(tc.idle, name) })
				}
				for _, deed := range tc.deeds {
					s.await(deed, func() bool { return s.hasSeen(deed) })
				}
				s.callOff()
				s.await("the mob hanging up", func() bool { return s.mob.Load() == 0 })
				time.Sleep(500 * time.Millisecond)
				endLoad()
				writers.Wait()

				s.Stop(1) // so that the liar's seat must be of use again
				s.save(patience, observer, nil, s.claim("after.ark"))
				s.judge()
			})
		})
	}
}

// A liar that comes to lead has retold reports that are still undecided, and the honest code inside would propose the true ones.
func TestALiarThatComesToLeadLeavesNoEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, play{operators: 7, liars: []int{1}, behaviours: []string{"delay:silence"}})
		s.attack()
		s.Stop(0)
		s.save(patience, s.Client(), nil, s.claim("a.ark"))
		s.judge()
	})
}

func TestALeaderCannotStrandOperatorsWithItsOpening(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, play{operators: 7, liars: []int{1}, behaviours: []string{"halt:strand"}})
		s.attack()
		s.Stop(0)
		s.save(5*time.Second, s.Client(), nil, s.claim("a.ark"))
		if s.members[0].players["strand"].lies.Load() == 0 {
			t.Error("the liar has opened no view")
		}
		s.judge()
	})
}

func TestEveryMoveBelongsToAnAimAndCanBePlayedAlone(t *testing.T) {
	played := map[string]bool{}
	for _, a := range aims {
		for _, name := range movesOf(a.name) {
			played[name] = AimOf(a.name+":"+name) == a.name
		}
	}
	for _, known := range moves {
		if !played[known.name] {
			t.Errorf("no aim plays %s", known.name)
		}
	}
	if len(played) != len(moves) || IsAim("steal:litter") {
		t.Error("an aim has a move that is not its own")
	}
}

func TestTargets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, play{liars: []int{3}, behaviours: []string{"exhaust"}})
		if targets := s.members[0].targets(); targets.Len() != 1 || targets.Has(3) {
			t.Errorf("a liar of four goes for the seats %04b", targets)
		}
	})
}

func TestALiarThatRejoinsIsLetInAgainAndAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, play{liars: []int{3}, behaviours: []string{"rejoin"}})
		s.attack()
		s.await("a third grant", func() bool { return s.Standing(0).Rejoins[3].GrantedLife >= 3 })
		s.save(patience, s.Client(), nil, s.claim("a.ark"))
		s.callOff()
		s.judge()
	})
}
