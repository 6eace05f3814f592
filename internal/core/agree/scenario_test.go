package agree

import "testing"

// See transcript_test.go for the notation. The operator under test is the lowest-ranked, 12; 0 is the highest.

func TestUncontested(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-6 vote 0 A             =>
		7 vote 0 A               => endorsement 0 A
		0-6 endorsement 0 A      =>
		7 endorsement 0 A        => decided 0 A
		wait 1m                  =>`)
}

func TestVotesOnceInARound(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		begin B                  =>
		0-7 vote 0 B             =>
		restart                  =>
		begin B                  =>`)
}

func TestEndorsesAProofWhateverItVoted(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-8 vote 0 B             => endorsement 0 B
		9-11 vote 0 B            =>`)
}

func TestARepeatedVoteCountsOnce(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-6 vote 0 A             =>
		0-6 vote 0 A             =>
		7 vote 0 B               =>
		7 vote 0 A               => clash 7`)
}

func TestSaysNothingOfABodyThatItLacks(t *testing.T) {
	play(t, `
		lacks B                  =>
		begin A                  => vote 0 A
		0-8 vote 0 B             =>
		holds B                  => endorsement 0 B`)
}

func TestEndorsementsOfTwoRoundsAreNoCertificate(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-7 endorsement 0 A      =>
		8-11 endorsement 1 A     =>`)
}

func TestNilVotesAreNoProof(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-11 vote 0 A            => endorsement 0 A
		0-8 vote 1 nil           => vote 1 A`)
}

func TestTheLockHoldsAgainstAProposal(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		0-4 vote 2 B             =>
		grounds 0-4 B            =>
		0 proposal 2 B           =>
		wait 400ms               => vote 2 nil`)
}

func TestTheLockSurvivesARestart(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		restart                  =>
		0-4 vote 2 B             =>
		grounds 0-4 B            =>
		0 proposal 2 B           =>
		wait 400ms               => vote 2 nil`)
}

func TestALaterProofUnlocks(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		0-4 vote 2 B             =>
		proof 1 B                =>
		0 proposal 2 B           => vote 2 B`)
}

// A restart can keep the lock and lose its proof, so that an older proof is the newest one held.
func TestAnOlderProofDoesNotUnlock(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		proof 1 A                => endorsement 1 A, vote 1 A
		restart                  =>
		0-4 vote 2 B             =>
		proof 0 B                =>
		0 proposal 2 B           =>
		wait 400ms               => vote 2 nil`)
}

func TestEachEndorsementMovesTheLock(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		proof 2 A                => endorsement 2 A, vote 2 A
		restart                  =>
		0-4 vote 3 B             =>
		proof 1 B                =>
		1 proposal 3 B           =>
		wait 500ms               => vote 3 nil`)
}

func TestALateProofIsNotEndorsedButIsFollowed(t *testing.T) {
	play(t, `
		begin B                  => vote 0 B
		0-4 vote 0 A             =>
		5-7 vote 0 B             =>
		wait 200ms               => vote 1 A
		8-11 vote 0 A            =>
		0-4 vote 2 A             =>
		0 proposal 2 A           => vote 2 A`)
}

func TestAForgottenVoteIsInNoProof(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-6 vote 0 A             =>
		wipe 0                   =>
		7 vote 0 A               =>
		8 vote 0 A               => endorsement 0 A`)
}

func TestANewIncarnationIsNotAccused(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0 vote 0 A               =>
		wipe 0                   =>
		0 vote 0 B               =>
		0 vote 0 C               => clash 0`)
}

// The silent four could have completed the five in secret, so round 1 must stand by those.
func TestFiveFourSplitWithFourSilent(t *testing.T) {
	play(t, `
		begin B                  => vote 0 B
		0-2 vote 0 B             =>
		3-7 vote 0 A             =>
		wait 199ms               =>
		wait 1ms                 => vote 1 A
		0-7 vote 1 A             => endorsement 1 A
		0-7 endorsement 1 A      => decided 1 A
		blamed 8-11              =>`)
}

func TestNobodyWaitsForThoseOffThePanel(t *testing.T) {
	play(t, `
		panel without 8-11       =>
		begin B                  => vote 0 B
		0-2 vote 0 B             =>
		3-7 vote 0 A             => vote 1 A`)
}

func TestVotesOffThePanelDoNotPickTheWinner(t *testing.T) {
	play(t, `
		panel without 0-3        =>
		begin D                  => vote 0 D
		0-3 vote 0 A             =>
		4-6 vote 0 B             =>
		7-11 vote 0 C            => vote 1 C`)
}

func TestABlocOfFourDoesNotWinACrowdedName(t *testing.T) {
	play(t, `
		begin D                  => vote 0 D
		8-11 vote 0 A            =>
		1-2 vote 0 C             =>
		3-4 vote 0 E             =>
		0 vote 0 B               => vote 1 B`)
}

func TestFourCannotDragItIntoALaterRound(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-3 vote 9 B             =>
		wait 1m                  =>
		4 vote 3 B               =>
		wait 500ms               => vote 3 nil`)
}

// All the honest operators had A first. The four highest-ranked lie, and the coordinator is one of them.
func TestTheFirstClaimWins(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-3 vote 0 B             =>
		4-7 vote 0 A             =>
		wait 200ms               => vote 1 A
		0-4 vote 2 B             =>
		grounds 0-3 B            =>
		0 proposal 2 B           =>
		wait 400ms               => vote 2 nil
		0-4 vote 3 A             =>
		1 proposal 3 A           => vote 3 A`)
}

func TestAnyRecordIsEligibleAfterATrueRace(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-3 vote 0 B             =>
		4-7 vote 0 C             => vote 1 B
		0-4 vote 2 D             =>
		0 proposal 2 D           => vote 2 D`)
}

func TestOnlyTheCoordinatorProposes(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-4 vote 2 A             =>
		grounds 0-4 A            =>
		5 proposal 2 A           =>
		wait 400ms               => vote 2 nil
		blamed 0                 =>`)
}

// Its first turn is round 14, late enough that it waits to hear of proofs.
func TestACoordinatorProposesTheNewestProof(t *testing.T) {
	play(t, `
		begin A                  => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		0-4 vote 14 nil          =>
		proof 13 B               =>
		wait 1600ms              => proposal 14 B, vote 14 B`)
}
