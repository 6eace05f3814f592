package liar

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// margin is how much of the operators' timeout a slow leader leaves unused, in case of bad luck. It has only one view
// to lose.
const margin = 200 * time.Millisecond

// A lead is what the liar knows of the log's leader, and how long its own blocks take.
type lead struct {
	leader atomic.Int64 // or -1 if that is not known

	mu        sync.Mutex
	view      cert.Entry // the complaint that ended the last
	departure memo[record.Digest, *departure]
	prepared  time.Duration // how long nine take to prepare a block: the longest, lately
	postponed []postponed
}

type departure struct {
	at   time.Time
	held time.Duration
}

type postponed struct {
	*wire.Report
	until time.Time
}

// Leader returns the seat that has last proposed a block in this view, or -1 if none has.
func (l *Liar) Leader() int { return int(l.lead.leader.Load()) }

// Leeway returns how long the seat can hold back one of its blocks, and still have one honest operator see it decided
// in time. One is enough, since it takes nine complaints to end a view, and only nine operators are honest.
func (l *Liar) Leeway(b *wire.Block) time.Duration {
	l.lead.mu.Lock()
	leeway := max(limits.Default().Patience-margin-l.lead.prepared*3/2, time.Millisecond) // Commits take half as long again.
	l.lead.mu.Unlock()
	return l.lead.noteProposal(b, leeway)
}

// noteProposal returns how long a block is held back. That is the first value of held, other than 0, that it has been
// given for this block.
func (d *lead) noteProposal(b *wire.Block, held time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	leaving := d.departure.get(b.Digest(), func() *departure { return &departure{at: time.Now()} })
	if leaving.held == 0 {
		leaving.held = held
	}
	return leaving.held
}

// noteVotes times the seat's blocks by its own commits.
func (d *lead) noteVotes(b *wire.Batch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range b.Entries {
		if left, ok := d.departure.find(e.Digest); ok && e.Kind == cert.KindCommit && !left.at.IsZero() {
			d.prepared = max(time.Since(left.at)-left.held, d.prepared-time.Millisecond/4)
			left.at = time.Time{}
		}
	}
}

func (d *lead) noteView(complaints *cert.Quorum) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if complaints.Entry != d.view {
		d.view = complaints.Entry
		d.leader.Store(-1)
	}
}

// Postpone has the honest code inside hear a report only after some time.
func (l *Liar) Postpone(r *wire.Report, wait time.Duration) {
	l.lead.mu.Lock()
	defer l.lead.mu.Unlock()
	l.lead.postponed = append(l.lead.postponed, postponed{r, time.Now().Add(wait)})
}

// withPostponed adds the reports whose time has come to others that have just arrived.
func (d *lead) withPostponed(m *wire.Reports) *wire.Reports {
	d.mu.Lock()
	defer d.mu.Unlock()
	for ; len(d.postponed) > 0 && !time.Now().Before(d.postponed[0].until); d.postponed = d.postponed[1:] {
		m.Reports = append(slices.Clip(m.Reports), d.postponed[0].Report)
	}
	return m
}

// censorReports keeps the reports of some honest seats out of a lying leader's blocks, so many that the rest are no
// quorum. A block holds receipts and not names, so a leader can stop one write only by stopping them all.
func (l *Liar) censorReports(m *wire.Reports) *wire.Reports {
	if !l.will(censor) || l.Leader() != l.cfg.Seat {
		return m
	}
	size, honest := l.verifier.Size(), slices.Collect(l.Honest().Seats())
	shunned := honest[:min(len(honest), int(size)-size.Quorum()+1)]
	rest := without(m.Reports, func(r *wire.Report) bool { return slices.Contains(shunned, r.Seat()) })
	if len(rest) < len(m.Reports) {
		l.count(censor)
	}
	return &wire.Reports{Reports: rest}
}
