package owner

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
)

// A store holds one name's signed records for whoever has its turn. Every change to it outlasts a power cut.
//
// At most one record is pending, which means that its outcome has not been reported. If another request settles it and finds it saved,
// it becomes untold: it is kept so that the request which signed it can still be told "saved", once, when it is repeated.
type store struct {
	files *namefiles.Store // nil if nothing is stored
	name  string
}

const pendingFile = "pending"

func untoldFile(version uint64) string { return fmt.Sprintf("%d.untold", version) }

// requestFile holds the last record that was signed for a Change.Request.
func requestFile(request string) string {
	return fmt.Sprintf("%.16x.request", sha256.Sum256([]byte(request)))
}

const entryFormat = "ark/pending/1"

// An entry is the file of a signed record. Files of this format may have more fields, which are ignored.
type entry struct {
	Format       string `json:"format"`
	Record       []byte `json:"record"`
	ReplacesData bool   `json:"replaces_data,omitempty"`
	Told         bool   `json:"told,omitempty"` // another request has been told that it saved the record

	signed *record.Record
	result *Result // once it has been settled
}

// lockInterval is how often a writer tries the lock that another process holds.
const lockInterval = 20 * time.Millisecond

func (s store) lock(ctx context.Context, waiting func()) (unlock func(), err error) {
	if s.files == nil {
		return func() {}, nil
	}
	for {
		if unlock, err := s.files.TryLock(s.name); unlock != nil || err != nil {
			return unlock, err
		}
		if waiting(); !pace.Sleep(ctx, lockInterval) {
			return nil, ctx.Err()
		}
	}
}

// read returns nil if there is no such file.
func (s store) read(file string) (*entry, error) {
	if s.files == nil {
		return nil, nil
	}
	text, err := s.files.Read(s.name, file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	e, path := new(entry), s.files.Path(s.name, file)
	if err = json.Unmarshal(text, e); err == nil && e.Format != entryFormat {
		return nil, fmt.Errorf("%s has the format %q, and this program knows only %q. The file has been left as it is", path, e.Format, entryFormat)
	} else if err == nil {
		e.signed, err = record.Parse(e.Record)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return e, nil
}

func (s store) put(e *entry, files ...string) error {
	e.Format, e.Record = entryFormat, e.signed.Bytes()
	text, err := json.Marshal(e)
	if err != nil {
		return err
	}
	return s.write(append(text, '\n'), files)
}

func (s store) remove(files ...string) error { return s.write(nil, files) }

func (s store) write(data []byte, files []string) error {
	if s.files == nil {
		return nil
	}
	for _, file := range files {
		if err := s.files.Stage(s.name, file, data); err != nil {
			return err
		}
	}
	return s.files.Commit(s.name)
}

func (s store) forget() error { return s.remove(pendingFile) }

// forgetAll removes the pending record, and the untold one of a version.
func (s store) forgetAll(version uint64) error { return s.remove(untoldFile(version), pendingFile) }

func (s store) keepUntold(e *entry) error {
	if !e.Told {
		if err := s.put(e, untoldFile(e.signed.Version)); err != nil {
			return err
		}
	}
	return s.forget()
}

// markTold notes in the entries of other requests that one request is told "saved" for an untold record, so that none of them is too.
func (s store) markTold(r *record.Record, request string) error {
	files, err := s.files.Files(s.name, "*.request")
	for _, file := range files {
		if e, unread := s.read(file); unread != nil {
			return unread
		} else if e != nil && e.signed.Digest() == r.Digest() && file != requestFile(request) {
			e.Told = true
			err = errors.Join(err, s.put(e, file))
		}
	}
	return err
}
