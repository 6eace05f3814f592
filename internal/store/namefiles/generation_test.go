package namefiles

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"go.etcd.io/bbolt"
)

// The sleeper stops in the middle of a transaction, twice. Each time another writer carries on without it.
func TestNoWriteIsLostWhenASuspendedWriterWakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		sleeper, other := New(dir, Packed), New(dir, Packed)
		defer sleeper.Close()
		for _, name := range []string{"a.ark", "b.ark"} {
			var othersErr error
			suspend := sync.OnceFunc(func() {
				sleeper.pack.expiry.Stop()
				othersErr = other.Write(name, "others", []byte("x"))
				other.Close()
			})
			err := sleeper.pack.transact(true, func(tx *bbolt.Tx) error {
				suspend()
				return (&batch{files: []packedFile{{key: name + "/sleepers", data: []byte("x")}}}).write(tx)
			})
			found, readErr := sleeper.Files(name, "*")
			if err := errors.Join(err, othersErr, readErr); err != nil || !slices.Equal(found, []string{"others", "sleepers"}) {
				t.Fatalf("%s has the files %v: %v", name, found, err)
			}
		}
		if all, err := sleeper.Scan("*"); len(all) != 2 {
			t.Errorf("the last copy has %v: %v", all, err)
		}
		if left, _ := filepath.Glob(filepath.Join(dir, "packed", "*.db")); len(left) != 1 {
			t.Errorf("the databases are %v", left)
		}
	})
}

func TestASuspendedReaderSeesWhatWasWrittenMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		reader, writer := New(dir, Loose), New(dir, Packed)
		defer reader.Close()
		for _, text := range []string{"old", "new"} {
			err := writer.Write("a.ark", "note", []byte(text))
			writer.Close()
			if read, readErr := reader.Read("a.ark", "note"); string(read) != text {
				t.Fatalf("the reader finds %q in place of %q: %v", read, text, errors.Join(err, readErr))
			}
			reader.pack.expiry.Stop()
		}
	})
}

func TestAKillBetweenTheMarkAndTheCopyLosesNothing(t *testing.T) {
	s := New(t.TempDir(), Packed)
	defer s.Close()
	err := errors.Join(s.Write("a.ark", "note", []byte("x")), generation{dir: s.pack.dir}.abandon())
	if read, readErr := s.Read("a.ark", "note"); err != nil || string(read) != "x" {
		t.Errorf("the note is %q: %v", read, errors.Join(err, readErr))
	}
}

func TestAFileIsNotAbandonedIfItsCopyWouldNotFit(t *testing.T) {
	defer func(real func(*os.File) int64) { roomIn = real }(roomIn)
	roomIn = func(*os.File) int64 { return 4096 }
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		sleeper, other := New(dir, Packed), New(dir, Packed)
		defer sleeper.Close()
		defer other.Close()
		if err := sleeper.Write("a.ark", "note", []byte("x")); err != nil {
			t.Fatal(err)
		}
		sleeper.pack.expiry.Stop()
		if _, err := other.Read("a.ark", "note"); err == nil || sleeper.pack.generation.check() != nil {
			t.Errorf("the file has been abandoned, and the read ends with %v", err)
		}
	})
}
