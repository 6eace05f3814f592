package owner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

// A store holds one name's signed records for whoever has its turn. Every change to it outlasts a power cut.
//
// At most one record is pending, which means that its outcome has not been reported. If another request settles it and finds it saved,
// it becomes untold: it is kept so that the request which signed it can still be told "saved", once, when it is repeated.
type store interface {
	pending() (*entry, error) // nil if there is none
	put(signed *record.Record, replacesData bool) error
	forget() error
	keepUntold(version uint64) error
	untold(version uint64) (*entry, error) // nil if there is none
	forgetAll(version uint64) error        // the pending record, and the untold one of that version
	close() error
}

const entryFormat = "ark/pending/1"

// An entry is the file of a signed record. Files of this format may have more fields, which are ignored.
type entry struct {
	Format       string `json:"format"`
	Record       []byte `json:"record"`
	ReplacesData bool   `json:"replaces_data,omitempty"`

	signed *record.Record
}

// A dirStore has the files "pending" and "N.untold" in a directory, which it keeps locked.
type dirStore struct {
	path string
	lock *disk.Dir
}

// lockInterval is how often a writer tries the lock that another process holds.
const lockInterval = 20 * time.Millisecond

func openDir(ctx context.Context, path string, waiting func()) (store, error) {
	if err := files.MakeDir(path); err != nil {
		return nil, err
	}
	for {
		lock, err := disk.OpenDir(path)
		if !errors.Is(err, disk.ErrInUse) {
			return dirStore{path, lock}, err
		}
		if waiting(); !pause(ctx, lockInterval) {
			return nil, ctx.Err()
		}
	}
}

func (s dirStore) pendingPath() string { return filepath.Join(s.path, "pending") }

func (s dirStore) untoldPath(version uint64) string {
	return filepath.Join(s.path, fmt.Sprintf("%d.untold", version))
}

func (s dirStore) pending() (*entry, error)              { return readEntry(s.pendingPath()) }
func (s dirStore) untold(version uint64) (*entry, error) { return readEntry(s.untoldPath(version)) }
func (s dirStore) forget() error                         { return files.Remove(s.pendingPath()) }
func (s dirStore) close() error                          { return s.lock.Close() }

func (s dirStore) put(signed *record.Record, replacesData bool) error {
	return files.WriteJSON(files.Replace, s.pendingPath(), entry{Format: entryFormat, Record: signed.Bytes(), ReplacesData: replacesData})
}

func (s dirStore) keepUntold(version uint64) error {
	return s.lock.Rename(filepath.Base(s.pendingPath()), filepath.Base(s.untoldPath(version)))
}

func (s dirStore) forgetAll(version uint64) error {
	return errors.Join(files.Remove(s.untoldPath(version)), s.forget())
}

func readEntry(path string) (*entry, error) {
	e := new(entry)
	err := files.ReadJSON(path, e)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case e.Format != entryFormat:
		return nil, fmt.Errorf("%s has the format %q, and this program knows only %q. The file has been left as it is", path, e.Format, entryFormat)
	}
	if e.signed, err = record.Parse(e.Record); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return e, nil
}

// noStore is the store of a Writer that has no directory.
type noStore struct{}

func (noStore) pending() (*entry, error)       { return nil, nil }
func (noStore) put(*record.Record, bool) error { return nil }
func (noStore) forget() error                  { return nil }
func (noStore) keepUntold(uint64) error        { return nil }
func (noStore) untold(uint64) (*entry, error)  { return nil, nil }
func (noStore) forgetAll(uint64) error         { return nil }
func (noStore) close() error                   { return nil }
