package gang

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/server/sponsors"
	"github.com/ark-registry/ark/record"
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

// The sponsor's first seat lies, and a mob has used up the public's quota at all the others.
func TestASponsorIsServedAndBilledOnceBesideALiarAndAMob(t *testing.T) { overbill(t, func(*stage) {}) }

func TestASponsorIsBilledOnceThoughItsSeatsRestartBesideALiar(t *testing.T) {
	overbill(t, func(s *stage) {
		time.Sleep(2 * time.Second)
		s.Restart(0, 1)
	})
}

func overbill(t *testing.T, meanwhile func(*stage)) {
	simulate(t, func(t *testing.T) {
		const operators, liar, count = 7, 6, 5
		key := record.GenerateKey()
		list := sponsors.List{Sponsors: []sponsors.Sponsor{{Name: "acme", Key: key.Public(), ClaimsPerDay: count}}}
		s := newStage(t, play{operators: operators, liars: []int{liar}, behaviours: []string{"overbill"}, amend: func(o *inproc.Options) {
			o.Rules.Opening, o.Keeps, o.Sponsors = endlessDraws, true, map[int]func() (sponsors.List, error){}
			for seat := range liar {
				o.Sponsors[seat] = func() (sponsors.List, error) { return list, nil }
			}
		}})
		s.attack()
		time.Sleep(2 * time.Second)
		c := s.ClientWith(client.Config{Sponsor: &client.Sponsor{Key: key, Seats: []int{liar, 0, 1}}, Dial: s.nearLiars})
		var claimants sync.WaitGroup
		for _, r := range s.claims("sold", count) {
			claimants.Go(func() { s.save(patience, c, nil, r) })
		}
		meanwhile(s)
		claimants.Wait()
		if slices.ContainsFunc(movesOf("overbill"), func(move string) bool { return s.members[0].players[move].lies.Load() == 0 }) {
			t.Error("a move has had nothing to do")
		}
		s.judge()
		var billed uint64
		for seat := range liar {
			s.Stop(seat)
			for _, line := range must(sponsors.ReadStatement(s.Keep(seat, 0), time.Time{}, time.Now().Add(time.Hour))).Lines {
				if line.Name == "acme" {
					billed += line.Claims
				}
			}
		}
		if billed != count {
			t.Errorf("the sponsor has been billed for %d claims, and has made %d", billed, count)
		}
	})
}
