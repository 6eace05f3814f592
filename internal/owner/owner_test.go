package owner_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
)

var alice = record.GenerateKey()

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func start(t *testing.T) *client.Client {
	t.Parallel()
	return inproc.Start(t, inproc.Options{}).Client()
}

func writerIn(dir string, r owner.Registry) *owner.Writer {
	return &owner.Writer{Registry: r, Store: owner.Files{Store: namefiles.New(dir, namefiles.Loose)}}
}

func filesOf(w *owner.Writer) owner.Files { return w.Store.(owner.Files) }

func claimOf(name string) owner.Change {
	return owner.Change{Verb: owner.Claim, Name: name, Owner: record.Sole(alice.Public()), Keys: []record.Signer{alice}}
}

func appending(name, line string) owner.Change {
	return owner.Change{Verb: owner.Set, Name: name, Keys: []record.Signer{alice}, Revise: func(from *record.Record) ([]byte, error) {
		return fmt.Appendln(slices.Clone(from.Data), line), nil
	}}
}

func want(t *testing.T, status owner.Status, version uint64) func(*owner.Result, error) {
	return func(result *owner.Result, err error) {
		t.Helper()
		if err != nil {
			t.Errorf("want %s at version %d: %v", status, version, err)
		} else if got := result.Certified.Record.Version; result.Status != status || got != version {
			t.Errorf("%s at version %d, want %s at %d", result.Status, got, status, version)
		}
	}
}

// crash runs a change as far as the moment at which its record is stored, and has yet to leave.
func crash(t *testing.T, w *owner.Writer, ch owner.Change) {
	dir := filesOf(w).Path(ch.Name, "")
	var stored []byte
	errCrash := errors.New("crash")
	ch.Hold = func(_ context.Context, store func() error) error {
		must(0, store())
		stored = must(os.ReadFile(filepath.Join(dir, "pending")))
		return errCrash
	}
	if _, err := w.Do(t.Context(), ch); !errors.Is(err, errCrash) {
		t.Fatal(err)
	}
	must(0, os.WriteFile(filepath.Join(dir, "pending"), stored, 0o644))
}

func TestManyWritesShareOneWriter(t *testing.T) {
	const names, writersEach = 50, 4
	c, dir := start(t), t.TempDir()
	w := writerIn(dir, c)
	var all sync.WaitGroup
	for n := range names {
		all.Go(func() {
			name := fmt.Sprintf("n%d.ark", n)
			want(t, owner.Saved, 1)(w.Do(t.Context(), claimOf(name)))
			var writers sync.WaitGroup
			for i := range writersEach { // They have no Redo, so each would lose if they did not take turns.
				writers.Go(func() {
					if result, err := w.Do(t.Context(), appending(name, fmt.Sprint("; ", i))); err != nil || result.Status != owner.Saved {
						t.Error(result, err)
					}
				})
			}
			writers.Wait()
			if data := must(c.Lookup(t.Context(), name)).Record.Data; strings.Count(string(data), "\n") != writersEach {
				t.Errorf("%s has %q", name, data)
			}
		})
	}
	all.Wait()
	if left := must(filepath.Glob(filepath.Join(dir, "*.ark", "*"))); len(left) > 0 {
		t.Error("files are left:", left)
	}
}

func TestWritersThatShareNothingRedoTheirChanges(t *testing.T) {
	const writers = 6
	c := start(t)
	must((&owner.Writer{Registry: c}).Do(t.Context(), claimOf("a.ark")))
	var all sync.WaitGroup
	for i := range writers {
		all.Go(func() {
			ch := appending("a.ark", fmt.Sprint("; ", i))
			ch.Redo = true
			if result, err := (&owner.Writer{Registry: c}).Do(t.Context(), ch); err != nil || result.Status != owner.Saved {
				t.Error(result, err)
			}
		})
	}
	all.Wait()
	if r := must(c.Lookup(t.Context(), "a.ark")).Record; r.Version != 1+writers || strings.Count(string(r.Data), "\n") != writers {
		t.Errorf("version %d has %q", r.Version, r.Data)
	}
}

func TestOfManyWritersOfOneChangeFromOneVersionOneIsSaved(t *testing.T) {
	c, shared := start(t), t.TempDir()
	must(writerIn(shared, c).Do(t.Context(), claimOf("a.ark")))
	lock := appending("a.ark", "; locked")
	lock.From = 1
	statuses := make([]owner.Status, 8)
	var all sync.WaitGroup
	for i := range statuses {
		dir := []string{shared, t.TempDir()}[i%2]
		all.Go(func() { statuses[i] = must(writerIn(dir, c).Do(t.Context(), lock)).Status })
	}
	all.Wait()
	slices.Sort(statuses)
	if one := append(slices.Repeat([]owner.Status{owner.Duplicate}, 7), owner.Saved); !slices.Equal(statuses, one) {
		t.Error(statuses)
	}
}

func TestARecordThatACrashLeftIsSettledFirstAndToldOnce(t *testing.T) {
	c, dir := start(t), t.TempDir()
	must(writerIn(dir, c).Do(t.Context(), claimOf("a.ark")))
	first := appending("a.ark", "; first")
	crash(t, writerIn(dir, c), first)

	want(t, owner.Saved, 3)(writerIn(dir, c).Do(t.Context(), appending("a.ark", "; second")))
	first.From = 1
	want(t, owner.Duplicate, 2)(writerIn(t.TempDir(), c).Do(t.Context(), first))
	want(t, owner.Saved, 2)(writerIn(dir, c).Do(t.Context(), first))
	want(t, owner.Duplicate, 2)(writerIn(dir, c).Do(t.Context(), first))
	if data := must(c.Lookup(t.Context(), "a.ark")).Record.Data; string(data) != "; first\n; second\n" {
		t.Errorf("the name has %q", data)
	}
}

func TestAResultThatWasNotReportedIsGivenAgain(t *testing.T) {
	c, dir := start(t), t.TempDir()
	w, ch := writerIn(dir, c), appending("a.ark", "; once")
	must(w.Do(t.Context(), claimOf("a.ark")))
	ch.From = 1
	turn := must(w.Take(t.Context(), "a.ark"))
	want(t, owner.Saved, 2)(turn.Make(t.Context(), ch))
	turn.Close()
	want(t, owner.Saved, 2)(w.Do(t.Context(), ch))
}

func TestARecordThatCannotBeStoredIsNotSent(t *testing.T) {
	c, dir := start(t), t.TempDir()
	w, ch := writerIn(dir, c), appending("a.ark", "; never")
	must(w.Do(t.Context(), claimOf("a.ark")))
	ch.Approve = func(*record.Record, *record.Content) error {
		return os.MkdirAll(filepath.Join(dir, "a.ark", "pending", "obstacle"), 0o700)
	}
	_, err := w.Do(t.Context(), ch)
	if _, ok := errors.AsType[*owner.StoreError](err); !ok || must(c.Lookup(t.Context(), "a.ark")).Record.Version != 1 {
		t.Error(err)
	}
}

// The name's directory is out of reach for a while, as on a failing disk, and the record in it is sent by the next writer.
func TestARefusedRecordThatCannotBeRemovedHasAnUnknownOutcome(t *testing.T) {
	w, ch := writerIn(t.TempDir(), start(t)), appending("a.ark", "; refused")
	must(w.Do(t.Context(), claimOf("a.ark")))
	dir := filesOf(w).Path("a.ark", "")
	ch.Hold = func(_ context.Context, store func() error) error {
		must(0, errors.Join(store(), os.Rename(dir, dir+".away"), os.WriteFile(dir, nil, 0o600)))
		return errors.New("the sync has failed")
	}
	if _, err := w.Do(t.Context(), ch); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Error(err)
	}
}

func TestAWriterThatGivesUpWaitingLeavesTheQueue(t *testing.T) {
	impatient, giveUp := context.WithCancel(t.Context())
	w := &owner.Writer{Notify: func(owner.Event, string, uint64) { giveUp() }}
	first := must(w.Take(t.Context(), "a.ark"))
	if _, err := w.Take(impatient, "a.ark"); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	first.Close()
	w.Notify = func(owner.Event, string, uint64) { t.Error("a writer waits for a name that nobody has") }
	must(w.Take(t.Context(), "a.ark")).Close()
}
