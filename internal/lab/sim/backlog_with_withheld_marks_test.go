package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// scorn has the liars vote, and give their receipts at once, but mark no true claim good. So the log is quick and has nine receipts for
// every bundle, and yet no such claim is due without the slowest honest operator. That one pauses for a while. If the seats went on
// sending as much as before, each of its receipts would come after the tally had lapsed, and it would never catch up.
func scorn(t *testing.T, prepare func(*rush)) {
	playRushAmong(t, followers, func(*adversary) {}, func(r *rush) {
		r.spoilt = followers
		prepare(r)
		r.pass(2 * time.Second)
		r.at(8).pausedUntil = r.now + 3*time.Second
		r.pass(13 * time.Second)
		r.mustBeWell()
	})
}

// shareWithAMob gives half of the rush to a mob, whose envelopes some seats do not find good.
func (r *rush) shareWithAMob(spoilt roster.Set) {
	r.rate = landrush / 2
	var pester func(source mobster)
	pester = func(source mobster) {
		m, junk := oneOf(r.world, r.serving()...), r.spoil(r.seal(r.forge("junk.ark", nil)), spoilt)
		r.carry(m, 0, weight*1000, func() { m.node.Submit(source, []seal.Envelope{junk}, nil) })
		r.after(r.upTo(2*time.Second/time.Duration(r.rate)), func() { pester((source + 1) % 64) })
	}
	pester(0)
}

func TestRushAfterAPauseBesideLiarsWhoMarkNothingGood(t *testing.T) { scorn(t, func(*rush) {}) }

// The mob's claims are ruled out at once, and that must not keep the windows wide.
func TestRushAfterAPauseBesideLiarsWhoMarkNothingGoodAndAMob(t *testing.T) {
	scorn(t, func(r *rush) { r.shareWithAMob(r.size.All()) })
}

// The mob's claims are due at once, and that must not either.
func TestRushAfterAPauseBesideLiarsWhoMarkOnlyAMobsClaimsGood(t *testing.T) {
	scorn(t, func(r *rush) { r.shareWithAMob(0) })
}

// scornBesideALargeMob leaves honest claimants only a fifth of the rush, and one honest operator only half of its link for a while.
func scornBesideALargeMob(t *testing.T, spoilt roster.Set) {
	playRushAmong(t, followers, func(*adversary) {}, func(r *rush) {
		for range 4 {
			r.shareWithAMob(spoilt)
		}
		r.spoilt, r.rate = followers, landrush/5
		r.link[8] = linkBytes / 2
		r.pass(10 * time.Second)
		r.link[8] = linkBytes
		r.pass(10 * time.Second)
		r.mustBeWell()
	})
}

func TestRushAfterASlowSpellBesideLiarsWhoMarkNothingGoodAndALargeMob(t *testing.T) {
	scornBesideALargeMob(t, roster.Size(13).All())
}

// So many of the claims are due without the slow operator that it must catch up with only what its link has to spare.
func TestRushAfterASlowSpellBesideLiarsWhoMarkOnlyALargeMobsClaimsGood(t *testing.T) {
	scornBesideALargeMob(t, 0)
}
