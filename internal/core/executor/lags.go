package executor

import (
	"cmp"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/roster"
)

// lags holds what the times of endorsements show about who is slow. The lanes' windows and the admission controller act
// on that. None of it bears on what the executor works out.
type lags struct {
	certifiedTo uint64        // the highest block of which any list of winners has a certificate
	trailsUntil time.Duration // see Trails
	heldUpAt    time.Duration // when the oldest block was last waiting for a bundle or for shares
	missing     []missing     // for the certificates that have waited in the last Window, oldest first
}

// missing holds the seats that have yet to endorse something whose certificate has had to wait.
type missing struct {
	entry cert.Entry
	seats roster.Set
	until time.Duration // when they count as absent
}

// A poll holds the endorsements of a list of winners or of a checkpoint.
type poll struct {
	ballot.Box
	came [roster.MaxSeats]time.Duration // when each seat's endorsement came
}

// count adds an endorsement to a poll, and reports whether it has completed the certificate.
func (ex *Executor) count(p *poll, v ballot.Vote) bool {
	p.came[v.Seat()] = cmp.Or(p.came[v.Seat()], ex.session.Now)
	completed, evidence := p.Add(v, ex.session.Size)
	ex.session.Accuse(evidence)
	if completed {
		ex.noteMissing(p)
	}
	return completed
}

// noteMissing notes the seats that a new certificate lacks, if it has waited FetchAfter for its last endorsement. Any of
// them could have ended that wait.
//
// They may be liars. But liars can also make four honest operators that late, by keeping bundles and votes from them,
// and then pose as the slow ninth. So a seat counts as absent only if it has not endorsed a whole Window after the
// first eight did. Liars who keep within that keep their lanes, and no certificate waits longer.
func (ex *Executor) noteMissing(p *poll) {
	sess := ex.session
	seats, recent, eighth := sess.Size.All(), 0, time.Duration(0)
	for _, m := range p.Quorum.Members {
		seats = seats.Without(m.Header.Seat)
		if came := p.came[m.Header.Seat]; sess.Now < came+sess.FetchAfter {
			recent++
		} else {
			eighth = max(eighth, came)
		}
	}
	if recent == 1 {
		ex.lags.missing = append(ex.lags.missing, missing{p.Quorum.Entry, seats, eighth + sess.Window})
	}
}

// excuse takes any endorsement, even one that comes after its list or checkpoint has been forgotten.
func (g *lags) excuse(v ballot.Vote) {
	for i := range g.missing {
		if m := &g.missing[i]; m.entry == v.Entry() {
			m.seats = m.seats.Without(v.Seat())
		}
	}
}

// noteLags is called in each Tick.
func (ex *Executor) noteLags() {
	for g := &ex.lags; len(g.missing) > 0 && ex.session.Reached(g.missing[0].until); g.missing = g.missing[1:] {
		ex.Absent |= g.missing[0].seats
	}
	ex.noteTrailing()
}

// noteOvertaken notes how far the peers have got with a list of some block's winners.
func (ex *Executor) noteOvertaken(height uint64, p *poll) {
	if p.Quorum != nil {
		ex.lags.certifiedTo = max(ex.lags.certifiedTo, height)
	}
	if j := ex.jobAt(height); j != nil && p.Len() >= ex.session.Size.Quorum()-1 {
		j.overtakenAt = cmp.Or(j.overtakenAt, ex.session.Now)
	}
}

// Passed is like Finished, but also counts the blocks that peers have certified without this operator. An operator that
// is not needed must not hold the lanes back for being behind.
func (ex *Executor) Passed() uint64 {
	finished := ex.Finished()
	if len(ex.uncertified) > 0 || ex.lags.certifiedTo <= ex.drawn {
		return finished
	}
	return max(finished, ex.lags.certifiedTo)
}

// Trails reports whether this operator has lately been short of processor: a block that eight peers had endorsed went on
// waiting for its cores. A wait for a bundle or for shares does not count, since liars can cause that. Nor does the end
// of a draw's window, which takes every operator long.
func (ex *Executor) Trails() bool { return ex.session.Now < ex.lags.trailsUntil }

func (ex *Executor) noteTrailing() {
	if len(ex.jobs) == 0 {
		return
	}
	sess, j := ex.session, ex.jobs[0]
	if j.stage < working || j.waited { // The blocks behind it wait too, and not for cores.
		ex.lags.heldUpAt = sess.Now
	} else if j.triedAt != 0 && j.overtakenAt != 0 && sess.Now > max(j.triedAt, j.overtakenAt, ex.lags.heldUpAt)+sess.FetchAfter {
		ex.lags.trailsUntil = sess.Now + sess.Backlog
	}
}
