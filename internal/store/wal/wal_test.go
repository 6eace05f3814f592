package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
)

func payload(i int) []byte { return bytes.Repeat([]byte{byte(i + 1)}, 10+i%40) }

// open returns a log with tiny segments, and checks that it holds a run of payloads. It returns the run's bounds.
func open(t *testing.T, fs disk.FS) (l *Log, first, end int) {
	t.Helper()
	l, frames, err := Open(fs)
	if err != nil {
		t.Fatal(err)
	}
	l.limit, end = 3*sector, int(l.next)
	first = end - len(frames)
	for i, frame := range frames {
		if !bytes.Equal(frame, payload(first+i)) {
			t.Fatalf("frame %d is %x", first+i, frame)
		}
	}
	return l, first, end
}

func filled(t *testing.T, frames int) *faultfs.Memory {
	fs := faultfs.NewMemory()
	l, _, _ := open(t, fs)
	for i := range frames {
		if err := l.Append(payload(i), uint64(i)); err != nil {
			t.Fatal(err)
		}
	}
	return fs
}

func TestEveryStepMayFail(t *testing.T) {
	for step := 1; step < 70; step++ {
		for _, how := range []faultfs.Failure{faultfs.Lost, faultfs.Kept} {
			fs := faultfs.NewMemory()
			l, _, _ := open(t, fs)
			fs.FailStep(step, how)
			saved, floor := 0, 0
			for ; saved < 40 && l.Append(payload(saved), uint64(saved)) == nil; saved++ {
				floor = max(0, saved-5)
				l.Trim(uint64(floor))
			}
			if saved < 40 && l.Append(nil, 0) == nil {
				t.Fatalf("step %d: appended after a failure", step)
			}
			fs.Crash(rand.New(rand.NewPCG(uint64(step), 0)))
			l, first, end := open(t, fs)
			if first > floor || end < saved || end > saved+1 {
				t.Fatalf("step %d: holds frames %d to %d, wanted %d to %d", step, first, end, floor, saved)
			}
			if err := l.Append(payload(end), 0); err != nil {
				t.Fatal(err)
			}
			if _, _, after := open(t, fs); after != end+1 {
				t.Fatalf("step %d: lost the frame after the restart", step)
			}
		}
	}
}

func TestEveryFlippedByteIsReported(t *testing.T) {
	fs := filled(t, 10)
	names, _ := fs.List()
	for _, name := range names {
		for at, damaged := int64(0), fs.Clone(); damaged.Flip(name, at); at, damaged = at+1, fs.Clone() {
			if _, _, err := Open(damaged); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("%s, byte %d: %v", name, at, err)
			}
		}
	}
}

func TestMissingFramesAreReported(t *testing.T) {
	gap, short := filled(t, 10), filled(t, 10)
	names, _ := gap.List()
	gap.Remove(names[1])
	f, _ := short.Open(names[0])
	f.Truncate(2 * sector)
	for _, fs := range []disk.FS{gap, short} {
		if _, _, err := Open(fs); !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
	}
}

// trimmedOnce returns a log of four segments that has given up the first.
func trimmedOnce(t *testing.T) *faultfs.Memory {
	fs := filled(t, 12)
	l, _, _ := open(t, fs)
	if err := l.Trim(3); err != nil {
		t.Fatal(err)
	}
	if _, first, end := open(t, fs); first != 3 || end != 12 {
		t.Fatalf("holds frames %d to %d", first, end)
	}
	return fs
}

func TestLostOldestSegmentsDoNotPassForTrimmed(t *testing.T) {
	for _, c := range []struct {
		name string
		fs   *faultfs.Memory
		lost []string
	}{
		{"never trimmed", filled(t, 12), []string{SegmentName(0)}},
		{"the oldest that was kept", trimmedOnce(t), []string{SegmentName(3)}},
		{"all but the newest", trimmedOnce(t), []string{SegmentName(3), SegmentName(6)}},
		{"the start file too", trimmedOnce(t), []string{startFormat.Kind, SegmentName(3)}},
		{"all but the start file", trimmedOnce(t), []string{SegmentName(3), SegmentName(6), SegmentName(9)}},
	} {
		for _, name := range c.lost {
			if err := c.fs.Remove(name); err != nil {
				t.Fatal(err)
			}
		}
		if _, frames, err := Open(c.fs); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: %d frames are left: %v", c.name, len(frames), err)
		}
		if err := SetAside(c.fs); err != nil {
			t.Fatal(err)
		}
		if _, _, end := open(t, c.fs); end != 0 {
			t.Errorf("%s: the new log begins at frame %d", c.name, end)
		}
	}
}

func TestDamagedStartFileIsReported(t *testing.T) {
	fs := trimmedOnce(t)
	for at, damaged := int64(0), fs.Clone(); damaged.Flip(startFormat.Kind, at); at, damaged = at+1, fs.Clone() {
		if _, _, err := Open(damaged); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("byte %d: %v", at, err)
		}
	}
}

func TestTornTail(t *testing.T) {
	at := 2 * sector
	whole := appendFrame(nil, at, bytes.Repeat([]byte{7}, 2000), 1)
	holed := slices.Clone(whole)
	clear(holed[sector : 2*sector])
	headless := slices.Concat(make([]byte, sector), whole[sector:])
	for _, tail := range [][]byte{whole[:1], whole[:headerSize], whole[:len(whole)-1], holed, headless, make([]byte, len(whole))} {
		fs := filled(t, 1)
		f, _ := fs.Open(SegmentName(0))
		f.Append(tail)
		if _, _, end := open(t, fs); end != 1 || f.Size() != int64(at) {
			t.Fatalf("kept %d frames, %d bytes", end, f.Size())
		}
	}
}

func TestInterruptedSetAsideLeavesAllOrNothing(t *testing.T) {
	for step := 1; step < 8; step++ {
		fs := filled(t, 10)
		fs.FailStep(step, faultfs.Kept)
		SetAside(fs)
		if _, frames, err := Open(fs); len(frames) > 0 || err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatalf("step %d: %d frames, %v", step, len(frames), err)
		}
	}
}

func TestTrimKeepsTheNewestFrame(t *testing.T) {
	fs := filled(t, 8)
	fs.Open(SegmentName(8)) // a crash came between making a segment and writing to it
	l, _, _ := open(t, fs)
	if err := l.Trim(1000); err != nil {
		t.Fatal(err)
	}
	if _, first, end := open(t, fs); first == 0 || first == end || end != 8 {
		t.Fatalf("holds frames %d to %d", first, end)
	}
}

func TestTrimWhileAppending(t *testing.T) {
	dir, err := disk.OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	l, _, _ := open(t, faultfs.Volatile(dir))
	trimmed := make(chan error, 30)
	for i := range cap(trimmed) {
		if err := l.Append(payload(i), uint64(i)); err != nil {
			t.Fatal(err)
		}
		go func() { trimmed <- l.Trim(uint64(i / 2)) }()
	}
	for range cap(trimmed) {
		if err := <-trimmed; err != nil {
			t.Fatal(err)
		}
	}
	l.Close()
	l, first, end := open(t, dir)
	defer l.Close()
	if first == 0 || first > 14 || end != 30 {
		t.Fatalf("holds frames %d to %d", first, end)
	}
}

func TestFullDisk(t *testing.T) {
	fs := filled(t, 2)
	fs.SetCapacity(fs.Used() + 25)
	l, _, _ := open(t, fs)
	if err := l.Append(payload(2), 2); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	if _, _, end := open(t, fs); end != 2 {
		t.Fatalf("kept %d frames", end)
	}
}

func TestASlowLogStaysShort(t *testing.T) {
	fs := faultfs.NewMemory()
	l, _, _ := open(t, fs)
	l.limit = segmentSize
	const frames = 20 * segmentTrims
	for i := range frames {
		if err := errors.Join(l.Append(payload(i), uint64(i)), l.Trim(uint64(i))); err != nil {
			t.Fatal(err)
		}
	}
	if _, first, end := open(t, fs); end != frames || end-first > segmentTrims {
		t.Errorf("it holds the frames from %d to %d, of which only the last is needed", first, end)
	}
}

// The process ends at the failure, and is started again with no boot, so that it can read what its disk never took.
func TestFramesThatAreFoundAfterAFailedSyncOutlastAPowerCut(t *testing.T) {
	for step := 1; step < 20; step++ {
		fs := faultfs.NewMemory()
		l, _, _ := open(t, fs)
		fs.FailStep(step, faultfs.Lost)
		for i := 0; l.Append(payload(i), 0) == nil; i++ {
		}
		l, _, found := open(t, fs)
		if err := l.Append(payload(found), 0); err != nil {
			t.Fatal(err)
		}
		fs.Crash(nil)
		if _, _, end := open(t, fs); end != found+1 {
			t.Fatalf("step %d: %d of %d frames are left", step, end, found+1)
		}
	}
}
