package loopback

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAnExitOverANewerFormatIsARefusal(t *testing.T) {
	type end struct{ refused, crashed bool }
	for script, want := range map[string]end{
		`echo '{"stats":{"state":"recovering"}}'; sleep 0.1; echo 'arklab: unknown format: wal-0 is in version 4' >&2; exit 1`: {refused: true},
		`echo 'arklab: the disk is full' >&2; exit 1`:       {crashed: true},
		`echo '{"stats":{"state":"live"}}'; exec sleep 600`: {},
	} {
		var got end
		c := &Cluster{dir: t.TempDir(), OnCrash: func(int, error) { got.crashed = true }}
		c.operators[3].program = "newer"
		older := filepath.Join(c.dir, "older")
		if err := os.WriteFile(older, []byte("#!/bin/sh\n"+script+"\n"), 0o755); err != nil {
			t.Fatal(err)
		}
		got.refused = c.Refuses(t.Context(), 3, older)
		if o := &c.operators[3]; got != want || c.err != nil || o.Process() != nil || o.program != "newer" {
			t.Errorf("%s: %+v, error %v, and the seat has %s", script, got, c.err, o.program)
		}
	}
}
