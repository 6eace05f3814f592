package compose

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnImportDoesNotGuessWhetherAnEscapeIsOctal(t *testing.T) {
	const unclear = "$ORIGIN example.com.\n@ TXT top\n" + `a\040b TXT hi` + "\n"
	for beside, want := range map[string]string{
		"":                   "",
		`\052 TXT octal`:     `a\032b `,
		`c\032d TXT decimal`: `a\040b `,
	} {
		got, err := Import("a.ark", []byte(unclear+beside), "")
		switch {
		case err != nil:
			t.Errorf("beside %q: %v", beside, err)
		case want == "" && (strings.Contains(string(got.Data), "hi") || !strings.Contains(fmt.Sprint(got.Omissions), "octal")),
			want != "" && (!strings.Contains(string(got.Data), want) || len(got.Omissions) > 0):
			t.Errorf("beside %q the data is %q, and %v is left out", beside, got.Data, got.Omissions)
		}
	}
}
