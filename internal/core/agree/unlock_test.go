package agree

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// The operator may vote for B, which has a proof from a later round than its lock. Liars have also shown it a still newer
// proof for A, too late to endorse, and that must not make it forget B's.
func TestANewerHiddenProofDoesNotBlockAnUnlock(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		0-4 vote 5 B             => show proof 0 A to [1]
		proof 2 A                =>
		proof 1 B                =>
		1 proposal 5 B           => vote 5 B`)
}

func TestAProofOutlastsANewerOneForAnotherRecord(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		0-4 vote 5 B             => show proof 0 A to [1]
		proof 1 B                =>
		proof 2 C                =>
		1 proposal 5 B           => vote 5 B`)
}

func TestASlotKeepsOnlyItsNewestProofs(t *testing.T) {
	const rounds = 100
	var s Slot
	s.Init(record.Slot{}, &View{Size: thirteen}, false)
	for round := range uint32(rounds) {
		s.HearQuorum(&cert.Quorum{Entry: cert.Entry{Kind: cert.Vote, Round: round, Digest: record.Digest{1, byte(round)}}})
	}
	for round := range rounds {
		kept, want := s.proofOf(record.Digest{1, byte(round)}) != nil, round >= rounds-1-maxOutdone
		if kept != want {
			t.Errorf("the proof of round %d: kept is %v, want %v", round, kept, want)
		}
	}
}
