package bulk

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
)

// A job is the word that ties runs together. Rows that have one job and ask the same of one name are one request, whose result the home
// keeps. There is no way to resume "the last run": if a run were killed before it had stored anything, that would be an older run, and
// its results would pass for the new one's.

const jobFormat, resultFormat = "ark/job/1", "ark/row/1"

var jobWord = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:+-]{0,99}$`)

func (a *App) registerJob(cmd *cobra.Command) {
	// --resume and --job make a run part of an earlier request. They are off because each run is otherwise a new one, which does what
	// the file says to the names as they are. Give --resume after a kill, and --job in a script that retries. See journal/bulk.md.
	cmd.Flags().StringVar(&a.job, "resume", "", "finish the `job` that an earlier run has named, and repeat none of its writes")
	cmd.Flags().StringVar(&a.job, "job", "", "name the job with a `word` of your own, so that the same command resumes it")
	cmd.MarkFlagsMutuallyExclusive("resume", "job")
}

func (a *App) jobPath(v *cert.Verifier) string {
	return a.RegistryPath(v, "bulk", fmt.Sprintf("%.16x", sha256.Sum256([]byte(a.job))))
}

// chooseJob reports whether the job has been begun before.
func (a *App) chooseJob(v *cert.Verifier, cmd *cobra.Command) (resumed bool, _ error) {
	mustResume := cmd.Flags().Changed("resume")
	if !mustResume && !cmd.Flags().Changed("job") {
		a.job = strings.ToLower(rand.Text()[:13])
	}
	if !jobWord.MatchString(a.job) {
		return false, exit.Errorf(exit.Usage, "%q cannot name a job: use up to 100 letters, digits, dots and hyphens", a.job)
	}
	_, err := os.Stat(a.jobPath(v))
	switch {
	case !errors.Is(err, fs.ErrNotExist):
		return true, err
	case mustResume:
		return false, exit.Errorf(exit.Usage, "%s has no job %q. Give the word that the earlier run printed, with the same --home.", a.Dir, a.job)
	}
	return false, nil
}

// beginJob names the job to the user before anything is signed. A run that has not got so far has nothing to resume.
func (a *App) beginJob(v *cert.Verifier) error {
	if err := home.WriteNote(a.jobPath(v), jobFormat, []byte(a.job+"\n")); err != nil {
		return fmt.Errorf("nothing was written, since the job cannot be stored: %w", err)
	}
	a.say("If this run is cut short, run it again with --resume %s", a.job)
	return nil
}

// request returns the row's owner.Change.Request.
func (a *App) request(r *row) string { return a.job + " " + r.change.Fingerprint() }

func (a *App) resultFile(r *row) string {
	return fmt.Sprintf("%.12x.row", sha256.Sum256([]byte(a.request(r))))
}

// A storedResult is the end of a row that has a certificate.
type storedResult struct {
	Format  string    `json:"format"`
	Result  string    `json:"result,omitempty"`
	Version uint64    `json:"version,omitempty"`
	Exit    exit.Code `json:"exit,omitempty"`
	Message string    `json:"message,omitempty"`
	Rescue  uint64    `json:"rescue,omitempty"` // the last that was known
}

// stageResult has a row's result committed together with the removal of its signed record.
func (a *App) stageResult(v *cert.Verifier, r *row, failure error) error {
	stored := storedResult{Format: resultFormat, Result: r.result, Version: r.version, Rescue: v.LastRescue()}
	if failure != nil {
		stored.Exit, stored.Message = exit.Of(failure), failure.Error()
	}
	text, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return a.Files(v).Stage(r.name, a.resultFile(r), text)
}

// recallResult gives a row the result that an earlier run of the job has stored, if there is one.
func (a *App) recallResult(v *cert.Verifier, r *row) (found bool, _ error) {
	text, err := a.Files(v).Read(r.name, a.resultFile(r))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	var stored storedResult
	if err == nil {
		err = json.Unmarshal(text, &stored)
	}
	if err == nil {
		err = shell.CheckFormat("it", stored.Format, resultFormat)
	}
	if err != nil {
		return false, fmt.Errorf("the earlier result of row %d cannot be read: %w", r.number, err)
	}
	r.result, r.version = stored.Result, stored.Version
	switch {
	case stored.Rescue != v.LastRescue():
		r.result, r.err = "", exit.Errorf(exit.Retired, "the registry has been rescued since this row was done, and may have given the write up. \"ark renew\" finds out.")
	case stored.Exit != exit.OK:
		r.err = exit.Errorf(stored.Exit, "%s", stored.Message)
	}
	return true, nil
}
