package rescue_test

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/roster"
)

func TestAFrozenWriteComesBackThoughFiveOfItsSignersHaveBeenReplaced(t *testing.T) {
	knownbug.Expect(t, "frozen-certificate-lapses", "only 4 of its signers")
	s := newScene()
	saved := s.claim(1)[0]
	held := s.certified(saved, []int{0, 1, 2, 3, 4, 5, 6, 7, 8})
	s.say(won, saved, survivors...)
	s.say(won, s.claim(1)[0], liars...)
	for seat := 4; seat <= 8; seat++ {
		s.newKey(seat)
	}
	s.apply()
	if proof, err := frozen.Prove(s.v, held); err != nil || !s.frozen(t).Thaws(proof) {
		t.Errorf("the saved claim does not come back: %v", err)
	}
}

// But for who is honest, these are the sources of the test above. So whatever lets that certificate in lets this one in.
func TestRetiredKeysAndLiarsCannotThawARival(t *testing.T) {
	s := newScene()
	rival := s.claim(1)[0]
	forged := s.certified(rival, quorum)
	s.say(won, s.claim(1)[0], survivors...)
	s.say(won, rival, liars...)
	for seat := 4; seat <= 8; seat++ {
		s.newKey(seat)
	}
	s.apply()
	if proof, err := frozen.Prove(s.v, forged); err == nil && s.frozen(t).Thaws(proof) {
		t.Error("a thief's claim takes the place of a saved one")
	}
}

func TestAClaimThatWasFrozenWithoutStakesCanBeGivenUp(t *testing.T) {
	knownbug.Expect(t, "stakeless-claim-stays-frozen", "nobody can thaw")
	f := family{scene: newScene()}
	claim := f.claim(1)[0]
	f.freezeWithoutStakes(claim)
	f.say(marked, claim, 0)
	if stakes := f.apply().Accounts[0].Stakes; len(stakes) == 0 && f.frozen(t).Since(claim) != 0 {
		t.Error("nobody can thaw the name")
	}
}

func TestASavedWriteThatNoSurveyShowsIsKeptForItsCertificate(t *testing.T) {
	knownbug.Expect(t, "rescue-loses-unlisted", "is given up")
	s := newScene()
	held := s.certified(s.claim(1)[0], quorum)
	if s.apply(); !s.frozen(t).Thaws(must(frozen.Prove(s.v, held))) {
		t.Error("a saved claim is given up, though its owner holds the certificate")
	}
}

func TestARescueIsNoRivalOfACertifiedChangeThatNoSurveyShows(t *testing.T) {
	knownbug.Expect(t, "rescue-rivals-a-change", "has two records")
	s := newScene()
	first, client := s.v.Roster(), cert.NewVerifier(s.v.Genesis())
	change := must(must(first.Amend(roster.DefaultRules())).Sign(s.v.ID(), first.Record, s.offline...))
	must(0, client.Follow(s.certified(change, quorum)))
	if version := must(s.plan()).Roster.Version(); version == client.Roster().Version() {
		t.Errorf("roster %d has two records", version)
	}
}

func TestAPlanNamesTheSurveyWhoseFalseCertificateStopsIt(t *testing.T) {
	s := newScene()
	claim := s.claim(1)[0]
	_, head := s.ledgerOf(claim, quorum)
	forged := *head
	forged.Number++
	s.Surveys[12].Certificates = []*cert.Certified{{Record: claim, Checkpoint: &forged}}
	if _, err := s.plan(); err == nil || !strings.Contains(err.Error(), s.keys[12].Public().Checksummed()) {
		t.Errorf("the parties are not told whose survey to leave out: %v", err)
	}
}
