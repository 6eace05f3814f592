package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/agree"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// attack scripts what takes too many right moves in a row for a storm to find. Seat 3 of 4 lies; v is its victim.
func attack(t *testing.T, script func(w *world, v, p, q *operator)) {
	w := newWorld(1, 4, roomy(0), nil)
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
		if at = slices.IndexFunc(s.said, func(u utterance) bool {
			return u.by == o && (u.Kind == cert.Vote || isPass(u.Entry)) && u.Round == round
		}); at < 0 {
			return fmt.Sprintf("%v has not voted in round %d", o, round)
		}
		return ""
	})
	return s.said[at]
}

// deliver has the network bring an operator one batch of a peer's, and the bundle that it needs, past any block.
func (o *operator) deliver(u utterance) {
	o.turn(0, func() {
		o.receive(u.by.seat, u.by.key.Public(), &wire.Batch{Batch: u.batch})
		if u.bundle != nil {
			o.receive(u.by.seat, u.by.key.Public(), &wire.Bundle{Bundle: u.bundle})
		}
	})
}

// nameRankedFirstBy returns a name in whose first slot a seat has the best credential, and so coordinates first.
func (w *world) nameRankedFirstBy(seat int) string {
	for i := 0; ; i++ {
		name := fmt.Sprintf("ranked-%d.ark", i)
		if agree.Ranking(record.Slot{Name: record.HashName(name), Version: 1}, w.size)[0] == seat {
			return name
		}
	}
}

// The victim locks on a in round 0 and again in round 2. In between, b gets a proof that only the liar knows of. The liar
// proposes b with that proof in every later round.
func TestAttackWithAProofBetweenTwoLocks(t *testing.T) {
	attack(t, func(w *world, v, p, q *operator) {
		name := w.nameRankedFirstBy(q.seat)
		liar, a, b := &w.adversary, w.sign(name, nil), w.sign(name, nil)
		liar.mood = scripted
		s, none := w.referee.slot(a.Slot()), record.Digest{}
		for _, o := range w.operators {
			o.block(w.size.All())
		}
		vote := func(round uint32, digest record.Digest) cert.Entry {
			return cert.Entry{Kind: cert.Vote, Round: round, Slot: s.id, Digest: digest}
		}
		// show tells an operator of one honest vote and the liar's, which is enough for it to leave the round.
		show := func(o, other *operator, round uint32, digest record.Digest) {
			o.deliver(other.voted(s, round))
			liar.whisper(o, 0, &wire.Dossier{Slot: s.id, Records: []*record.Record{a, b}})
			liar.chorus(o, 0, vote(round, digest))
		}
		w.submit(a, v.alone()|p.alone(), 0)
		w.submit(b, q.alone(), 0)
		show(v, p, 0, a.Digest())
		show(p, q, 0, none)
		show(q, p, 0, none)
		q.voted(s, 1)
		p.voted(s, 1)
		liar.whisper(p, 0, &wire.Dossier{Slot: s.id, Quorum: liar.assemble(s, vote(0, a.Digest()))})
		between := &wire.Dossier{Slot: s.id, Quorum: liar.assemble(s, vote(1, b.Digest()))}
		for round := uint32(1); round < 12; round++ {
			toVictim := none
			if round == 2 {
				toVictim = a.Digest()
			}
			show(v, p, round, toVictim)
			show(p, q, round, none)
			show(q, v, round, none)
			if round >= 3 {
				liar.whisper(v, 0, between)
				liar.chorus(v, 0, cert.Entry{Kind: cert.Proposal, Round: round + 1, Slot: s.id, Digest: b.Digest()})
			}
			v.voted(s, round+1)
		}
		if !slices.ContainsFunc(s.said, func(u utterance) bool { return u.by == v && u.Kind == cert.Endorsement && u.Round == 2 }) {
			t.Error("the attack never got under way")
		}
	})
}

// The victim locks on a in round 0, and restarts. The liar then gives b the best credential, and moves it on to round 1.
func TestAttackOnALockAcrossARestart(t *testing.T) {
	attack(t, func(w *world, v, p, q *operator) {
		name := w.nameRankedFirstBy(3)
		liar, a, b := &w.adversary, w.sign(name, nil), w.sign(name, nil)
		liar.mood = scripted
		s := w.referee.slot(a.Slot())
		v.block(w.size.All())
		p.block(q.alone())
		w.submit(a, v.alone()|p.alone(), 0)
		p.voted(s, 0)
		liar.chorus(v, 0, cert.Entry{Kind: cert.Vote, Slot: s.id, Digest: a.Digest()})
		w.pass(100 * ms)
		if !slices.ContainsFunc(s.said, func(u utterance) bool { return u.by == v && u.Kind == cert.Endorsement }) {
			t.Error("the attack never got under way")
		}
		v.crash(0)
		w.await(w.notLive)
		v.deliver(p.voted(s, 0))
		liar.chorus(v, 0, cert.Entry{Kind: cert.Vote, Slot: s.id, Digest: b.Digest()})
		v.voted(s, 1)
	})
}

// The honest operators endorse the first two records of a liar's bundle of three. The path of the third is also that of the
// second of two, so the liar passes their runs off as a certificate for it.
func TestAttackByMiscountingABundle(t *testing.T) {
	attack(t, func(w *world, v, _, _ *operator) {
		liar, forgery := &w.adversary, w.forge("c.ark", nil)
		b := liar.bundle(3, 1, w.sign("a.ark", nil), w.sign("b.ark", nil), forgery)
		for _, o := range w.operators {
			liar.tell(o, 3, 0, &wire.Bundle{Bundle: b})
		}
		w.pass(time.Second)
		s := w.referee.slot(b.Records[1].Slot())
		q := liar.assemble(s, *s.decided)
		q.Slot, q.Digest = forgery.Slot(), forgery.Digest()
		for i := range q.Members {
			m := &q.Members[i]
			if m.Header.Seat == 3 {
				*m = liar.say(3, 1, q.Entry).Signed(0).Member
			} else {
				m.Place = &cert.Place{Count: 2, Index: 1, Path: b.Place(2).Path}
			}
		}
		if v.verifier.Quorum(q, 0) == nil {
			w.violate("a forgery has a certificate")
		}
	})
}

// The victim leaves round 0 on a rival that only it is shown, and loses that in a restart. The others then have a proof in
// round 0, and need its endorsement.
func TestAttackWithARivalThatIsForgotten(t *testing.T) {
	attack(t, func(w *world, v, p, q *operator) {
		liar, a, b := &w.adversary, w.sign("a.ark", nil), w.sign("a.ark", nil)
		liar.mood = scripted
		s := w.referee.slot(a.Slot())
		for _, o := range w.operators {
			o.block(w.size.All())
		}
		w.submit(a, w.size.All(), 0)
		v.deliver(p.voted(s, 0))
		liar.whisper(v, 0, &wire.Dossier{Slot: s.id, Records: []*record.Record{b}})
		liar.chorus(v, 0, cert.Entry{Kind: cert.Vote, Slot: s.id})
		v.voted(s, 1)
		v.crash(0)
		liar.mood = silent
		w.network.heal()
		w.await(w.referee.outstanding)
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
