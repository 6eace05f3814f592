package order

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

const ms = time.Millisecond

// The first seats, which with the operator itself are so many.
const eight, nine = roster.Set(1<<7 - 1), roster.Set(1<<8 - 1)

// settled returns a rig whose first view is past its start, and that has just heard everybody.
func settled(t *testing.T) *rig {
	r := newRig(t)
	r.Pass(2 * r.Patience)
	r.hear(r.Size.All())
	return r
}

// complaints lets the log do what is due, and returns the views of which the operator has then complained.
func (r *rig) complaints() (views []uint64) {
	r.log.Tick(0)
	for _, e := range r.Said() {
		if e.Kind == cert.KindComplaint {
			views = append(views, e.Round)
		}
	}
	return views
}

// timeToComplaint returns how long the operator bears with the leader once a report waits. Meanwhile it hears some
// seats, which say that they have the report too.
func (r *rig) timeToComplaint(heard roster.Set) time.Duration {
	began := r.Now
	r.log.Report(3, r.Report(3, wire.Report{}))
	for ; ; r.Pass(10 * ms) {
		for seat := range heard.Seats() {
			r.log.HearHeartbeat(seat, &wire.Heartbeat{Heard: [roster.MaxSeats]uint64{3: 1}})
		}
		if len(r.complaints()) > 0 {
			return r.Now - began
		}
	}
}

// stores has the operator's prepare of an empty block take some time to be stored, and the block be decided.
func (r *rig) stores(took time.Duration) {
	b := &wire.Block{Height: 1}
	r.prepares(b, true)
	r.Pass(took)
	r.log.Vote(r.Vote(r.Self, entry(cert.KindPrepare, b)))
	r.votes(9, entry(cert.KindCommit, b))
}

// The times are the slack, which fades with the lag, and a quarter of the credit.
func TestALeaderIsAllowedWhatTheOperatorsOwnDiskTakes(t *testing.T) {
	for lag, want := range map[time.Duration]time.Duration{10 * ms: 650 * ms, 400 * ms: 960 * ms, time.Minute: 1280 * ms} {
		r := settled(t)
		r.stores(lag)
		if got := r.timeToComplaint(r.Size.All()); got != want {
			t.Errorf("with a lag of %v it complained after %v, want %v", lag, got, want)
		}
	}
}

func TestWhomTheOperatorHearsDecidesHowSoonItComplains(t *testing.T) {
	for name, test := range map[string]struct {
		heard roster.Set
		want  time.Duration
	}{
		"nine":                 {nine, 650 * ms},
		"nine, but no leader":  {nine << 1, 600 * ms},
		"eight, and no leader": {eight << 1, 600 * ms},
		"nobody":               {0, 9600 * ms},
		"too few for a quorum": {eight, 9600 * ms},
	} {
		if got := settled(t).timeToComplaint(test.heard); got != test.want {
			t.Errorf("hearing %s, it complained after %v, want %v", name, got, test.want)
		}
	}
}

func TestALeaderIsBlamedForSlowVotesOnlyAsALastResort(t *testing.T) {
	r := settled(t)
	r.prepares(r.block(0, nil, 3), true)
	if got := r.timeToComplaint(r.Size.All()); got != 8*r.Patience {
		t.Errorf("it complained after %v", got)
	}
}

// An honest leader has no room for more blocks then.
func TestNothingIsOwedWhileTheVotesAreOverdue(t *testing.T) {
	r := settled(t)
	r.prepares(&wire.Block{Height: 1}, true)
	r.Pass(r.Patience + 1)
	if got := r.timeToComplaint(r.Size.All()); got != 8*r.Patience {
		t.Errorf("it complained after %v", got)
	}
}

func TestAGapInASeatsReportsDrawsNoComplaint(t *testing.T) {
	r := settled(t)
	r.log.Report(3, r.Report(3, wire.Report{Number: 1}))
	for range 10 {
		r.Pass(r.Patience)
		for seat := range r.Size.All().Seats() {
			r.log.HearHeartbeat(seat, &wire.Heartbeat{Heard: [roster.MaxSeats]uint64{3: 2}})
		}
		if len(r.complaints()) > 0 {
			t.Fatal("the leader was blamed for a report that it could not propose")
		}
	}
}

func TestPatienceDoublesForEveryFiveFallsAndIsForgiven(t *testing.T) {
	r := newRig(t)
	for view := range uint64(20) {
		r.log.NewView(r.Quorum(cert.Entry{Kind: cert.KindComplaint, Round: view}))
		if got, want := r.log.Patience(), r.Patience<<min((view+1)/5, 3); got != want {
			t.Fatalf("after %d changes of view the patience is %v, want %v", view+1, got, want)
		}
	}
	if r.Pass(11 * time.Minute); r.log.Patience() != r.Patience {
		t.Fatalf("the patience is still %v", r.log.Patience())
	}
}

func TestANewLeadersTimeRunsFromTheNinthLeave(t *testing.T) {
	for name, test := range map[string]struct {
		leaves int
		heard  roster.Set
		want   time.Duration
	}{
		"nine have left":       {9, nine, 440 * ms}, // Settle, and a quarter of it
		"eight have left":      {8, nine, 9600 * ms},
		"the leader is silent": {8, nine.Without(1), 600 * ms},
	} {
		r := settled(t)
		r.log.NewView(r.Quorum(cert.Entry{Kind: cert.KindComplaint}))
		for _, m := range r.leaves(test.leaves, 1, nil) {
			r.log.Leave(m)
		}
		if got := r.timeToComplaint(test.heard); got != test.want {
			t.Errorf("%s: it complained after %v, want %v", name, got, test.want)
		}
	}
}

func TestANewLeaderIsGivenTheLeavesForWhichItIsBlamed(t *testing.T) {
	r := settled(t)
	r.log.NewView(r.Quorum(cert.Entry{Kind: cert.KindComplaint}))
	for _, m := range r.leaves(9, 1, nil) {
		r.log.Leave(m)
	}
	var given roster.Set
	for _, sent := range r.Sent {
		if m, ok := sent.Message.(*wire.Leave); ok && sent.To == world.One(1) {
			given = given.With(m.Member.Header.Seat)
		}
	}
	if want := nine.With(8).Without(1); given != want {
		t.Errorf("the leader was given the leaves of %013b, want %013b", given, want)
	}
}

// probe has the operator publish a bundle, and hear some seats' receipts for it. It returns a block that shows them.
func (r *rig) probe(seats roster.Set, good wire.Selection) *wire.Block {
	r.Pass(probeEvery)
	r.hear(r.Size.All())
	at := r.log.decided
	key := wire.BundleKey{Seat: r.Self, Count: 1, Price: int(r.Now)}
	r.log.Published(key)
	b := &wire.Block{Height: at.Height + 1, Parent: at.Digest, Next: at.Next}
	for seat := range seats.Seats() {
		report := r.Report(seat, wire.Report{Number: b.Next[seat], Receipts: []wire.Receipt{{Bundle: key, Good: good}}})
		r.log.Report(seat, report)
		b.Reports, b.Next[seat] = append(b.Reports, report), b.Next[seat]+1
	}
	r.log.Tick(0)
	return b
}

func (r *rig) decides(b *wire.Block) {
	r.log.Propose(0, &wire.Proposal{Block: b})
	r.log.Blocks(1, &wire.Blocks{Decision: r.Quorum(entry(cert.KindCommit, b))})
}

// idle has some seats miss three probes in a row. There must be four of them.
func (r *rig) idle(seats roster.Set) {
	for range 3 {
		r.decides(r.probe(r.Size.All()&^seats, wire.All(1)))
	}
}

func TestALeaderThatIsOftenTardyIsComplainedOf(t *testing.T) {
	for name, test := range map[string]struct {
		late  time.Duration
		every int
		want  bool
	}{
		"always, within half of the slack": {120 * ms, 1, false},
		"always, beyond it":                {130 * ms, 1, true},
		"with one probe in four":           {200 * ms, 4, true},
		"with one probe in ten":            {200 * ms, 10, false},
	} {
		r := settled(t)
		r.Pass(r.Patience)
		for i := range 200 {
			b := r.probe(nine.With(r.Self), wire.All(1))
			if i%test.every != 0 {
				r.decides(b)
			}
			r.Pass(test.late)
			r.decides(b)
		}
		if got := len(r.complaints()) > 0; got != test.want {
			t.Errorf("a leader that is late %s draws a complaint: %v", name, got)
		}
	}
}

func TestOnlyAGoodReceiptAmongTheFirstNineIsHelp(t *testing.T) {
	r := settled(t)
	for range 3 {
		r.decides(r.probe(nine.With(r.Self), wire.Selection{}))
	}
	if got := r.log.idlers(); got != 0 {
		t.Errorf("receipts that found nothing good have made idlers of %013b", got)
	}
	for range 3 {
		r.decides(r.probe(r.Size.All(), wire.All(1)))
	}
	if got, want := r.log.idlers(), roster.Set(0b111<<9); got != want {
		t.Errorf("the idlers are %013b, want %013b", got, want)
	}
}

func TestAComplaintCoversTheIdleSuccessors(t *testing.T) {
	r := settled(t)
	r.idle(0b101110)
	r.log.Excuse(0)
	if got := r.complaints(); !slices.Equal(got, []uint64{3, 2, 1, 0}) {
		t.Errorf("it complained of the views %v", got)
	}
	if got := r.complaints(); got != nil {
		t.Errorf("it complained again of %v", got)
	}
	if r.votes(9, r.log.doubtOf(3)); r.log.View() != 4 {
		t.Errorf("nine complaints of view 3 have led to view %d", r.log.View())
	}
	r.votes(9, cert.Entry{Kind: cert.KindComplaint, Round: 4})
	if got := r.complaints(); !slices.Equal(got, []uint64{5}) {
		t.Errorf("in an idler's view it complained of %v", got)
	}
}

func TestDoubtsAndComplaintsDoNotAddUp(t *testing.T) {
	r := settled(t)
	r.votes(8, r.log.doubtOf(0))
	if r.log.Vote(r.Vote(8, r.log.complaint())); r.log.View() != 0 || len(r.complaints()) > 0 {
		t.Error("eight doubts have counted against a leader that had begun")
	}
}

func TestALeaderThatWasLateOnceIsNotComplainedOfAgain(t *testing.T) {
	r := settled(t)
	r.timeToComplaint(r.Size.All())
	r.decides(r.block(0, nil, 3))
	r.Pass(r.Patience)
	r.hear(r.Size.All())
	if r.log.Land(0); len(r.complaints()) > 0 {
		t.Error("the complaint was made again after a checkpoint")
	}
}

func TestALeaderIsAllowedTheQueuesThatTheReceiptsHaveMet(t *testing.T) {
	r := settled(t)
	key := wire.BundleKey{Seat: r.Self, Count: 1}
	r.log.Published(key)
	r.Pass(r.FetchAfter + 400*ms)
	for seat := range 9 {
		r.log.Report(seat, r.Report(seat, wire.Report{Receipts: []wire.Receipt{{Bundle: key, Good: wire.All(1)}}}))
	}
	if r.log.Tick(0); r.log.slack() != 400*ms {
		t.Errorf("the slack is %v", r.log.slack())
	}
}

func TestAnOperatorWithNoClientsPassesOverWhomTheMajorityDoes(t *testing.T) {
	for complaints, want := range map[int][]uint64{6: {0}, 7: {1, 0}} {
		r := settled(t)
		r.votes(complaints, r.log.doubtOf(1))
		r.log.Excuse(0)
		if got := r.complaints(); !slices.Equal(got, want) {
			t.Errorf("after %d complaints of view 1 it complained of the views %v", complaints, got)
		}
	}
}

func TestAnOperatorJoinsSevenComplaintsOfWhichFiveAreNoIdlers(t *testing.T) {
	for name, test := range map[string]struct {
		complaints int
		idlers     roster.Set
		want       bool
	}{
		"six":                        {6, 0b1111 << 8, false},
		"seven":                      {7, 0b11 | 0b11<<8, true},
		"seven, with three who idle": {7, 0b111 | 1<<8, false},
	} {
		r := settled(t)
		r.idle(test.idlers)
		r.votes(test.complaints, cert.Entry{Kind: cert.KindComplaint})
		if got := len(r.complaints()) > 0; got != test.want {
			t.Errorf("it joins %s: %v", name, got)
		}
	}
}

func TestASecondOpeningIsShownToAllAndEndsTheView(t *testing.T) {
	r := settled(t)
	locked := r.block(0, nil, 1)
	r.prepares(locked, true)
	r.log.NewView(r.Quorum(cert.Entry{Kind: cert.KindComplaint}))
	low, high := r.block(1, nil, 2), r.block(1, locked, 2)
	r.prepares(high, true, r.leaves(9, 1, locked)...)
	shownTo := func(b *wire.Block) (seats roster.Set) {
		for _, sent := range r.Sent {
			if m, ok := sent.Message.(*wire.Passed); ok && m.Block == b {
				seats |= sent.To
			}
		}
		return seats
	}
	if r.log.Vote(r.Vote(5, entry(cert.KindPrepare, low))); shownTo(high) != world.One(5) {
		t.Fatal("a peer that prepared a block below the opening was not shown that")
	}
	r.log.Passed(5, &wire.Passed{
		Proposal: wire.Proposal{Block: low, Opening: r.leaves(9, 1, nil)},
		Prepare:  r.Vote(1, entry(cert.KindPrepare, low)).Signed().Member,
	})
	if len(r.complaints()) == 0 || shownTo(low)&shownTo(high) != r.Live {
		t.Error("the leader has opened its view twice with impunity")
	}
}

// The operator's own link has failed just after a report came to be owed.
func TestAnOperatorThatGoesDeafBlamesNoLeader(t *testing.T) {
	r := settled(t)
	for seat := range r.Size.All().Seats() {
		r.log.HearHeartbeat(seat, &wire.Heartbeat{Heard: [roster.MaxSeats]uint64{3: 1}})
	}
	if got := r.timeToComplaint(0); got != 8*r.Patience {
		t.Errorf("it complained after %v", got)
	}
}

// The race would allow such a leader twice as long.
func TestADeadLeaderIsNotAllowedTheLag(t *testing.T) {
	r := settled(t)
	r.stores(time.Minute)
	r.hear(r.Size.All())
	if got := r.timeToComplaint(nine << 1); got != r.Patience/2 {
		t.Errorf("it complained after %v", got)
	}
}
