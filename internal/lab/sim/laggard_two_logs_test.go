package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/net/wire"
)

// recordLog returns a function that gives the decided blocks of the first epoch, as a peer would send them to one that has none.
func (w *world) recordLog() func() []*wire.Blocks {
	commits := map[uint64]*ballot.Box{}
	w.adversary.eavesdrop = func(m wire.Message) {
		if b, ok := m.(*wire.Batch); ok && b.Header.Epoch == 0 {
			for i, e := range b.Entries {
				if e.Kind == cert.KindCommit {
					if commits[e.Number] == nil {
						commits[e.Number] = new(ballot.Box)
					}
					commits[e.Number].Add(ballot.Vote{Batch: b, Index: i}, w.size)
				}
			}
		}
	}
	return func() (log []*wire.Blocks) {
		for height := uint64(1); commits[height] != nil && commits[height].Quorum != nil; height++ {
			q := commits[height].Quorum
			log = append(log, &wire.Blocks{Decision: q, Blocks: []*wire.Block{w.referee.blocks[q.Digest]}})
		}
		return log
	}
}

// Two logs can lead an operator to endorse two lists of winners for one block. Here it did so in batches that its log has since trimmed.
func TestAnOperatorKeepsItsMemoryBesideEvidenceThatShowsNothingForgotten(t *testing.T) {
	play(t, usual(4, setOf(3)), func(w *world) {
		misled := w.machines[3]
		misled.heeds = true
		w.await(w.absent)
		w.keepBusy()
		w.pass(10 * time.Second)
		misled.kill(0)
		w.pass(time.Second)
		w.assume(!misled.node.Stats().Lost && misled.status().Epoch == 0)
		signed := func(number uint64) cert.Signed {
			winners := cert.Entry{Kind: cert.KindWinners, Number: 1}
			winners.Digest[0] = byte(number)
			return wire.NewBatch(w.cast.id, misled.key, cert.Header{Roster: 1, Seat: 3, Number: number}, []cert.Entry{winners}).Signed(0)
		}
		evidence := &cert.Evidence{A: signed(1), B: signed(2), Entries: true}
		misled.turn(0, func() { misled.node.Receive(0, &wire.Evidence{Cases: []*cert.Evidence{evidence}}) })
		if w.until(func() bool { return len(misled.node.Evidence()) > 0 }); misled.node.Stats().Lost {
			w.violate("%v has given up its memory", misled)
		}
	})
}

// Four operators are cut off while the other nine replace a key and take up the new roster. Long afterwards, that key and the liars
// decide other blocks of the old epoch with the four, who sign the checkpoint that those end. The four then restart, and the liars show
// them the true blocks, with the true commits. They must not sign that checkpoint again, nor be unable to return.
func TestAttackByShowingLaggardsTwoChainsOfOneEpoch(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ shown, judged bool }{
		"conviction": {true, true}, "stall": {true, false}, "control": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			const outgoing = 1
			informed, cutOff := setOf(0, 2, 4, 5), setOf(7, 8, 10, 11)
			t.Parallel()
			side(t, cutOff, func(w *world) {
				trueLog := w.recordLog()
				w.until(func() bool { return w.at(0).checkpoint > 0 })
				saved := w.claimed("a.ark")
				w.changeRosterAndCall(outgoing)
				w.until(func() bool { return w.at(0).node.Stats().TakenUp == 2 })
				w.pass(10 * time.Second)
				reader := must(cert.NewReader(w.cast.genesis, w.at(0).verifier.Changes(0)...))
				for seat := range followers.With(outgoing).Seats() {
					w.machines[seat].switchOff()
				}

				var cases []*cert.Evidence
				forged := side(t, informed, func(f *world) {
					said := map[int]cert.Signed{}
					f.drop(func(from, _ *machine, m wire.Message) bool {
						if b, ok := m.(*wire.Batch); ok && cutOff.Has(from.seat) {
							if i := slices.IndexFunc(b.Entries, func(e cert.Entry) bool { return e.Kind == cert.KindCheckpoint }); i >= 0 {
								if earlier, ok := said[from.seat]; ok && earlier.Contradicts(b.Entries[i]) {
									cases = append(cases, &cert.Evidence{A: earlier, B: b.Signed(i), Entries: true})
								}
								said[from.seat] = b.Signed(i)
							}
						}
						return !cutOff.Has(from.seat) && (says(m, cert.KindCheckpoint) || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m))
					})
					f.until(func() bool { return len(said) == 4 })
					f.assume(f.at(7).checkpoint == 0)
					for seat := range followers.With(outgoing).Seats() {
						f.adversary.corrupt(f.machines[seat].public)
						f.machines[seat].switchOff()
					}
					for seat := range cutOff.Seats() {
						f.at(seat).exposed = true // This side's referee knows nothing of the true blocks.
						f.at(seat).crash(0)
					}
					for serial := range uint64(50) {
						for liar := range followers.With(outgoing).Seats() {
							f.tell(cutOff, liar, &wire.Heartbeat{Run: 1, Serial: serial + 1, Remembers: true, Roster: 1, Checkpoint: 1})
						}
						f.pass(100 * ms)
					}
					f.assume(f.at(7).status().State == wire.Live)
					for _, blocks := range trueLog() {
						if c.shown {
							f.tell(cutOff, 3, blocks)
						}
						f.pass(50 * ms)
					}
					f.pass(time.Second)
					f.tell(cutOff, 3, &wire.Evidence{Cases: cases})
					f.pass(time.Second)
				})
				for _, e := range cases {
					if c.judged && reader.Evidence(e) == nil {
						w.violate("a reader that was handed the newest roster convicts an operator that was only cut off: %v", e)
					}
				}
				var laggards []*machine
				for seat := range cutOff.Seats() {
					m := w.machines[seat] // As bringOver does, for a ledger that has stored no checkpoint.
					w.adversary.corrupt(m.public)
					m.off, m.heeds, m.disk = false, true, forged.at(seat).disk.Clone()
					m.crash(0)
					laggards = append(laggards, m)
				}
				w.awaitReturn(laggards, saved)
				w.claimed("c.ark")
			})
		})
	}
}
