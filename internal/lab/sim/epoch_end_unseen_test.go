package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// An honest operator is replaced, and its key never leaks. It and four other honest operators help to end the epoch, and sign its last
// checkpoint, without ever being shown the change of roster. The liars complete that checkpoint for the other four and the newcomer
// alone, and certify an update with them. The five who were left behind must not vouch for the old version under the old roster.
func TestAttackByAnEpochThatEndsUnseen(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, leaders), func(w *world) {
				old, behind, deaf := endAnEpochUnseen(w)
				if *deaf = restart; restart {
					for _, m := range behind {
						m.crash(10 * ms)
					}
				}
				// Only now does a reader with the genesis file begin a lookup, through a mirror of the liars'.
				for serial := uint64(1); serial < 3000; serial++ {
					for _, m := range behind {
						w.assume(m.verifier.Roster().Version() == 1)
						for liar := range leaders.Seats() {
							w.adversary.tell(m, liar, &wire.Heartbeat{Serial: 1<<40 + serial, Remembers: true, Roster: 1, Checkpoint: 1})
						}
					}
					if w.pass(ms); !slices.ContainsFunc(behind, func(m *machine) bool { return m.node == nil }) {
						w.offerStale(cert.NewVerifier(w.cast.genesis), old, behind)
					}
				}
			})
		})
	}
}

// The seat is later given back to the operator that had it, with the same key. A mirror shows both changes to the five who were left
// behind, and to the reader. That operator has missed what its stand-in endorsed, and must not speak for the seat until it has caught up.
func TestAttackByASeatThatIsGivenBack(t *testing.T) {
	play(t, usual(13, leaders), func(w *world) {
		old, behind, _ := endAnEpochUnseen(w)
		witness, reader := w.at(8), cert.NewVerifier(w.cast.genesis)
		w.replaceBy(w.cast.operator(outgoing))
		w.until(func() bool { return witness.verifier.Roster().Version() == 3 })
		must(0, reader.Follow(witness.verifier.Changes(0)...))
		for _, m := range behind {
			must(0, m.verifier.Follow(reader.Changes(0)...))
		}
		w.pass(time.Second)
		w.offerStale(reader, old, behind)
	})
}

// outgoing is the seat of the honest operator that is replaced.
const outgoing = 7

// replaceBy has a change of roster certified, and shows the certificate to one honest operator and to the liars.
func (w *world) replaceBy(o roster.Operator) {
	current := w.referee.roster()
	change := w.referee.meet(must(must(current.Replace(outgoing, o)).Sign(w.cast.id, current.Record, w.cast.offline...)), true)
	w.submit(change, setOf(0))
	seen := new(outcomes)
	w.at(8).node.Watch(seen, []record.Slot{change.Slot()})
	w.until(func() bool { return seen.certified != nil })
	for _, m := range w.machines {
		if m.lies || m.seat == 8 {
			m.turn(0, func() { must(0, m.verifier.Follow(seen.certified)) })
		}
	}
}

// endAnEpochUnseen returns a record that has been replaced, and five honest operators that know nothing of that. If deaf is set,
// they hear no more from the liars' machines either.
func endAnEpochUnseen(w *world) (old *record.Record, behind []*machine, deaf *bool) {
	w.await(w.absent)
	old, deaf = w.claimed("example.ark"), new(bool)
	for seat := range setOf(1, 2, 4, 5, outgoing).Seats() {
		behind = append(behind, w.at(seat))
	}

	// Just after a checkpoint, the five stop hearing the other honest operators. The liars tell them all but the news.
	next := behind[0].checkpoint + 1
	w.until(func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.checkpoint < next })
	})
	w.drop(func(from, to *machine, m wire.Message) bool {
		news := is[*wire.Rosters](m) || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m) || says(m, cert.KindCheckpoint)
		return slices.Contains(behind, to) && !slices.Contains(behind, from) && (!from.lies || news || *deaf)
	})
	w.replaceBy(w.cast.operator(13))
	w.outgoingCalls = true
	w.install(outgoing, w.cast.keys[13], true)
	w.until(func() bool { return w.at(outgoing).inForce == 2 && w.at(8).inForce == 2 })

	// The owner saves version 2, and holds its certificate.
	w.mustWin(w.insistAt(w.sign(old.Name, old), setOf(8)))
	w.pass(time.Minute)
	return old, behind, deaf
}

// offerStale shows a reader what some honest operators have of a name, with their statements and the liars'.
func (w *world) offerStale(reader *cert.Verifier, old *record.Record, honest []*machine) {
	ask, answer := &cert.Ask{Names: []record.NameHash{old.Slot().Name}}, new(cert.Answer)
	w.Read(ask.Nonce[:])
	var err error
	answer.Checkpoint, answer.Items, err = honest[0].ledger.Prove(ask.Names)
	w.assume(err == nil)
	question := &cert.Question{Checkpoint: answer.Checkpoint.Number, Asks: []cert.ShortAsk{ask.Short()}}
	for _, m := range honest {
		if s := m.node.Statement(question); s != nil {
			answer.Statements = append(answer.Statements, s)
		}
	}
	if len(answer.Statements) < len(honest) {
		return
	}
	for liar := range leaders.Seats() {
		s := &cert.Statement{Roster: reader.Roster().Version(), Seat: liar, Asks: 1, Question: question.Tree().Root()}
		s.Signature = w.cast.keys[liar].Sign(s.Message(w.cast.id))
		answer.Statements = append(answer.Statements, s)
	}
	if reading, err := reader.Answer(ask, answer); err == nil {
		if vouchers, err := reading.Fresh(&answer.Items[0]); err == nil {
			w.violate("a reader with roster %d takes version %d of %s for fresh on the word of seats %013b, a minute after version %d was saved",
				reader.Roster().Version(), answer.Items[0].Version(), old.Name, vouchers, w.referee.newest[old.Slot().Name].Version)
		}
	}
}

// outcomes is an admission.Client that keeps the certificate which it is sent.
type outcomes struct{ certified *cert.Certified }

func (o *outcomes) Source() admission.Source { return o }

func (o *outcomes) Send(message wire.Message) {
	if m, ok := message.(*wire.Outcome); ok {
		o.certified = m.Certified
	}
}
