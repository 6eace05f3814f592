package wal

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/internal/store/disk"
)

func TestAnAdministratorsFilesAreNoPartOfTheLog(t *testing.T) {
	fs := filled(t, 5)
	segment := fs.Contents()[SegmentName(0)]
	strays := []string{SegmentName(0) + ".bak", "wal-notes.txt", "wal-start.old", "damaged-1-" + SegmentName(0) + ".bak", "damaged-x-" + SegmentName(0)}
	for _, name := range strays {
		fs.Put(name, segment)
	}
	if _, first, end := open(t, fs); first != 0 || end != 5 {
		t.Fatalf("the log has frames %d to %d", first, end)
	}
	if frames, err := Salvage(fs); len(frames) != 5 {
		t.Errorf("%d frames are salvaged of 5: %v", len(frames), err)
	}
	for what, do := range map[string]func(disk.FS) error{"SetAside": SetAside, "Discard": Discard} {
		after := fs.Clone()
		if err := errors.Join(CopyAside(after), do(after)); err != nil {
			t.Fatal(err)
		}
		for _, name := range strays {
			if after.Contents()[name] != segment {
				t.Errorf("%s has touched %s", what, name)
			}
		}
	}
}
