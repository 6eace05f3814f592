package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// It takes nine complaints to end a view. In these scenarios a lying leader keeps some honest operator content, and tries to keep
// the others from being supplied by it.

// leadersPrepare signs one for a block of the first view.
func (r *rush) leadersPrepare(b *wire.Block) *wire.Batch {
	return r.adversary.say(r.present(), 0, cert.Entry{Kind: cert.KindPrepare, Number: b.Height, Digest: b.Digest()})
}

// The leader sends every block to three seats at once, and every other block to the rest. They cannot prepare those,
// but each is as high as any that a peer has.
func TestAttackByDallyingWithEveryOtherBlock(t *testing.T) {
	race(t, leaders, func(_ *rush, _, to *machine, m wire.Message) time.Duration {
		if p, ok := m.(*wire.Proposal); ok && !setOf(1, 2, 4).Has(to.seat) && p.Block.Height%2 == 0 {
			return 700 * ms
		}
		return 0
	}, func(r *rush) {
		r.pass(4 * time.Second)
		r.mustTake(900 * ms)
	})
}

// One operator is given a false block at each height, so every decision needs a liar's vote, and those are late. The other eight have
// every block in time. The false blocks come from the leader, or else are signed and passed on by another liar.
func TestAttackByFalseBlocksAndLateVotes(t *testing.T) {
	t.Parallel()
	for name, signed := range map[string]bool{"from the leader": false, "passed on": true} {
		t.Run(name, func(t *testing.T) {
			const victim = 7
			race(t, leaders, func(r *rush, from, to *machine, m wire.Message) time.Duration {
				p, isProposal := m.(*wire.Proposal)
				switch {
				case from.status().View > 0:
				case isProposal && to.seat == victim:
					b := &wire.Block{Height: p.Block.Height}
					r.tell(setOf(victim), 0, &wire.Proposal{Block: b})
					if signed {
						r.tell(setOf(victim), 3, &wire.Passed{Proposal: wire.Proposal{Block: b}, Prepare: r.leadersPrepare(b).Signed(0).Member})
					}
					return never
				case isProposal:
					r.tell(setOf(to.seat), 0, r.leadersPrepare(p.Block))
				case is[*wire.Batch](m) && to.seat == victim:
					return never
				case is[*wire.Batch](m):
					return 400 * ms
				}
				return 0
			}, func(r *rush) {
				r.pass(4 * time.Second)
				r.mustTake(900 * ms)
			})
		})
	}
}
