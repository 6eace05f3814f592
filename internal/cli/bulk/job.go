package bulk

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/internal/store/files"
)

// A job is the word that ties runs together. Each row is a request of its own. Its id comes from the job and from what
// the row asks, and its entry in the home keeps its result.
//
// There is deliberately no way to resume "the last run". If a run were killed before it had stored anything, that would
// mean an older run, whose results would pass for the new one's.

const jobFormat = "ark/job/2"

// drawnMark ends the file of a job whose word was drawn at random, and so is used only with this home.
const drawnMark = "\ndrawn\n"

func (a *App) registerJob(cmd *cobra.Command) {
	// --resume and --job make a run part of an earlier request. They are off by default because each run is otherwise a
	// new one, which does what the file says to the names as they are. Give --resume after a kill, and --job in a
	// script that retries. See journal/bulk.md.
	cmd.Flags().StringVar(&a.job.Word, "resume", "", "finish the `job` that an earlier run has named, and repeat none of its writes")
	cmd.Flags().StringVar(&a.job.Word, "job", "", "name the job with a `word` of your own, so that the same command resumes it")
	cmd.MarkFlagsMutuallyExclusive("resume", "job")
}

func (a *App) jobPath(v *cert.Verifier) string {
	return a.RegistryPath(v, "bulk", fmt.Sprintf("%.16x", sha256.Sum256([]byte(a.job.Word))))
}

// chooseJob reports whether the job has been begun before.
func (a *App) chooseJob(ctx context.Context, v *cert.Verifier, cmd *cobra.Command) (resumed bool, _ error) {
	mustResume := cmd.Flags().Changed("resume")
	if a.job.IsNew = !mustResume && !cmd.Flags().Changed("job"); a.job.IsNew {
		a.job.Word = strings.ToLower(rand.Text()[:13])
	}
	if err := own.CheckJob(a.job.Word); err != nil {
		return false, err
	}
	a.job.IsNamed = !a.job.IsNew
	if word, _ := home.ReadNote(a.jobPath(v), olderJobFormat); word != "" {
		return true, a.convertJob(ctx, v)
	}
	switch word, err := home.ReadNote(a.jobPath(v), jobFormat); {
	case word != "" || err != nil:
		a.job.IsNamed = !mustResume || !strings.HasSuffix(word, drawnMark)
		return true, err
	case mustResume:
		return false, exit.Errorf(exit.Usage, "%s has no job %q. Give the word that the earlier run printed, with the same --home.", a.Dir, a.job.Word)
	}
	return false, nil
}

// beginJob names the job to the user before anything is signed. A run that has not got so far has nothing to resume.
func (a *App) beginJob(v *cert.Verifier) error {
	if err := a.storeJob(v); err != nil {
		return fmt.Errorf("nothing was written, since the job cannot be stored: %w", err)
	}
	a.say("If this run is cut short, run it again with --resume %s", a.job.Word)
	return nil
}

func (a *App) storeJob(v *cert.Verifier) error {
	end := drawnMark
	if a.job.IsNamed {
		end = "\n"
	}
	return files.Replace(a.jobPath(v), []byte(jobFormat+"\n"+a.job.Word+end), 0o644)
}

// A rowNote is what a row's entry keeps beside its result.
type rowNote struct {
	Exit    exit.Code `json:"exit,omitempty"`
	Message string    `json:"message,omitempty"`
	Rescue  uint64    `json:"rescue,omitempty"` // the last that was known
	Job     string    `json:"job,omitempty"`
}

func (n rowNote) marshal() json.RawMessage {
	text, _ := json.Marshal(n) // Numbers and text cannot fail.
	return text
}

// A rowJournal is the own.Journal of a row.
type rowJournal struct {
	app *App
	v   *cert.Verifier
	row *row
}

func (j rowJournal) Done() (bool, error) {
	stored, err := j.app.readEntry(j.v, j.row)
	if err == nil && j.app.finishes(j.v, stored, j.row) {
		return true, j.row.err
	}
	return false, err
}

func (j rowJournal) Note(result *owner.Result, failure error) json.RawMessage {
	if result.Status != owner.Lost {
		j.row.result, j.row.version = string(result.Status), result.Certified.Record.Version
	}
	if j.row.isEarlier = result.Earlier; result.Overtaken {
		j.row.current = result.Certified.Later[len(result.Certified.Later)-1]
	}
	note := rowNote{Rescue: j.v.LastRescue(), Job: j.app.job.Word}
	if failure != nil {
		note.Exit, note.Message = exit.Of(failure), failure.Error()
	}
	return note.marshal()
}

// A storedRow is the entry of a row's request.
type storedRow struct {
	*owner.Entry
	rowNote
}

// readEntry returns nil if the row's request has no entry.
func (a *App) readEntry(v *cert.Verifier, r *row) (*storedRow, error) {
	id := owner.RequestID(own.RequestOf(a.job.Word, r.change.Fingerprint()))
	entry, err := owner.Files{Store: a.Files(v)}.Get(r.name, id)
	stored := &storedRow{Entry: entry}
	if entry != nil && entry.State == owner.Reported {
		err = json.Unmarshal(entry.Note, &stored.rowNote)
	}
	if err != nil {
		return nil, fmt.Errorf("the earlier result of row %d cannot be read: %w", r.number, err)
	} else if entry == nil {
		return nil, nil
	}
	return stored, nil
}

// finishes gives a row the result in its stored entry, and reports whether there is one. The entry may be nil. A result
// from before a rescue does not count, since the rescue may have lost the write. Package owner then asks the registry.
func (a *App) finishes(v *cert.Verifier, stored *storedRow, r *row) bool {
	if stored == nil || stored.State != owner.Reported || stored.Rescue != v.LastRescue() || r.isReopened {
		return false
	}
	if stored.Status != owner.Lost {
		r.result, r.version = string(stored.Status), stored.Version
	} else {
		r.lostTo = stored.Version
	}
	if r.isEarlier, r.err = true, nil; stored.Exit != exit.OK {
		r.err = exit.Errorf(stored.Exit, "%s", stored.Message)
	}
	return true
}

// withoutResult gives rows the results that other runs of the job have stored, and returns the rest.
func (a *App) withoutResult(v *cert.Verifier, rows []*row) (open []*row, _ error) {
	for _, r := range rows {
		if stored, err := a.readEntry(v, r); err != nil {
			return nil, err
		} else if !a.finishes(v, stored, r) {
			if open = append(open, r); stored != nil { // The name may hold the row's own record, so no check applies.
				r.inDoubt, r.err = true, nil
			}
		}
	}
	return open, nil
}
