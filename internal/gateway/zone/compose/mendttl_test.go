package compose

import "testing"

func TestAnEditThatRemovesASetsFirstLineLeavesTheRestTheirTTL(t *testing.T) {
	const before = "www 30 A 192.0.2.1\nwww A 192.0.2.2 ; spare\nwww IN A 192.0.2.3\nwww 300 A 192.0.2.4\n"
	for typed, want := range map[string]string{
		"www A 192.0.2.2 ; spare\nwww IN A 192.0.2.3\n": "www 30 A 192.0.2.2 ; spare\nwww IN A 192.0.2.3\n",
		"www TXT hi\n\tA 192.0.2.2\n":                   "www TXT hi\n\t30 A 192.0.2.2\n",
		"www IN A 192.0.2.3\n":                          "www 30 IN A 192.0.2.3\n",
		// In these the owner has chosen the TTL, or has kept the line that gives it.
		before:                  "",
		"www 300 A 192.0.2.4\n": "",
		"www A 192.0.2.1\nwww A 192.0.2.2 ; spare\n":   "",
		"www 9 A 192.0.2.9\nwww A 192.0.2.2 ; spare\n": "",
		"$TTL 60\nwww A 192.0.2.2 ; spare\n":           "",
	} {
		got, warnings, err := Mend("a.ark", []byte(before), []byte(typed))
		if want == "" {
			want = typed
		} else if len(warnings) != 1 {
			t.Errorf("%q has the warnings %q", typed, warnings)
		}
		if err != nil || string(got) != want {
			t.Errorf("%q becomes %q, %v", typed, got, err)
		}
	}
}
