package rescue_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/record"
)

// report returns a seat's receipt for a bundle of one record.
func (s *scene) report(seat int, receipt wire.Receipt) *wire.Report {
	r := &wire.Report{Receipts: []wire.Receipt{receipt}}
	r.Member = s.batch(seat, r.Entry()).Signed(0).Member
	return r
}

// tell signs a report again, in a life and with what its author knows of others.
func (s *scene) tell(r *wire.Report, life cert.Life, knew wire.Lives) {
	r.Number, r.Lives = life.Start()+1, knew
	r.Member = s.batch(r.Seat(), r.Entry()).Signed(0).Member
}

// win has some signers decide the log's next block, in which r is due, and puts the proofs in some seats' surveys. It does not seal a
// claim: the simulator does that.
func (s *scene) win(r *record.Record, signers []int, seats ...int) {
	bundle, block := &wire.Bundle{Updates: []*record.Record{r}}, &wire.Block{Height: 1}
	if s.tip != nil {
		block.Height, block.Parent = s.tip.Height+1, s.tip.Digest()
	}
	for _, seat := range quorum {
		block.Reports = append(block.Reports, s.report(seat, wire.Receipt{Bundle: bundle.Key(), Good: wire.All(1)}))
	}
	s.tip = block
	commits := s.quorum(cert.Entry{Kind: cert.KindCommit, Number: block.Height, Digest: block.Digest()}, signers)
	for _, seat := range seats {
		survey, p := s.Surveys[seat], &s.Surveys[seat].Proofs
		survey.States = append(survey.States, codec.Append(nil, &s.state))
		p.Blocks, p.Bundles, p.Commits = append(p.Blocks, block), append(p.Bundles, bundle), append(p.Commits, commits)
	}
}

// markFirst has some signers mark r first, and puts the proof in a seat's survey.
func (s *scene) markFirst(r *record.Record, signers []int, seat int) {
	bundle, p := &wire.Bundle{Updates: []*record.Record{r}}, &s.Surveys[seat].Proofs
	p.Bundles = append(p.Bundles, bundle)
	for _, signer := range signers {
		p.Reports = append(p.Reports, s.report(signer, wire.Receipt{Bundle: bundle.Key(), Good: wire.All(1), First: wire.All(1)}))
	}
}

// lie has the liars say, in every way that they can by themselves, that some records have won.
func (s *scene) lie(invented ...*record.Record) {
	for _, seat := range liars {
		survey := s.Surveys[seat]
		must(0, codec.Decode(codec.Append(nil, s.Surveys[0]), survey))
		liar.Survey(survey, rand.New(rand.NewPCG(uint64(seat), 1)), invented...)
		for _, r := range invented {
			s.markFirst(r, liars, seat)
			survey.Certificates = append(survey.Certificates, s.certified(r, liars))
		}
	}
}

// A carrying says how many versions of the true chain a plan carries over, and how many it lists. It may carry no other record.
type carrying struct {
	name             string
	carried, givenUp int
	set              func(s *scene, own []*record.Record, rival *record.Record)
}

func (c carrying) check(t *testing.T, s *scene) {
	own := s.claim(3)
	c.set(s, own, s.claim(1)[0])
	p := must(s.plan())
	carried := slices.DeleteFunc(withoutMarkers(p), func(r *record.Record) bool { return r.Name == record.RosterName })
	same := func(a, b *record.Record) bool { return a.Digest() == b.Digest() }
	if !slices.EqualFunc(carried, own[:c.carried], same) || len(p.Accounts[0].GivenUp) != c.givenUp {
		t.Errorf("%d records are carried over: %+v", len(carried), p.Accounts[0])
	}
	if p.Restarts[0].Checkpoint.Fold != (record.Digest{}) {
		t.Error("the shard does not restart with an empty epoch")
	}
	slices.Reverse(s.Surveys)
	if again := must(rescue.NewPlan(s.v, s.Sources)); again.Restarts[0] != p.Restarts[0] {
		t.Error("the plan depends on the order of the surveys")
	}
}

func TestWhatIsCarriedOver(t *testing.T) {
	type records = []*record.Record
	for _, c := range []carrying{
		{"one survivor's winner, against four liars", 1, 0, func(s *scene, own records, rival *record.Record) {
			s.win(own[0], quorum, 0)
			s.lie(rival)
		}},
		{"its fast-path update too", 2, 0, func(s *scene, own records, rival *record.Record) {
			s.win(own[0], quorum, 0)
			s.markFirst(own[1], quorum, 0)
			s.lie(rival, s.otherUpdate(own[0]))
		}},
		{"nothing that only liars show", 0, 0, func(s *scene, own records, _ *record.Record) { s.lie(own...) }},
		{"a block with eight commits", 0, 0, func(s *scene, own records, _ *record.Record) { s.win(own[0], quorum[1:], 0) }},
		{"an update with eight firsts", 1, 0, func(s *scene, own records, _ *record.Record) {
			s.win(own[0], quorum, 0)
			s.markFirst(own[1], quorum[1:], 0)
		}},
		{"firsts of two epochs, which do not add up", 1, 0, func(s *scene, own records, _ *record.Record) {
			s.win(own[0], quorum, 0)
			s.markFirst(own[1], quorum[:5], 0)
			s.state.Epoch.Number++
			s.markFirst(own[1], quorum[5:], 0)
		}},
		{"a new life's firsts, against nine of which one knows that another has rejoined", 2, 0, func(s *scene, own records, _ *record.Record) {
			s.win(own[0], quorum, 0)
			rejoined := wire.Lives{4: 1}
			s.markFirst(s.otherUpdate(own[0]), quorum, 9)
			s.tell(s.Surveys[9].Proofs.Reports[1], 0, rejoined)
			s.markFirst(own[1], quorum, 0)
			s.tell(s.Surveys[0].Proofs.Reports[0], 1, rejoined)
		}},
		{"the log's winner, against nine firsts", 2, 0, func(s *scene, own records, _ *record.Record) {
			s.win(own[0], quorum, 0)
			s.win(own[1], quorum, 0)
			s.markFirst(s.otherUpdate(own[0]), quorum, 9)
		}},
		{"a later epoch's firsts, against an earlier one's", 2, 0, func(s *scene, own records, _ *record.Record) {
			s.win(own[0], quorum, 0)
			s.markFirst(s.otherUpdate(own[0]), quorum, 9)
			s.state.Epoch.Number++
			s.markFirst(own[1], quorum, 0)
		}},
		{"the version before a fast-path update, against that one's rival", 3, 0, func(s *scene, own records, _ *record.Record) {
			s.win(own[0], quorum, 0)
			s.markFirst(s.otherUpdate(own[0]), quorum, 9)
			s.markFirst(own[2], quorum, 0)
			s.Surveys[0].Proofs.Before = own[1:2]
		}},
		{"no rival of a version that is missing", 1, 1, func(s *scene, own records, _ *record.Record) {
			s.win(own[0], quorum, 0)
			s.markFirst(s.otherUpdate(own[0]), quorum, 9)
			s.markFirst(own[2], quorum, 0)
		}},
		{"the earlier of two claims in the log", 1, 0, func(s *scene, own records, rival *record.Record) {
			s.win(own[0], quorum, 0, 9)
			s.win(rival, quorum, 9)
		}},
		{"not the later, if the earlier's bundle is withheld", 0, 0, func(s *scene, own records, rival *record.Record) {
			s.win(own[0], quorum, 9)
			s.Surveys[9].Proofs.Bundles = nil
			s.win(rival, quorum, 9)
		}},
		{"a log in two damaged halves", 2, 0, func(s *scene, own records, _ *record.Record) {
			s.win(own[0], quorum, 0)
			s.win(own[1], quorum, 1)
		}},
		{"an owner's certificate, against nine firsts", 2, 0, func(s *scene, own records, _ *record.Record) {
			s.win(own[0], quorum, 0)
			s.markFirst(s.otherUpdate(own[0]), quorum, 9)
			s.handIn(own[1], quorum)
		}},
		{"a certificate of eight", 0, 0, func(s *scene, own records, _ *record.Record) { s.handIn(own[0], quorum[1:]) }},
		{"a certificate whose version before is gone", 0, 2, func(s *scene, own records, rival *record.Record) {
			s.handIn(own[1], quorum)
			s.lie(rival)
		}},
	} {
		t.Run(c.name, func(t *testing.T) { c.check(t, newScene()) })
	}
}

// Whoever has lost a disk may have lost its key too. The certificate then has only four signers left, so the proof must do by itself.
func TestAContestedWriteIsCarriedOverThoughFiveOfItsSignersAreReplaced(t *testing.T) {
	s := newScene()
	saved := s.claim(1)[0]
	s.win(saved, []int{0, 1, 2, 3, 4, 5, 6, 7, 8}, 0)
	s.lie(s.claim(1)[0])
	for seat := 4; seat <= 8; seat++ {
		s.newKey(seat)
	}
	if p := must(s.plan()); !carries(p, saved) {
		t.Errorf("the saved claim is not carried over: %+v", p.Accounts[0])
	}
}

// A mirror has a checkpoint that the survivor has yet to sign, and the survivor has endorsed a write beyond that one.
func TestTheLogIsReplayedThroughACheckpointWhoseStateNobodyHas(t *testing.T) {
	s := newScene()
	own := s.claim(2)
	s.win(own[0], quorum, 0)
	tick := &wire.Block{Height: 2, Parent: s.tip.Digest()}
	for _, seat := range quorum {
		r := &wire.Report{Tick: 1}
		r.Member = s.batch(seat, r.Entry()).Signed(0).Member
		tick.Reports = append(tick.Reports, r)
	}
	mirrors, _ := s.ledgerOf(own[0], quorum)
	s.Ledgers, s.tip, s.state = append(s.Ledgers, mirrors), tick, executor.State{}
	s.Surveys[0].Proofs.Blocks = append(s.Surveys[0].Proofs.Blocks, tick)
	s.win(own[1], quorum, 0)
	if p := must(s.plan()); p.Restarts[0].From != 1 || !carries(p, own[1]) {
		t.Errorf("from checkpoint %d: %+v", p.Restarts[0].From, p.Accounts[0])
	}
}

// The survivor's log goes on from a checkpoint of which only the pages are left.
func TestTheLogIsReplayedBeyondALostCheckpoint(t *testing.T) {
	s := newScene()
	own := s.claim(2)
	dir, k := s.ledgerOf(own[0], quorum)
	must(0, dir.Remove("ledger-checkpoint"))
	s.win(own[1], quorum, 0)
	s.Ledgers, s.Surveys[0].Logged, s.Despite.NewerCheckpoint = append(s.Ledgers, dir), k, true
	if p := must(s.plan()); !carries(p, own[0]) || !carries(p, own[1]) {
		t.Errorf("%+v", p.Accounts[0])
	}
}

// An operator that is shown a certificate can endorse the next version before it has had the one before.
func TestASurveyHasAVersionThatWasMarkedAfterTheNextWasEndorsed(t *testing.T) {
	s := newScene()
	own := s.claim(3)
	s.win(own[0], quorum, 0)
	s.markFirst(own[2], quorum, 0)
	s.Surveys[0].AddFrames(s.v, []*signer.Frame{{Marks: []signer.Mark{{Record: own[1]}}}})
	if p := must(s.plan()); !carries(p, own[2]) {
		t.Errorf("%+v", p.Accounts[0])
	}
}

// A liar shows a checkpoint that nobody else has, without the claim that it holds, and the block after it, in which a rival has lost.
func TestALiarCannotSkipAWinnerByShowingALaterCheckpoint(t *testing.T) {
	s := newScene()
	loser := s.claim(1)[0]
	s.state.Epoch.Number = 1
	_, s.Surveys[9].Logged = s.ledgerOf(s.claim(1)[0], quorum)
	if s.win(loser, quorum, 9); carries(must(s.plan()), loser) {
		t.Error("a claim that has lost is carried over")
	}
}

// A liar's survey has thousands of its own reports for a true bundle, each with other Lives. They neither hide the true
// one nor make up a quorum.
func TestALiarsManyReportsChangeNoPlan(t *testing.T) {
	for _, signers := range [][]int{quorum, quorum[1:]} {
		s := newScene()
		own := s.claim(2)
		s.win(own[0], quorum, 0)
		s.markFirst(own[1], signers, 0)
		p := &s.Surveys[0].Proofs
		for i := range cert.Life(3000) {
			r := &wire.Report{Receipts: p.Reports[0].Receipts, Lives: wire.Lives{5: i + 1, 6: 3000 - i}}
			r.Member = s.batch(liars[i%4], r.Entry()).Signed(0).Member
			p.Reports = slices.Insert(p.Reports, 0, r)
		}
		if kept := carries(must(s.plan()), own[1]); kept != (len(signers) == len(quorum)) {
			t.Errorf("with %d firsts, the update is carried over: %v", len(signers), kept)
		}
	}
}
