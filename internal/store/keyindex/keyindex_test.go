package keyindex

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
	"github.com/ark-registry/ark/record"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var alice, bob = ledgertest.Owner, record.KeyFromSeed([32]byte{8})

func run(t testing.TB, dir string, l *ledger.Ledger) (x *Index, stop func()) {
	x = New(dir, l, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { x.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return x, stop
}

// list returns one of a key's lists, in pages of 1,000, once the index has all of its ledger.
func list(t testing.TB, x *Index, key record.PrivateKey, given bool) (all []string) {
	t.Helper()
	for after, began := "", time.Now(); time.Since(began) < 10*time.Minute; {
		at := x.reached.Load()
		names, _, err := x.Names(key.Public(), given, after, 1000)
		if err != nil || at == nil || at.mark.Pages != x.ledger.Checkpoint().Pages {
			time.Sleep(time.Millisecond)
			continue
		}
		if all = append(all, names...); len(names) < 1000 {
			return all
		}
		after = names[len(names)-1]
	}
	t.Fatal("the index never catches up")
	return nil
}

func wantNames(t *testing.T, x *Index, records []*record.Record) {
	t.Helper()
	var want []string
	for _, r := range records {
		want = append(want, r.Name)
	}
	slices.Sort(want)
	if got := list(t, x, alice, false); !slices.Equal(got, want) {
		t.Fatalf("it lists %d names, which are not the %d that the key has", len(got), len(want))
	}
}

func TestANameFollowsItsOwners(t *testing.T) {
	g := ledgertest.New(t, 1)
	l := g.Open(faultfs.NewMemory())
	x, _ := run(t, t.TempDir(), l)
	both := record.Owner{Threshold: 1, Keys: []record.PublicKey{alice.Public(), bob.Public()}}
	var last *record.Record
	for _, step := range []struct {
		what   string
		signer record.PrivateKey
		owner  record.Owner
		want   string // how it stands to Alice, and to Bob
	}{
		{"a claim that names a second key", alice, both, "signed given"},
		{"an update by the first", alice, both, "signed given"},
		{"an update by the second", bob, both, "signed signed"},
		{"a key dropped", alice, record.Sole(alice.Public()), "signed none"},
		{"a transfer", alice, record.Sole(bob.Public()), "none given"},
		{"a transfer back", bob, record.Sole(alice.Public()), "given none"},
		{"the recipient's update", alice, record.Sole(alice.Public()), "signed none"},
		{"a release", alice, record.Owner{}, "none none"},
		{"a new claim", bob, both, "given signed"},
	} {
		content := record.Content{Name: "shop.ark", Version: 1}
		if last != nil {
			content = last.Next()
		}
		content.Owner = step.owner
		last = must(content.Sign(g.ID(), last, step.signer))
		g.Commit(l, last)
		var got []string
		for _, key := range []record.PrivateKey{alice, bob} {
			got = append(got, []string{"none", "signed", "given", "both"}[len(list(t, x, key, false))+2*len(list(t, x, key, true))])
		}
		if strings.Join(got, " ") != step.want {
			t.Fatalf("after %s: %v, want %s", step.what, got, step.want)
		}
	}
}

func TestItResumesFromAnOlderCopy(t *testing.T) {
	g, dir, older := ledgertest.New(t, 1), t.TempDir(), t.TempDir()
	l, records := g.Open(faultfs.NewMemory()), g.Unsigned(0, 5000, 100)
	g.Commit(l, records[:2500]...)
	x, stop := run(t, dir, l)
	wantNames(t, x, records[:2500])
	stop()
	s := must(openStore(t.Context(), dir))
	if s.close(); s.mark.Pages != l.Checkpoint().Pages {
		t.Fatalf("it would resume at page %d of %d", s.mark.Pages, l.Checkpoint().Pages)
	}

	g.Must(os.CopyFS(older, os.DirFS(dir)))
	x, _ = run(t, dir, l)
	g.Commit(l, records[2500:]...)
	wantNames(t, x, records)
	x = New(older, l, nil)
	if _, _, err := x.Names(alice.Public(), false, "", 1); !errors.Is(err, ErrNotReady) {
		t.Fatal("it answers before it has caught up:", err)
	}
	x, _ = run(t, older, l)
	wantNames(t, x, records)
}

func TestItIsBuiltAgainAfterAnyDamage(t *testing.T) {
	g, sound := ledgertest.New(t, 1), t.TempDir()
	l, records := g.Open(faultfs.NewMemory()), g.Unsigned(0, 3000, 10)
	g.Commit(l, records...)
	x, stop := run(t, sound, l)
	wantNames(t, x, records)
	stop()
	for how, damage := range map[string]func(path string, data []byte) error{
		"removed": func(path string, _ []byte) error { return os.Remove(path) },
		"cut":     func(path string, data []byte) error { return os.WriteFile(path, data[:len(data)/2], 0o600) },
		"zeroed":  func(path string, data []byte) error { return os.WriteFile(path, make([]byte, len(data)), 0o600) },
		"flipped": func(path string, data []byte) error {
			if len(data) > 0 {
				data[len(data)/3] ^= 0x10
			}
			return os.WriteFile(path, data, 0o600)
		},
	} {
		for _, name := range must(fs.Glob(os.DirFS(sound), "*")) {
			t.Run(name+" "+how, func(t *testing.T) {
				t.Parallel()
				dir := t.TempDir()
				path := filepath.Join(dir, name)
				if err := errors.Join(os.CopyFS(dir, os.DirFS(sound)), damage(path, must(os.ReadFile(filepath.Join(sound, name))))); err != nil {
					t.Fatal(err)
				}
				x, _ := run(t, dir, l)
				wantNames(t, x, records)
			})
		}
	}
}

// A rescue, or a change of key that shows up a forgery, can leave a ledger with fewer pages than the index has read, or with others.
func TestItForgetsPagesThatTheLedgerHasGivenUp(t *testing.T) {
	for _, later := range []int{0, 1, 3} {
		g, dir := ledgertest.New(t, 1), t.TempDir()
		before, after, kept := g.Open(faultfs.NewMemory()), g.Open(faultfs.NewMemory()), g.Unsigned(0, 3, 10)
		g.Commit(before, kept...)
		g.Commit(after, kept...)
		g.Commit(before, g.Unsigned(100, 110, 10)...)
		x, stop := run(t, dir, before)
		list(t, x, alice, false)
		for _, r := range g.Unsigned(200, 200+later, 10) {
			kept = append(kept, r)
			g.Commit(after, r)
		}
		stopped := &Index{ledger: after, store: x.store}
		stopped.reached.Store(x.reached.Load())
		if names, _, err := stopped.Names(alice.Public(), false, "", 100); !errors.Is(err, ErrNotReady) {
			t.Fatalf("it lists %v from pages that are gone: %v", names, err)
		}
		stop()
		x, _ = run(t, dir, after)
		wantNames(t, x, kept)
	}
}

func TestAFileInPlaceOfTheDirectoryIsNoObstacle(t *testing.T) {
	g, dir := ledgertest.New(t, 1), filepath.Join(t.TempDir(), "index")
	l, records := g.Open(faultfs.NewMemory()), g.Unsigned(0, 3, 10)
	g.Commit(l, records...)
	g.Must(os.WriteFile(dir, nil, 0o600))
	x, _ := run(t, dir, l)
	wantNames(t, x, records)
}
