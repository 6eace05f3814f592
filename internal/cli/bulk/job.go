package bulk

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// A job is the word that ties runs together. For each job, command and name, the home keeps one entry: the last row that was begun, and its
// result once it has one. A row that asks the same is the same request, and one that asks something else takes the entry over.
//
// There is no way to resume "the last run": if a run were killed before it had stored anything, that would be an older run, and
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
	a.jobs = sync.OnceValue(func() []string { return a.readJobs(v) })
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

// request returns the owner.Change.Request of a row that has a fingerprint.
func (a *App) request(fingerprint string) string { return a.job + " " + fingerprint }

func rowFile(word string) string { return fmt.Sprintf("%.12x.row", sha256.Sum256([]byte(word))) }

func (a *App) entryFile() string { return rowFile(a.job + " " + string(a.verb)) }

// A storedRow is a job's entry for one name.
type storedRow struct {
	Format      string `json:"format"`
	Fingerprint string `json:"fingerprint"`
	Open        bool   `json:"open,omitempty"` // the row has no certificate yet, and so none of the fields below

	Result  string        `json:"result,omitempty"`
	Version uint64        `json:"version,omitempty"`
	Exit    exit.Code     `json:"exit,omitempty"`
	Message string        `json:"message,omitempty"`
	Rescue  uint64        `json:"rescue,omitempty"` // the last that was known
	Digest  record.Digest `json:"digest,omitzero"`  // of the version
}

func (a *App) entryOf(v *cert.Verifier, r *row) own.Entry {
	return own.Entry{
		Request: a.request(r.change.Fingerprint()),
		Begin:   func(turn *owner.Turn) (bool, error) { return a.beginRow(v, r, turn) },
		Stage:   func(result *owner.Result, failure error) error { return a.stageResult(v, r, result, failure) },
	}
}

// beginRow reads the entry with the name's turn held, since another run of the job may have done the row while this one waited.
func (a *App) beginRow(v *cert.Verifier, r *row, turn *owner.Turn) (done bool, _ error) {
	stored, err := a.readEntry(v, r)
	if err != nil {
		return false, err
	} else if a.finishes(v, stored, r) {
		return true, r.err
	}
	err = a.stageEntry(v, r, storedRow{Open: true})
	if err == nil && stored != nil && stored.Fingerprint != r.change.Fingerprint() {
		// An older home may still have the record of an earlier row that asked the same as this one.
		err = errors.Join(turn.ForgetRequest(a.request(r.change.Fingerprint())), turn.ForgetRequest(a.request(stored.Fingerprint)))
	}
	return false, err
}

// stageResult has a row's result committed together with the removal of its signed record.
func (a *App) stageResult(v *cert.Verifier, r *row, result *owner.Result, failure error) error {
	if result.Status != owner.Lost {
		r.result, r.version = string(result.Status), result.Certified.Record.Version
	}
	stored := storedRow{Result: r.result, Version: r.version, Rescue: v.LastRescue(), Digest: result.Certified.Record.Digest()}
	if failure != nil {
		stored.Exit, stored.Message = exit.Of(failure), failure.Error()
	}
	return a.stageEntry(v, r, stored)
}

func (a *App) stageEntry(v *cert.Verifier, r *row, stored storedRow) error {
	stored.Format, stored.Fingerprint = resultFormat, r.change.Fingerprint()
	text, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return a.Files(v).Stage(r.name, a.entryFile(), text)
}

// readEntry returns nil if the job has no entry for the row's name.
func (a *App) readEntry(v *cert.Verifier, r *row) (*storedRow, error) {
	if stored, err := a.readRowFile(v, r, a.entryFile()); stored != nil || err != nil {
		return stored, err
	}
	return a.olderEntry(v, r)
}

func (a *App) readRowFile(v *cert.Verifier, r *row, file string) (*storedRow, error) {
	stored := &storedRow{Fingerprint: r.change.Fingerprint()}
	text, err := a.Files(v).Read(r.name, file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(text, stored)
	}
	if err == nil {
		err = shell.CheckFormat("it", stored.Format, resultFormat)
	}
	if err != nil {
		return nil, fmt.Errorf("the earlier result of row %d cannot be read: %w", r.number, err)
	}
	return stored, nil
}

// finishes gives a row the entry's result, if it has one for that row. The entry may be nil.
func (a *App) finishes(v *cert.Verifier, stored *storedRow, r *row) bool {
	if stored == nil || stored.Open || stored.Fingerprint != r.change.Fingerprint() {
		return false
	}
	if stored.give(r); stored.Rescue != v.LastRescue() && !a.isRenewed(v, r.name, stored.Version, stored.Digest) {
		r.result, r.err = "", errRescued
	}
	return true
}

var errRescued = exit.Errorf(exit.Retired, "the registry has been rescued since this row was done, and may have given the write up. \"ark renew\" finds out.")

func (stored *storedRow) give(r *row) {
	if r.result, r.version, r.err = stored.Result, stored.Version, nil; stored.Exit != exit.OK {
		r.err = exit.Errorf(stored.Exit, "%s", stored.Message)
	}
}

// isRenewed reports whether the home has a certificate of a very record that is valid today.
func (a *App) isRenewed(v *cert.Verifier, name string, version uint64, digest record.Digest) bool {
	file, _ := a.ReadCertificate(v, name, home.CertificateFile(version))
	return slices.ContainsFunc(file.Certificates, func(c *cert.Certified) bool { return c.Record.Digest() == digest && v.Certified(c) == nil })
}

// confirmOld asks the registry about the rows that were done before a rescue, and whose names have been renewed at a later version.
// "ark renew" leaves the certificate of an old version as it is.
func (a *App) confirmOld(ctx context.Context, c *client.Client, rows []*row) {
	v := c.Verifier()
	old := slices.DeleteFunc(slices.Clone(rows), func(r *row) bool {
		if r.err != errRescued || r.version == 0 {
			return true
		}
		versions, _ := a.WrittenVersions(v, r.name)
		if len(versions) == 0 {
			return true
		}
		last, _ := a.KeptRecord(v, r.name, slices.Max(versions))
		return last == nil || last.Version <= r.version || !a.isRenewed(v, r.name, last.Version, last.Digest())
	})
	a.each(ctx, v, "Confirmed", old, func(r *row) error {
		stored, err := a.readEntry(v, r)
		if err != nil || stored == nil || stored.Fingerprint != r.change.Fingerprint() || stored.Open {
			return cmp.Or(err, errRescued)
		}
		ctx, cancel := context.WithTimeout(ctx, a.Timeout)
		defer cancel()
		certified, err := c.Certificate(ctx, r.name, stored.Version)
		if err != nil {
			return exit.Errorf(exit.Unknown, "whether a rescue has kept this row's write cannot be read: %v", err)
		} else if certified.Record.Digest() != stored.Digest {
			return errRescued
		}
		stored.give(r)
		return r.err
	})
	for _, r := range old {
		r.inDoubt = isUnanswered(r.err)
	}
}

// withoutResult gives rows the results that other runs of the job have stored, and returns the rest.
func (a *App) withoutResult(v *cert.Verifier, rows []*row) (open []*row, _ error) {
	signed := &owner.Writer{Store: a.Files(v)}
	for _, r := range rows {
		// In this order, a row that another run finishes meanwhile is found by one of the two.
		hasSigned := signed.HasSigned(r.name, a.request(r.change.Fingerprint()))
		if stored, err := a.readEntry(v, r); err != nil {
			return nil, err
		} else if !a.finishes(v, stored, r) {
			if open = append(open, r); hasSigned { // The name may hold the row's own record, so no check applies.
				r.inDoubt, r.err = true, nil
			}
		}
	}
	return open, nil
}
