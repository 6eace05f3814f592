package owner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
)

// Files is a Store in the files of each name. The Signed entry is in "pending", so that it is found without a search,
// and any other is in "ID.entry". Put and Delete also commit whatever the caller has staged for the name.
type Files struct{ *namefiles.Store }

const pendingFile, entryFormat = "pending", "ark/request/1"

func entryFile(id record.RequestID) string { return id.String() + ".entry" }

type storedEntry struct {
	Format string `json:"format"`
	Entry
}

// lockInterval is how often a writer tries the lock that another process holds.
const lockInterval = 20 * time.Millisecond

// Lock also converts what older releases have left for the name.
func (f Files) Lock(ctx context.Context, name string, waiting func()) (unlock func(), err error) {
	for {
		if unlock, err = f.TryLock(name); err != nil {
			return nil, err
		} else if unlock != nil {
			break
		}
		if waiting(); !pace.Sleep(ctx, lockInterval) {
			return nil, ctx.Err()
		}
	}
	if err := f.convert(name); err != nil {
		unlock()
		return nil, err
	}
	return unlock, nil
}

// Pending returns, in order, the names that have a Signed entry.
func (f Files) Pending() ([]string, error) {
	found, err := f.Scan(pendingFile)
	return slices.Sorted(maps.Keys(found)), err
}

// Ended returns those of a name's entries that have an outcome. With an error it returns those that it has read.
func (f Files) Ended(name string) (entries []*Entry, _ error) {
	files, err := f.Files(name, "*.entry")
	for _, file := range files {
		e, unread := f.read(name, file)
		if err = errors.Join(err, unread); e != nil {
			entries = append(entries, e)
		}
	}
	return entries, err
}

func (f Files) Signed(name string) (*Entry, error) { return f.read(name, pendingFile) }

// Get needs no lock. An entry moves from the pending file to its own file, and Get reads them in that order, so it
// cannot miss one that is moving.
func (f Files) Get(name string, id record.RequestID) (*Entry, error) {
	if e, err := f.Signed(name); err != nil || e != nil && e.ID == id {
		return e, err
	}
	return f.read(name, entryFile(id))
}

func (f Files) Put(e *Entry) error {
	text, err := json.Marshal(storedEntry{entryFormat, *e})
	if err != nil {
		return err
	}
	if text = append(text, '\n'); e.State == Signed {
		return f.Write(e.Name, pendingFile, text)
	}
	return f.replace(e.Name, e.ID, text)
}

func (f Files) Delete(name string, id record.RequestID) error { return f.replace(name, id, nil) }

// replace changes the file of an entry that is no longer Signed, and only then removes its pending file.
func (f Files) replace(name string, id record.RequestID, text []byte) error {
	pending, err := f.Signed(name)
	if err == nil {
		err = f.Stage(name, entryFile(id), text)
	}
	if err == nil && pending != nil && pending.ID == id {
		err = f.Stage(name, pendingFile, nil)
	}
	if err != nil {
		return err
	}
	return f.Commit(name)
}

// read returns nil if there is no such file.
func (f Files) read(name, file string) (*Entry, error) {
	text, err := f.Read(name, file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	stored := storedEntry{Entry: Entry{Name: name}}
	switch err = json.Unmarshal(text, &stored); {
	case err != nil:
	case stored.Format == olderFormat:
		err = stored.completeOlder()
	case stored.Format != entryFormat:
		return nil, fmt.Errorf("%s has the format %q, and this program knows only %q. The file has been left as it is",
			f.Path(name, file), stored.Format, entryFormat)
	case stored.State == Signed:
		_, err = record.Parse(stored.Record)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Path(name, file), err)
	}
	return &stored.Entry, nil
}
