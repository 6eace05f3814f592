package order

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A rig is the log of seat 12, which leads none of the views in these tests.
type rig struct {
	*coretest.Rig
	log    *Log
	t      *testing.T
	frames []*signer.Frame
}

func newRig(t *testing.T) *rig {
	r := &rig{Rig: coretest.New(t, 12), t: t}
	r.restart()
	return r
}

func (r *rig) restart() { r.log = New(r.Session, r.Signer, 0, Position{}, r.frames) }

// block returns one with the next report of a seat, so that blocks with different seats are forks.
func (r *rig) block(view uint64, parent *wire.Block, seat int) *wire.Block {
	var at Position
	if parent != nil {
		at = At(parent)
	}
	b := &wire.Block{View: view, Height: at.Height + 1, Parent: at.Digest, Next: at.Next}
	b.Reports = []*wire.Report{r.Report(seat, wire.Report{Number: b.Next[seat]})}
	b.Next[seat]++
	return b
}

func entry(kind cert.Kind, b *wire.Block) cert.Entry {
	return cert.Entry{Kind: kind, Number: b.Height, Round: b.View, Digest: b.Digest()}
}

func (r *rig) said(e cert.Entry) bool {
	f := r.Flush()
	r.frames = append(r.frames, f)
	return f.Batch != nil && slices.Contains(f.Batch.Entries, e)
}

func (r *rig) prepares(b *wire.Block, want bool, opening ...*wire.Leave) {
	r.t.Helper()
	r.log.Propose(int(b.View), &wire.Proposal{Block: b, Opening: opening})
	if r.log.Vote(r.Vote(int(b.View), entry(cert.KindPrepare, b))); r.said(entry(cert.KindPrepare, b)) != want {
		r.t.Fatalf("preparing block %d of view %d should be %v", b.Height, b.View, want)
	}
}

// hear has some seats send heartbeats.
func (r *rig) hear(seats roster.Set) {
	for seat := range seats.Seats() {
		r.log.HearHeartbeat(seat, new(wire.Heartbeat))
	}
}

func (r *rig) votes(count int, e cert.Entry) {
	for seat := range count {
		r.log.Vote(r.Vote(seat, e))
	}
}

// leaves returns those of so many seats, of which the last has a lock on a block unless that is nil.
func (r *rig) leaves(count int, view uint64, locked *wire.Block) (leaves []*wire.Leave) {
	for seat := range count {
		m := &wire.Leave{View: view}
		if seat == count-1 && locked != nil {
			m.Lock = r.Quorum(entry(cert.KindPrepare, locked))
		}
		m.Member = r.Vote(seat, m.Entry()).Signed().Member
		leaves = append(leaves, m)
	}
	return leaves
}

func TestOneChainIsPreparedInAViewThroughARestart(t *testing.T) {
	r := newRig(t)
	first, fork := r.block(0, nil, 1), r.block(0, nil, 2)
	r.prepares(first, true)
	r.prepares(fork, false)
	r.restart()
	r.prepares(fork, false)
	r.prepares(r.block(0, first, 1), true)
}

func TestABlockMayNotSkipAReport(t *testing.T) {
	r := newRig(t)
	b := &wire.Block{Height: 1, Reports: []*wire.Report{r.Report(3, wire.Report{Number: 1})}}
	b.Next[3] = 2
	r.prepares(b, false)
}

func TestNineCommitsDecideABlockAndThoseBeforeIt(t *testing.T) {
	r := newRig(t)
	first := r.block(0, nil, 1)
	second := r.block(0, first, 1)
	r.prepares(first, true)
	r.prepares(second, true)
	if r.votes(8, entry(cert.KindCommit, second)); len(r.log.Decided) != 0 {
		t.Fatal("eight commits decided a block")
	}
	if r.votes(9, entry(cert.KindCommit, second)); !slices.Equal(r.log.Decided, []*wire.Block{first, second}) {
		t.Fatalf("%d blocks were decided", len(r.log.Decided))
	}
}

func TestCommitsThatComeAfterTheirViewHasEndedStillDecide(t *testing.T) {
	r := newRig(t)
	b := r.block(0, nil, 1)
	r.prepares(b, true)
	r.votes(8, entry(cert.KindCommit, b))
	r.votes(9, cert.Entry{Kind: cert.KindComplaint})
	if r.log.Vote(r.Vote(8, entry(cert.KindCommit, b))); r.log.View() != 1 || r.log.Height() != 1 {
		t.Fatalf("the log is at height %d in view %d", r.log.Height(), r.log.View())
	}
}

func TestTheLockIsGivenToTheNextLeaderAfterARestart(t *testing.T) {
	r := newRig(t)
	b := r.block(0, nil, 1)
	if r.votes(9, entry(cert.KindPrepare, b)); r.said(entry(cert.KindCommit, b)) {
		t.Fatal("the operator voted to commit a block that it had not seen")
	}
	if r.log.Propose(0, &wire.Proposal{Block: b}); !r.said(entry(cert.KindCommit, b)) {
		t.Fatal("nine prepares drew no commit")
	}
	r.restart()
	r.votes(9, cert.Entry{Kind: cert.KindComplaint})
	if leave := (wire.Leave{View: 1, Lock: r.Quorum(entry(cert.KindPrepare, b))}); !r.said(leave.Entry()) {
		t.Fatal("the operator left the view without its lock")
	}
	late := r.block(0, b, 1)
	r.log.blocks[late.Digest()] = late
	if r.votes(9, entry(cert.KindPrepare, late)); r.said(entry(cert.KindCommit, late)) {
		t.Fatal("the operator voted to commit in a view that it had left")
	}
}

func TestANewViewMustExtendTheHighestLockOfNine(t *testing.T) {
	r := newRig(t)
	locked := r.block(0, nil, 1)
	r.prepares(locked, true)
	r.votes(9, cert.Entry{Kind: cert.KindComplaint})
	r.prepares(r.block(1, nil, 2), false, r.leaves(9, 1, locked)...)
	r.prepares(r.block(1, nil, 2), false, r.leaves(8, 1, nil)...)
	r.prepares(r.block(1, nil, 2), false, r.leaves(9, 2, nil)...)
	r.prepares(r.block(1, locked, 2), true, r.leaves(9, 1, locked)...)
}

// An operator that has rejoined knows the view only from its checkpoint, and its old life may have left any before that.
func TestNothingIsCommittedInAViewBeforeTheLastDecidedOne(t *testing.T) {
	r := newRig(t)
	r.log = New(r.Session, r.Signer, 0, At(r.block(1, nil, 2)), nil)
	dead := r.block(0, r.block(0, nil, 1), 1)
	r.log.Propose(0, &wire.Proposal{Block: dead})
	if r.votes(9, entry(cert.KindPrepare, dead)); r.said(entry(cert.KindCommit, dead)) {
		t.Fatal("the operator voted to commit in a view that is over")
	}
}

func TestABlockMaySkipToTheBirthOfALaterLife(t *testing.T) {
	for number, want := range map[uint64]bool{cert.Life(2).Start(): true, cert.Life(2).Start() + 1: false, (cert.LastLife + 1).Start(): false} {
		r := newRig(t)
		b := &wire.Block{Height: 1, Reports: []*wire.Report{r.Report(3, wire.Report{Number: number})}}
		b.Next[3] = number + 1
		r.prepares(b, want)
	}
}

func TestComplaintsOfDifferentErasDoNotAddUp(t *testing.T) {
	r := newRig(t)
	for seat := range coretest.Seats {
		r.log.Vote(r.Vote(seat, cert.Entry{Kind: cert.KindComplaint, Number: uint64(seat % 2)}))
	}
	if r.log.View() != 0 {
		t.Fatal("the view ended")
	}
}

// Every report that is heard is relayed, proposed and executed, so a liar's must cost no more than its rate.
func TestASeatsReportsAreHeardOnlyAtItsRate(t *testing.T) {
	r := newRig(t)
	var size int
	for number := range uint64(60) {
		report := r.Report(3, wire.Report{Number: number, Receipts: make([]wire.Receipt, wire.MaxReceipts)})
		size = report.Size()
		r.log.Report(3, report)
	}
	for _, passed := range []time.Duration{0, time.Second} {
		r.Pass(passed)
		r.log.Tick(0)
		burst := world.AmountIn(r.FetchAfter, r.ReportBytes)
		if heard := len(world.Take(&r.log.Heard)) * size; heard < burst || heard > burst+size {
			t.Fatalf("%d bytes of reports were heard at once, and a burst is %d", heard, burst)
		}
	}
}

// A report costs a signature and a place in a block, however little it holds.
func TestEmptyReportsAreHeardAtMostTwiceAsOftenAsAnHonestSeatSendsThem(t *testing.T) {
	r := newRig(t)
	for number := range uint64(200) {
		r.log.Report(3, r.Report(3, wire.Report{Number: number}))
	}
	r.log.Tick(0)
	if heard, burst := len(r.log.Heard), int(2*r.FetchAfter/r.ReportEvery); heard < burst || heard > burst+1 {
		t.Fatalf("%d reports were heard at once, and a burst is %d", heard, burst)
	}
}

func TestAnOperatorThatIsLeftOutKeepsUpWhileTheLogMovesOn(t *testing.T) {
	r := newRig(t)
	first := r.block(0, nil, 1)
	second := r.block(0, first, 1)
	r.votes(9, entry(cert.KindCommit, first))
	r.votes(9, entry(cert.KindCommit, second))
	if r.log.Blocks(5, &wire.Blocks{Blocks: []*wire.Block{first}}); r.log.Height() != 1 {
		t.Fatal("a reply was thrown away, because a later decision had come meanwhile")
	}
	want := &wire.WantBlocks{Above: 1, Tip: second.Digest()}
	if last := r.Sent[len(r.Sent)-1]; !last.To.Has(5) || *last.Message.(*wire.WantBlocks) != *want {
		t.Fatalf("the operator did not go on to ask for the next block: %+v", last)
	}
}

func TestANewLeaderIsSentOnlyTheReportsThatItLacks(t *testing.T) {
	r := newRig(t)
	for number := range uint64(3) {
		r.log.Report(3, r.Report(3, wire.Report{Number: number}))
	}
	r.log.Tick(0)
	var heartbeat wire.Heartbeat
	heartbeat.Heard[3] = 2
	r.log.HearHeartbeat(1, &heartbeat)
	r.log.NewView(r.Quorum(cert.Entry{Kind: cert.KindComplaint}))
	r.Pass(r.RelayAfter)
	r.log.Tick(0)
	var sent []uint64
	for _, s := range r.Sent {
		if m, ok := s.Message.(*wire.Reports); ok {
			for _, report := range m.Reports {
				sent = append(sent, report.Number)
			}
		}
	}
	if !slices.Equal(sent, []uint64{2}) {
		t.Fatalf("it was sent reports %v", sent)
	}
}

// While a liar leads, the liars can show five operators a full window of large reports. If those five sent it all to the next leader
// at once, their votes would wait behind it, and so again in each view. A leader hears only so much in a second anyway.
func TestABacklogIsRelayedNoFasterThanALeaderHearsIt(t *testing.T) {
	r := newRig(t)
	r.Live = r.Size.All()
	const backlog = 600
	for number := range uint64(backlog) {
		r.log.Report(3, r.Report(3, wire.Report{Number: number, Receipts: make([]wire.Receipt, wire.MaxReceipts)}))
	}
	run := func(length time.Duration) (reports, bytes int) {
		r.Sent = nil
		for range length / r.BlockEvery {
			r.Pass(r.BlockEvery)
			r.log.Tick(0)
		}
		for _, sent := range r.Sent {
			if m, ok := sent.Message.(*wire.Reports); ok {
				reports, bytes = reports+len(m.Reports), bytes+(&wire.Block{Reports: m.Reports}).Size()
			}
		}
		return reports, bytes
	}
	run(70 * time.Second)
	r.log.NewView(r.Quorum(cert.Entry{Kind: cert.KindComplaint}))
	first, bytes := run(time.Second)
	if bytes > 2*r.ReportBytes {
		t.Errorf("%d bytes of one seat's reports were relayed in the view's first second", bytes)
	}
	if rest, _ := run(70 * time.Second); first+rest != backlog {
		t.Errorf("%d of %d reports were relayed", first+rest, backlog)
	}
}

func TestNothingIsRelayedToANewLeaderBeforeItCouldHaveSentAHeartbeat(t *testing.T) {
	r := newRig(t)
	r.log.Report(3, r.Report(3, wire.Report{}))
	r.log.Tick(0)
	r.Pass(r.Patience / 2)
	r.log.NewView(r.Quorum(cert.Entry{Kind: cert.KindComplaint}))
	r.log.Tick(0)
	if slices.ContainsFunc(r.Sent, func(s coretest.Sent) bool { _, ok := s.Message.(*wire.Reports); return ok }) {
		t.Fatal("it was sent a report at once")
	}
}

func TestABlockIsPreparedOnlyWithTheLeadersPrepare(t *testing.T) {
	r := newRig(t)
	signed, unsigned := r.block(0, nil, 1), r.block(0, nil, 2)
	r.log.Propose(0, &wire.Proposal{Block: unsigned})
	r.log.Vote(r.Vote(1, entry(cert.KindPrepare, unsigned)))
	vouched := r.Vote(0, entry(cert.KindPrepare, signed))
	if r.log.Vote(vouched); r.said(entry(cert.KindPrepare, unsigned)) {
		t.Fatal("a block was prepared that the leader has not signed")
	}
	r.log.Passed(5, &wire.Passed{Proposal: wire.Proposal{Block: signed}, Prepare: vouched.Signed().Member})
	if !r.said(entry(cert.KindPrepare, signed)) {
		t.Fatal("the unsigned block has kept the signed one out")
	}
}

func TestAProposalThatOvertakesItsViewIsAskedForAgain(t *testing.T) {
	r := newRig(t)
	if r.prepares(r.block(0, nil, 3), true); r.Missed != 0 {
		t.Fatal("a proposal of the present view counts as missed")
	}
	if r.prepares(r.block(1, nil, 3), false, r.leaves(9, 1, nil)...); r.Missed != world.One(1) {
		t.Fatal("the next leader will not be asked for its opening")
	}
}

func TestABacklogOfReportsIsProposedInSmallBlocks(t *testing.T) {
	r := newRig(t)
	for number := range uint64(100) {
		r.log.Report(3, r.Report(3, wire.Report{Number: number}))
		r.Pass(r.ReportEvery)
		r.log.Tick(0)
	}
	each := new(wire.Report).Size()
	if size := each * len(r.log.blockAfter(Position{}).Reports); size < wire.SeatBytes/8 || size >= wire.SeatBytes/8+each {
		t.Fatalf("the block has %d of one seat's reports, by size", size)
	}
}
