package keyindex

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// An entry's key is the byte of its list, a public key and a name, and it has no value. One more entry holds the ledger.Mark.
const signedList, givenList = 's', 'g'

// markKey names the layout too. A store in another layout has no such key, and so is built again.
var markKey = []byte("mark of layout 1")

const (
	// saveBytes is how much is written between two saves at most. Each is waited for, which holds a rebuild to the pace of the disk.
	saveBytes = 8 << 20
	// reserve is the room that a large index leaves for the ledger, as the images do. A smaller one leaves as much as it takes.
	reserve = 1 << 30
	// closePatience is how long a server that is stopping waits for the last save.
	closePatience = 2 * time.Second
)

// A store is the database. One goroutine writes to it.
//
// It has no write-ahead log, since the ledger is one. The mark is written with each page's entries, and tables are flushed in order, so
// a kill leaves the index of some earlier mark.
type store struct {
	db      *pebble.DB
	usage   func() (vfs.DiskUsage, error)
	mark    ledger.Mark
	unsaved int
	// sound is cancelled at the first failure of the database, wherever that is met, or when the server stops.
	sound context.Context
	fail  context.CancelCauseFunc
}

// logger takes the place of Pebble's, whose Fatalf would end the process.
type logger struct{ fail func(error) }

func (logger) Infof(string, ...any)                {}
func (logger) Errorf(string, ...any)               {}
func (l logger) Fatalf(format string, args ...any) { l.fail(fmt.Errorf(format, args...)) }

func openStore(ctx context.Context, dir string) (*store, error) {
	return openStoreOn(ctx, vfs.Default, dir)
}

func openStoreOn(ctx context.Context, fs vfs.FS, dir string) (_ *store, err error) {
	s := &store{usage: func() (vfs.DiskUsage, error) { return fs.GetDiskUsage(dir) }}
	s.sound, s.fail = context.WithCancelCause(ctx)
	s.db, err = pebble.Open(dir, &pebble.Options{
		DisableWAL: true, FormatMajorVersion: pebble.FormatNewest, MemTableSize: 4 * saveBytes, MaxOpenFiles: 128,
		// Never let Pebble stall a write, since that cannot be called off, and on a full disk would never end. commit
		// does the waiting instead.
		MemTableStopWritesThreshold: 1000, L0StopWritesThreshold: 1000,
		Logger: logger{s.fail}, FS: manifestGuard{fs, s.fail},
		EventListener: &pebble.EventListener{
			BackgroundError: s.fail,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.fail(info.Details) },
		},
	})
	if err != nil {
		s.fail(err)
		return nil, err
	}
	if err := s.readMark(); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// pebbleFile matches the names that Pebble gives its files.
var pebbleFile = regexp.MustCompile(`^(LOCK|CURRENT|(MANIFEST|OPTIONS|REMOTE-OBJ-CATALOG)-\d+|\d+\.(sst|log|blob)|(temporary|CURRENT)\.\d+\.dbtmp|` +
	`marker\.format-version\.\d+\.\d+|marker\.manifest\.\d+\.MANIFEST-\d+)$`)

// removeStore deletes a store that is closed, and nothing else that lies in its directory.
func removeStore(path string) error {
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		return os.Remove(path)
	}
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return disk.RemoveAll(dir, pebbleFile.MatchString)
}

func (s *store) readMark() error {
	it, err := s.db.NewIter(nil)
	if err != nil {
		return err
	}
	if !it.First() {
		return it.Close()
	}
	if !it.SeekGE(markKey) || !slices.Equal(it.Key(), markKey) {
		return errors.Join(errors.New("it is of another layout, or damaged"), it.Close())
	}
	_, err = binary.Decode(it.Value(), binary.BigEndian, &s.mark)
	return errors.Join(err, it.Close())
}

// close saves what it can. Whatever is lost is read from the ledger again.
func (s *store) close() {
	if flushed, err := s.db.AsyncFlush(); err == nil {
		select {
		case <-flushed:
		case <-time.After(closePatience):
		}
	}
	s.fail(nil)
	_ = s.db.Close()
}

var errNoRoom = errors.New("the disk is nearly full, and the ledger needs the room")

// save makes what has been committed durable.
func (s *store) save() {
	if s.unsaved == 0 {
		return
	}
	size := s.db.Metrics().DiskSpaceUsage() + uint64(s.unsaved)
	if disk, err := s.usage(); err == nil && disk.AvailBytes < uint64(s.unsaved)+min(size, reserve) {
		s.fail(errNoRoom)
		return
	}
	s.unsaved = 0
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		s.fail(err)
	}
	select {
	case <-flushed:
	case <-s.sound.Done():
	}
}

func appendEntry(buf []byte, given bool, key record.PublicKey, name string) []byte {
	list := byte(signedList)
	if given {
		list = givenList
	}
	return append(append(append(buf, list), key[:]...), name...)
}

// A batch holds the changes of one page. Pebble's Set and Delete fail only for a batch that is indexed, which this is not.
type batch struct {
	*pebble.Batch
	buf []byte
}

func (s *store) newBatch() *batch { return &batch{Batch: s.db.NewBatch()} }

func (b *batch) entry(given bool, key record.PublicKey, name string) []byte {
	b.buf = appendEntry(b.buf[:0], given, key, name)
	return b.buf
}

// add applies one record. It never reads the store, so its cost does not grow with the number of names.
func (b *batch) add(r, prev *record.Record) {
	if r.Name == record.RosterName {
		return
	}
	var before []record.PublicKey
	if prev != nil {
		before = prev.Owner.Keys
	}
	for _, key := range before {
		if !slices.Contains(r.Owner.Keys, key) {
			_ = b.Delete(b.entry(false, key, r.Name), nil)
			_ = b.Delete(b.entry(true, key, r.Name), nil)
		}
	}
	signer := r.Signer(prev)
	for _, key := range r.Owner.Keys {
		seat, isNew := slices.Index(signer.Keys, key), !slices.Contains(before, key)
		signed := slices.ContainsFunc(r.Shares, func(share record.OwnerSignature) bool { return share.Key == seat })
		if signed || isNew {
			_ = b.Set(b.entry(!signed, key, r.Name), nil, nil)
		}
		if signed && !isNew {
			_ = b.Delete(b.entry(true, key, r.Name), nil)
		}
	}
}

// commit applies a batch, which brings the store to a mark.
func (s *store) commit(b *batch, mark ledger.Mark) error {
	defer b.Close()
	value, err := binary.Append(nil, binary.BigEndian, mark)
	if err == nil {
		err = b.Set(markKey, value, nil)
	}
	if err != nil {
		return err
	}
	s.mark, s.unsaved = mark, s.unsaved+b.Len()
	if err := b.Commit(pebble.NoSync); err != nil {
		return err
	}
	if s.unsaved >= saveBytes {
		s.save()
	}
	return nil
}

func (s *store) names(key record.PublicKey, given bool, after string, limit int) (names []string, steps int, err error) {
	prefix := len(appendEntry(nil, given, key, ""))
	// Names are ASCII, so none begins with the byte 0xff.
	bounds := &pebble.IterOptions{LowerBound: appendEntry(nil, given, key, ""), UpperBound: appendEntry(nil, given, key, "\xff")}
	it, err := s.db.NewIter(bounds)
	if err == nil {
		for ok := it.SeekGE(appendEntry(nil, given, key, after+"\x00")); ok; ok = len(names) < limit && it.Next() {
			names = append(names, string(it.Key()[prefix:]))
		}
		steps = it.Stats().ForwardStepCount[pebble.InternalIterCall]
		err = it.Close()
	}
	if err != nil {
		s.fail(err)
	}
	if s.sound.Err() != nil {
		return nil, steps, ErrNotReady
	}
	return names[:min(len(names), limit)], steps, nil
}
