package bulk

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/own"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/record"
)

// These are the formats in which releases up to 95d457b7 kept a job, and each row's result. A row's file was X.row,
// where X is the start of a word's SHA-256. For 691265f4 that word was the row's request, so X begins with its id. For
// 95d457b7 it was the job and the command, and the file has the row's fingerprint.
const olderJobFormat, olderRowFormat = "ark/job/1", "ark/row/1"

type olderRow struct {
	Format, Fingerprint string
	Open                bool // the row has no result
	Result              owner.Status
	Version             uint64
	Digest              record.Digest
	rowNote
}

// convertJob turns the files of a job that an older release has begun into entries.
func (a *App) convertJob(ctx context.Context, v *cert.Verifier) error {
	store := owner.Files{Store: a.Files(v)}
	found, err := store.Scan("*.row", "*.request")
	if err != nil {
		return err
	}
	var names errgroup.Group
	names.SetLimit(convertedAtOnce)
	for _, name := range slices.Sorted(maps.Keys(found)) {
		names.Go(func() error {
			unlock, err := store.Lock(ctx, name, func() {}) // That converts the signed records.
			if err != nil {
				return err
			}
			defer unlock()
			for _, file := range found[name] {
				if strings.HasSuffix(file, ".row") {
					err = errors.Join(err, a.convertRow(store, name, file))
				}
			}
			return err
		})
	}
	if err := names.Wait(); err != nil {
		return fmt.Errorf("the job was begun by an older release, and cannot be converted: %w", err)
	}
	return a.storeJob(v)
}

// convertedAtOnce is how many names share a commit.
const convertedAtOnce = 1024

func (a *App) convertRow(store owner.Files, name, file string) error {
	var older olderRow
	text, err := store.Read(name, file)
	if errors.Is(err, fs.ErrNotExist) { // Another run has converted it.
		return nil
	} else if err == nil {
		err = json.Unmarshal(text, &older)
	}
	if err == nil {
		err = shell.CheckFormat("it", older.Format, olderRowFormat)
	}
	e := &owner.Entry{Name: name, State: owner.Reported, Worded: true}
	e.Status, e.Version, e.Digest = older.Result, older.Version, older.Digest
	switch {
	case err != nil:
	case older.Fingerprint == "":
		err = e.ID.UnmarshalText([]byte(file[:min(len(file), len(e.ID.String()))]))
	case a.isOlderFileOfJob(file):
		e.ID = owner.RequestID(own.RequestOf(a.job.Word, older.Fingerprint))
	default:
		return nil
	}
	if err == nil && !older.Open {
		if e.Note = older.marshal(); e.Status == "" {
			e.Status = owner.Lost
		}
		err = store.Put(e)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", store.Path(name, file), err)
	}
	return store.Remove(name, file)
}

func (a *App) isOlderFileOfJob(file string) bool {
	return slices.ContainsFunc([]owner.Verb{owner.Claim, owner.Set, owner.Transfer}, func(verb owner.Verb) bool {
		return file == fmt.Sprintf("%.12x.row", sha256.Sum256([]byte(a.job.Word+" "+string(verb))))
	})
}
