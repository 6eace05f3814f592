package owner_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/ark-registry/ark/internal/owner"
	"github.com/ark-registry/ark/internal/store/namefiles"
	"github.com/ark-registry/ark/record"
)

func packedWriterIn(t *testing.T, dir string, r owner.Registry) *owner.Writer {
	store := namefiles.New(dir, namefiles.Packed)
	t.Cleanup(store.Close)
	return &owner.Writer{Registry: r, Store: store}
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
	if pending := must(second.Pending()); len(pending) != 16 {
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
		turn := must(second.Take(t.Context(), ch.Name))
		must(0, turn.ForgetRequest(ch.Request))
		turn.Close()
		want(t, owner.Saved, now.Version+1)(second.Do(t.Context(), ch))
	})
	if left := must(second.Store.Scan("pending", "*.untold")); len(left) > 0 {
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
