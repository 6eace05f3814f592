package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/roster"
)

// An operator loses its disk, and is started on a copy of a peer's directory, to save the download. Nobody lies, and every peer
// answers. The peer has signed more batches meanwhile, so no header that they show is newer than that disk. The operator has
// forgotten all that it said, and must rejoin.
func TestAnOperatorOnAPeersDiskRejoins(t *testing.T) {
	t.Parallel()
	t.Run("while the others can let it back in", func(t *testing.T) { borrowADisk(t, 0) })
	t.Run("while it seems to be needed for that", func(t *testing.T) { borrowADisk(t, setOf(9, 10, 11, 12)) })
}

func borrowADisk(t *testing.T, paused roster.Set) {
	attack(t, 0, func(w *world) {
		w.claimed("a.ark")
		victim := w.at(1)
		victim.crash(time.Hour)
		for range 10 {
			w.mustWin(w.insistAt(w.sign(w.coin(0), nil), setOf(0)))
			w.pass(time.Second)
		}
		w.pause(paused)
		victim.replaceAndVouch(w.at(2).backUp())
		if paused != 0 {
			if w.pass(w.limits.RejoinWithin); !victim.node.Stats().Lost {
				w.violate("%v takes a peer's memory for its own", victim)
			}
			w.pass(w.limits.RejoinWithin)
		}
		w.pass(5 * time.Second)
		if victim.stint() == (stint{}) {
			w.violate("%v is %v in the life in which it has forgotten what it said", victim, victim.status().State)
		}
		w.settle()
	})
}

// An operator is started on the write-ahead log of another of its own shards, which has signed more batches in an epoch of the same number.
func TestAnOperatorOnAnotherShardsLogRejoins(t *testing.T) {
	s := usual(4, 0)
	s.shards = 2
	play(t, s, func(w *world) {
		w.await(w.absent)
		victim, other := w.machines[2], w.machines[3]
		victim.crash(time.Hour)
		for range 10 {
			w.mustWin(w.insistAt(w.sign(w.coin(other.shard), nil), setOf(0)))
			w.pass(time.Second)
		}
		disk := other.backUp()
		disk.Remove("ledger-pages") // The ledger would be refused.
		disk.Remove("ledger-checkpoint")
		w.pause(setOf(3))
		victim.replaceAndVouch(disk)
		if w.pass(w.limits.RejoinWithin); !victim.node.Stats().Lost {
			w.violate("%v takes another shard's memory for its own", victim)
		}
		w.settle()
	})
}

// The same seat of a trial registry has signed more batches, in an epoch of the same number.
func TestAnOperatorOnAnotherRegistrysLogRejoins(t *testing.T) {
	trial, s := newWorld(2, nil), usual(4, 0)
	s.rules.RejoinCheckpoints++
	trial.found(s)
	for range 10 {
		trial.claimed(trial.coin(0))
	}
	disk := trial.at(1).backUp()
	disk.Remove("ledger-pages") // The ledger would be refused.
	disk.Remove("ledger-checkpoint")
	play(t, usual(4, 0), func(w *world) {
		w.await(w.absent)
		w.claimed("a.ark")
		victim := w.at(1)
		w.pause(setOf(3))
		victim.replaceAndVouch(disk)
		if w.pass(w.limits.RejoinWithin); !victim.node.Stats().Lost {
			w.violate("%v takes another registry's memory for its own", victim)
		}
		w.settle()
	})
}
