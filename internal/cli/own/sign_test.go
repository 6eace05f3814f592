package own

import (
	"bytes"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

// refusesToSign runs a command that must end with a code, and leave a draft as it is.
func refusesToSign(u *clitest.User, code exit.Code, draft string, args ...string) string {
	u.Helper()
	before := clitest.Must(os.ReadFile(draft))
	output := u.Want(code, args...)
	if !bytes.Equal(before, clitest.Must(os.ReadFile(draft))) {
		u.Errorf("ark %s has changed the draft", strings.Join(args, " "))
	}
	return output
}

// holdOfflineKey returns the name of a file that stands for an operator's offline key.
func holdOfflineKey(u *clitest.User, dir string) string {
	path := dir + "/offline.key"
	clitest.Must(keyfile.Generate(path))
	u.Opened = map[string]record.Signer{path: u.Cluster.OfflineKeys[0]}
	return path
}

func TestNoDraftIsSignedWithoutAYes(t *testing.T) {
	u := clitest.NewUser(t)
	hijack, change := u.File("mail.json"), u.File("change.json")
	u.Want(exit.OK, "keygen", u.File("stolen.key"))
	u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1", "--owner", u.File("owner.pub")+","+u.File("stolen.pub"), "--threshold", "2",
		"--key", u.File("owner.key"), "--key", u.File("stolen.key"))
	u.Want(exit.OK, "set", "shop", "@ NS ns.thief.example.", "--key", u.File("stolen.key"), "--propose", hijack)
	if output := refusesToSign(u, exit.Usage, hijack, "sign", hijack); !strings.Contains(output, "+ @ NS ns.thief.example.") {
		t.Errorf("it does not show the change:\n%s", output)
	}
	u.Want(exit.OK, "sign", hijack, "--yes")

	key := holdOfflineKey(u, t.TempDir())
	u.Want(exit.OK, "roster", "amend", "--claim-bytes", "10000", "--out", change)
	refusesToSign(u, exit.Usage, change, "roster", "sign", change, "--key", key)
	u.Want(exit.OK, "roster", "sign", change, "--key", key, "--yes")
}

func TestAnOfflineKeyDoesNotSignTwoDraftsOfOneRosterInSilence(t *testing.T) {
	u := clitest.NewUser(t)
	first, second, key := u.File("first.json"), u.File("second.json"), holdOfflineKey(u, t.TempDir())
	u.Want(exit.OK, "roster", "amend", "--claim-bytes", "100000", "--out", first)
	u.Want(exit.OK, "roster", "amend", "--claim-bytes", "200000", "--out", second)
	sign := func(draft string, more ...string) []string {
		return append([]string{"roster", "sign", draft, "--key", key, "--yes"}, more...)
	}
	u.Want(exit.OK, sign(first)...)
	u.Want(exit.OK, sign(first)...)

	// The key on its stick is taken to a machine that keeps nothing, and then a copy of the key alone to the first machine.
	live := &clitest.User{T: t, Dir: t.TempDir(), Opened: u.Opened}
	clitest.Must(0, os.WriteFile(live.File("genesis.json"), clitest.Must(os.ReadFile(u.File("genesis.json"))), 0o644))
	refusesToSign(live, exit.Refused, second, sign(second)...)
	key = holdOfflineKey(u, t.TempDir())
	output := refusesToSign(u, exit.Refused, second, sign(second)...)

	dropped := regexp.MustCompile(`--instead-of ([0-9a-f]{16})\.`).FindStringSubmatch(output)[1]
	refusesToSign(u, exit.Refused, second, sign(second, "--instead-of", dropped[:1])...)
	refusesToSign(u, exit.Refused, second, sign(second, "--instead-of", strings.Repeat("0", 16))...)
	u.Want(exit.OK, sign(second, "--instead-of", dropped)...)
	u.Want(exit.OK, sign(second)...)
	refusesToSign(u, exit.Refused, first, sign(first)...)
}
