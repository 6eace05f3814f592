package cli

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// dataOf returns the data of a name's newest version.
func (u *user) dataOf(name string) string {
	return string(must(u.cluster.Client().Lookup(u.Context(), name)).Record.Data)
}

func TestAZoneFileIsSavedAlikeHoweverAnEditorHasSavedIt(t *testing.T) {
	u := newUser(t)
	const clean = "@ 60 A 192.0.2.1\n@ 60 TXT \"v=spf1 -all\"\n"
	for name, file := range map[string]string{
		"marked":  "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"returns": strings.ReplaceAll(clean, "\n", "\r"),
		"wide":    must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)),
		"curly":   strings.ReplaceAll(clean, `"`, "”"),
	} {
		must(0, os.WriteFile(u.file(name), []byte(file), 0o600))
		for _, flag := range []string{"--file", "--import"} {
			u.want(exitOK, "claim", name+flag[1:], flag, u.file(name))
			if got := u.dataOf(name + flag[1:] + ".ark"); got != clean {
				t.Errorf("%s %s saves %q", flag, name, got)
			}
		}
	}
	u.want(exitOK, "claim", "raw", "--raw", "--file", u.file("wide"))
	if got := u.dataOf("raw.ark"); got != string(must(os.ReadFile(u.file("wide")))) {
		t.Errorf("--raw saves %q", got)
	}
}

func TestAFileThatIsTooLargeIsRefusedBeforeItIsShown(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	must(0, os.WriteFile(u.file("large"), []byte("@ TXT "+strings.Repeat("x", 5000)), 0o600))
	must(0, os.WriteFile(u.file("huge"), nil, 0o600))
	must(0, os.Truncate(u.file("huge"), 64<<20))
	for _, file := range []string{"large", "huge"} {
		for _, flags := range [][]string{{"--file"}, {"--import"}, {"--raw", "--file"}} {
			output := u.want(exitUsage, append(append([]string{"set", "shop"}, flags...), u.file(file))...)
			if !strings.Contains(output, "4096 bytes") || len(output) > 1000 {
				t.Errorf("%s %s: %.2000s", flags, file, output)
			}
		}
	}
}

func TestADelegationToANameThatAnybodyCouldClaimIsRefused(t *testing.T) {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	u.want(exitOK, "claim", "gone")
	u.want(exitOK, "release", "gone", "--yes")
	for _, args := range [][]string{{"claim", "other", "@ NS ns.host.ark."}, {"set", "shop", "@ NS ns.host.ark"}, {"add", "shop", "x NS ns.gone.ark."}} {
		if output := u.want(exitUsage, args...); !strings.Contains(output, "which has no owner") {
			t.Errorf("%s: %s", args, output)
		}
	}
	u.want(exitOK, "claim", "host", "ns A 192.0.2.53")
	if output := u.want(exitOK, "add", "shop", "x NS ns.host.ark."); strings.Contains(output, "warning") {
		t.Error(output)
	}
	if output := u.want(exitOK, "add", "shop", "y NS ns2.host.ark."); !strings.Contains(output, "ns2.host.ark. no address") {
		t.Error(output)
	}
}
