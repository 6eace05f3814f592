package judge

import (
	"cmp"
	"slices"

	"github.com/ark-registry/ark/internal/lab/history"
)

// rosters follows the changes of roster, so that certificates under any of them can be checked.
func (j *judge) rosters() {
	for _, e := range j.Events {
		if e.Kind == history.Roster {
			err := j.registry.Change(e.Proof)
			j.require(Certified, err == nil, "the change of roster that was shown at %s: %v", e.Start, err)
		}
	}
}

// cluster checks the promises that are not about one name.
func (j *judge) cluster() {
	digests, closed := map[[2]uint64]string{}, false
	j.Checked[NoCrash]++
	for i := range j.Events {
		e := &j.Events[i]
		switch e.Kind {
		case history.Crash:
			j.require(NoCrash, false, "at %s, %s", e.Start, e.Note)
		case history.Outage:
			j.outage(e)
		case history.Calm:
			j.calm(e)
		case history.Evidence:
			j.innocent(e, e.Accused)
		case history.Status, history.Recovered, history.Converged:
			j.status(e, digests)
			closed = closed || e.Kind == history.Converged
		}
	}
	for seat, what := range j.registry.Contradictions() {
		j.require(Innocent, slices.Contains(j.Liars, seat), "the certificates show that honest seat %d signed %s", seat, what)
	}
	j.require(EqualRoots, closed, "the recording stops before the operators' roots were compared")
}

func within(r request, window *history.Event) bool {
	return r.Start >= window.Start && r.End <= window.End
}

func (j *judge) outage(window *history.Event) {
	readable := false
	for _, requests := range j.requests {
		for _, r := range requests {
			if r.Start < window.Start || r.Start > window.End {
				continue
			}
			readable = readable || r.Kind == history.Stale && r.Outcome == history.Answered && within(r, window)
			// An old certificate may be shown again, but none may be made.
			made := r.Decided() && j.offered[r.newest().digest] >= window.Start
			j.require(Quorum, !within(r, window) || !made && !r.fresh(), "%v succeeded while %s", r, window.Note)
		}
	}
	j.require(StaleReads, readable, "from %s to %s nothing could be read, while %s", window.Start, window.End, window.Note)
}

// calm checks that the registry made progress during a window with no faults. It is not enough that others got through,
// if the client that kept retrying did not.
func (j *judge) calm(window *history.Event) {
	var written, read bool
	for _, r := range j.requests[window.Name] {
		if within(r, window) {
			written, read = written || r.Decided(), read || r.fresh() && r.Kind != history.Write
		}
	}
	j.require(Progress, written && read && window.Error == "", "from %s to %s (%s), %s: written %t, looked up %t %s",
		window.Start, window.End, window.Note, window.Name, written, read, window.Error)
}

func (j *judge) innocent(e *history.Event, accused []int) {
	honest := slices.DeleteFunc(slices.Clone(accused), func(seat int) bool { return slices.Contains(j.Liars, seat) })
	j.require(Innocent, len(honest) == 0, "the %s at %s accuses honest seats %v", e.Kind, e.Start, honest)
}

// status checks the checkpoints in a status. It includes the liars', since a client passes on only those that are
// certified.
func (j *judge) status(e *history.Event, digests map[[2]uint64]string) {
	reached := map[int]uint64{}
	for _, o := range e.Operators {
		if o.Digest != "" {
			slot := [2]uint64{uint64(o.Shard), o.Checkpoint}
			digests[slot] = cmp.Or(digests[slot], o.Digest)
			j.require(EqualRoots, digests[slot] == o.Digest, "at %s, seat %d has another checkpoint %d", e.Start, o.Seat, o.Checkpoint)
		}
		if slices.Contains(j.Liars, o.Seat) {
			continue
		}
		j.innocent(e, o.Convicted)
		if e.Kind != history.Status {
			j.require(Progress, o.State == "live", "at %s (%s), seat %d is still %q", e.End, e.Note, o.Seat, o.State)
		}
		if _, ok := reached[o.Shard]; !ok {
			reached[o.Shard] = o.Checkpoint
		}
		if e.Kind == history.Converged {
			j.require(EqualRoots, o.Checkpoint == reached[o.Shard], "in the end seat %d is at checkpoint %d, and another at %d",
				o.Seat, o.Checkpoint, reached[o.Shard])
		}
	}
}
