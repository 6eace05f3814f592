package rescue_test

import (
	"reflect"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/record"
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

// All its signers are gone, and only a client has been shown its certificate.
func TestAChangeThatNoSurveyShowsIsInForceAfterTheRescue(t *testing.T) {
	rules, newcomer := roster.DefaultRules(), record.GenerateKey()
	rules.ClaimBytes++
	for name, draft := range map[string]func(*roster.Roster) (record.Content, error){
		"of the rules": func(r *roster.Roster) (record.Content, error) { return r.Amend(rules) },
		"of a seat": func(r *roster.Roster) (record.Content, error) {
			seat := r.Operators[4]
			seat.Key, seat.SealingKey = newcomer.Public(), roster.SealingKeyOf(newcomer)
			return r.Replace(4, seat)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			first, client := s.v.Roster(), cert.NewVerifier(s.v.Genesis())
			content := must(draft(first))
			must(0, client.Follow(s.certified(must(content.Sign(s.v.ID(), first.Record, s.offline...)), quorum)))
			shown := client.Roster()
			if rescue.Makes(first, must(s.plan()).Roster, shown.Record) {
				t.Fatal("a plan without the draft passes for one with it")
			}
			s.Draft = must(content.With(nil))
			s.sign(must(s.plan()))
			must(0, client.Follow(s.v.Changes(0)...))
			now := client.Roster()
			if client.LastRescue() == 0 || now.Rules != shown.Rules || !reflect.DeepEqual(now.Operators, shown.Operators) {
				t.Errorf("roster %d has undone the change", now.Version())
			}
		})
	}
}

// A shard ends a roster on the word of five operators that know of the next. So its last checkpoint can outlast every copy of the change.
func TestAPlanStartsFromTheLastCheckpointOfARosterWhoseSuccessorIsLost(t *testing.T) {
	s := newScene()
	own := s.claim(1)[0]
	s.state.Epoch = epoch.Epoch{Number: 1, Roster: 2}
	newest, head := s.ledgerOf(own, quorum)
	s.Ledgers, s.Surveys[0].Checkpoint, s.Surveys[0].States = append(s.Ledgers, newest), head, [][]byte{codec.Append(nil, &s.state)}
	p, err := s.plan()
	if err != nil {
		t.Fatal(err)
	}
	if p.Restarts[0].Checkpoint.Prev != head.Digest() || len(p.Accounts[0].PassedOver) != 1 {
		t.Errorf("the plan starts from checkpoint %d, and passes over %q", p.Restarts[0].From, p.Accounts[0].PassedOver)
	}
}
