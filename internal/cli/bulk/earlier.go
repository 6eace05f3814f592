package bulk

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// A job never writes a row twice. So the result of a row that an earlier run has done says nothing of the name as it is
// now, and must not pass for a write of this run.

// superseded is the result of such a row if the name is no longer as the row asks.
const superseded = "superseded"

// readEarlier looks up the names of the rows that have a stored result. It returns those that need another look. A row
// that has lost here may since have been saved by a run on another machine, and a name with a pending write may be about
// to change.
func (a *App) readEarlier(ctx context.Context, c *client.Client, rows []*row) (open []*row, _ error) {
	pending, err := owner.Files{Store: a.Files(c.Verifier())}.Pending()
	if err != nil {
		return nil, err
	}
	var done, reads []*row
	for _, r := range rows {
		if r.isEarlier {
			done, reads = append(done, r), append(reads, &row{name: r.name})
		}
	}
	a.lookUp(ctx, c, reads, true)
	for i, r := range done {
		_, isPending := slices.BinarySearch(pending, r.name)
		switch r.current = reads[i].current; {
		case reads[i].err != nil:
			r.err = exit.Errorf(exit.Unknown, "an earlier run has done this row, but the name cannot be read now: %v", reads[i].err)
		case isPending, r.result == "" && a.job.IsNamed && r.current != nil && r.current.Version > r.lostTo:
			r.isEarlier, r.isReopened, r.inDoubt, r.result, r.version, r.err = false, true, true, "", 0, nil
			open = append(open, r)
		}
	}
	return open, nil
}

// markEarlier says of each row that an earlier run has done whether its name is still as it asks.
func (a *App) markEarlier(v *cert.Verifier, rows []*row) {
	for _, r := range rows {
		switch isHeld := r.current == nil || r.current.Version <= r.version || r.change.IsHeldBy(r.current); {
		case r.err != nil:
		case !r.isEarlier:
			// Every run of a job signs the same claim, so a run cannot tell whether it was the one to save that.
			if a.verb == owner.Claim && a.job.IsNamed && !isHeld {
				r.result = superseded
			}
		case isHeld:
			a.homeOf(r).Notef("an earlier run has done this row")
		case a.verb == owner.Set && a.hasSet(v, r, r.current):
			// The row may have been corrected back, or be from the first of two files of a script that is run again. To
			// write it would be wrong for the script, and to call it a success would be wrong for the correction.
			r.result, r.err = superseded, exit.Errorf(exit.Duplicate, "the job has done this row before, "+
				"and has since set the name to other data, which stays. To write the row again, give a new job.")
		default:
			r.result = superseded
			a.homeOf(r).Notef("the job has done this row before, and the name has changed since. " +
				"To write it again, give a new job")
		}
	}
}

// hasSet reports whether a version of a row's name is known to be the work of another row of the job.
func (a *App) hasSet(v *cert.Verifier, r *row, version *record.Record) bool {
	entries, _ := owner.Files{Store: a.Files(v)}.Ended(r.name) // Without them the row is still shown as superseded.
	return r.change.IsSetBy(a.job, version) || slices.ContainsFunc(entries, func(e *owner.Entry) bool {
		var note rowNote
		return e.Digest == version.Digest() && e.Status != owner.Lost && json.Unmarshal(e.Note, &note) == nil && note.Job == a.job.Word
	})
}
