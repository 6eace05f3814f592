package read

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

const (
	// noteScanEvery is how often a long scan says how far it is, and saves that for the next run.
	noteScanEvery = 5 * time.Second
	// maxScanFile has room for some 20 million names.
	maxScanFile = 1 << 30
)

// scanLedger finds the names of some keys in the feed of all changes, from which no server can leave one out. It goes
// on from where the last scan for those keys ended in this home.
func (a *App) scanLedger(ctx context.Context, c *client.Client, keys []record.PublicKey, maxGiven int) (search, error) {
	keys = slices.Compact(slices.SortedFunc(slices.Values(keys), func(a, b record.PublicKey) int {
		return bytes.Compare(a[:], b[:])
	}))
	sum := sha256.Sum256(fmt.Append(nil, keys, maxGiven))
	path, scan := a.RegistryPath(c.Verifier(), fmt.Sprintf("scan-%x", sum[:8])), new(savedScan)
	if files.ReadLargeJSON(path, scan, maxScanFile) != nil || scan.Sum != scan.sum() {
		scan = new(savedScan)
	}
	scan.Keys, scan.MaxGiven = keys, maxGiven
	save := func() { // A failure costs only time.
		if scan.Sum = scan.sum(); files.MakeDir(filepath.Dir(path)) == nil {
			_ = files.WriteJSON(files.Replace, path, scan)
		}
	}
	defer save()
	read, noted := 0, time.Now()
	listing, err := c.ScanNames(ctx, &scan.Scan, a.Timeout, func(records int) {
		if read += records; time.Since(noted) >= noteScanEvery {
			a.Notef("read %d records of the ledger. A later run goes on from here; --quick asks mirrors instead", read)
			save()
			noted = time.Now()
		}
	})
	s := newSearch()
	if err != nil {
		return s, exit.Errorf(exit.Unavailable, "the names of a key cannot be listed: %w\nSee \"ark status\".", err)
	}
	s.add(listing)
	s.Complete = !s.MoreGiven
	return s, nil
}

// A savedScan is the progress of a scan, as it is stored in the home. It has a checksum, since a name that a bad disk
// had altered would be left out of every later list.
type savedScan struct {
	client.Scan
	Sum record.Digest `json:"sum"`
}

func (s *savedScan) sum() record.Digest { return sha256.Sum256(fmt.Append(nil, s.Scan)) }
