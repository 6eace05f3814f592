package own

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

// dataOf returns the data of a name's newest version.
func dataOf(u *clitest.User, name string) string {
	return string(clitest.Must(u.Cluster.Client().Lookup(u.Context(), name)).Record.Data)
}

func TestAZoneFileIsSavedAlikeHoweverAnEditorHasSavedIt(t *testing.T) {
	u := clitest.NewUser(t)
	const clean = "@ 60 A 192.0.2.1\n@ 60 TXT \"v=spf1 -all\"\n"
	for name, file := range map[string]string{
		"marked":  "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"returns": strings.ReplaceAll(clean, "\n", "\r"),
		"wide":    clitest.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)),
		"curly":   strings.ReplaceAll(clean, `"`, "”"),
	} {
		clitest.Must(0, os.WriteFile(u.File(name), []byte(file), 0o600))
		for _, flag := range []string{"--file", "--import"} {
			u.Want(exit.OK, "claim", name+flag[1:], flag, u.File(name))
			if got := dataOf(u, name+flag[1:]+".ark"); got != clean {
				t.Errorf("%s %s saves %q", flag, name, got)
			}
		}
	}
	u.Want(exit.OK, "claim", "raw", "--raw", "--file", u.File("wide"))
	if got := dataOf(u, "raw.ark"); got != string(clitest.Must(os.ReadFile(u.File("wide")))) {
		t.Errorf("--raw saves %q", got)
	}
}

func TestAFileThatIsTooLargeIsRefusedBeforeItIsShown(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	clitest.Must(0, os.WriteFile(u.File("large"), []byte("@ TXT "+strings.Repeat("x", 5000)), 0o600))
	clitest.Must(0, os.WriteFile(u.File("huge"), nil, 0o600))
	clitest.Must(0, os.Truncate(u.File("huge"), 64<<20))
	for _, file := range []string{"large", "huge"} {
		for _, flags := range [][]string{{"--file"}, {"--import"}, {"--raw", "--file"}} {
			output := u.Want(exit.Usage, append(append([]string{"set", "shop"}, flags...), u.File(file))...)
			if !strings.Contains(output, "4096 bytes") || len(output) > 1000 {
				t.Errorf("%s %s: %.2000s", flags, file, output)
			}
		}
	}
}

func TestADelegationToANameThatAnybodyCouldClaimIsRefused(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "claim", "gone")
	u.Want(exit.OK, "release", "gone", "--yes")
	for _, args := range [][]string{{"claim", "other", "@ NS ns.host.ark."}, {"set", "shop", "@ NS ns.host.ark"}, {"add", "shop", "x NS ns.gone.ark."}} {
		if output := u.Want(exit.Usage, args...); !strings.Contains(output, "which has no owner") {
			t.Errorf("%s: %s", args, output)
		}
	}
	u.Want(exit.OK, "claim", "host", "ns A 192.0.2.53")
	if output := u.Want(exit.OK, "add", "shop", "x NS ns.host.ark."); strings.Contains(output, "warning") {
		t.Error(output)
	}
	if output := u.Want(exit.OK, "add", "shop", "y NS ns2.host.ark."); !strings.Contains(output, "ns2.host.ark. no address") {
		t.Error(output)
	}
}

func TestAFileWhoseRecordsAllNeedMendingIsNotTakenForAnEmptyOne(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop", "@ TXT first")
	for file, want := range map[string]string{
		"; ours\r@ A 192.0.2.1\r":           "; ours\n@ A 192.0.2.1\n",
		"$ORIGIN .\nshop.ark A 192.0.2.2\n": "$ORIGIN .\nshop.ark. A 192.0.2.2\n",
		"@\u00a0A\u00a0192.0.2.3\n":         "@ A 192.0.2.3\n",
	} {
		clitest.Must(0, os.WriteFile(u.File("zone"), []byte(file), 0o600))
		if u.Want(exit.OK, "set", "shop", "--file", u.File("zone")); dataOf(u, "shop.ark") != want {
			t.Errorf("%q is saved as %q", file, dataOf(u, "shop.ark"))
		}
	}
}

func TestNotEvenADraftGoesOnIfItsNameServersOwnerCannotBeLookedUp(t *testing.T) {
	u := clitest.NewUser(t)
	u.Cluster.Stop(0, 1, 2, 3)
	claim := []string{"claim", "shop", "@ NS ns.host.ark.", "--timeout", "100ms"}
	if output := u.Want(exit.Unavailable, claim...); !strings.Contains(output, "host.ark") {
		t.Error(output)
	}
	draft := []string{"--key", u.File("owner.key"), "--propose", u.File("draft.json")}
	u.Want(exit.Unavailable, append(claim, draft...)...) // It could not be pinned.
	u.Want(exit.OK, append([]string{"claim", "shop", "@ NS ns.example.net."}, draft...)...)
}
