package rescue_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// In these scenes, seats 0 to 3 are honest and have their disks, 4 to 8 have lost theirs, and 9 to 12 lie.
var liars, quorum = []int{9, 10, 11, 12}, []int{4, 5, 6, 7, 8, 9, 10, 11, 12}

// A scene is what a plan is made from. The test holds every key.
type scene struct {
	rescue.Sources
	v             *cert.Verifier
	keys, offline []record.PrivateKey
	owners        map[record.Digest]record.PrivateKey // by claim
	tip           *wire.Block                         // of the log, since the last checkpoint that the scene has made
	state         executor.State                      // at that checkpoint
}

func newScene() *scene { return newSceneUnder(roster.DefaultRules()) }

func newSceneUnder(rules roster.Rules) *scene {
	s := &scene{owners: map[record.Digest]record.PrivateKey{}}
	for seat := range 13 {
		s.keys, s.offline = append(s.keys, record.GenerateKey()), append(s.offline, record.GenerateKey())
		s.Operators = append(s.Operators, roster.Operator{
			Name: fmt.Sprint(seat), Key: s.keys[seat].Public(), SealingKey: roster.SealingKeyOf(s.keys[seat]),
			OfflineKey: s.offline[seat].Public(), Addrs: []string{"a:1"},
		})
		s.Surveys = append(s.Surveys, new(rescue.Survey))
	}
	s.v = cert.NewVerifier(&roster.Genesis{Roster: must(roster.NewWithRules("test", rules, s.Operators))})
	s.Ledgers = []disk.FS{faultfs.NewMemory()}
	s.Despite.FewLogs, s.Lost = true, s.v.Size().All()
	return s
}

// claim returns the versions of a name, by a new owner.
func (s *scene) claim(versions int) []*record.Record {
	key := record.GenerateKey()
	chain := []*record.Record{must(record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(key.Public())}.Sign(s.v.ID(), nil, key))}
	for i := range versions - 1 {
		chain = append(chain, must(chain[i].Next().Sign(s.v.ID(), chain[i], key)))
	}
	s.owners[chain[0].Digest()] = key
	return chain
}

// otherUpdate returns a second record that the owner of a claim has signed to follow it.
func (s *scene) otherUpdate(claim *record.Record) *record.Record {
	next := claim.Next()
	next.Data = []byte("other")
	return must(next.Sign(s.v.ID(), claim, s.owners[claim.Digest()]))
}

// newKey gives a seat another key in the rescue's roster, and has that sign the seat's survey.
func (s *scene) newKey(seat int) {
	s.keys[seat], s.Operators = record.GenerateKey(), slices.Clone(s.Operators)
	s.Operators[seat].Key, s.Operators[seat].SealingKey = s.keys[seat].Public(), roster.SealingKeyOf(s.keys[seat])
}

func (s *scene) batch(seat int, e cert.Entry) *cert.Batch {
	return cert.NewBatch(s.v.ID(), s.keys[seat], cert.Header{Roster: s.v.Roster().Version(), Epoch: max(s.state.Epoch.Number, s.v.LastRestart(0)), Seat: seat}, []cert.Entry{e})
}

// certified returns r with the executor's certificate.
func (s *scene) certified(r *record.Record, seats []int) *cert.Certified {
	list := cert.NewWinners([]*record.Record{r})
	q := s.quorum(cert.Entry{Kind: cert.KindWinners, Number: 1, Digest: list.Digest()}, seats)
	q.Place = list.Place(0)
	return &cert.Certified{Record: r, Certificate: q}
}

func (s *scene) quorum(e cert.Entry, seats []int) *cert.Quorum {
	q := &cert.Quorum{Entry: e}
	for _, seat := range seats {
		q.Members = append(q.Members, s.batch(seat, q.Entry).Signed(0).Member)
	}
	return q
}

func (s *scene) handIn(r *record.Record, seats []int) {
	s.Certificates = append(s.Certificates, s.certified(r, seats))
}

// ledgerOf returns a directory whose checkpoint 1 holds r, and that checkpoint.
func (s *scene) ledgerOf(r *record.Record, seats []int) (disk.FS, *cert.CertifiedCheckpoint) {
	fs := faultfs.NewMemory()
	l := must(ledger.Open(fs, s.v, 0))
	defer l.Close()
	update := must(l.Prepare([]*record.Record{r}))
	s.tip, s.state = nil, executor.State{Epoch: epoch.Epoch{Number: s.state.Epoch.Number, Roster: max(s.state.Epoch.Roster, s.v.Roster().Version())}, Ended: 1}
	executor.Bind(&update.Checkpoint, codec.Append(nil, &s.state))
	must(0, l.Commit(update, s.quorum(update.Checkpoint.Entry(), seats)))
	return fs, l.Checkpoint()
}

func (s *scene) plan() (*rescue.Plan, error) {
	for seat, survey := range s.Surveys {
		survey.Sign(s.v.ID(), s.keys[seat])
	}
	return rescue.NewPlan(s.v, s.Sources)
}

func carries(p *rescue.Plan, r *record.Record) bool {
	return slices.ContainsFunc(p.Carried[0], func(carried *record.Record) bool { return carried.Digest() == r.Digest() })
}

func withoutMarkers(p *rescue.Plan) []*record.Record {
	return slices.DeleteFunc(slices.Clone(p.Carried[0]), func(r *record.Record) bool { return frozen.IsMarker(r.Name) })
}

// lists reports whether a plan tells its signers of r's slot.
func lists(p *rescue.Plan, r *record.Record) bool {
	return slices.ContainsFunc(p.Accounts[0].GivenUp, func(l rescue.Loss) bool { return l.Name == r.Name && l.Version == r.Version })
}

func TestLiarsCannotChooseTheCheckpoint(t *testing.T) {
	s := newScene()
	refused := func(why string) {
		t.Helper()
		if _, err := s.plan(); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("want a refusal with %q, got %v", why, err)
		}
	}
	invented, inventedHead := s.ledgerOf(s.claim(1)[0], liars)
	s.Ledgers, s.Surveys[9].Checkpoint = append(s.Ledgers, invented), inventedHead
	if p := must(s.plan()); p.Restarts[0].From != 0 {
		t.Error("the plan starts from an invented checkpoint")
	}

	newest, head := s.ledgerOf(s.claim(1)[0], quorum)
	s.Surveys[0].Checkpoint = head
	refused("get a copy of its ledger")
	pageless := faultfs.NewMemory()
	must(0, disk.WriteFile(pageless, "ledger-checkpoint", must(disk.ReadFile(newest, "ledger-checkpoint"))))
	s.Ledgers = append(s.Ledgers, pageless)
	refused("get a copy of its ledger")
	s.Ledgers = append(s.Ledgers, newest, invented, faultfs.NewMemory())
	if p := must(s.plan()); p.Restarts[0].Checkpoint.Prev != head.Digest() {
		t.Error("the plan does not start from the newest checkpoint")
	}

	s.keys[8] = s.keys[7]
	s.Surveys = s.Surveys[:9]
	refused("8 operators have halted")
	s.keys[8] = record.GenerateKey()
	refused("not signed by an operator")
}

// The checkpoint and the owner's certificate are signed by the key that the change retires, and the ledger lacks the change.
func TestTheDisksAreLostJustAfterAChangeOfRoster(t *testing.T) {
	s := newScene()
	own := s.claim(2)
	newest, head := s.ledgerOf(own[0], quorum)
	s.Ledgers = append(s.Ledgers, newest)
	s.handIn(own[1], quorum)
	newKey, first := record.GenerateKey(), s.v.Roster()
	s.Operators = slices.Clone(s.Operators)
	s.Operators[4].Key, s.Operators[4].SealingKey = newKey.Public(), roster.SealingKeyOf(newKey)
	change := must(must(first.Replace(4, s.Operators[4])).Sign(s.v.ID(), first.Record, s.offline...))
	s.win(change, quorum, 0)
	certified := s.certified(change, quorum)
	changed := s.Operators
	s.Operators = first.Operators
	if p := must(s.plan()); p.Roster.Operators[4].Key != newKey.Public() {
		t.Error("without its certificate, the plan undoes a change that has won in the log")
	}
	s.Operators = changed

	must(0, s.v.Follow(certified))
	s.keys[4] = newKey
	p := must(s.plan())
	if p.Restarts[0].Checkpoint.Prev != head.Digest() || len(withoutMarkers(p)) != 3 || len(p.Accounts[0].GivenUp) != 0 {
		t.Errorf("from checkpoint %d, %d records are carried over: %+v", p.Restarts[0].From, len(p.Carried[0]), p.Accounts[0])
	}
}

// rekey gives seats new keys, by one certified change for each.
func (s *scene) rekey(seats ...int) {
	for _, seat := range seats {
		key, current := record.GenerateKey(), s.v.Roster()
		s.Operators = slices.Clone(s.Operators)
		s.Operators[seat].Key, s.Operators[seat].SealingKey = key.Public(), roster.SealingKeyOf(key)
		change := must(must(current.Replace(seat, s.Operators[seat])).Sign(s.v.ID(), current.Record, s.offline...))
		must(0, s.v.Follow(s.certified(change, quorum)))
		s.keys[seat] = key
	}
}

// A shard can be stuck while the roster's goes on. Its newest checkpoint then has retired keys, and checkpoint 0 has none.
func TestChangesOfRosterDoNotTakeAPlanBack(t *testing.T) {
	s := newScene()
	own := s.claim(3)
	newest, head := s.ledgerOf(own[0], quorum)
	s.Ledgers, s.Surveys[0].Checkpoint = append(s.Ledgers, newest), head
	s.handIn(own[1], quorum)
	s.markFirst(own[2], quorum, 0)
	s.rekey(0, 4, 5, 6, 7)
	s.Despite.OutgoingOperator = true
	if p := must(s.plan()); p.Restarts[0].Checkpoint.Prev != head.Digest() || p.Accounts[0].Certified+p.Accounts[0].Unproven != 2 {
		t.Errorf("with five of the signers still seated, the plan starts from checkpoint %d: %+v", p.Restarts[0].From, p.Accounts[0])
	}
	s.rekey(8)
	if p, err := s.plan(); err == nil {
		t.Errorf("with only the liars still seated, the plan starts from checkpoint %d", p.Restarts[0].From)
	}
}

// sign makes a plan the scene's newest change.
func (s *scene) sign(p *rescue.Plan) {
	signed := &cert.Rescue{Restarts: p.Restarts}
	for seat, key := range s.offline[:9] {
		signed.Shares = append(signed.Shares, record.OwnerSignature{Key: seat, Signature: key.Sign(signed.Message(s.v.ID(), p.Roster.Record))})
	}
	must(0, s.v.Follow(&cert.Certified{Record: p.Roster.Record, Rescue: signed}))
}

func TestARescueNeverUndoesAnEarlierOne(t *testing.T) {
	s := newScene()
	p := must(s.plan())
	s.sign(p)
	if _, err := s.plan(); err == nil {
		t.Error("a second plan starts from the genesis")
	}
	must(0, members.Halt(s.Ledgers[0], members.HaltNote{}))
	if _, err := rescue.Apply(s.Ledgers[0], s.v, 0, nil, nil); !errors.Is(err, cert.ErrInvalid) {
		t.Errorf("applying the first without its records: %v", err)
	}
	must(rescue.Apply(s.Ledgers[0], s.v, 0, p.Carried[0], nil))
	if second := must(s.plan()).Restarts[0]; second.From != p.Restarts[0].Checkpoint.Number {
		t.Errorf("the second plan starts from checkpoint %d", second.From)
	}
}

// apply signs the scene's plan, applies it to the first ledger, and empties the surveys for another rescue.
func (s *scene) apply() *rescue.Plan {
	p := must(s.plan())
	s.sign(p)
	must(0, members.Halt(s.Ledgers[0], members.HaltNote{}))
	must(rescue.Apply(s.Ledgers[0], s.v, 0, p.Carried[0]))
	for seat := range s.Surveys {
		s.Surveys[seat] = &rescue.Survey{Changes: s.v.Changes(0)}
	}
	s.Certificates, s.tip, s.state = nil, nil, executor.State{}
	return p
}
