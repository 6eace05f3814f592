package sim

import (
	"encoding/binary"
	"testing"

	"github.com/ark-registry/ark/cert"
)

// A liar contradicts itself in every entry of a batch, which costs it one signature. If each entry made a case, and the operator checked
// them all in its tick, then one liar could keep its loop busy for longer than there is time. Allocations stand for that work here.
func TestAttackByConfessingThousandsOfTimes(t *testing.T) {
	perform(t, usual(4, setOf(3)), func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		victim, entries := w.at(1), make([]cert.Entry, cert.MaxEntries)
		for i := range entries {
			entries[i] = cert.Entry{Kind: cert.KindCheckpoint, Number: victim.checkpoint + 6}
			binary.LittleEndian.PutUint64(entries[i].Digest[:], uint64(i))
		}
		confession := w.adversary.say(w.present(), 3, entries...)
		hear := testing.AllocsPerRun(5, func() { victim.node.Receive(3, confession) })
		victim.node.Tick()
		both := testing.AllocsPerRun(5, func() { victim.node.Receive(3, confession); victim.node.Tick() })
		w.assume(victim.status().Convicted.Has(3))
		if both-hear > cert.MaxEntries/4 {
			w.violate("one batch makes %v allocate %.0f times in its tick", victim, both-hear)
		}
	})
}
