package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

// A storm is a ledger whose names fill three parts, and to whose disk everything happens.
type storm struct {
	imaged
	*rand.Rand
	claims  []*record.Record    // that it makes, in order
	history []map[string]string // the disk at each start
}

// runUntilACrash commits a few checkpoints while one step of the disk fails. It returns the names as of those that the next start may find.
func (s *storm) runUntilACrash(l *ledger.Ledger) map[uint64][]*record.Record {
	defer func() {
		s.disk.Crash(s.Rand)
		s.disk = s.disk.Clone()
	}()
	s.disk.FailStep(1+s.IntN(90), s.IntN(2) == 0)
	for range 4 {
		next, fresh := slices.Clone(s.newest), s.claims[len(s.newest):min(len(s.claims), len(s.newest)+s.IntN(40))]
		added := slices.Clone(fresh)
		for _, i := range s.Perm(len(next))[:min(len(next), s.IntN(12))] {
			next[i] = s.Next(next[i])
			added = append(added, next[i])
		}
		next, at := append(next, fresh...), l.Checkpoint().Number
		if s.TryCommit(l, added...) != nil {
			return map[uint64][]*record.Record{at: s.newest, at + 1: next}
		}
		s.newest = next
		for chores := s.IntN(80); chores > 0 && l.Tend(); chores-- {
		}
	}
	return map[uint64][]*record.Record{l.Checkpoint().Number: s.newest}
}

// tamper brings back old images and outlines, and forges an image.
func (s *storm) tamper() {
	now := s.disk.Contents()
	s.history = append(s.history, now)
	for _, file := range []string{"ledger-names-00", "ledger-names-01", "ledger-names-00.outline", "ledger-names-02.outline"} {
		if old, found := s.history[s.IntN(len(s.history))][file]; found && s.IntN(6) == 0 {
			s.disk.Put(file, old)
		}
	}
	if image := now["ledger-names-02"]; image != "" && s.IntN(3) == 0 {
		s.disk.Put("ledger-names-02", resealed(image, func(data []byte) { data[s.IntN(len(data))] ^= 1 }))
	}
}

func TestOutlinesGiveNoWrongAnswerThroughCrashesOldFilesAndRot(t *testing.T) {
	s := &storm{imaged: imaged{Registry: ledgertest.New(t, 1), t: t}}
	for i := 10_000; len(s.claims) < 1500; i++ {
		if record.HashName(ledgertest.Name(i))[0] < 3 {
			s.claims = append(s.claims, s.Unsigned(i, i+1, 5)...)
		}
	}
	usedOutlines := false
	for seed := range uint64(4) {
		s.Rand, s.disk, s.newest, s.history = rand.New(rand.NewPCG(seed, 1)), faultfs.NewMemory(), nil, nil
		l := s.open(s.disk)
		for start := range 25 {
			allowed := s.runUntilACrash(l)
			s.tamper()
			l = s.open(s.disk)
			var found bool
			if s.newest, found = allowed[l.Checkpoint().Number]; !found {
				t.Fatalf("seed %d, start %d: a checkpoint is lost", seed, start)
			}
			usedOutlines = usedOutlines || l.Unproven()
			s.disk.Flip("ledger-names-01", s.Int64N(100_000))
			for pieces := s.IntN(40); pieces > 0 && l.Confirm(); pieces-- {
			}
			for _, i := range s.Perm(len(s.claims)) {
				var want record.Digest
				if i < len(s.newest) {
					want = s.newest[i].Digest()
				}
				if l.Newest(s.claims[i].Slot().Name).Digest != want {
					t.Fatalf("seed %d, start %d: %s has the wrong leaf", seed, start, s.claims[i].Name)
				}
			}
		}
	}
	if !usedOutlines {
		t.Error("no start has used an outline")
	}
}
