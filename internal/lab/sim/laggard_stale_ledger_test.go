package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// offerLaggardsLedger cuts four operators off while the other nine save a claim, replace a key and take up the new roster. With that key,
// the liars then lead the four on under the old roster. Eight signers of those checkpoints are still seated, and four of them are honest.
// A liar answers a stale lookup from that ledger, to a reader that knows what it has been told by an honest operator.
func offerLaggardsLedger(t *testing.T, tell func(honest *machine) *cert.Verifier) {
	const outgoing = 1
	informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
	var saved *record.Record
	genuine := side(t, cutOff, func(w *world) {
		saved = w.claimed("a.ark")
		w.changeRosterAndCall(outgoing)
		w.until(func() bool { return w.at(0).node.Stats().TakenUp == 2 })
		w.pass(10 * time.Second)
	})
	forged := side(t, informed, func(w *world) {
		w.claimed("b.ark")
		w.save(w.sign("a.ark", w.claimed("a.ark")))
	})
	reader := tell(genuine.at(0))
	peek := func(m *machine) (*record.Record, error) {
		ask, answer := &cert.Ask{Names: []record.NameHash{saved.Slot().Name}}, new(cert.Answer)
		var err error
		answer.Checkpoint, answer.Items, err = m.ledger.Prove(ask.Names)
		must(0, err)
		reading, err := reader.Answer(ask, answer)
		if err != nil {
			return nil, err
		}
		return answer.Items[0].Record, reading.Authentic(&answer.Items[0])
	}
	if r, err := peek(forged.at(3)); err == nil && r.Prev != saved.Digest() {
		t.Errorf("the attack worked: the reader takes for authentic version %d of %s, which does not follow the saved claim", r.Version, r.Name)
	}
	if r, err := peek(genuine.at(0)); err != nil || r.Digest() != saved.Digest() {
		t.Errorf("the true ledger gives %v, %v", r, err)
	}
}

func toldOfTheChange(honest *machine) *cert.Verifier {
	reader := must(cert.NewReader(honest.cast.genesis))
	return must(reader, reader.Follow(honest.verifier.Changes(0)...))
}

func TestAttackByAnAnswerFromTheLaggardsLedger(t *testing.T) {
	t.Parallel()
	for name, tell := range map[string]func(*machine) *cert.Verifier{
		"on a reader that was handed the change": func(honest *machine) *cert.Verifier {
			return must(cert.NewReader(honest.cast.genesis, honest.verifier.Changes(0)...))
		},
		"on a reader that has seen a checkpoint of the new roster": func(honest *machine) *cert.Verifier {
			reader := toldOfTheChange(honest)
			return must(reader, reader.Checkpoint(honest.ledger.Checkpoint(), 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			offerLaggardsLedger(t, tell)
		})
	}
}

func TestAReaderThatHasOnlyHeardOfAChangeRefusesTheLaggardsLedger(t *testing.T) {
	offerLaggardsLedger(t, toldOfTheChange)
}
