package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"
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
