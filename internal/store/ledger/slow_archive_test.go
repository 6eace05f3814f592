package ledger_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

// A hooked directory calls a function before anything that touches it or its files.
type hooked struct {
	disk.FS
	hook *atomic.Pointer[func()]
}

func (h hooked) touch() {
	if hook := h.hook.Load(); hook != nil {
		(*hook)()
	}
}

func (h hooked) Open(name string) (disk.File, error) {
	h.touch()
	file, err := h.FS.Open(name)
	return hookedFile{file, h}, err
}

func (h hooked) List() ([]string, error)      { h.touch(); return h.FS.List() }
func (h hooked) Rename(from, to string) error { h.touch(); return h.FS.Rename(from, to) }
func (h hooked) Remove(name string) error     { h.touch(); return h.FS.Remove(name) }

type hookedFile struct {
	disk.File
	dir hooked
}

func (f hookedFile) ReadAt(p []byte, at int64) (int, error) {
	f.dir.touch()
	return f.File.ReadAt(p, at)
}
func (f hookedFile) Overwrite(p []byte, at int64) error {
	f.dir.touch()
	return f.File.Overwrite(p, at)
}
func (f hookedFile) Append(p []byte) error { f.dir.touch(); return f.File.Append(p) }
func (f hookedFile) Sync() error           { f.dir.touch(); return f.File.Sync() }
func (f hookedFile) Close() error          { f.dir.touch(); return f.File.Close() }

// mend fetches the pages that a ledger knows to be damaged.
func (a *aged) mend(l *ledger.Ledger) error {
	for gaps, _ := l.Gaps(); len(gaps) > 0; gaps, _ = l.Gaps() {
		reply := a.peer.Pages(&wire.GetPages{First: gaps[0].First, Count: 2, Size: gaps[0].Proof.Pages})
		if err := l.Extend(sure(ledger.Verify(&gaps[0].Proof, gaps[0].First, reply))); err != nil {
			return err
		}
	}
	return nil
}

func checkAll(l *ledger.Ledger) {
	for l.Recheck(); l.CheckPages(); {
	}
}

// Each touch of the archive hangs until the ledger has made a checkpoint, proved its names and given its size.
func TestNoWorkOnTheArchiveHoldsUpACheckpoint(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(a *aged) (near, far *faultfs.Memory)
		work    func(a *aged, l *ledger.Ledger) error
	}{
		"moving": {
			func(a *aged) (_, _ *faultfs.Memory) { return a.disk.Clone(), pagesOf(a.disk) },
			func(_ *aged, l *ledger.Ledger) error {
				_, first := l.Archive(func() error { return nil })
				_, second := l.Archive(func() error { return nil })
				return errors.Join(first, second)
			},
		},
		"copying the history": {
			func(a *aged) (_, far *faultfs.Memory) {
				far = part(a.withArchive(), farFiles)
				far.Flip(pagesFile, 200)
				return a.newcomer(), far
			},
			(*aged).copyHistory,
		},
		"mending": {
			func(a *aged) (near, far *faultfs.Memory) {
				fs := a.withArchive()
				fs.Flip(farFiles+pagesFile, 200)
				return part(fs, ""), part(fs, farFiles)
			},
			func(a *aged, l *ledger.Ledger) error { checkAll(l); return a.mend(l) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAged(t, 14, 100)
			near, far := c.prepare(a)
			archive, touches := hooked{far, new(atomic.Pointer[func()])}, 0
			fs := sure(ledger.WithArchive(near, archive))
			l := a.open(fs)
			archive.hook.Store(new(func() {
				done := make(chan struct{})
				go func() {
					defer close(done)
					a.age(a.peer, l)
					wantState(t, a.Registry, l, a.peer.Checkpoint(), a.newest)
					l.Size()
				}()
				select {
				case <-done:
					touches++
				case <-time.After(20 * time.Second):
					archive.hook.Store(nil)
					t.Error("a checkpoint waits for the archive")
				}
			}))
			err := c.work(a, l)
			if archive.hook.Store(nil); err != nil || touches == 0 || t.Failed() {
				t.Fatalf("after %d touches of the archive: %v", touches, err)
			}
			a.wantWhole(l, fs)
		})
	}
}

func TestAnArchiveThatTakesNoWritesDoesNotStopTheLedger(t *testing.T) {
	a := newAged(t, 14, 100)
	fs := a.withArchive()
	fs.Flip(farFiles+pagesFile, 200)
	near, far := part(fs, ""), part(fs, farFiles)
	l := a.open(sure(ledger.WithArchive(near, readOnly{far})))
	if checkAll(l); a.mend(l) == nil {
		t.Fatal("the page is called mended")
	}
	a.age(a.peer, l)
	wantState(t, a.Registry, l, a.peer.Checkpoint(), a.newest)
}

type readOnly struct{ disk.FS }

func (d readOnly) OpenToRead(name string) (disk.File, error) { return d.FS.Open(name) }
func (readOnly) Open(string) (disk.File, error)              { return nil, disk.ErrReadOnly }

func TestAPageThatIsMendedWhileItsFileIsMovedStaysMended(t *testing.T) {
	a := newAged(t, 14, 100)
	near, far := a.disk.Clone(), faultfs.NewMemory()
	fs := sure(ledger.WithArchive(near, far))
	l := a.open(fs)
	near.Flip(pagesFile, 200)
	checkAll(l)
	if err := ledgertest.Repeat(func() (bool, error) { return l.Archive(func() error { return a.mend(l) }) }); !errors.Is(err, ledger.ErrStale) {
		t.Fatal("the copy from before the repair is taken:", err)
	}
	a.Must(archiveAll(l))
	a.wantWhole(l, fs)
}
