package home_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/serve"
)

func TestFilesOfAnotherFormatAreRefusedAndLeftAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := home.WriteNote(path, "ark/seen/1", []byte("7\n")); err != nil {
		t.Fatal(err)
	}
	if body, err := home.ReadNote(path, "ark/seen/1"); body != "7\n" || err != nil {
		t.Errorf("read %q, %v", body, err)
	}
	for newer, use := range map[string]func() error{
		"ark/seen/2\n7\n":                    func() error { return home.WriteNote(path, "ark/seen/1", []byte("8\n")) },
		"ark/keys/2\n":                       func() error { _, err := home.ReadNote(path, "ark/keys/1"); return err },
		`{"format":"ark/seat/3","name":"a"}`: func() error { _, err := serve.ReadSeat(path); return err },
	} {
		if err := os.WriteFile(path, []byte(newer), 0o644); err != nil {
			t.Fatal(err)
		}
		err := use()
		if after, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), "has the format") || string(after) != newer {
			t.Errorf("%q: %v; the file now holds %q", newer, err, after)
		}
	}
}
