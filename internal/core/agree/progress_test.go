package agree

import "testing"

// These are the rules of progress, in the notation of transcript_test.go. The grace is 200 ms.

func TestOneRecordNeverLeavesRoundZero(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-3 vote 0 B             =>
		4-7 vote 0 A             =>
		wait 1m                  =>
		holds B                  =>
		wait 200ms               => vote 1 B`)
}

func TestFourCannotDragItIntoALaterRound(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-3 vote 9 B             => need another
		4-7 vote 0 A             =>
		wait 1m                  =>
		4 vote 2 A               => vote 2 A`)
}

func TestAStalledSlotFollowsAPeerThatIsAhead(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		concede                  =>
		wait 1m                  =>
		8 vote 1 A               => need another
		wait 1m                  =>
		concede                  =>
		wait 200ms               => vote 1 A`)
}

// Liars may have completed the certificate for this operator alone, and the others then need its word.
func TestItStillEndorsesAfterACertificateOfRoundZero(t *testing.T) {
	play(t, `
		certificate 0 A          => need A, decided 0 A
		holds A                  => vote 0 A, endorsement 0 A
		wait 1m                  =>`)
}

func TestItSaysNothingAfterACertificateOfALaterRound(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		certificate 1 A          => decided 1 A`)
}

func TestFiveFourSplitWithFourSilent(t *testing.T) {
	play(t, `
		holds B A                => vote 0 B
		0-2 vote 0 B             =>
		3-7 vote 0 A             =>
		wait 199ms               =>
		wait 1ms                 => vote 1 B
		0-7 vote 1 B             => endorsement 1 B
		0-7 endorsement 1 B      => decided 1 B`)
}

// So a bloc of four does not win a crowded name.
func TestAHopelessRoundEndsOnceTheBestCredentialIsIn(t *testing.T) {
	play(t, `
		holds D A B C E          => vote 0 D
		8-11 vote 0 A            =>
		1-2 vote 0 C             =>
		3-4 vote 0 E             =>
		0 vote 0 B               => vote 1 B`)
}

func TestNobodyWaitsForTheCredentialOfTheAbsent(t *testing.T) {
	play(t, `
		absent 0                 =>
		holds D A C E            => vote 0 D
		8-11 vote 0 A            =>
		1-2 vote 0 C             =>
		3-4 vote 0 E             => vote 1 C`)
}

func TestNobodyWaitsForTheVotesOfTheAbsent(t *testing.T) {
	play(t, `
		absent 9-11              =>
		holds A B                => vote 0 A
		0-1 vote 0 B             =>
		2-7 vote 0 A             => vote 1 B`)
}

func TestTheConvictedCompleteNoProofInARace(t *testing.T) {
	play(t, `
		convicted 11             =>
		holds A B                => vote 0 A
		0-6 vote 0 A             =>
		11 vote 0 A              =>
		7 vote 0 A               => endorsement 0 A`)
}

func TestTheConvictedCountWhereThereIsNoRace(t *testing.T) {
	play(t, `
		convicted 11             =>
		holds A                  => vote 0 A
		0-6 vote 0 A             =>
		11 vote 0 A              => endorsement 0 A`)
}

func TestAConvictedVoteIsNoCredential(t *testing.T) {
	play(t, `
		convicted 0              =>
		holds A B                => vote 0 A
		0 vote 0 B               =>
		1-4 vote 0 A             =>
		5-7 vote 0 B             =>
		wait 200ms               => vote 1 A`)
}

func TestACredentialForABodyThatItLacksIsNotWaitedFor(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0 vote 0 C               =>
		1-4 vote 0 B             =>
		5-7 vote 0 A             =>
		wait 200ms               => vote 1 B`)
}

func TestDissentersAreShownTheCredentialOnce(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0 vote 0 B               =>
		1-5 vote 1 B             => vote 1 B
		6-7 vote 1 A             => show credential B to [6 7]
		8 vote 1 A               => show credential B to [8]
		9 vote 1 B               =>`)
}

// The first-ranked operator has shown its vote to some, and is absent to this one.
func TestAfterASplitRoundItWaitsToBePersuaded(t *testing.T) {
	play(t, `
		absent 0                 =>
		holds A B                => vote 0 A
		1 vote 0 A               =>
		1-5 vote 1 A             => vote 1 A
		6-11 vote 1 B            => show credential A to [0 6 7 8 9 10 11]
		wait 199ms               =>
		0 vote 0 B               => vote 2 B`)
}

func TestDissentersAreShownTheProof(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		0-4 vote 1 B             => vote 1 A, show proof 0 A to [0 1 2 3 4]`)
}

func TestItStandsByALockWhoseProofItHasLost(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		restart                  =>
		0 vote 0 B               =>
		0-4 vote 1 B             => vote 1 A`)
}

func TestTheLastRoundWithoutACoordinatorIsNeverCutShort(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-4 vote 1 A             => vote 1 A
		0 vote 0 A               =>
		0-7 vote 2 nil           => vote 2 A, show credential A to [0 1 2 3 4 5 6 7 8 9 10 11], vote 3 A
		0-7 vote 3 nil           => show credential A to [0 1 2 3 4 5 6 7 8 9 10 11]
		0 proposal 4 A           =>
		wait 199ms               =>
		wait 1ms                 => vote 4 A`)
}

func TestOnlyTheCoordinatorProposes(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-4 vote 4 A             =>
		5 proposal 4 A           =>
		wait 999ms               =>
		wait 1ms                 => proposal 4 nil`)
}

func TestAnOperatorStaysTwoGracesAfterItHasPassed(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-8 vote 4 nil           =>
		1 proposal 5 A           =>
		wait 1s                  => proposal 4 nil
		wait 399ms               =>
		wait 1ms                 => vote 5 A`)
}

func TestACoordinatedRoundLastsSixGraces(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-7 vote 4 nil           =>
		0 proposal 4 A           => vote 4 A
		1 proposal 5 A           =>
		wait 1199ms              =>
		wait 1ms                 => vote 5 A`)
}

// With four faults every vote is needed, and a starved operator takes one peer after another for absent.
func TestAnOperatorThatHasPassedStillVotes(t *testing.T) {
	play(t, `
		absent 0                 =>
		holds A                  => vote 0 A
		1-5 vote 2 A             => vote 2 A
		1-5 proposal 4 nil       => proposal 4 nil
		restart                  =>
		0 proposal 4 A           => vote 4 A
		0-7 vote 4 A             => endorsement 4 A`)
}

func TestAPassIsTakenBackByAVote(t *testing.T) {
	play(t, `
		absent 0                 =>
		holds A                  => vote 0 A
		1-5 vote 2 A             => vote 2 A
		1-7 proposal 4 nil       => proposal 4 nil
		0 proposal 4 A           => vote 4 A
		1 vote 4 A               =>
		8-9 proposal 4 nil       =>
		1 proposal 5 A           =>
		10 proposal 4 nil        => vote 5 A`)
}

// Four of the passes may be liars', shown only to the five who came early. The coordinator hears of the round by those five's passes.
// If they left now, they would be as far ahead of the next coordinator, in round after round.
func TestNinePassesDoNotCutShortACoordinatorThatIsPresent(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		1-5 vote 2 A             => vote 2 A
		4-11 proposal 4 nil      =>
		wait 1s                  => proposal 4 nil
		wait 399ms               =>
		0 proposal 4 A           => vote 4 A`)
}

// It would otherwise be a whole round ahead for good, and never endorse with the rest.
func TestAnOperatorThatCameEarlyStaysForTheVotes(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		7-11 vote 2 A            => vote 2 A
		7-11 proposal 4 nil      =>
		wait 1m                  => proposal 4 nil
		0 proposal 4 A           => vote 4 A
		0-2 vote 4 A             =>
		wait 399ms               =>
		3-7 vote 4 A             => endorsement 4 A
		1 proposal 5 A           =>
		wait 1ms                 => show proof 4 A to [1], vote 5 A`)
}

// The ninth may be fetching what a draft lists. It would only be late for the next round too.
func TestARoundLingersForTheLastVote(t *testing.T) {
	play(t, `
		checkpoint               =>
		holds A                  => vote 0 A
		0-4 vote 2 A             => vote 2 A
		0-6 vote 4 A             => vote 4 A
		7 proposal 4 nil         =>
		convicted 8              =>
		8 vote 4 B               =>
		wait 5999ms              =>
		wait 1ms                 =>
		wait 999ms               =>
		wait 1ms                 => proposal 5 nil`)
}

// Liars can have some operators leave the round, by votes that they show only to those.
func TestARoundDoesNotLingerForOneWhoHasLeft(t *testing.T) {
	play(t, `
		checkpoint               =>
		holds A                  => vote 0 A
		0-4 vote 2 A             => vote 2 A
		7-10 vote 4 B            =>
		0-6 vote 4 A             => vote 4 A
		convicted 7-10           =>
		wait 2s                  =>
		1 proposal 5 A           => vote 5 A`)
}

// Liars have completed A's proof for this operator alone. The others take its pass for lateness, and would linger in every round
// whose eager coordinator proposes before it is shown that proof.
func TestARoundDoesNotLingerForAVoteThatTheLockForbids(t *testing.T) {
	play(t, `
		checkpoint               =>
		holds A B                => vote 0 A
		proof 4 A                => endorsement 4 A, vote 4 A
		0-7 vote 5 B             => show proof 4 A to [1]
		wait 1s                  => proposal 5 nil
		wait 400ms               => show proof 4 A to [2]`)
}

// A lying coordinator must not be able to hold a round open, by proposing two things.
func TestARoundDoesNotLingerForARecordThatIsOpposed(t *testing.T) {
	play(t, `
		checkpoint               =>
		holds A                  => vote 0 A
		0-4 vote 2 A             => vote 2 A
		0-6 vote 4 A             => vote 4 A
		7 vote 4 B               =>
		wait 1200ms              =>
		wait 1s                  => proposal 5 nil`)
}

// Timers begin anew at each start, so operators that keep restarting would otherwise stay in one round for ever.
func TestARestartedOperatorDoesNotSitOutItsRoundAgain(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-7 vote 4 nil           =>
		wait 1s                  => proposal 4 nil
		restart                  =>
		0-7 vote 4 nil           =>
		1 proposal 5 A           =>
		wait 199ms               =>
		wait 1ms                 => vote 5 A`)
}

func TestARestartedCoordinatorProposesAtOnce(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		0-4 vote 15 nil          =>
		11 proposal 15 A         => vote 15 A
		restart                  =>
		0-4 vote 16 nil          => proposal 16 A, vote 16 A`)
}

func TestAnAbsentCoordinatorIsSkipped(t *testing.T) {
	play(t, `
		absent 0                 =>
		holds A                  => vote 0 A
		1-5 vote 2 A             => vote 2 A
		1-7 proposal 4 nil       => proposal 4 nil
		1 proposal 5 A           =>
		8 proposal 4 nil         => vote 5 A`)
}

// The fault may be with this operator's own link.
func TestNoCoordinatorIsSkippedOnTheSecondLap(t *testing.T) {
	play(t, `
		absent 0                 =>
		holds A                  => vote 0 A
		1-8 vote 17 nil          =>
		0 proposal 17 A          => vote 17 A`)
}

// Its first turn is round 16, by when timers are five times as long.
func TestACoordinatorProposesTheNewestProof(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0-7 vote 0 A             => endorsement 0 A
		0-4 vote 16 nil          => show proof 0 A to [12]
		proof 15 B               =>
		wait 1999ms              =>
		wait 1ms                 => proposal 16 B, vote 16 B`)
}

// Liars choose when it learns of a better credential.
func TestACoordinatorWithoutAProofStandsByItsOwnVote(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		1-5 vote 3 nil           => vote 3 A
		0 vote 0 B               =>
		1-5 vote 16 nil          =>
		wait 2s                  => proposal 16 A, vote 16 A`)
}

func TestALateCoordinatorIsNotEager(t *testing.T) {
	play(t, `
		checkpoint               =>
		holds A                  => vote 0 A
		0-4 vote 3 nil           => vote 3 A
		0-4 vote 16 nil          =>
		wait 2s                  => proposal 16 A, vote 16 A`)
}

func TestTheRoundsProofComesBeforeAProposal(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		proof 4 B                => endorsement 4 B, vote 4 B`)
}

func TestItVotesNilForAFavouriteThatNeverComes(t *testing.T) {
	play(t, `
		holds A                  => vote 0 A
		proof 1 B                => need B
		wait 1s                  => vote 1 nil`)
}

func TestAVoteThatWasChangedIsNoCredential(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0 vote 0 A               =>
		wipe 0                   =>
		0 vote 0 B               =>
		1 vote 0 A               =>
		2-6 vote 2 A             => vote 2 A`)
}

// Only five liars could bring a slot to round 2²⁰, the last that can be encoded. Even they must not make an operator say what it
// cannot store, for that would stop it at every start.
func TestTheLastRoundIsNeverLeft(t *testing.T) {
	play(t, `
		holds A B                => vote 0 A
		0-7 vote 1048576 nil     =>
		wait 1000h               => proposal 1048576 nil
		wait 1000h               =>
		wait 1000h               =>
		restart                  =>
		0-7 vote 1048576 nil     =>
		wait 1000h               =>
		proof 1048576 B          => endorsement 1048576 B, vote 1048576 B`)
}
