package rescue_test

import (
	"testing"

	"github.com/ark-registry/ark/roster"
)

// Operators store the rosters in the background, after the ledger has the change. If the power fails in between, or that file is
// damaged, no survey has a change that the newest ledger proves.
func TestAPlanFollowsAChangeOfRosterThatOnlyTheLedgerHas(t *testing.T) {
	s := newScene()
	first := s.v.Roster()
	change := must(must(first.Amend(roster.DefaultRules())).Sign(s.v.ID(), first.Record, s.offline...))
	newest, head := s.ledgerOf(change, quorum)
	s.Ledgers, s.Surveys[0].Checkpoint = append(s.Ledgers, newest), head
	p, err := s.plan()
	if err != nil {
		t.Fatal(err)
	}
	if p.Roster.Version() != 3 || p.Restarts[0].Checkpoint.Prev != head.Digest() {
		t.Errorf("the plan makes roster %d, from checkpoint %d", p.Roster.Version(), p.Restarts[0].From)
	}
}

// An operator follows a change only once a checkpoint has it. One that is stopped before then stores its certificate with the others.
func TestAPlanFollowsAChangeOfRosterWhoseCertificateASurvivorHolds(t *testing.T) {
	s := newScene()
	first := s.v.Roster()
	change := must(must(first.Amend(roster.DefaultRules())).Sign(s.v.ID(), first.Record, s.offline...))
	s.Surveys[0].Certificates = append(s.Surveys[0].Certificates, s.certified(change, quorum))
	if p := must(s.plan()); p.Roster.Record.Prev != change.Digest() {
		t.Errorf("the plan is a rival of a change that was saved: %+v", p.Accounts[0].GivenUp)
	}
}
