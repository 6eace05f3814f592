package disk_test

import (
	"bytes"
	"errors"
	"log/slog"
	"maps"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
)

var notes = disk.Format{Kind: "notes", Version: 1}

type note string

func (n *note) Code(c *codec.Codec) { c.String((*string)(n), 10) }

func written(t *testing.T, format disk.Format, v codec.Value) string {
	fs := faultfs.NewMemory()
	if err := format.Write(fs, v); err != nil {
		t.Fatal(err)
	}
	return fs.Contents()[format.Kind]
}

// Releases tell each other's files apart by this line, so its form must never change.
func TestFirstLine(t *testing.T) {
	if line := string(disk.Format{Kind: "wal", Version: 1}.Line()); line != "ark wal 1 886b570b\n" {
		t.Fatal(line)
	}
}

func TestSmallFile(t *testing.T) {
	fs := faultfs.NewMemory()
	var got note
	if found, err := notes.Read(fs, &got); found || err != nil {
		t.Fatal(found, err)
	}
	if err := notes.Write(fs, new(note("kept"))); err != nil {
		t.Fatal(err)
	}
	if notes.Write(fs, new(note("too long to be read back"))) == nil {
		t.Error("wrote what cannot be read")
	}
	if found, err := notes.Read(fs, &got); !found || err != nil || got != "kept" {
		t.Fatal(got, err)
	}
}

func TestUnknownFormatIsRefusedAndLeftAlone(t *testing.T) {
	newer := written(t, disk.Format{Kind: "notes", Version: 2}, new(note("text")))
	for _, file := range []struct{ contents, complaint string }{
		{newer, `version 2 of the format "notes"`},
		{strings.Replace(newer, "2", "1", 1), "begins with"},
		{written(t, disk.Format{Kind: "other", Version: 1}, new(note("text"))), `the format "other"`},
		{"ark/v2\n\n" + written(t, notes, new(note("text"))), `begins with "ark/v2`},
		{written(t, notes, codec.Func(func(c *codec.Codec) { c.Fixed([]byte{99}) })), "does not decode"},
	} {
		fs := faultfs.NewMemory()
		fs.Put("notes", file.contents)
		err := notes.ReadOrSetAside(fs, new(note))
		if !errors.Is(err, disk.ErrUnknownFormat) || !strings.Contains(err.Error(), file.complaint) || fs.Steps() > 0 {
			t.Errorf("%q: %v, after %d changes", file.contents, err, fs.Steps())
		}
	}
}

func TestAnyDamagedByteSetsTheFileAside(t *testing.T) {
	good := written(t, notes, new(note("text")))
	for at := range len(good) {
		damaged := []string{good[:at], strings.Repeat("\x00", at)}
		for change := 1; change < 256; change++ {
			damaged = append(damaged, good[:at]+string([]byte{good[at] ^ byte(change)})+good[at+1:])
		}
		for _, contents := range damaged {
			fs := faultfs.NewMemory()
			fs.Put("notes", contents)
			fs.Put("damaged-1-notes", "earlier")
			var got note
			err := notes.ReadOrSetAside(fs, &got)
			want := map[string]string{"damaged-1-notes": "earlier", "damaged-2-notes": contents}
			if err != nil || got != "" || !maps.Equal(fs.Contents(), want) {
				t.Fatalf("%q: read %q, %v, and left %q", contents, got, err, fs.Contents())
			}
		}
	}
}

func TestWhatIsSetAsideIsLogged(t *testing.T) {
	fs := faultfs.NewMemory()
	fs.Put("log", "good, bad")
	var logged bytes.Buffer
	log := slog.New(slog.NewTextHandler(&logged, nil))
	disk.WarnOfAside(fs, log)
	if err := disk.CopyAside(fs, "log", 6); err != nil || logged.Len() > 0 || fs.Contents()["damaged-1-log-from-6"] != "bad" {
		t.Fatal(err, &logged, fs.Contents())
	}
	disk.WarnOfAside(fs, log)
	if !strings.Contains(logged.String(), "files=[damaged-1-log-from-6]") {
		t.Fatal(&logged)
	}
}
