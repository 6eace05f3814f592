package loopback

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAnExitOverANewerFormatIsARefusal(t *testing.T) {
	for script, want := range map[string]bool{
		`echo '{"stats":{"state":"recovering"}}'; sleep 0.1; echo 'arklab: unknown format: wal-0 is in version 4' >&2; exit 1`: true,
		`echo 'arklab: the disk is full' >&2; exit 1`:       false,
		`echo '{"stats":{"state":"live"}}'; exec sleep 600`: false,
	} {
		c := &Cluster{dir: t.TempDir(), OnCrash: func(_ int, err error) { t.Error(err) }}
		c.operators[3].program = "newer"
		older := filepath.Join(c.dir, "older")
		if err := os.WriteFile(older, []byte("#!/bin/sh\n"+script+"\n"), 0o755); err != nil {
			t.Fatal(err)
		}
		got := c.Refuses(t.Context(), 3, older)
		if o := &c.operators[3]; got != want || c.err != nil || o.Process() != nil || o.program != "newer" {
			t.Errorf("%s: refused: %v, error %v, and the seat has %s", script, got, c.err, o.program)
		}
	}
}
