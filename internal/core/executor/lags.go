package executor

import (
	"cmp"
	"time"

	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/roster"
)

// lags holds what the times of endorsements show about who is slow. The lanes' windows and the admission controller act
// on that. None of it bears on what the executor works out.
type lags struct {
	certifiedTo uint64        // the highest block of which any list of winners has a certificate
	trailsUntil time.Duration // see Trails
	heldUpAt    time.Duration // when the oldest block was last waiting for a bundle or for shares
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
		ex.noteAbsent(p)
	}
	return completed
}

// noteAbsent notes the seats that a new certificate lacks, if it has waited FetchAfter for its last endorsement. Any of
// them could have ended that wait.
func (ex *Executor) noteAbsent(p *poll) {
	absent, recent := ex.session.Size.All(), 0
	for _, m := range p.Quorum.Members {
		absent = absent.Without(m.Header.Seat)
		if ex.session.Now < p.came[m.Header.Seat]+ex.session.FetchAfter {
			recent++
		}
	}
	if recent == 1 {
		ex.Absent |= absent
	}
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
