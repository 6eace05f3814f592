package read

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/lookalike"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// A watchPlace records how far an unattended watch has reported. It is saved only after each report, so a crash can
// repeat an event but never drops one.
type watchPlace struct {
	Cursor client.Cursor           `json:"cursor,omitempty"` // of the search for look-alikes
	Names  map[string]reportedName `json:"names,omitempty"`
	Words  []string                `json:"words,omitempty"`
	Past   bool                    `json:"past,omitempty"` // the words have been sought from the registry's first claim
	// Replaces has, for each name and word, the place whose watch this one is taken to be an edit of: see inherit.
	Replaces map[string]record.Digest `json:"replaces,omitempty"`

	path      string // empty for a watch that keeps no place
	exists    bool
	hasCursor bool
	touched   time.Time // of another watch's place
}

type reportedName struct {
	Version uint64        `json:"version"`
	Digest  record.Digest `json:"digest"`
	Rescue  uint64        `json:"rescue,omitempty"`
}

// loadWatchPlace returns the place of the watch that has these names and flags. Each such watch has its own place. If
// two shared one, each would skip what the other had reported.
func (a *App) loadWatchPlace(v *cert.Verifier, names []string, words []lookalike.Word, f watchFlags) (*watchPlace, error) {
	identity := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %t", slices.Sorted(slices.Values(names)), slices.Sorted(slices.Values(f.like)), f.exec, f.past))
	p := &watchPlace{path: a.RegistryPath(v, fmt.Sprintf("watch-%x", identity[:8])), Past: f.past}
	for _, word := range words {
		p.Words = append(p.Words, word.String())
	}
	if err := p.read(); err != nil || p.exists {
		return p, err
	}
	return p, p.inherit()
}

func (p *watchPlace) read() error {
	err := files.ReadLargeJSON(p.path, p, maxScanFile)
	if p.exists, p.hasCursor = err == nil, err == nil; err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("a watch cannot read where it had got to, and begins afresh if you delete the file: %w", err)
	}
	return nil
}

// noteOrigins saves where the watch has begun, for the feed and for each name that has no place yet. It must not wait
// until a report is delivered, or a restart would begin later, and miss all that had happened in between.
func (p *watchPlace) noteOrigins(w *watcher) error {
	names := map[string]reportedName{}
	for _, each := range w.list {
		if each.origin != nil {
			names[each.name] = *each.origin
		}
	}
	maps.Copy(names, p.Names)
	if p.exists && p.touch() != nil { // It has been deleted, perhaps, so it is written again.
		p.exists = false
	}
	return p.write(names, p.Cursor)
}

// save stores what has been reported and delivered. While any name cannot be read, it keeps the old versions of all the names. A
// restart learns which managers to read only from the versions of the names that they served, so it could otherwise
// miss a manager's changes.
func (p *watchPlace) save(w *watcher, cursor client.Cursor) error {
	if !w.post.alike.isEmpty() {
		cursor = p.Cursor
	}
	names := p.Names
	if w.hasReadAll() && w.post.own.isEmpty() {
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
