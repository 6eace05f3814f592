package rescue_test

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/roster"
)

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
