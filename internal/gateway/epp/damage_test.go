package epp

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ark-registry/ark/record"
)

// A pair is the two directories of a stopped gateway.
type pair struct {
	*testing.T
	dirs [2]string
}

const pairContacts = 1000

func (p pair) check(err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

func (p pair) path(which int) string { return filepath.Join(p.dirs[which], "objects") }

func (p pair) run(work func(*store)) {
	p.Helper()
	s, err := openStore(vfs.Default, p.dirs[0], p.dirs[1])
	p.check(err)
	defer func() { p.check(s.close()) }()
	work(s)
}

func (p pair) fill(t *tx) error {
	t.put(labelKey, label{Format: storeFormat})
	for i := range pairContacts {
		t.put(contacts.of(fmt.Sprint(i)), rand.Text())
	}
	return nil
}

// newPair returns two equal databases whose contacts are in tables. If ahead is not negative, that one has one more
// transaction, as after a crash.
func newPair(t *testing.T, ahead int) pair {
	p := pair{t, [2]string{t.TempDir(), t.TempDir()}}
	p.run(func(s *store) {
		p.check(s.do(p.fill))
		p.check(s.db.Flush())
		p.check(s.copy.Flush())
		if ahead >= 0 {
			p.check([]*pebble.DB{s.db, s.copy}[ahead].Set([]byte(runs.of(s.run.id)), []byte("2"), nil))
		}
	})
	return p
}

// damage flips a bit among the contacts.
func (p pair) damage(which int) {
	tables, _ := filepath.Glob(filepath.Join(p.path(which), "*.sst"))
	text, err := os.ReadFile(tables[0])
	p.check(err)
	text[len(text)/4] ^= 1
	p.check(os.WriteFile(tables[0], text, 0o600))
}

func (p pair) wantWhole(want int) {
	p.Helper()
	p.run(func(s *store) {
		for _, db := range []*pebble.DB{s.db, s.copy} {
			t := &tx{batch: db.NewIndexedBatch()}
			if got := len(t.under(contacts)); got != want || t.err != nil {
				p.Errorf("a database has %d contacts: %v", got, t.err)
			}
			p.check(t.batch.Close())
		}
	})
}

func (p pair) wantKept(which int, pattern string, want int) {
	p.Helper()
	if kept, _ := filepath.Glob(p.path(which) + pattern); len(kept) != want {
		p.Errorf("%s matches %q", pattern, kept)
	}
}

func TestADamagedStoreReplacesNoSoundOne(t *testing.T) {
	for damaged := range 2 {
		p := newPair(t, damaged)
		p.damage(damaged)
		if _, err := openStore(vfs.Default, p.dirs[0], p.dirs[1]); err == nil || !strings.HasPrefix(err.Error(), p.path(damaged)+" is damaged") {
			t.Fatalf("the store opens with %v", err)
		}
		p.check(os.Rename(p.path(damaged), filepath.Join(t.TempDir(), "away")))
		p.wantWhole(pairContacts)
		p.wantKept(damaged, ".*", 0)

		// The new copy shares no block with its source.
		p.damage(1 - damaged)
		p.wantWhole(pairContacts)
		p.wantKept(1-damaged, ".replaced-*/*.sst", 1)
	}
}

func TestAStoreThatIsBehindIsKeptWithTheAdministratorsFiles(t *testing.T) {
	p := newPair(t, 0)
	p.check(os.WriteFile(filepath.Join(p.path(1), "notes.txt"), nil, 0o600))
	for range 3 {
		p.run(func(s *store) {
			p.check(s.do(p.fill))
			p.check(s.db.Set([]byte(runs.of(s.run.id)), []byte("2"), nil))
		})
	}
	p.wantKept(1, ".behind/notes.txt", 1)

	p.check(os.Remove(p.path(1) + ".behind/notes.txt"))
	p.wantWhole(pairContacts)
	p.wantKept(1, ".behind", 1)
	p.wantKept(1, ".replaced-*", 2) // The last start has reused the place that the notes had blocked.
}

func TestABackupFromBeforeThereWereTwoStoresIsFilledFromTheCopy(t *testing.T) {
	p, backup := pair{t, [2]string{t.TempDir(), t.TempDir()}}, t.TempDir()
	writeOld := func(dir string, key record.PublicKey) {
		db, err := pebble.Open(dir, (&replica{disk: vfs.Default}).options())
		p.check(err)
		old := &tx{batch: db.NewIndexedBatch()}
		old.put(labelKey, label{Format: secondFormat, Key: key})
		p.check(old.batch.Commit(pebble.Sync))
		p.check(db.Close())
	}
	writeOld(backup, record.PublicKey{})
	p.check(os.CopyFS(p.path(0), os.DirFS(backup)))
	p.run(func(s *store) { p.check(s.do(p.fill)) })

	p.check(os.RemoveAll(p.path(0)))
	writeOld(p.path(0), record.GenerateKey().Public())
	if _, err := openStore(vfs.Default, p.dirs[0], p.dirs[1]); err == nil {
		t.Fatal("another registrar's store is replaced")
	}
	p.check(os.RemoveAll(p.path(0)))
	p.check(os.CopyFS(p.path(0), os.DirFS(backup)))
	p.wantWhole(pairContacts)
	p.wantKept(0, ".replaced-*", 1)
}
