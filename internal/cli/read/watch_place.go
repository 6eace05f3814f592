package read

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// A watchPlace is how far a watch that nobody is looking at has reported. It is saved only after the report, so a crash can repeat an
// event and never drops one.
type watchPlace struct {
	Cursor client.Cursor           `json:"cursor,omitempty"` // of the search for look-alikes
	Names  map[string]reportedName `json:"names,omitempty"`

	path   string // empty for a watch that keeps no place
	exists bool
}

type reportedName struct {
	Version uint64        `json:"version"`
	Digest  record.Digest `json:"digest"`
	Rescue  uint64        `json:"rescue,omitempty"`
}

// loadWatchPlace returns the place of the watch that has these names and flags. Each has its own, since two that shared one would each
// pass over what the other had reported.
func (a *App) loadWatchPlace(v *cert.Verifier, names []string, f watchFlags) (*watchPlace, error) {
	identity := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %t", slices.Sorted(slices.Values(names)), slices.Sorted(slices.Values(f.like)), f.exec, f.past))
	p := &watchPlace{path: a.RegistryPath(v, fmt.Sprintf("watch-%x", identity[:8]))}
	err := files.ReadLargeJSON(p.path, p, maxScanFile)
	if p.exists = err == nil; err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("this watch cannot read where it had got to, and begins afresh if you delete the file: %w", err)
	}
	return p, nil
}

// noteOrigins saves where the watch has begun, for the feed and for each name that has no place yet. That cannot wait for a report to
// be delivered, or a restart would begin later, and pass over all that had happened in between.
func (p *watchPlace) noteOrigins(w *watcher) error {
	names := map[string]reportedName{}
	for _, each := range w.list {
		if each.origin != nil {
			names[each.name] = *each.origin
		}
	}
	maps.Copy(names, p.Names)
	return p.write(names, p.Cursor)
}

// save notes what has been reported. While a name cannot be read the names' versions stay as they were, since a manager's turn to be
// read comes only from the versions of the name that it served.
func (p *watchPlace) save(w *watcher, cursor client.Cursor) error {
	names := p.Names
	if w.hasReadAll() {
		names = map[string]reportedName{}
		for _, each := range w.list {
			if each.beforeGap != nil {
				each = each.beforeGap
			}
			reported := reportedName{each.version, each.digest, each.rescue}
			if each.last != nil {
				reported.Digest, reported.Rescue = each.last.Digest(), w.client.Verifier().LastRescue()
			}
			if each.started {
				names[each.name] = reported
			}
		}
	}
	return p.write(names, cursor)
}

func (p *watchPlace) write(names map[string]reportedName, cursor client.Cursor) error {
	if p.path == "" || p.exists && cursor == p.Cursor && maps.Equal(names, p.Names) {
		return nil
	}
	p.Cursor, p.Names, p.exists = cursor, names, true
	err := files.MakeDir(filepath.Dir(p.path))
	if err == nil {
		err = files.WriteJSON(files.Replace, p.path, p)
	}
	if err != nil {
		return fmt.Errorf("the watch cannot keep its place: %w", err)
	}
	return nil
}
