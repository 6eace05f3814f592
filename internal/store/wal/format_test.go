package wal

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
)

func holding(t *testing.T, payloads ...[]byte) *faultfs.Memory {
	fs := faultfs.NewMemory()
	l, _, _ := Open(fs)
	for _, payload := range payloads {
		if err := l.Append(payload, 1); err != nil {
			t.Fatal(err)
		}
	}
	return fs
}

func TestPayloadsOfEveryLengthComeBack(t *testing.T) {
	var payloads [][]byte
	for length := range 3 * sector {
		payloads = append(payloads, bytes.Repeat([]byte{byte(length)}, length))
	}
	if _, frames, err := Open(holding(t, payloads...)); err != nil || !slices.EqualFunc(frames, payloads, bytes.Equal) {
		t.Fatal(len(frames), err)
	}
}

// Owners choose their data, so the last frame may hold sectors of zeros, or sectors that one flipped byte turns into zeros.
func TestDamageToTheLastFrameNeverPassesForATornWrite(t *testing.T) {
	zeros := make([]byte, 2*sector)
	for _, data := range [][]byte{bytes.Repeat([]byte{7}, 2*sector), zeros, slices.Concat(zeros, []byte{0xff}, zeros)} {
		fs := holding(t, []byte("first"), slices.Concat([]byte("an endorsement that was sent"), data, []byte("end")))
		for at, damaged := int64(0), fs.Clone(); damaged.Flip(SegmentName(0), at); at, damaged = at+1, fs.Clone() {
			if _, frames, err := Open(damaged); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("data of %d's, byte %d: %d frames of 2 are left: %v", data[0], at, len(frames), err)
			}
		}
	}
}

func TestBlankSectorBeforeALaterFrameIsDamage(t *testing.T) {
	fs := holding(t, make([]byte, 2*sector), []byte("last"))
	good := fs.Contents()[SegmentName(0)]
	for at := 0; at < len(good)-sector; at += sector {
		fs.Put(SegmentName(0), good[:at]+strings.Repeat("\x00", sector)+good[at+sector:])
		if _, _, err := Open(fs); !errors.Is(err, ErrCorrupt) {
			t.Errorf("the sector at %d: %v", at, err)
		}
	}
}

func TestTornPreamble(t *testing.T) {
	for _, torn := range [][]byte{preamble[:1], preamble[:sector-1], make([]byte, sector), preamble} {
		fs := filled(t, 3)
		fs.Put(SegmentName(3), string(torn))
		l, _, _ := open(t, fs)
		if err := l.Append(payload(3), 3); err != nil {
			t.Fatal(err)
		}
		if _, first, end := open(t, fs); first != 0 || end != 4 {
			t.Fatalf("holds frames %d to %d", first, end)
		}
	}
}

// After an upgrade and a step back, only the last segment may be of the newer format. Damage elsewhere must not hide that.
func TestUnknownFormatIsRefusedAndLeftAlone(t *testing.T) {
	newer := disk.Format{Kind: format.Kind, Version: format.Version + 1}
	for _, start := range []string{string(newer.Line()), "ark/v2\n\n"} {
		for _, name := range []string{SegmentName(9), startFormat.Kind} {
			fs := filled(t, 10)
			fs.Flip(SegmentName(0), sector)
			fs.Put(name, start+fs.Contents()[name])
			before := fs.Contents()
			_, _, err := Open(fs)
			if !errors.Is(err, disk.ErrUnknownFormat) || errors.Is(err, ErrCorrupt) || !maps.Equal(fs.Contents(), before) {
				t.Errorf("%s begins with %q: %v", name, start, err)
			}
		}
	}
}

// The first line of protocol 1's log is only a few bytes from today's, and must not pass for a damaged one.
func TestALogOfProtocol1IsRefusedAndLeftAlone(t *testing.T) {
	for version := 1; version <= 2; version++ {
		fs, line := filled(t, 10), string(disk.Format{Kind: "wal", Version: version}.Line())
		for name, contents := range fs.Contents() {
			fs.Put(name, line+contents[len(line):])
		}
		before := fs.Contents()
		_, _, err := Open(fs)
		if !errors.Is(err, disk.ErrUnknownFormat) || errors.Is(err, ErrCorrupt) || !maps.Equal(fs.Contents(), before) {
			t.Errorf("version %d: %v", version, err)
		}
	}
}

func asVersion3(fs *faultfs.Memory) *faultfs.Memory {
	line := string(disk.Format{Kind: "wal", Version: 3}.Line())
	for name, contents := range fs.Contents() {
		if _, isSegment := Segment(name); isSegment {
			fs.Put(name, line+contents[len(line):])
		}
	}
	return fs
}

func TestALogOfVersion3IsReadWhole(t *testing.T) {
	fs := filled(t, 10)
	_, want, _ := Open(fs.Clone())
	if _, frames, err := Open(asVersion3(fs)); err != nil || len(frames) != len(want) || len(want) == 0 {
		t.Errorf("%d of %d frames were read: %v", len(frames), len(want), err)
	}
}

// A program that knows only version 3 would take a newer frame under that version's line for damage.
func TestALogOfVersion3GoesOnInASegmentOfTodaysVersion(t *testing.T) {
	fs := asVersion3(holding(t, payload(0)))
	before := fs.Contents()[SegmentName(0)]
	l, _, _ := open(t, fs)
	if err := errors.Join(l.Append(payload(1), 1), l.Append(payload(2), 2)); err != nil {
		t.Fatal(err)
	}
	if after := fs.Contents(); len(after) != 2 || after[SegmentName(0)] != before || !strings.HasPrefix(after[SegmentName(1)], string(format.Line())) {
		t.Errorf("the old segment has grown by %d bytes, among %d files", len(after[SegmentName(0)])-len(before), len(after))
	}
	if _, first, end := open(t, fs); first != 0 || end != 3 {
		t.Errorf("holds frames %d to %d", first, end)
	}
}

func TestSetAsideKeepsEveryByte(t *testing.T) {
	fs, want := filled(t, 10), map[string]string{}
	for name, contents := range fs.Contents() {
		want["damaged-1-"+name] = contents
	}
	if err := SetAside(fs); err != nil || !maps.Equal(fs.Contents(), want) {
		t.Fatal(slices.Collect(maps.Keys(fs.Contents())), err)
	}
	if _, _, end := open(t, fs); end != 0 {
		t.Fatalf("%d frames are left", end)
	}
}
