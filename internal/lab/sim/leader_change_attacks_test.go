package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// In these attacks the leader shows seven operators every block in good time, and strands the other two with something
// that they cannot prepare. The liars cast no vote but the leader's prepare. So nothing is decided, and only two complain.
var stranded = setOf(7, 8)

// strandTwo has seat 1 lead the second view, and lets a script say what becomes of each of its proposals.
func strandTwo(t *testing.T, propose func(r *rush, to int, p *wire.Proposal) (give *wire.Proposal)) {
	race(t, setOf(0, 1, 2, 3), func(r *rush, from, to *machine, m wire.Message) time.Duration {
		switch p, isProposal := m.(*wire.Proposal); {
		case isProposal && p.Block.View == 1:
			if give := propose(r, to.seat, p); give != nil {
				r.tell(setOf(to.seat), 1, give)
				r.tell(setOf(to.seat), 1, r.adversary.say(r.present(), 1, prepareOf(give.Block)))
			}
			return never
		case isProposal && p.Block.View == 0, says(m, cert.KindCommit) && from.status().View <= 1:
			return never
		case says(m, cert.KindPrepare) && from.status().View <= 1:
			return never
		}
		return 0
	}, func(r *rush) {
		r.until(func() bool { return r.at(11).status().View > 0 })
		r.assume(r.at(11).status().View == 1)
		r.mustAnswer(2*time.Second, 2*time.Second)
	})
}

// The two hold the first block with its leader's prepare, and so seem to lack nothing.
func TestAttackByStrandingWithoutTheLeaves(t *testing.T) {
	strandTwo(t, func(_ *rush, to int, p *wire.Proposal) *wire.Proposal {
		if stranded.Has(to) && len(p.Opening) > 0 {
			return &wire.Proposal{Block: p.Block}
		}
		return p
	})
}

// The two have a prepare for another block. It is of another life of the leader's seat, and so is no evidence.
func TestAttackByStrandingWithAPrepareOfAnotherLife(t *testing.T) {
	strandTwo(t, func(r *rush, to int, p *wire.Proposal) *wire.Proposal {
		if !stranded.Has(to) || len(p.Opening) == 0 {
			return p
		}
		reborn, other := r.present(), prepareOf(p.Block)
		reborn.Number, other.Digest[0] = cert.Life(1).Start(), ^other.Digest[0]
		r.tell(setOf(to), 1, r.adversary.say(reborn, 1, other))
		return nil
	})
}

// One operator's evidence is enough to end the view, with no block to show for it.
func TestAttackByTwoPreparesWithNoBlocks(t *testing.T) {
	mislead(t, leaders, func(w *world, _ *podium) {
		for rival := range uint64(2) {
			w.tell(setOf(1), 0, w.adversary.say(w.present(), 0, prepareOf(&wire.Block{Height: 1, Epoch: rival})))
		}
		w.inTime(300*ms, "replacing the leader", func() { w.until(func() bool { return w.at(1).status().View > 0 }) })
	})
}

// A mob hands in envelopes that are spoilt for two operators, so that the ninth good receipt is a liar's, and as late as
// that likes. If that passed for a queue, the leader would be allowed a second for each block.
func TestAttackByFeigningAQueueWithSpoiltEnvelopes(t *testing.T) {
	var since time.Duration
	race(t, leaders, func(r *rush, from, to *machine, m wire.Message) time.Duration {
		if is[*wire.Proposal](m) && from.seat == 0 && since > 0 {
			return 450 * ms
		}
		return 0
	}, func(r *rush) {
		r.spoilt = setOf(10, 11)
		r.hinder(1400*ms, func(from, _ *machine, m wire.Message) bool { return from.lies && is[*wire.Reports](m) })
		r.pass(3 * time.Second)
		since = r.now
		r.pass(5 * time.Second)
		if r.at(11).status().View == 0 {
			r.violate("the leader stays, though each of its blocks is 450 ms late")
		}
	})
}

// The liars have quicker links than an honest leader, and pass its blocks on unasked.
func TestAttackByFramingALeaderWithItsOwnBlocks(t *testing.T) {
	race(t, followers, func(*rush, *machine, *machine, wire.Message) time.Duration { return 0 }, func(r *rush) {
		blocks, eavesdrop := map[cert.Entry]*wire.Proposal{}, r.adversary.eavesdrop
		prepares := map[cert.Entry]cert.Member{}
		pass := func(e cert.Entry) {
			if prepare, signed := prepares[e]; signed && blocks[e] != nil {
				m := &wire.Passed{Proposal: *blocks[e], Prepare: prepare}
				r.after(0, func() { r.tell(r.honest(0), 3, m) })
			}
		}
		r.adversary.eavesdrop = func(message wire.Message) {
			switch eavesdrop(message); m := message.(type) {
			case *wire.Proposal:
				if e := prepareOf(m.Block); blocks[e] == nil {
					blocks[e] = m
					pass(e)
				}
			case *wire.Batch:
				for i, e := range m.Entries {
					if _, known := prepares[e]; !known && m.Header.Seat == 0 && e.Kind == cert.KindPrepare {
						prepares[e] = m.Signed(i).Member
						pass(e)
					}
				}
			}
		}
		r.pass(6 * time.Second)
		r.mustStayInView(0)
	})
}
