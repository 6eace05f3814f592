package govern

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestAnImportLeavesPagesThatHaveLostTheirCheckpointAlone(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "genesis", "import", claimsFile(u, "claims", "one"), "--ledger", u.File("mirror"), "--out", u.File("first.json"))
	clitest.Must(0, os.Remove(u.File("mirror/shard-0/ledger-checkpoint")))
	pages := u.File("mirror/shard-0/ledger-pages")
	before := string(clitest.Must(os.ReadFile(pages)))

	code, output := u.Ark("genesis", "import", claimsFile(u, "others", "two"), "--ledger", u.File("mirror"), "--out", u.File("second.json"))
	if code != exit.Usage || string(clitest.Must(os.ReadFile(pages))) != before {
		t.Errorf("the import ends with %d, and should have changed nothing:\n%s", code, output)
	}
}

func TestAnImportThatHasFailedCanBeRepeatedInItsDirectory(t *testing.T) {
	u := clitest.NewUser(t)
	var names []string
	for i := range 100 { // They fill a page, which is written before the second file is read.
		names = append(names, fmt.Sprint("name", i))
	}
	claims, command := claimsFile(u, "claims", names...), []string{"genesis", "import", "--ledger", u.File("imported"), "--out", u.File("final.json")}
	u.Want(exit.Invalid, append(command, claims, claimsFile(u, "rival", names[0]))...)
	u.Want(exit.OK, append(command, claims)...)
}

func TestAnImportRefusesANameServerInANameThatItLacks(t *testing.T) {
	u := clitest.NewUser(t)
	clitest.Must(0, os.WriteFile(u.File("shop"), []byte(u.Want(exit.OK, "genesis", "enrol", "shop", "@ NS ns.host.ark.")), 0o600))
	command := []string{"genesis", "import", "--ledger", u.File("imported"), "--out", u.File("final.json"), u.File("shop")}
	if output := u.Want(exit.Invalid, command...); !strings.Contains(output, "shop.ark: the name server ns.host.ark. is in host.ark") {
		t.Errorf("it says:\n%s", output)
	}
	u.Want(exit.OK, append(command, claimsFile(u, "host", "host"))...)
}

// claimsFile writes large claims of some names to a file for an import, and returns its path.
func claimsFile(u *clitest.User, file string, names ...string) string {
	var lines strings.Builder
	for _, name := range names {
		lines.WriteString(u.Want(exit.OK, "genesis", "enrol", name, "; "+strings.Repeat("x", 4000)))
	}
	clitest.Must(0, os.WriteFile(u.File(file), []byte(lines.String()), 0o600))
	return u.File(file)
}

func TestAnEnrolmentListIsReadAsEditorsSaveIt(t *testing.T) {
	u := clitest.NewUser(t)
	one, two := u.Want(exit.OK, "genesis", "enrol", "one"), u.Want(exit.OK, "genesis", "enrol", "two")
	imports := 0
	importing := func(code exit.Code, list string) string {
		imports++
		path := u.File(fmt.Sprint("list", imports))
		clitest.Must(0, os.WriteFile(path, []byte(list), 0o600))
		if output := u.Want(code, "genesis", "import", path, "--ledger", path+".ledger", "--out", path+".json"); code != exit.OK {
			return output
		}
		return string(clitest.Must(os.ReadFile(path + ".json")))
	}
	want := importing(exit.OK, one+two)
	for about, list := range map[string]string{
		"two files with marks, joined": "\ufeff" + one + "\ufeff" + two,
		"lone returns and a comment":   strings.ReplaceAll("# ours\n"+one+"\n"+two, "\n", "\r"),
		"UTF-16":                       clitest.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(one + two)),
	} {
		if importing(exit.OK, list) != want {
			t.Errorf("%s: another genesis", about)
		}
	}
	for list, cause := range map[string]string{"\n": "holds no claims", one + strings.Repeat("A", 1<<17): "line 2: too long", "A\x00B\x00": "UTF-16"} {
		if output := importing(exit.Invalid, list); !strings.Contains(output, cause) {
			t.Errorf("%.20q: %s", list, output)
		}
	}
}

func TestAnImportReportsEveryConflictAtOnce(t *testing.T) {
	u := clitest.NewUser(t)
	write := func(file, text string) string {
		clitest.Must(0, os.WriteFile(u.File(file), []byte(text), 0o600))
		return u.File(file)
	}
	reserved, sunrise := u.File("reserved"), u.File("sunrise")
	u.Want(exit.OK, "keygen", u.File("trustee.key"))
	u.Want(exit.OK, "genesis", "reserve", write("ours", "Domain;Data\r\nPolice;\r\nNIC.ark;@ TXT ours\r\n"), "--key", u.File("trustee.key"), "--out", reserved)
	if output := u.Want(exit.Usage, "bulk", "enrol", write("bad", "-a\nshop\nb c\n"), "--out", sunrise); !strings.Contains(output, "2 of 3 rows") {
		t.Error(output)
	}
	u.Want(exit.OK, "bulk", "enrol", write("theirs", "police\nshop\nwpad\nshop\n"), "--out", sunrise)
	command := []string{"genesis", "import", "--ledger", u.File("imported"), "--out", u.File("final.json"), reserved, sunrise}
	output := u.Want(exit.Invalid, append(command, write("junk", "hello\n"))...)
	for _, want := range []string{"3 faults", sunrise + ", line 1: police.ark is claimed twice: here, and in " + reserved + ", line 1\n", "line 3: wpad.ark", "junk, line 1: not a line"} {
		if !strings.Contains(output, want) {
			t.Errorf("it does not say %q:\n%s", want, output)
		}
	}
	write("sunrise", strings.Fields(string(clitest.Must(os.ReadFile(sunrise))))[1])
	if output := u.Want(exit.OK, command...); !strings.Contains(output, "imported 40 names") {
		t.Error(output)
	}
}
