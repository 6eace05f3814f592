package gang

import (
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/lab/liar"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// dally has a lying leader hold each block back for as long as it can without being deposed. It serves some honest
// operators, its darlings, promptly enough that the others are too few to depose it. It serves those others just before
// they would ask the darlings for the block. The gang casts no vote but the leader's prepare.
//
// While the seat leads, its heartbeats admit to having heard no report, which puts the deadlines off. Otherwise they
// claim to have heard everything, which brings an honest leader's deadlines forward.
func dally(p *player) {
	steady, lapsing := sync.OnceValue(p.steadyPlan), sync.OnceValue(p.lapsePlan)
	began := time.Now()
	p.Learn(liar.Trick{Mute: p.isSpareVote, Out: func(c *liar.Conn, m wire.Message) wire.Message {
		seat, isPeer := c.Seat()
		if !isPeer || c.Fellow() {
			return m
		}
		switch m := m.(type) {
		case *wire.Heartbeat:
			posed := *m
			posed.Heard, posed.Wants = p.pose()
			return &posed
		case *wire.Progress:
			posed := *m
			posed.Heard, posed.Wants = p.pose()
			return &posed
		case *wire.Proposal:
			plan := steady()
			if time.Since(began)%lapseEvery > lapseEvery-core.BlockEvery*2 {
				plan = lapsing()
			}
			p.lies.Add(1)
			c.Later(plan.hold[seat], m)
			return nil
		}
		return m
	}})
}

// lapseEvery is how often a leader that dallies holds a block for as long as the race of reports allows. The blocks
// that follow are held up too, so it is tardy for a little less of the time than the probes allow.
const lapseEvery = 2500 * time.Millisecond

// isSpareVote reports whether an entry is a vote that the gang can withhold without losing the lead.
func (m *Member) isSpareVote(e cert.Entry) bool {
	return e.Kind == cert.KindCommit || e.Kind == cert.KindPrepare && !m.leads()
}

// pose returns the fields Heard and Wants for the seat's heartbeats. It always asks to be passed everything, which
// loads the others' links.
func (p *player) pose() (heard [roster.MaxSeats]uint64, wants roster.Set) {
	for seat := range heard {
		if !p.gangLeads() {
			heard[seat] = 1 << 52
		}
	}
	return heard, p.roster().Size().All()
}

// A dalliance says for how long a leader holds a block back from each operator.
type dalliance struct {
	darlings roster.Set // who stay content
	hold     [roster.MaxSeats]time.Duration
	takes    time.Duration // until the last honest operator has the block
}

// steadyPlan returns the slowest plan under which the darlings' probes do not find the leader tardy.
func (m *Member) steadyPlan() (slowest dalliance) {
	size, honest := m.roster().Size(), m.Honest()
	for darlings := honest; darlings != 0; darlings = (darlings - 1) & honest {
		if darlings.Len() != max(honest.Len()-int(size)/2, 1) {
			continue
		}
		plan := m.planFor(darlings, func(x int) time.Duration { return min(m.probesAllow(x), m.raceAllows(x)) })
		if plan.takes >= slowest.takes {
			slowest = plan
		}
	}
	return slowest
}

// lapsePlan returns the slowest plan, with the same darlings, under which no operator finds the leader late.
func (m *Member) lapsePlan() dalliance { return m.planFor(m.steadyPlan().darlings, m.raceAllows) }

func (m *Member) planFor(darlings roster.Set, allows func(darling int) time.Duration) dalliance {
	plan := dalliance{darlings: darlings}
	for x := range darlings.Seats() {
		plan.hold[x] = max(allows(x), 0)
	}
	for y := range (m.Honest() &^ darlings).Seats() {
		noticed := world.Never // when a darling's prepare shows y that it lacks a block
		for x := range darlings.Seats() {
			noticed = min(noticed, plan.hold[x]+m.hop(m.cfg.Seat, x)+m.hop(x, y))
		}
		plan.hold[y] = noticed + core.Slack/2 - core.BlockEvery - m.hop(m.cfg.Seat, y)
		plan.takes = max(plan.takes, plan.hold[y]+m.hop(m.cfg.Seat, y))
	}
	return plan
}

// raceAllows returns for how long a block can be kept from an operator before the leader is late there.
func (m *Member) raceAllows(x int) time.Duration {
	const margin = 90 * time.Millisecond // for the leader's own batches, and for bad luck
	spare := world.Never
	for author := range m.roster().Size().All().Seats() {
		var owed time.Duration
		for peer := range m.Honest().Seats() {
			owed = max(owed, m.hop(author, peer)+m.hop(peer, x))
		}
		spare = min(spare, owed+core.Slack-margin-m.hop(author, m.cfg.Seat)-m.hop(m.cfg.Seat, x))
	}
	return spare
}

// probesAllow returns for how long a block can be kept from an operator before its probes find the leader tardy. The
// leader's own receipt is one of the nine.
func (m *Member) probesAllow(x int) time.Duration {
	const margin = 40 * time.Millisecond
	ninthAt := func(to int) time.Duration {
		var times []time.Duration
		for peer := range m.Honest().With(m.cfg.Seat).Seats() {
			times = append(times, m.hop(x, peer)+m.hop(peer, to))
		}
		slices.Sort(times)
		return times[min(m.roster().Size().Quorum(), len(times))-1]
	}
	return ninthAt(x) + core.Slack/2 - margin - ninthAt(m.cfg.Seat) - m.hop(m.cfg.Seat, x)
}

// hop returns how long a message takes between two seats, as far as the gang knows.
func (m *Member) hop(from, to int) time.Duration {
	if m.cfg.RoundTrip == nil {
		return 0
	}
	return m.cfg.RoundTrip(from, to) / 2
}
