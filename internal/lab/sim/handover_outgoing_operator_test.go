package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// An honest operator signs the checkpoint that ends its last epoch, and is cut off before it hears of the change that took its
// seat. Its key never leaks. Four more have been cut off since before the change. A reader who has only the genesis file must
// not get nine statements from those five and the liars, once the newcomer has helped to certify a later version.
func TestAttackWithAnOutgoingOperatorThatHasNotHeard(t *testing.T) {
	t.Parallel()
	t.Run("while it runs", func(t *testing.T) { askTheOutgoing(t, false) })
	t.Run("after a restart", func(t *testing.T) { askTheOutgoing(t, true) })
}

func askTheOutgoing(t *testing.T, restart bool) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim, outgoing, away := w.claimed("a.ark"), w.at(1), setOf(7, 8, 10, 11)
		w.network.latency = 2 * ms
		at := outgoing.checkpoint
		w.until(func() bool { return outgoing.checkpoint > at })
		w.pass(20 * ms)
		unaware := func(m *machine) bool { return m == outgoing || away.Has(m.seat) }
		w.drop(func(from, to *machine, m wire.Message) bool {
			news := is[*wire.Rosters](m) || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m) || says(m, cert.KindCheckpoint)
			return unaware(to) && !unaware(from) && (news || to != outgoing) || away.Has(from.seat) && to != outgoing
		})

		// The change is certified, and all the rest are shown the certificate at once.
		change := must(must(w.referee.roster().Replace(1, w.cast.operator(13))).Sign(w.cast.id, w.referee.roster().Record, w.cast.offline...))
		courier := &courier{w, func(m *machine) bool { return !unaware(m) }}
		w.at(0).turn(0, func() { w.at(0).node.Submit(courier, nil, []*record.Record{w.referee.meet(change, true)}) })
		w.until(func() bool { return w.at(0).status().Epoch > 0 })
		if restart { // It needs eight peers that do not know of the change, and four liars will say so.
			outgoing.crash(0)
			for serial := range uint64(30) {
				for liar := range followers.Seats() {
					w.adversary.tell(outgoing, liar, &wire.Heartbeat{Run: 1, Serial: serial + 1, Remembers: true, Roster: 1, Checkpoint: 1})
				}
				w.pass(100 * ms)
			}
			w.assume(outgoing.status().State == wire.Live)
		}

		// The newcomer, four honest operators and the liars certify the next version.
		w.outgoingCalls = true
		w.install(1, w.cast.keys[13], true)
		w.until(func() bool { return w.at(1).status().State == wire.Live })
		w.mustWin(w.insistAt(w.sign(claim.Name, claim), setOf(0)))
		w.pass(time.Second)
		w.assume(outgoing.verifier.Roster().Version() == 1)

		// A reader begins only now.
		ask, answer := &cert.Ask{Names: []record.NameHash{claim.Slot().Name}}, new(cert.Answer)
		w.Read(ask.Nonce[:])
		var err error
		answer.Checkpoint, answer.Items, err = outgoing.ledger.Prove(ask.Names)
		w.assume(err == nil)
		question := &cert.Question{Checkpoint: answer.Checkpoint.Number, Asks: []cert.ShortAsk{ask.Short()}}
		for _, m := range w.machines {
			if m.lies {
				lie := &cert.Statement{Roster: 1, Seat: m.seat, Asks: 1, Question: question.Tree().Root()}
				lie.Signature, answer.Statements = m.key.Sign(lie.Message(w.cast.id)), append(answer.Statements, lie)
			} else if s := m.node.Statement(question); s != nil && s.Roster == 1 {
				answer.Statements = append(answer.Statements, s)
			}
		}
		reading, err := cert.NewVerifier(w.cast.genesis).Answer(ask, answer)
		w.assume(err == nil)
		if vouchers, err := reading.Fresh(&answer.Items[0]); err == nil {
			w.violate("a reader takes version %d for fresh on the word of seats %013b, after version 2 was saved", answer.Items[0].Version(), vouchers)
		}
	})
}

// A courier submits a change of roster, and shows its certificate to some machines.
type courier struct {
	*world
	tells func(*machine) bool
}

func (c *courier) Source() admission.Source { return c }

func (c *courier) Send(message wire.Message) {
	outcome, ok := message.(*wire.Outcome)
	c.assume(ok)
	for _, m := range c.machines {
		if c.tells(m) {
			m.turn(0, func() { c.assume(m.verifier.Follow(outcome.Certified) == nil) })
		}
	}
}
