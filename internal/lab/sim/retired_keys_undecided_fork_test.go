package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// offer shows a proposal to some of the honest, with its leader's prepare and no other.
func (p *podium) offer(m *wire.Proposal, to roster.Set) {
	leader := int(m.Block.View)
	p.tell(to, leader, m)
	p.tell(to, leader, p.adversary.say(p.present(), leader, prepareOf(m.Block)))
}

// A lying leader has one operator prepare a long chain that nobody else sees, and the log goes another way. The operator must not
// keep its write-ahead log until the log has grown as long as that chain, which at rest takes many minutes.
func TestAttackByALongForkThatIsNeverDecided(t *testing.T) {
	mislead(t, leaders, func(w *world, p *podium) {
		var fork *wire.Block
		for range 2 * w.limits.InFlight {
			fork = p.block(fork)
			p.offer(&wire.Proposal{Block: fork}, setOf(12))
			w.pass(2 * ms)
		}
		w.until(func() bool { return w.at(12).wordIn(0).prepared == fork })
		p.stopped = true
		w.settle()
		w.demandTidiness()
	})
}

// The operator gives up the frames of such a chain while its view goes on. After a restart it must still prepare no other block at
// those heights.
func TestAttackByASecondForkAfterARestart(t *testing.T) {
	mislead(t, leaders, func(w *world, p *podium) {
		victim, b := w.at(12), p.block(nil)
		p.put(b, w.honest(), w.honest())
		// The leader signs both chains, so the proof of that must be kept from the others.
		proves := func(_, _ *machine, m wire.Message) bool { return is[*wire.Passed](m) || is[*wire.Evidence](m) }
		w.drop(proves)
		fork := b
		for range 200 {
			fork = &wire.Block{Height: fork.Height + 1, Parent: fork.Digest(), Next: fork.Next}
			p.offer(&wire.Proposal{Block: fork}, setOf(12))
			w.pass(2 * ms)
		}
		lead := func(span time.Duration) {
			for until := w.now + span; w.now < until && w.at(1).status().Epoch == 0; p.put(b, w.honest(), w.honest()) {
				b = p.block(b)
			}
		}
		w.adversary.vices |= flattering
		w.pass(200 * ms)
		lead(4 * time.Second)
		w.assume(victim.checkpoint > 2 && victim.wordIn(0).prepared == fork)
		mend := w.drop(func(from, to *machine, m wire.Message) bool {
			return proves(from, to, m) || from == victim && is[*wire.Heartbeat](m) // So it is not let rejoin.
		})
		victim.crash(0)
		lead(6 * time.Second)
		w.assume(victim.status().State == wire.Live && victim.status().Epoch == 0)
		mend()
		w.drop(proves)
		lead(time.Second)
		p.stopped = true
		w.settle()
	})
}
