package cli

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestWatchReportsAVersionThatWasGivenUp(t *testing.T) {
	claim := func() *record.Record {
		key := record.GenerateKey()
		r, err := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(key.Public())}.Sign(record.Digest{}, nil, key)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	mine := claim()
	for now, lines := range map[*record.Record]int{mine: 0, nil: 1, claim(): 2} {
		var output strings.Builder
		a, w := &app{stdout: &output}, &watched{name: "a.ark", started: true, version: 1, last: mine}
		for range 2 {
			if err := a.reportVersions(t.Context(), nil, w, now); err != nil {
				t.Fatal(err)
			}
		}
		if got := output.String(); strings.Count(got, "a.ark version 1") != lines || strings.Contains(got, "given up") != (lines > 0) {
			t.Errorf("want %d reports, got %q", lines, got)
		}
	}
}
