package owner_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func packedWriterIn(t *testing.T, dir string, r owner.Registry) *owner.Writer {
	store := namefiles.New(dir, namefiles.Packed)
	t.Cleanup(store.Close)
	return &owner.Writer{Registry: r, Store: owner.Files{Store: store}}
}

// die runs a change as far as one of four moments: before its record is stored, before it is sent, before it is reported, or to the end.
func die(t *testing.T, w *owner.Writer, ch owner.Change, moment int) {
	ch.Hold = func(_ context.Context, store func() error) error {
		if moment > 0 {
			must(0, store())
		}
		if moment < 2 {
			runtime.Goexit()
		}
		return nil
	}
	var process sync.WaitGroup
	process.Go(func() {
		turn := must(w.Take(t.Context(), ch.Name))
		defer turn.Close()
		if must(turn.Make(t.Context(), ch)); moment == 3 {
			must(0, turn.Reported())
		}
	})
	process.Wait()
}

func TestARequestIsMadeOnceWhereverItsWriterDiesAndWhoeverWritesNext(t *testing.T) {
	c, dir := start(t), t.TempDir()
	each := func(do func(n int, ch owner.Change)) {
		var all sync.WaitGroup
		for n := range 32 {
			ch := appending(fmt.Sprintf("n%d.ark", n), "; once")
			ch.Request = "r"
			all.Go(func() { do(n, ch) })
		}
		all.Wait()
	}
	first, command, second := packedWriterIn(t, dir, c), writerIn(dir, c), packedWriterIn(t, dir, c)
	each(func(n int, ch owner.Change) {
		must(first.Do(t.Context(), claimOf(ch.Name)))
		die(t, first, ch, n%4)
	})
	if pending := must(filesOf(second).Pending()); len(pending) != 16 {
		t.Error("pending:", pending)
	}
	each(func(n int, ch owner.Change) {
		version, data := uint64(2), "; once\n"
		if n >= 16 {
			must(command.Do(t.Context(), appending(ch.Name, "; other")))
			if data += "; other\n"; n%4 == 0 {
				version, data = 3, "; other\n; once\n"
			}
		}
		want(t, owner.Saved, version)(second.Do(t.Context(), ch))
		want(t, owner.Saved, version)(second.Do(t.Context(), ch))
		now := must(c.Lookup(t.Context(), ch.Name)).Record
		if string(now.Data) != data {
			t.Errorf("%s has %q", ch.Name, now.Data)
		}
		want(t, owner.Saved, version)((&owner.Writer{Registry: c}).Do(t.Context(), ch)) // on another machine
		ch.Request = "another"
		want(t, owner.Saved, now.Version+1)(second.Do(t.Context(), ch))
	})
	if left := must(filesOf(second).Scan("pending", "*.entry")); len(left) > 0 {
		t.Error("files are left:", left)
	}
}

func TestARequestThatWasRefusedIsMadeAfresh(t *testing.T) {
	w, refusal := packedWriterIn(t, t.TempDir(), start(t)), errors.New("no")
	ch := claimOf("a.ark")
	ch.Request, ch.Data = "r", []byte("; refused")
	ch.Hold = func(_ context.Context, store func() error) error { return errors.Join(store(), refusal) }
	if _, err := w.Do(t.Context(), ch); !errors.Is(err, refusal) {
		t.Fatal(err)
	}
	ch.Hold, ch.Data = nil, []byte("; second")
	if data := must(w.Do(t.Context(), ch)).Certified.Record.Data; string(data) != "; second" {
		t.Errorf("the name has %q", data)
	}
}

func TestARepeatedRequestToClaimDoesNotUndoARelease(t *testing.T) {
	c := start(t)
	w, ch := packedWriterIn(t, t.TempDir(), c), claimOf("a.ark")
	ch.Request = "r"
	must(w.Do(t.Context(), ch))
	must(w.Do(t.Context(), owner.Change{Verb: owner.Release, Name: ch.Name, Keys: ch.Keys}))
	want(t, owner.Saved, 1)(w.Do(t.Context(), ch))
	if !must(c.Lookup(t.Context(), ch.Name)).Record.Released() {
		t.Error("the name has been claimed again")
	}
}

func TestATransferChangesTheDataInTheSameRecordAndIsNotRepeatedBlindly(t *testing.T) {
	c, bob := start(t), record.GenerateKey()
	w, ch := packedWriterIn(t, t.TempDir(), c), appending("a.ark", "; moved")
	must(w.Do(t.Context(), claimOf(ch.Name)))
	ch.Verb, ch.Owner = owner.Transfer, record.Sole(bob.Public())
	if r := must(w.Do(t.Context(), ch)).Certified.Record; r.Version != 2 || !r.Owner.Equal(ch.Owner) || string(r.Data) != "; moved\n" {
		t.Errorf("the record is %+v", r.Content)
	}
	must(w.Do(t.Context(), owner.Change{Verb: owner.Transfer, Name: ch.Name, Owner: record.Sole(alice.Public()), Keys: []record.Signer{bob}}))
	history := must(c.History(t.Context(), ch.Name))
	truly, falsely := func(version uint64) *record.Record { return history[version-1] }, func(uint64) *record.Record { return history[0] }
	for _, ch.Kept = range []func(uint64) *record.Record{nil, truly, falsely} {
		_, err := w.Do(t.Context(), ch)
		if _, ok := errors.AsType[*owner.RepeatError](err); !ok {
			t.Error(err)
		}
	}
	ch.From = 1
	want(t, owner.Duplicate, 2)(w.Do(t.Context(), ch))
}

func TestAChangeThatWasCheckedDoesNotReplaceALaterVersion(t *testing.T) {
	w := packedWriterIn(t, t.TempDir(), start(t))
	ch := owner.Change{Verb: owner.Set, Name: "a.ark", Data: []byte("; late"), Keys: []record.Signer{alice}}
	must(0, w.Check(t.Context(), &ch, must(w.Do(t.Context(), claimOf(ch.Name))).Certified.Record))
	must(w.Do(t.Context(), appending(ch.Name, "; between")))
	want(t, owner.Lost, 2)(w.Do(t.Context(), ch))
}

func TestMachinesThatRaceWithOneWordMakeOneChangeAndAreAllToldSo(t *testing.T) {
	c := start(t)
	edit := appending("a.ark", "; once")
	edit.Redo = true
	for version, ch := range []owner.Change{claimOf("a.ark"), edit} {
		ch.Request = string(ch.Verb)
		var all sync.WaitGroup
		for range 6 {
			all.Go(func() { want(t, owner.Saved, uint64(version+1))((&owner.Writer{Registry: c}).Do(t.Context(), ch)) })
		}
		all.Wait()
	}
	if r := must(c.Lookup(t.Context(), "a.ark")).Record; r.Version != 2 {
		t.Errorf("version %d has %q", r.Version, r.Data)
	}
}

func TestAStrangerWhoCopiesAnIDDoesNotPassForTheRequest(t *testing.T) {
	c, thief, ch := start(t), record.GenerateKey(), claimOf("a.ark")
	ch.Request = "guessable"
	// The thief even names the claimant as one of the owners.
	next := must(client.DraftClaim(ch.Name, nil, record.Owner{Threshold: 1, Keys: []record.PublicKey{thief.Public(), alice.Public()}}, nil))
	next.Request = owner.RequestID(ch.Request)
	must(c.SignAndSave(t.Context(), nil, next, thief))
	want(t, owner.Lost, 1)((&owner.Writer{Registry: c}).Do(t.Context(), ch))
}

func TestAClaimWithANewWordTakesBackAReleasedNameOnce(t *testing.T) {
	w, ch := &owner.Writer{Registry: start(t)}, claimOf("a.ark")
	release := owner.Change{Verb: owner.Release, Name: ch.Name, Keys: ch.Keys, Confirmed: true}
	must(w.Do(t.Context(), ch))
	must(w.Do(t.Context(), release))
	ch.Request = "r"
	want(t, owner.Saved, 3)(w.Do(t.Context(), ch))
	must(w.Do(t.Context(), release))
	want(t, owner.Saved, 3)(w.Do(t.Context(), ch))
}

func TestAWordIsKnownOrNewHoweverLongTheHistoryIs(t *testing.T) {
	c := start(t)
	w, ch := &owner.Writer{Registry: c}, appending("a.ark", "; once")
	must(w.Do(t.Context(), claimOf(ch.Name)))
	ch.Request = "r"
	newest := must(w.Do(t.Context(), ch)).Certified.Record
	for i := range 258 {
		newest = must(c.Set(t.Context(), newest, fmt.Append(nil, i), alice)).Certified.Record
	}
	want(t, owner.Saved, 2)(w.Do(t.Context(), ch))
	ch.From = 1
	want(t, owner.Saved, 2)(w.Do(t.Context(), ch))
	ch.From, ch.Request = 0, "new"
	want(t, owner.Saved, 261)(w.Do(t.Context(), ch))
}

func TestARecordThatWasSignedForAWordIsToldSavedOnlyToThatWord(t *testing.T) {
	c, dir := start(t), t.TempDir()
	w, first := writerIn(dir, c), appending("a.ark", "; once")
	must(w.Do(t.Context(), claimOf("a.ark")))
	first.From = 1
	second, wordless := first, first
	first.Request, second.Request = "first", "second"
	die(t, w, first, 2)
	want(t, owner.Duplicate, 2)(w.Do(t.Context(), second))
	want(t, owner.Duplicate, 2)(w.Do(t.Context(), wordless))

	path := must(filepath.Glob(filepath.Join(dir, "a.ark", "*.entry")))[0]
	must(0, errors.Join(os.Rename(path, path+".aside"), os.Mkdir(path, 0o700)))
	if result, err := w.Do(t.Context(), first); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("a request whose entry cannot be read gets %+v, %v", result, err)
	}
	must(0, errors.Join(os.Remove(path), os.Rename(path+".aside", path)))
	want(t, owner.Saved, 2)(w.Do(t.Context(), first))
}

func TestARegistryThatIsNotAmendedTakesEveryPlainWriteAndKnowsARequestByItsEntry(t *testing.T) {
	t.Parallel()
	rules := roster.DefaultRules()
	rules.Revision = roster.Revision2
	c, dir := inproc.Start(t, inproc.Options{Rules: &rules}).Client(), t.TempDir()
	w, ch := writerIn(dir, c), appending("a.ark", "; once")
	want(t, owner.Saved, 1)(w.Do(t.Context(), claimOf(ch.Name)))
	ch.Request = "r"
	die(t, w, ch, 1)
	lock := appending(ch.Name, "; locked")
	lock.From = 2
	want(t, owner.Saved, 3)(w.Do(t.Context(), lock))
	want(t, owner.Duplicate, 3)(w.Do(t.Context(), lock))
	want(t, owner.Saved, 2)(w.Do(t.Context(), ch))

	ch.Request, ch.Memo = "", []byte("memo")
	if _, err := w.Do(t.Context(), ch); !errors.Is(err, record.ErrNeedsFormat2) {
		t.Error(err)
	}
	want(t, owner.Saved, 4)(w.Do(t.Context(), owner.Change{Verb: owner.Release, Name: ch.Name, Keys: ch.Keys}))
	again := claimOf(ch.Name)
	again.From = 4
	want(t, owner.Saved, 5)(w.Do(t.Context(), again))
}
