package custody

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/wal"
	"github.com/ark-registry/ark/record"
)

var aGrant = Grant{Roster: record.Digest{1}, Nonce: [16]byte{2}}

func newMachineWithMemory(t *testing.T) *machine {
	m := newMachine(t)
	m.boot()
	return m
}

// boot gives a machine an empty memory.
func (m *machine) boot() {
	dir, err := os.MkdirTemp("/dev/shm", "ark-test-")
	if err != nil || !inMemory(dir) {
		m.t.Skip("this system has no tmpfs at /dev/shm")
	}
	m.t.Cleanup(func() { os.RemoveAll(dir) })
	m.Memory = filepath.Join(dir, "ark-registry-0")
}

// provenMachine returns one whose operator is running, and is proven.
func provenMachine(t *testing.T) *machine {
	m := newMachineWithMemory(t)
	m.start()
	m.write(2)
	m.check(m.dir.NoteProven(&aGrant))
	m.write(1)
	return m
}

// want starts the operator twice, since no start may change what speaks for its log.
func (m *machine) want(trust Trust, granted bool) {
	m.t.Helper()
	for range 2 {
		m.start()
		if grant := m.dir.Grant(); m.dir.Trust() != trust || (grant != nil) != granted || granted && *grant != aGrant {
			m.t.Errorf("the trust is %d and the grant %v, want %d and %t; restored: %q", m.dir.Trust(), grant, trust, granted, m.dir.Restored)
		}
		m.write(1)
		m.stop()
	}
}

// snapshot returns a function that takes both directories back to the present, and leaves no sign of that in either.
func (m *machine) snapshot() (restore func()) {
	data, guard := m.backUp(m.Data), m.backUp(m.Guard)
	return func() {
		m.rewind(m.Data, data)
		m.rewind(m.Guard, guard)
		var s stamp
		_, err := readFile(m.Data, stampFormat, &s)
		s.born = birth(filepath.Join(m.Data, stampFormat.Kind))
		contents, _ := stampFormat.Encode(&s)
		m.check(errors.Join(err, os.WriteFile(filepath.Join(m.Data, stampFormat.Kind), contents, 0o600)))
	}
}

func (m *machine) memoPath() string { return m.memoFiles()[0].path }

func TestWhatLeavesAProvenLogIntact(t *testing.T) {
	for name, event := range map[string]func(*machine){
		"a restart":    (*machine).stop,
		"a lost guard": func(m *machine) { m.stop(); m.check(os.RemoveAll(m.Guard)) },
		"a kill between a frame and its note": func(m *machine) {
			notes := m.backUp(filepath.Dir(m.Memory))
			m.write(1)
			m.stop()
			m.check(os.WriteFile(m.memoPath(), notes[filepath.Base(m.memoPath())], 0o644))
		},
		"kills between the note and the stamp":  func(m *machine) { m.stop(); m.failToStart(filepath.Join(m.Data, "stamp.new")) },
		"kills between the stamp and the guard": func(m *machine) { m.stop(); m.failToStart(filepath.Join(m.Guard, "progress.new")) },
		"another user's notes": func(m *machine) {
			m.stop()
			forged := m.Memory + "-" + keyInName(m.key) + "-99-"
			m.check(errors.Join(os.WriteFile(forged+"open", nil, 0o666), os.Chmod(forged+"open", 0o666), os.Symlink("/dev/null", forged+"link")))
			if os.Geteuid() == 0 {
				m.check(os.WriteFile(forged+"owned", nil, 0o644))
				if os.Chown(forged+"owned", 12345, 12345) != nil { // A user namespace may have no other user.
					m.check(os.Remove(forged + "owned"))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := provenMachine(t)
			event(m)
			m.want(Intact, true)
		})
	}
}

// failToStart stops two starts at the write of a file, just where a kill would.
func (m *machine) failToStart(file string) {
	m.check(os.MkdirAll(filepath.Join(file, "full"), 0o700))
	for range 2 {
		if m.do((*Dir).Begin) == nil {
			m.t.Fatal("a start does not write", file)
		}
	}
	m.check(os.RemoveAll(file))
}

func TestWhatLeavesNothingToSpeakForALog(t *testing.T) {
	for name, event := range map[string]func(*machine){
		"a boot": func(m *machine) { m.stop(); m.boot() },
		"a note that was saved over a boot": func(m *machine) {
			m.stop()
			old := memoFile{path: m.memoPath()}.read()
			old.boot[0]++
			contents, _ := memoFormat.Encode(&old)
			m.check(os.WriteFile(m.memoPath(), contents, 0o644))
		},
		"a damaged note": func(m *machine) { m.stop(); m.check(os.Truncate(m.memoPath(), 100)) },
		"a run in a container with a memory of its own": func(m *machine) {
			m.stop()
			host := m.Memory
			m.boot()
			m.run(1)
			m.Memory = host
		},
		"a backup from a release that had no stamp": func(m *machine) { m.stop(); m.check(os.Remove(filepath.Join(m.Data, "stamp"))) },
		"a lost disk":               func(m *machine) { m.stop(); m.check(os.RemoveAll(m.Data)) },
		"a move that is called off": func(m *machine) { m.stop(); m.check(errors.Join(m.do((*Dir).MoveOut), m.do((*Dir).MoveIn))) },
		"a log that is begun afresh": func(m *machine) {
			m.stop()
			m.check(m.do(beginAfresh))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := provenMachine(t)
			event(m)
			m.want(Doubted, false)
		})
	}
}

func beginAfresh(d *Dir) error {
	if err := errors.Join(d.Begin(), wal.Discard(d)); err != nil {
		return err
	}
	log, _, err := wal.Open(d)
	return errors.Join(err, log.Append([]byte("nothing has been signed"), 0), log.Close())
}

func TestTheMemoryShowsASnapshotOfBothDirectories(t *testing.T) {
	for name, since := range map[string]func(*machine){
		"a frame": func(m *machine) { m.write(1); m.stop() },
		"a start": func(m *machine) { m.stop(); m.run(0) },
	} {
		for _, booted := range []bool{false, true} {
			m := provenMachine(t)
			restore := m.snapshot()
			since(m)
			restore()
			frames := 0
			if booted { // Nothing accuses the log then, and nothing speaks for it.
				m.boot()
				frames = 3
			}
			t.Log(name, booted)
			m.wantFrames(frames)
			m.want(Doubted, false)
		}
	}
}

func TestTheMemoryShowsALastFrameThatHasGoneBlank(t *testing.T) {
	m := provenMachine(t)
	m.stop()
	files := m.backUp(m.Data)
	log := files["wal-0000000000000000"]
	clear(log[len(log)-512:])
	m.rewind(m.Data, files)
	m.check(os.RemoveAll(m.Guard))
	m.wantFrames(0)
	m.want(Doubted, false)
}

func TestAGrantEndsAndTheLogStaysIntact(t *testing.T) {
	m := provenMachine(t)
	m.check(m.dir.NoteProven(nil))
	m.stop()
	m.want(Intact, false)
}

func TestAPendingRequestOutlastsItsProcessAndSpeaksForNoLog(t *testing.T) {
	m := provenMachine(t)
	m.stop()
	m.boot()
	m.start()
	request := Grant{Roster: aGrant.Roster, Nonce: [16]byte{3}, Pending: true}
	m.check(m.dir.NoteProven(&request))
	m.stop()
	if m.start(); m.dir.Trust() != Doubted || m.dir.Grant() == nil || *m.dir.Grant() != request {
		t.Errorf("the trust is %d and the grant %v", m.dir.Trust(), m.dir.Grant())
	}
	m.stop()
}

func TestWhoBeginsALogDeclaresIt(t *testing.T) {
	m := withOneFrameOn(newMachineWithMemory(t), (*Dir).Prepare, (*Dir).Declare)
	m.want(Declared, false)
	m.boot()
	m.want(Doubted, false)

	rescued := provenMachine(t)
	rescued.stop()
	rescued.check(rescued.do(func(d *Dir) error { return errors.Join(beginAfresh(d), d.Declare()) }))
	rescued.want(Declared, false)
}

func TestANewKeyTakesOverAnIntactLogButNotItsGrant(t *testing.T) {
	m := provenMachine(t)
	m.stop()
	restore := m.snapshot()
	m.key = record.GenerateKey().Public()
	m.want(Declared, false)
	restore()
	m.want(Doubted, false)
}

func TestTheMemoryKnowsThatAKeyHasRun(t *testing.T) {
	m := provenMachine(t)
	m.stop()
	m.check(errors.Join(os.RemoveAll(m.Data), os.RemoveAll(m.Guard)))
	if err := m.do((*Dir).Prepare); !errors.Is(err, ErrHasRun) {
		t.Errorf("a key that has run passes for unused: %v", err)
	}
}

func TestADirectoryOnADiskIsNoMemory(t *testing.T) {
	m := newMachine(t)
	if m.Memory = filepath.Join(t.TempDir(), "ark"); inMemory(filepath.Dir(m.Memory)) {
		t.Skip("temporary directories are in memory here")
	}
	m.start()
	m.write(1)
	if m.check(m.dir.NoteProven(&aGrant)); m.dir.NoMemory == nil {
		t.Error("nothing says that there is no note")
	}
	m.stop()
	m.want(Doubted, false)
}

// takeVouches lets the running operator look for a word until ctx ends.
func (m *machine) takeVouches(ctx context.Context) (wait func()) {
	done := make(chan error)
	go func() { done <- m.dir.TakeVouches(ctx, func() {}) }()
	return func() { m.check(<-done) }
}

func TestAVouchSpeaksForTheRunningOperatorAndItsRestarts(t *testing.T) {
	m := newMachineWithMemory(t)
	m.start()
	m.write(1)
	ctx, stop := context.WithCancel(t.Context())
	wait := m.takeVouches(ctx)
	m.check(Vouch(ctx, m.Data))
	stop()
	wait()
	m.stop()
	m.want(Intact, false)
}

// An operator that has been vouched for after a power cut may run for months. If a spare then takes its seat, it must not vote in the
// spare's life on that old word.
func TestAVouchEndsWithTheGrantThatFollowsIt(t *testing.T) {
	m := newMachineWithMemory(t)
	m.start()
	defer m.stop()
	ctx, stop := context.WithCancel(t.Context())
	defer m.takeVouches(ctx)()
	defer stop()
	request := &Grant{Roster: aGrant.Roster, Nonce: aGrant.Nonce, Pending: true}
	for range 2 {
		m.check(Vouch(ctx, m.Data))
		for _, step := range []*Grant{request, nil, &aGrant} { // It asks, votes from its disk, and is let in.
			if m.check(m.dir.NoteProven(step)); !m.dir.Vouched() {
				t.Fatalf("the vouch has ended at %+v, while the operator may need it", step)
			}
		}
		if m.check(m.dir.NoteProven(nil)); m.dir.Vouched() {
			t.Fatal("the vouch outlasts the grant")
		}
	}
}

// Two containers on one host have one boot. Each must still take the other's request to rejoin for a stranger's.
func TestOnlyProcessesThatShareTheirNotesShareABoot(t *testing.T) {
	one, other := newMachineWithMemory(t), newMachineWithMemory(t)
	before := one.Boot()
	one.start()
	one.stop()
	if one.Boot() != before {
		t.Error("a restart looks like a boot")
	}
	if other.Boot() == before {
		t.Error("two places for notes have one boot")
	}
	noteless := Paths{Memory: "/no/such/tmpfs/ark"}
	if first := noteless.Boot(); first == noteless.Boot() {
		t.Error("two processes that keep no notes have one boot")
	}
}

func TestAVouchInASnapshotSpeaksForNothing(t *testing.T) {
	m := newMachineWithMemory(t)
	m.start()
	m.write(1)
	m.check(offer(filepath.Join(m.Data, vouchFormat.Kind), m.dir.records.stamp.run))
	m.stop()
	m.boot()
	m.start()
	ctx, stop := context.WithTimeout(t.Context(), 5*vouchEvery)
	defer stop()
	m.takeVouches(ctx)()
	m.stop()
	if err := Vouch(ctx, m.Data); !errors.Is(err, ErrNotRunning) {
		t.Errorf("a stopped operator is vouched for: %v", err)
	}
	m.want(Doubted, false)
}

func TestANoteThatIsDeletedUnderARunningOperatorIsMadeAgain(t *testing.T) {
	m := provenMachine(t)
	m.check(os.Remove(m.memoPath()))
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		m.takeVouches(ctx)()
	})
	m.write(1)
	if r, err := read(m.Paths, m.key); err != nil || r.memo.trust != Intact || r.memo.position != r.end() {
		t.Fatalf("a kill would leave the note %+v (%v)", r.memo, err)
	}
	m.check(os.Remove(m.memoPath()))
	m.stop()
	m.want(Intact, true)
}

// The disk has been replaced, so the data directory is root's, and nothing on it shows which user the operator ran as.
func TestRootFindsTheNoteOfAUserWhoHasHadTheKey(t *testing.T) {
	const operator, stranger = 12345, 12346
	for owner, want := range map[int]error{operator: ErrHasRun, stranger: nil} {
		m, key := newMachineWithMemory(t), record.GenerateKey()
		m.Paths, m.key = m.For(key), key.Public()
		m.start()
		m.write(1)
		m.check(m.dir.NoteProven(&aGrant))
		m.stop()
		note := strings.TrimSuffix(m.memoPath(), m.seal(os.Geteuid())) + m.seal(operator)
		m.check(errors.Join(os.Rename(m.memoPath(), note), os.RemoveAll(m.Data), os.RemoveAll(m.Guard)))
		if os.Chown(note, owner, owner) != nil {
			t.Skip("only root can give a file to another user")
		}
		if err := m.do((*Dir).Prepare); !errors.Is(err, want) {
			t.Errorf("beside a note of user %d, got %v, want %v", owner, err, want)
		}
	}
}

func TestAKeyDoesNotRunTwiceOnAMachineWithTwoGuards(t *testing.T) {
	first, second := newMachineWithMemory(t), newMachine(t)
	second.Memory = first.Memory
	second.open()
	first.start()
	first.write(1)
	first.check(first.dir.NoteProven(&aGrant))
	if err := errors.Join(second.dir.Begin(), second.dir.Close()); !errors.Is(err, disk.ErrInUse) {
		t.Errorf("one that starts at the same time gets %v", err)
	}
	data, err := disk.OpenDir(second.Data)
	second.check(err)
	defer data.Close()
	if _, err := Open(second.Paths, data, second.key); !errors.Is(err, disk.ErrInUse) {
		t.Errorf("one that starts later gets %v", err)
	}
	first.stop()
	first.want(Intact, true)
}

// A sync has failed, and the disk shows what its blocks held before.
func TestOnlyDamageBeyondTheNoteInMemoryIsCutOff(t *testing.T) {
	for name, test := range map[string]struct {
		over   int
		booted bool
		want   error
	}{"beyond the note": {}, "within the note": {over: 512, want: wal.ErrCorrupt}, "with no note": {booted: true, want: wal.ErrCorrupt}} {
		m := provenMachine(t)
		if m.stop(); test.booted {
			m.boot()
		}
		log, err := os.ReadFile(m.firstSegment())
		m.check(errors.Join(err, os.WriteFile(m.firstSegment(), append(log[:len(log)-test.over], strings.Repeat("stale", 400)...), 0o600)))
		err = m.do(func(d *Dir) error {
			log, _, err := wal.Open(d)
			if err != nil {
				return err
			}
			return log.Close()
		})
		if !errors.Is(err, test.want) {
			t.Errorf("%s: %v", name, err)
		} else if err == nil {
			m.wantFrames(3)
			m.want(Intact, true)
		}
	}
}

func TestTheMemoryKnowsThatAKeyHasRunAfterAMoveIn(t *testing.T) {
	for _, steps := range []string{"in A", "out A, in A", "start A"} {
		for _, restoredAgain := range []bool{false, true} {
			m := withOneFrameOn(newMachineWithMemory(t), (*Dir).Prepare, (*Dir).Declare)
			restore := m.snapshot()
			m.start()
			m.write(1)
			m.check(m.dir.NoteProven(&aGrant))
			m.stop()
			restore()
			if m.move(steps); restoredAgain {
				restore()
			}
			m.check(os.RemoveAll(m.Data))
			if err := m.do((*Dir).Prepare); !errors.Is(err, ErrHasRun) {
				t.Errorf("after %q, a key that has run passes for unused: %v", steps, err)
			}
		}
	}
}

func TestAMoveOutThatFailsLeavesNothingToSpeakForTheLog(t *testing.T) {
	m := provenMachine(t)
	m.stop()
	obstacle := filepath.Join(m.Guard, "keys.new")
	m.check(os.MkdirAll(filepath.Join(obstacle, "full"), 0o700))
	if m.do((*Dir).MoveOut) == nil {
		t.Fatal("the move has succeeded")
	}
	m.check(os.RemoveAll(obstacle))
	m.want(Doubted, false)
}

func TestANoteOfTheLastReleaseStillSpeaksForTheLog(t *testing.T) {
	m := provenMachine(t)
	m.stop()
	whole := codec.Append(nil, new(memoFile{path: m.memoPath()}.read()))
	contents, err := memoFormat.Encode(codec.Func(func(c *codec.Codec) { c.Fixed(whole[:len(whole)-2]) }))
	m.check(errors.Join(err, os.WriteFile(m.memoPath(), contents, 0o644)))
	m.want(Intact, true)
}
