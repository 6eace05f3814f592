package gang

import (
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/roster"
)

var endlessDraws = roster.Opening{DrawUntil: 1 << 32, DrawCheckpoints: 12, ClaimsPerDay: 100, ClaimsBurst: 100}

// The friend's claim is due at once, and the honest one only when the operator is back, two plain windows later. Both must be in one draw.
func TestLiarsCannotCornerADrawWhileAnOperatorRestarts(t *testing.T) {
	corner(t, func(s *stage) { s.Restart(2) })
}

func TestLiarsCannotCornerADrawWhileAnOperatorRejoins(t *testing.T) {
	corner(t, func(s *stage) {
		s.Wipe(2)
		s.Restart(2)
	})
}

func corner(t *testing.T, bringBack func(*stage)) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, play{liars: []int{3}, behaviours: []string{"corner", "rig:befriend"}, amend: func(o *inproc.Options) {
			o.Rules.Opening = endlessDraws
		}})
		s.attack()
		s.Stop(2)
		var claimant sync.WaitGroup
		c := s.ClientWith(client.Config{Dial: only(s.Dial, s.isHonest)})
		claimant.Go(func() { s.save(patience, c, nil, s.claim("honest.ark")) })
		s.confide(t.Context(), s.claim("friend.ark"))
		hasWon := func() bool { return must(c.Lookup(t.Context(), "friend.ark")).Record != nil }
		if time.Sleep(12 * time.Second); hasWon() {
			t.Error("the friend has had a draw to itself")
		}
		bringBack(s)
		if claimant.Wait(); !hasWon() || s.members[0].players["scorn"].lies.Load() == 0 {
			t.Errorf("the liar has not played, and has told only %v", s.members[0].Lies())
		}
		s.judge()
	})
}
