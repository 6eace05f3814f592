package agree

import "testing"

// These are the rules of safety. See transcript_test.go for the notation. The operator under test is the lowest-ranked, 12;
// 0 is the highest.

func TestUncontested(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-6 vote 0 A             =>
		7 vote 0 A               => endorsement 0 A
		0-6 endorsement 0 A      =>
		7 endorsement 0 A        => decided 0 A
		wait 1m                  =>`)
}

func TestVotesOnceInARound(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		holds B                  =>
		0-7 vote 0 B             =>
		restart                  =>`)
}

func TestEndorsesAProofWhateverItVoted(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0-8 vote 0 B             => endorsement 0 B
		9-11 vote 0 B            =>`)
}

func TestARepeatedVoteCountsOnce(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-6 vote 0 A             =>
		0-6 vote 0 A             =>
		7 vote 0 B               =>
		7 vote 0 A               => clash 7`)
}

// Putting evidence together and verifying it is slow, and a liar could ask for that with every entry.
func TestAConvictedOperatorIsNotAccusedAgain(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		convicted 7              =>
		7 vote 0 B               =>
		7 vote 0 A               =>`)
}

func TestSaysNothingOfABodyThatItLacks(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-8 vote 0 B             => need B
		holds B                  => endorsement 0 B`)
}

func TestEndorsementsOfTwoRoundsAreNoCertificate(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-7 endorsement 0 A      =>
		8-11 endorsement 1 A     => need another`)
}

func TestNilVotesAreNoProof(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		0-8 vote 4 nil           => show proof 0 A to [0]
		wait 1s                  => proposal 4 nil`)
}

func TestTheLockHoldsAgainstAProposal(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		0-4 vote 4 B             => show proof 0 A to [0]
		0 proposal 4 B           =>
		wait 1s                  => proposal 4 nil`)
}

func TestTheLockSurvivesARestart(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		restart                  =>
		0-4 vote 4 B             =>
		0 proposal 4 B           =>
		wait 1s                  => proposal 4 nil`)
}

func TestALaterProofUnlocks(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		0-4 vote 4 B             => show proof 0 A to [0]
		proof 1 B                =>
		0 proposal 4 B           => vote 4 B`)
}

// A restart can keep the lock and lose its proof, so that an older proof is the newest one held.
func TestAnOlderProofDoesNotUnlock(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		proof 1 A                => endorsement 1 A, vote 1 A
		restart                  =>
		0-4 vote 4 B             =>
		proof 0 B                =>
		0 proposal 4 B           =>
		wait 1s                  => proposal 4 nil`)
}

func TestEachEndorsementMovesTheLock(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		proof 2 A                => endorsement 2 A, vote 2 A
		restart                  =>
		0-4 vote 5 B             =>
		proof 1 B                =>
		1 proposal 5 B           =>
		wait 1s                  => proposal 5 nil`)
}

func TestALateProofIsNotEndorsedButIsFollowed(t *testing.T) {
	play(t, `
		holds B A                => vote 0 B
		5-9 vote 0 A             =>
		0-2 vote 0 B             =>
		wait 200ms               => vote 1 B
		proof 0 A                =>
		0-4 vote 2 A             => vote 2 A`)
}

func TestAProofOfLateVotesIsNotEndorsedButIsFollowed(t *testing.T) {
	play(t, `
		holds B A                => vote 0 B
		3-7 vote 0 A             =>
		0-2 vote 0 B             =>
		wait 200ms               => vote 1 B
		8-11 vote 0 A            =>
		0-4 vote 2 A             => vote 2 A`)
}

func TestAForgottenVoteIsInNoProof(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-6 vote 0 A             =>
		wipe 0                   =>
		7 vote 0 A               =>
		8 vote 0 A               => endorsement 0 A`)
}

func TestANewIncarnationIsNotAccused(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0 vote 0 A               =>
		wipe 0                   =>
		0 vote 0 B               =>
		0 vote 0 C               => clash 0`)
}

func TestVotesOfTwoRostersAreNoProofUntilSaidAgain(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-3 vote 0 A             =>
		reseat                   =>
		4-8 vote 0 A             =>
		0-3 vote 0 A             => endorsement 0 A`)
}
