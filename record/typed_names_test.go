package record_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/ark-registry/ark/record"
)

// The tests of the JavaScript and the Python read the same file. It gives each name's canonical form, or "" if that cannot be claimed.
func TestTypedNamesAreJudgedAsInTheOtherLibraries(t *testing.T) {
	text, err := os.ReadFile("testdata/typed-names.json")
	if err != nil {
		t.Fatal(err)
	}
	var names map[string]string
	if err := json.Unmarshal(text, &names); err != nil {
		t.Fatal(err)
	}
	for typed, want := range names {
		if got, err := record.Canonical(typed); (err == nil) != (want != "") || err == nil && got != want {
			t.Errorf("%q gives %q, %v; want %q", typed, got, err, want)
		}
	}
}
