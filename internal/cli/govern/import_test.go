package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAnImportLeavesPagesThatHaveLostTheirCheckpointAlone(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "genesis", "import", u.claimsFile("claims", "one"), "--ledger", u.file("mirror"), "--out", u.file("first.json"))
	must(0, os.Remove(u.file("mirror/shard-0/ledger-checkpoint")))
	pages := u.file("mirror/shard-0/ledger-pages")
	before := string(must(os.ReadFile(pages)))

	code, output := u.ark("genesis", "import", u.claimsFile("others", "two"), "--ledger", u.file("mirror"), "--out", u.file("second.json"))
	if code != exitUsage || string(must(os.ReadFile(pages))) != before {
		t.Errorf("the import ends with %d, and should have changed nothing:\n%s", code, output)
	}
}

func TestAnImportThatHasFailedCanBeRepeatedInItsDirectory(t *testing.T) {
	u := newUser(t)
	var names []string
	for i := range 100 { // They fill a page, which is written before the second file is read.
		names = append(names, fmt.Sprint("name", i))
	}
	claims, command := u.claimsFile("claims", names...), []string{"genesis", "import", "--ledger", u.file("imported"), "--out", u.file("final.json")}
	u.want(exitInvalid, append(command, claims, u.claimsFile("rival", names[0]))...)
	u.want(exitOK, append(command, claims)...)
}

// claimsFile writes large claims of some names to a file for an import, and returns its path.
func (u *user) claimsFile(file string, names ...string) string {
	var lines strings.Builder
	for _, name := range names {
		lines.WriteString(u.want(exitOK, "genesis", "enrol", name, "; "+strings.Repeat("x", 4000)))
	}
	must(0, os.WriteFile(u.file(file), []byte(lines.String()), 0o600))
	return u.file(file)
}

func TestAnEnrolmentListIsReadAsEditorsSaveIt(t *testing.T) {
	u := newUser(t)
	one, two := u.want(exitOK, "genesis", "enrol", "one"), u.want(exitOK, "genesis", "enrol", "two")
	imports := 0
	importing := func(code exit, list string) string {
		imports++
		path := u.file(fmt.Sprint("list", imports))
		must(0, os.WriteFile(path, []byte(list), 0o600))
		if output := u.want(code, "genesis", "import", path, "--ledger", path+".ledger", "--out", path+".json"); code != exitOK {
			return output
		}
		return string(must(os.ReadFile(path + ".json")))
	}
	want := importing(exitOK, one+two)
	for about, list := range map[string]string{
		"two files with marks, joined": "\ufeff" + one + "\ufeff" + two,
		"lone returns and a comment":   strings.ReplaceAll("# ours\n"+one+"\n"+two, "\n", "\r"),
		"UTF-16":                       must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(one + two)),
	} {
		if importing(exitOK, list) != want {
			t.Errorf("%s: another genesis", about)
		}
	}
	for list, cause := range map[string]string{"\n": "holds no claims", one + strings.Repeat("A", 1<<17): "line 2: too long", "A\x00B\x00": "UTF-16"} {
		if output := importing(exitInvalid, list); !strings.Contains(output, cause) {
			t.Errorf("%.20q: %s", list, output)
		}
	}
}
