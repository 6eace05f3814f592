package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// attack scripts what takes too many right moves in a row for a storm to find. Seat 3 of 4 lies; v is its victim.
func attack(t *testing.T, script func(w *world, v, p, q *operator)) {
	w := newWorld(1, 4, nil)
	result := w.run(func() {
		w.adversary.mood = helpful
		w.boot(1 << 3)
		w.stormy = true
		script(w, w.operators[0], w.operators[1], w.operators[2])
		w.calm()
	})
	if result.Err != nil {
		t.Fatalf("the attack worked %v", result.Err)
	}
}

func (o *operator) alone() roster.Set { return 1 << o.seat }

// block cuts what one operator sends to some seats, and restores the rest.
func (o *operator) block(seats roster.Set) {
	o.network.blocked[o.seat] = seats
	o.network.cut(func(l *link) bool { return l.from == o && seats.Has(l.seat) })
}

// voted waits for an operator's vote.
func (o *operator) voted(s *history, round uint32) utterance {
	var at int
	o.await(func() string {
		if at = slices.IndexFunc(s.said, func(u utterance) bool { return u.by == o && u.Kind == cert.Vote && u.Round == round }); at < 0 {
			return fmt.Sprintf("%v has not voted in round %d", o, round)
		}
		return ""
	})
	return s.said[at]
}

// The victim locks on a in round 0 and again later. In between, b gets a proof that only the liar knows of.
func TestAttackWithAProofBetweenTwoLocks(t *testing.T) {
	attack(t, func(w *world, v, p, q *operator) {
		liar, a, b := &w.adversary, w.sign("a.ark", nil), w.sign("a.ark", nil)
		liar.mood = scripted
		s, none := w.referee.slot(a.Slot()), record.Digest{}
		for _, o := range w.operators {
			o.block(w.size.All())
		}
		// show tells an operator of one honest vote and the liar's, which is enough for it to leave the round.
		show := func(o, other *operator, round uint32, digest record.Digest) {
			u := other.voted(s, round)
			d := liar.chorus(o, cert.Entry{Kind: cert.Vote, Round: round, Slot: s.id, Digest: digest})
			d.Entries, d.Records = append(d.Entries, u.batch.Signed(u.index)), []*record.Record{a, b}
			liar.whisper(o, 0, d)
		}
		w.submit(a, v.alone()|p.alone(), 0)
		w.submit(b, q.alone(), 0)
		show(v, p, 0, a.Digest())
		show(p, q, 0, b.Digest())
		show(q, p, 0, b.Digest())
		relocked := uint32(0)
		for round := uint32(1); round < 12; round++ {
			next, toVictim := cert.Entry{Kind: cert.Proposal, Round: round + 1, Slot: s.id, Digest: a.Digest()}, none
			q.voted(s, round)
			if v.voted(s, round).Digest == a.Digest() && p.voted(s, round).Digest == a.Digest() && relocked == 0 {
				relocked, toVictim = round, a.Digest()
			}
			show(v, p, round, toVictim)
			w.pass(10 * ms)
			if relocked == 0 {
				for _, o := range []*operator{v, p} {
					d := liar.chorus(o, next)
					d.Grounds = liar.grounds(o, s, none)[1:3]
					liar.whisper(o, 0, d)
				}
			} else {
				next.Digest = b.Digest()
				d := liar.chorus(v, next)
				d.Quorums = []*cert.Quorum{liar.assemble(s, cert.Entry{Kind: cert.Vote, Round: 1, Slot: s.id, Digest: b.Digest()})}
				liar.whisper(v, 0, d)
			}
			show(p, q, round, none)
			show(q, p, round, none)
		}
		if relocked == 0 {
			t.Error("the attack never got under way")
		}
	})
}

// Every honest operator has a first. The liar keeps them from a proof until it coordinates, and then proposes b.
func TestAttackOnTheFirstClaim(t *testing.T) {
	attack(t, func(w *world, v, p, q *operator) {
		liar, a, b := &w.adversary, w.sign("a.ark", nil), w.sign("a.ark", nil)
		liar.mood = scripted
		s := w.referee.slot(a.Slot())
		for _, o := range w.operators {
			o.block(w.size.All())
		}
		w.submit(a, v.alone()|p.alone()|q.alone(), 0)
		for round := uint32(0); round < 8 && v.voted(s, round).Digest != b.Digest(); round++ {
			for i, o := range w.operators {
				other := w.operators[(i+1)%len(w.operators)].voted(s, round)
				proposal := liar.chorus(o, cert.Entry{Kind: cert.Proposal, Round: round + 1, Slot: s.id, Digest: b.Digest()})
				proposal.Records = []*record.Record{b}
				vote := liar.chorus(o, cert.Entry{Kind: cert.Vote, Round: round, Slot: s.id, Digest: b.Digest()})
				vote.Entries = append(vote.Entries, other.batch.Signed(other.index))
				liar.whisper(o, 0, proposal)
				liar.whisper(o, 0, vote)
			}
		}
	})
}

// The liar keeps a vote that the victim has forgotten, and the victim, recovered, votes for another record.
func TestAttackWithAForgottenVote(t *testing.T) {
	attack(t, func(w *world, v, p, q *operator) {
		a, b := w.sign("a.ark", nil), w.sign("a.ark", nil)
		v.block(w.size.All())
		w.submit(a, v.alone(), 0)
		v.voted(w.referee.slot(a.Slot()), 0)
		v.wipe()
		v.block(0)
		w.await(w.notLive)
		w.submit(a, p.alone(), 0)
		w.submit(b, v.alone()|q.alone(), 0)
		w.pass(time.Second)
	})
}

// The victim helps to certify a record that q never hears of, is wiped, and cannot get the pages that hold it.
func TestAttackOnARecoveryWithoutPages(t *testing.T) {
	attack(t, func(w *world, v, p, q *operator) {
		a := w.sign("a.ark", nil)
		v.block(q.alone())
		p.block(q.alone())
		w.submit(a, v.alone()|p.alone(), 0)
		w.await(func() string {
			if !p.holds(a.Slot()) {
				return "the claim is in no checkpoint"
			}
			return ""
		})
		w.network.pageless = true
		v.wipe()
		v.block(0)
		for range 400 {
			w.pass(5 * ms)
			w.read(a.Name)
		}
	})
}

// A backup holds a batch that was never sent. The operator goes back to before it, uses its number again, and then is
// restored from that backup. It has lied to nobody, and must not hand the peers evidence that it has.
func TestAttackWithABackupFromAnotherPast(t *testing.T) {
	attack(t, func(w *world, v, _, _ *operator) {
		w.pass(2 * time.Second)
		before, sent := v.disk.Clone(), v.lastBatch
		w.submit(w.sign("a.ark", nil), v.alone(), 0)
		for v.disk.Used() == before.Used() {
			w.pass(time.Microsecond)
		}
		backup := v.disk.Clone()
		if v.lastBatch != sent {
			t.Error("the batch was sent")
		}
		v.replaceDisk("rollback", before)
		w.await(w.notLive)
		w.pass(50 * ms)
		v.replaceDisk("rollback", backup)
		w.pass(time.Second)
		if w.result.Counts["disks from another past"] == 0 {
			t.Error("the backup held no rival batch")
		}
	})
}
