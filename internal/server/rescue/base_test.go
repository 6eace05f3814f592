package rescue_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// proven returns r with its path in a ledger.
func (s *scene) proven(r *record.Record, dir disk.FS) *cert.Certified {
	l := must(ledger.Open(dir, s.v, 0))
	defer l.Close()
	k, items, err := l.Prove([]record.NameHash{r.Slot().Name})
	return must(&cert.Certified{Record: r, Checkpoint: k, Path: items[0].Path}, err)
}

func TestAPlanGivesUpNoCheckpointThatItWasShownUnlessToldTo(t *testing.T) {
	for name, show := range map[string]func(s *scene, r *record.Record){
		"in a survey": func(s *scene, r *record.Record) { _, s.Surveys[0].Checkpoint = s.ledgerOf(r, quorum) },
		"in a damaged copy of a ledger": func(s *scene, r *record.Record) {
			dir, _ := s.ledgerOf(r, quorum)
			dir.(*faultfs.Memory).Flip("ledger-pages", 100)
			s.Ledgers = append(s.Ledgers, dir)
		},
		"in an owner's certificate": func(s *scene, r *record.Record) {
			dir, _ := s.ledgerOf(r, quorum)
			s.Certificates = append(s.Certificates, s.proven(r, dir))
		},
		"in a copy whose signers have mostly been replaced": func(s *scene, r *record.Record) {
			dir, _ := s.ledgerOf(r, quorum)
			s.rekey(4, 5, 6, 7, 8)
			s.Ledgers, s.Despite.OutgoingOperator = append(s.Ledgers, dir), true
		},
		"in a survey that has lost the changes of roster": func(s *scene, r *record.Record) {
			s.rekey(0)
			_, s.Surveys[0].Checkpoint = s.ledgerOf(r, quorum)
			s.v = cert.NewVerifier(s.v.Genesis())
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			show(s, s.claim(1)[0])
			if _, err := s.plan(); !errors.Is(err, rescue.ErrNewerCheckpoint) {
				t.Fatal("the plan is not refused for that:", err)
			}
			s.Despite.NewerCheckpoint = true
			if a := must(s.plan()).Accounts[0]; len(a.PassedOver) != 1 {
				t.Errorf("the plan does not list it: %+v", a)
			}
		})
	}
}

func TestAPlanListsTheCheckpointsThatItCannotBelieve(t *testing.T) {
	s := newScene()
	invented, _ := s.ledgerOf(s.claim(1)[0], liars)
	spoiled, _ := s.ledgerOf(s.claim(1)[0], quorum)
	spoiled.(*faultfs.Memory).Flip("ledger-checkpoint", 100)
	s.Ledgers = append(s.Ledgers, invented, spoiled)
	if a := must(s.plan()).Accounts[0]; len(a.PassedOver) != 2 {
		t.Errorf("%+v", a)
	}
}

func TestAPlanNeedsFiveLogsUnlessToldToGoOn(t *testing.T) {
	s := newScene()
	s.Despite.FewLogs = false
	s.newKey(4) // A key that the rescue seats could be a fifth liar's.
	for _, seat := range append(liars, 4) {
		s.Surveys[seat].Remembers = true
	}
	if _, err := s.plan(); !errors.Is(err, rescue.ErrFewLogs) {
		t.Error("with the liars' logs alone:", err)
	}
	s.Surveys[0].Remembers = true
	must(s.plan())
}

// The operators have halted, so they cannot mend each other's ledgers. The copies may be a liar's links, and must not be written to.
func TestARescueJoinsDamagedLedgersAndChangesNone(t *testing.T) {
	s := newScene()
	own := s.claim(2)
	dir, _ := s.ledgerOf(own[0], quorum)
	whole := dir.(*faultfs.Memory)
	firstPage := int64(len(whole.Contents()["ledger-pages"]))
	l := must(ledger.Open(whole, s.v, 0))
	update := must(l.Prepare(own[1:]))
	must(0, errors.Join(l.Commit(update, s.quorum(update.Checkpoint.Entry(), quorum)), l.Close()))
	a, b := whole.Clone(), whole.Clone()
	a.Flip("ledger-pages", firstPage-1)
	b.Flip("ledger-pages", firstPage+1)
	b.Put("rosters", "")
	beforeA, beforeB := a.Contents(), b.Contents()

	s.Ledgers = []disk.FS{a, b}
	p := must(s.plan())
	s.sign(p)
	if reached := must(rescue.Apply(halted(), s.v, 0, p.Carried[0], a, b)); !reached || p.Restarts[0].From != 2 {
		t.Errorf("the plan is from checkpoint %d, and applying it reaches the restart: %v", p.Restarts[0].From, reached)
	}
	if !maps.Equal(a.Contents(), beforeA) || !maps.Equal(b.Contents(), beforeB) {
		t.Error("a copy has been changed")
	}
}

// A shard can be several changes of roster behind, and its voters are then those of an older one.
func TestTheSurveyOfAKeyThatLeftSeveralChangesAgoIsHeard(t *testing.T) {
	s := newScene()
	saved, outgoing := s.claim(1)[0], s.keys[0]
	s.win(saved, quorum, 0)
	survey := s.Surveys[0]
	s.Surveys[0] = new(rescue.Survey)
	s.rekey(0, 1)
	must(s.plan())
	survey.Sign(s.v.ID(), outgoing)
	s.Surveys = append(s.Surveys, survey)
	if p := must(rescue.NewPlan(s.v, s.Sources)); !slices.Contains(p.Carried[0], saved) {
		t.Errorf("the write is not carried over: %+v", p.Accounts[0])
	}
}

// An operator's log is trimmed up to its checkpoint. If that is unreadable or gone, the writes before it are in its pages alone.
func TestAPlanNeitherOverlooksNorLosesTheWritesOfALedgerWithoutItsCheckpoint(t *testing.T) {
	for name, spoil := range map[string]func(*faultfs.Memory){
		"damaged": func(dir *faultfs.Memory) { dir.Flip("ledger-checkpoint", 100) },
		"missing": func(dir *faultfs.Memory) { must(0, dir.Remove("ledger-checkpoint")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			saved := s.claim(1)[0]
			dir, k := s.ledgerOf(saved, quorum)
			must(0, signer.Restart(dir, 1, k.Number)) // Its log begins there, as if it had been trimmed.
			whole := dir.(*faultfs.Memory).Clone()
			spoil(dir.(*faultfs.Memory))
			s.Surveys[0] = must(rescue.Halt(dir, s.v.Genesis(), 0, s.keys[0]))
			if _, err := s.plan(); !errors.Is(err, rescue.ErrNewerCheckpoint) {
				t.Error("a plan from an older ledger is not refused:", err)
			}

			s.Ledgers, s.Despite.NewerCheckpoint = append(s.Ledgers, dir), true
			if carried := must(s.plan()).Carried[0]; !slices.ContainsFunc(carried, func(r *record.Record) bool { return r.Digest() == saved.Digest() }) {
				t.Error("the write in its pages is not carried over")
			}

			s.Ledgers, s.Despite.NewerCheckpoint = []disk.FS{whole}, false
			if p, err := s.plan(); err != nil || len(p.Accounts[0].PassedOver) > 0 {
				t.Errorf("with a sound copy of that ledger the plan is %+v: %v", p, err)
			}
		})
	}
}

func TestACopyFromBeforeAnEarlierRescueOffersNothingThatItGaveUp(t *testing.T) {
	p := newSignedPlan()
	old := p.copied.(*faultfs.Memory).Clone()
	l := must(ledger.Open(old, p.v, 0))
	for i := range 100 {
		key := record.GenerateKey()
		givenUp := must(record.Content{Name: fmt.Sprint("n", i, ".ark"), Version: 1, Owner: record.Sole(key.Public())}.Sign(p.v.ID(), nil, key))
		update := must(l.Prepare([]*record.Record{givenUp}))
		must(0, l.Commit(update, p.quorum(update.Checkpoint.Entry(), quorum)))
	}
	rescued := halted()
	must(p.apply(rescued, p.copied))

	p.Ledgers, p.Certificates, p.Despite.NewerCheckpoint = []disk.FS{rescued, old}, nil, true
	if carried := withoutMarkers(must(p.scene.plan())); len(carried) > 1 {
		t.Errorf("%d records are carried over, beside the roster", len(carried)-1)
	}
}

func TestACopyThatNamesNoShardOfTheRegistryStopsNoPlan(t *testing.T) {
	p, rescued, liars := newSignedPlan(), halted(), faultfs.NewMemory()
	must(p.apply(rescued, p.copied))
	l := must(ledger.Open(liars, p.v, 0))
	update := must(l.Prepare(nil))
	update.Checkpoint.Shard = 1
	must(0, l.Commit(update, p.quorum(update.Checkpoint.Entry(), quorum)))

	p.Ledgers, p.Certificates, p.Despite.NewerCheckpoint = []disk.FS{rescued, liars}, nil, true
	if _, err := p.scene.plan(); err != nil {
		t.Error(err)
	}
}

func TestAPageInAStrangersDataIsNoRivalOfASavedClaim(t *testing.T) {
	s, stranger := newScene(), record.GenerateKey()
	saved, rival := s.claim(1)[0], s.claim(1)[0]
	rivals, _ := s.ledgerOf(rival, quorum)
	lookalike := []byte(rivals.(*faultfs.Memory).Contents()["ledger-pages"])
	carrier := must(record.Content{Name: "b.ark", Version: 1, Owner: record.Sole(stranger.Public()), Data: lookalike}.Sign(s.v.ID(), nil, stranger))

	dir, _ := s.ledgerOf(saved, quorum)
	sound := dir.(*faultfs.Memory)
	header := len(sound.Contents()["ledger-pages"])
	l := must(ledger.Open(sound, s.v, 0))
	update := must(l.Prepare([]*record.Record{carrier}))
	must(0, errors.Join(l.Commit(update, s.quorum(update.Checkpoint.Entry(), quorum)), l.Close(), sound.Remove("ledger-checkpoint")))
	damaged := sound.Clone()
	damaged.Flip("ledger-pages", int64(header)+10)

	s.Ledgers, s.Despite.NewerCheckpoint = append(s.Ledgers, damaged, sound), true
	if p := must(s.plan()); !carries(p, saved) || !lists(p, saved) {
		t.Errorf("the saved claim is not both carried over and listed: %+v", p.Accounts[0])
	}
}

func TestALiarsPageThatCoversATrueOneDoesNotOutrankIt(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		s, thief := newScene(), record.GenerateKey()
		first := must(record.Content{Name: "b.ark", Version: 1, Owner: record.Sole(thief.Public())}.Sign(s.v.ID(), nil, thief))
		theft := must(record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(thief.Public()), Data: make([]byte, 800)}.Sign(s.v.ID(), nil, thief))
		honest, _ := s.ledgerOf(first, quorum)
		liars, _ := s.ledgerOf(theft, quorum)
		l := must(ledger.Open(honest, s.v, 0))
		update := must(l.Prepare(s.claim(1)))
		must(0, errors.Join(l.Commit(update, s.quorum(update.Checkpoint.Entry(), quorum)), l.Close()))
		must(0, errors.Join(honest.Remove("ledger-checkpoint"), liars.Remove("ledger-checkpoint")))
		if damaged { // in the page before the true one
			honest.(*faultfs.Memory).Flip("ledger-pages", 100)
		}

		s.Ledgers, s.Despite.NewerCheckpoint = append(s.Ledgers, honest, liars), true
		if p := must(s.plan()); carries(p, theft) || !lists(p, theft) {
			t.Errorf("with damage: %v, the thief's claim is carried over: %v; %+v", damaged, carries(p, theft), p.Accounts[0])
		}
	}
}

// Any five who could have signed include a signer of the newest checkpoint. A newcomer's seat was another key's, whose log it does not have.
func TestANewcomersLogIsNotAmongTheFive(t *testing.T) {
	s := newScene()
	s.Despite.FewLogs = false
	old, head := s.ledgerOf(s.claim(1)[0], quorum)
	s.Ledgers = append(s.Ledgers, old)
	for seat := range 4 {
		s.Surveys[seat].Checkpoint, s.Surveys[seat].Remembers = head, true
	}
	s.rekey(4)
	s.Surveys[4].Remembers = true
	if _, err := s.plan(); !errors.Is(err, rescue.ErrFewLogs) {
		t.Error("with four logs from before the change, and the newcomer's:", err)
	}
	s.Surveys[5].Remembers = true
	must(s.plan())
}

// Each copy has lost its checkpoint, and has a page beyond the one that the plan keeps.
func TestPagesShowByThemselvesWhichRescueTheyFollow(t *testing.T) {
	s := newScene()
	withPage := func(fs *faultfs.Memory, records ...*record.Record) disk.FS {
		l := must(ledger.Open(fs, s.v, 0))
		for _, r := range records {
			update := must(l.Prepare([]*record.Record{r}))
			must(0, l.Commit(update, s.quorum(update.Checkpoint.Entry(), quorum)))
		}
		must(0, errors.Join(l.Close(), fs.Remove("ledger-checkpoint")))
		return fs
	}
	named := func(name string, size int) *record.Record {
		key := record.GenerateKey()
		return must(record.Content{Name: name, Version: 1, Owner: record.Sole(key.Public()), Data: make([]byte, size)}.Sign(s.v.ID(), nil, key))
	}
	givenUp, saved := named("given-up.ark", 0), named("saved.ark", 0)
	older := withPage(faultfs.NewMemory(), named("padding.ark", 4000), givenUp)
	s.apply()
	newer := withPage(s.Ledgers[0].(*faultfs.Memory).Clone(), saved)

	s.Ledgers, s.Despite.NewerCheckpoint = append(s.Ledgers, older, newer), true
	p := must(s.plan())
	if carries(p, givenUp) || !carries(p, saved) {
		t.Errorf("the plan brings back what was given up: %v, and keeps what was saved since: %v", carries(p, givenUp), carries(p, saved))
	}
	if !slices.ContainsFunc(p.Accounts[0].PassedOver, func(line string) bool { return strings.Contains(line, "since the last rescue") }) {
		t.Errorf("the signers are told only %q", p.Accounts[0].PassedOver)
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
