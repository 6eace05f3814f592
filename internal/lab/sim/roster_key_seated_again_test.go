package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A stand-in holds an operator's seat for a while, and the seat is then given back to the same key. That operator and four others
// have been cut off meanwhile, and hear of both changes from a liar. The operator is still in its old epoch, and knows nothing of
// what the stand-in has endorsed. So it must not speak for the seat under the newest roster.
func TestAttackWithAKeyThatIsSeatedAgain(t *testing.T) {
	play(t, usual(13, followers), func(w *world) {
		w.await(w.absent)
		claim, returning := w.claimed("a.ark"), w.at(1)
		away := func(m *machine) bool { return m == returning || setOf(7, 8, 10, 11).Has(m.seat) }
		change := func(member int) {
			content := must(w.referee.roster().Replace(1, w.cast.operator(member)))
			signed := must(content.Sign(w.cast.id, w.referee.roster().Record, w.cast.offline...))
			w.mustWin(w.insistAt(w.referee.meet(signed, true), setOf(0)))
		}

		// Seat 7 helps to end the epoch, and is then cut off too. It must not show that end to the others, who would leave their epoch for it.
		awayFirst := func(m *machine) bool { return away(m) && m.seat != 7 }
		w.drop(func(from, to *machine, _ wire.Message) bool { return awayFirst(from) != awayFirst(to) })
		change(13)
		w.until(func() bool { return w.at(0).status().Epoch > 0 && w.at(7).status().Epoch > 0 && w.at(7).answers() })
		w.drop(func(from, to *machine, _ wire.Message) bool { return away(from) || away(to) })
		w.install(1, w.cast.keys[13], true)
		w.until(func() bool { return w.at(1).status().State == wire.Live })
		w.pass(time.Second)
		w.mustWin(w.insistAt(w.sign(claim.Name, claim), setOf(0)))
		change(1)
		w.until(func() bool { return w.at(0).verifier.Roster().Version() == 3 })
		for _, m := range w.machines {
			w.assume(m.verifier.Follow(w.at(0).verifier.Changes(1)...) == nil)
		}

		// A reader who knows of both changes begins only now.
		reader := cert.NewVerifier(w.cast.genesis)
		w.assume(reader.Follow(w.at(0).verifier.Changes(1)...) == nil)
		ask, answer := &cert.Ask{Names: []record.NameHash{claim.Slot().Name}}, new(cert.Answer)
		w.Read(ask.Nonce[:])
		var err error
		answer.Checkpoint, answer.Items, err = w.at(7).ledger.Prove(ask.Names)
		w.assume(err == nil)
		question := &cert.Question{Checkpoint: answer.Checkpoint.Number, Asks: []cert.ShortAsk{ask.Short()}}
		for _, m := range w.machines {
			if m.lies {
				lie := &cert.Statement{Roster: 3, Seat: m.seat, Asks: 1, Question: question.Tree().Root()}
				lie.Signature, answer.Statements = m.key.Sign(lie.Message(w.cast.id)), append(answer.Statements, lie)
			} else if s := m.node.Statement(question); s != nil {
				answer.Statements = append(answer.Statements, s)
			}
		}
		reading, err := reader.Answer(ask, answer)
		w.assume(err == nil)
		if vouchers, err := reading.Fresh(&answer.Items[0]); err == nil {
			w.violate("a reader takes version %d for fresh on the word of seats %013b, after version 2 was saved", answer.Items[0].Version(), vouchers)
		}
	})
}
