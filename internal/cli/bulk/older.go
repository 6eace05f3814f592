package bulk

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// A home of release 691265f4 has a file for every row that was ever run, and does not say which was a job's last. A row that is corrected
// back would pass for done. But each file is named by a hash of its job and its row, so a guess at both can be checked.

// olderEntry is readEntry for a job that has no entry for the name in the present form.
func (a *App) olderEntry(v *cert.Verifier, r *row) (*storedRow, error) {
	request := a.request(r.change.Fingerprint())
	stored, err := a.readRowFile(v, r, rowFile(request))
	if err != nil || stored == nil && !(&owner.Writer{Store: a.Files(v)}).HasSigned(r.name, request) {
		return nil, err
	}
	if stored != nil && stored.Rescue != v.LastRescue() { // It has no digest, and the certificate of its version may be a rival's by now.
		if kept, _ := a.KeptRecord(v, r.name, stored.Version); kept != nil && r.change.IsHeldBy(kept) {
			stored.Digest = kept.Digest()
		}
	}
	rows, err := a.olderRows(v, r.name)
	at := slices.IndexFunc(rows, func(o olderRow) bool { return o.isOf(request) })
	if err != nil || at < 0 {
		return stored, err
	}
	for _, later := range rows {
		if later.record.Version <= rows[at].record.Version {
			continue
		}
		if fingerprint := later.fingerprintIn([]string{a.job}, a.verb); fingerprint != "" {
			return &storedRow{Fingerprint: fingerprint, Open: true}, nil
		}
		// A cell that was mended cannot be guessed from its record.
		if a.verb == owner.Set && later.fingerprintIn(a.jobs(), owner.Set, owner.Claim, owner.Transfer) == "" {
			stored = &storedRow{Fingerprint: r.change.Fingerprint(), Rescue: v.LastRescue(), Exit: exit.Lost, Message: fmt.Sprintf(
				"nothing was written: an older ark ran this row for version %d, and then another row, perhaps of this job, for version %d.\n"+
					"See \"ark history %s\". To write this row now, give it a new job.", rows[at].record.Version, later.record.Version, r.name)}
		}
	}
	return stored, nil
}

// An olderRow is the file of a row's result, or of its signed record if it has no result.
type olderRow struct {
	file   string
	record *record.Record
}

// olderRows returns a name's rows, of all jobs, but for those that have lost.
func (a *App) olderRows(v *cert.Verifier, name string) (rows []olderRow, _ error) {
	files, err := a.Files(v).Files(name, "*.row", "*.request")
	for _, file := range files {
		var fields struct {
			storedRow
			Record []byte
		}
		text, err := a.Files(v).Read(name, file)
		if err == nil {
			err = json.Unmarshal(text, &fields)
		}
		r := &record.Record{Content: record.Content{Name: name, Version: fields.Version}}
		if err == nil && fields.Record != nil {
			r, err = record.Parse(fields.Record)
		} else if kept, _ := a.KeptRecord(v, name, fields.Version); kept != nil {
			r = kept
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // Another run may just have finished with the file.
			return nil, fmt.Errorf("%s: %w", a.NamePath(v, name, file), err)
		} else if r.Version > 0 && fields.Fingerprint == "" {
			rows = append(rows, olderRow{file, r})
		}
	}
	return rows, err
}

func (o olderRow) isOf(request string) bool {
	return strings.HasPrefix(o.file, fmt.Sprintf("%.12x", sha256.Sum256([]byte(request))))
}

// fingerprintIn returns the row's fingerprint, if it can be shown to belong to one of some jobs and commands.
func (o olderRow) fingerprintIn(jobs []string, verbs ...owner.Verb) string {
	for _, verb := range verbs {
		for _, guess := range own.LikelyFingerprints(verb, o.record) {
			if slices.ContainsFunc(jobs, func(job string) bool { return o.isOf(job + " " + guess) }) {
				return guess
			}
		}
	}
	return ""
}

// readJobs returns the words of those of the home's jobs that can be read.
func (a *App) readJobs(v *cert.Verifier) (words []string) {
	notes, _ := os.ReadDir(a.RegistryPath(v, "bulk"))
	for _, note := range notes {
		word, _ := home.ReadNote(a.RegistryPath(v, "bulk", note.Name()), jobFormat)
		words = append(words, strings.TrimSpace(word))
	}
	return words
}
