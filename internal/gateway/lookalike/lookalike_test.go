package lookalike

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestWarning(t *testing.T) {
	for typed, want := range map[string]string{
		"paypal": "", "modern-0": "", "bücher": "", "пример": "", "ελλάδα": "", "東京タワーtv": "", "한국abc": "", "مثال": "",
		"pаypal": "mixes Cyrillic and Latin letters, and looks like paypal.ark",
		"gοogle": "mixes Greek and Latin letters, and looks like google.ark",
		"shopж":  "mixes Cyrillic and Latin letters",
		"한국タワー":  "mixes Hangul and Katakana letters",
		"аррӏе":  ") looks like apple.ark",
		"ɡoogle": ") looks like google.ark",
	} {
		name, err := record.Canonical(typed)
		if err != nil {
			t.Fatal(err)
		}
		if got := Warning(name); !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("Warning(%s) = %q, want %q", typed, got, want)
		}
	}
}
