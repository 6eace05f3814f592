package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
)

// Long after the second roster has been taken up, the key that it retired ends the old epoch again for four operators that are still
// cut off. The liars choose its number, and heal the partition a little before the shard reaches that, so the four rejoin in a true epoch
// that has it. They must not have spoken in the forged one, and then do so again.
func TestAttackByFramingLaggardsWithOneRetiredKey(t *testing.T) {
	const outgoing, victim = 1, 7
	informed, cutOff := setOf(0, 2, 4, 5), setOf(victim, 8, 10, 11)
	forged := side(t, informed, func(w *world) {
		for range 12 {
			w.claimed(w.coin(0))
		}
		w.submitChange(must(w.referee.roster().Replace(outgoing, w.cast.operator(13))))
		w.until(func() bool { return w.at(victim).status().Epoch > 0 })
		w.pass(3 * time.Second)
		if m := w.at(victim); m.last.Epoch == m.status().Epoch {
			w.violate("%v has spoken in a forged epoch, whose number a true one may yet have", m)
		}
	})
	forgedEpoch := forged.at(victim).status().Epoch

	side(t, cutOff, func(w *world) {
		w.changeRosterAndCall(outgoing)
		w.await(w.unanswered)
		w.await(w.absent)
		w.machines[outgoing].switchOff()
		for w.at(0).checkpoint+1 < forgedEpoch {
			w.claimed(w.coin(0))
		}
		reader := must(cert.NewReader(w.cast.genesis, w.at(0).verifier.Changes(0)...))
		w.drop(func(from, _ *machine, m wire.Message) bool {
			if b, ok := m.(*wire.Batch); ok && from.seat == victim {
				earlier := forged.at(victim).batches[place{epoch: b.Header.Epoch, number: b.Header.Number}]
				e := &cert.Evidence{A: cert.Signed{Member: cert.Member{Header: earlier}}, B: cert.Signed{Member: cert.Member{Header: b.Header}}}
				if earlier != nil && reader.Evidence(e) == nil {
					w.violate("an operator that was only cut off is convicted: %v", e)
				}
			}
			return false
		})
		for liar := range followers.Seats() { // They take no fright at what they have signed on the other side.
			w.machines[liar].lies = true
			w.adversary.keys[w.machines[liar].public] = true
		}
		var laggards []*machine
		for seat := range cutOff.Seats() {
			laggards = append(laggards, w.bringOver(forged.at(seat)))
		}
		w.pass(15 * time.Second)
		for _, m := range laggards {
			if m.status().State != wire.Live {
				w.violate("%v has not returned in a later epoch", m)
			}
		}
	})
}
