package cli

import (
	"bytes"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

// refusesToSign runs a command that must end with a code, and leave a draft as it is.
func (u *user) refusesToSign(code exit, draft string, args ...string) string {
	u.Helper()
	before := must(os.ReadFile(draft))
	output := u.want(code, args...)
	if !bytes.Equal(before, must(os.ReadFile(draft))) {
		u.Errorf("ark %s has changed the draft", strings.Join(args, " "))
	}
	return output
}

// holdOfflineKey returns the name of a file that stands for an operator's offline key.
func (u *user) holdOfflineKey(dir string) string {
	path := dir + "/offline.key"
	must(keyfile.Generate(path))
	u.opened = map[string]record.Signer{path: u.cluster.OfflineKeys[0]}
	return path
}

func TestNoDraftIsSignedWithoutAYes(t *testing.T) {
	u := newUser(t)
	hijack, change := u.file("mail.json"), u.file("change.json")
	u.want(exitOK, "keygen", u.file("stolen.key"))
	u.want(exitOK, "claim", "shop", "@ A 192.0.2.1", "--owner", u.file("owner.pub")+","+u.file("stolen.pub"), "--threshold", "2",
		"--key", u.file("owner.key"), "--key", u.file("stolen.key"))
	u.want(exitOK, "set", "shop", "@ NS ns.thief.example.", "--key", u.file("stolen.key"), "--propose", hijack)
	if output := u.refusesToSign(exitUsage, hijack, "sign", hijack); !strings.Contains(output, "+ @ NS ns.thief.example.") {
		t.Errorf("it does not show the change:\n%s", output)
	}
	u.want(exitOK, "sign", hijack, "--yes")

	key := u.holdOfflineKey(t.TempDir())
	u.want(exitOK, "roster", "amend", "--claim-bytes", "10000", "--out", change)
	u.refusesToSign(exitUsage, change, "roster", "sign", change, "--key", key)
	u.want(exitOK, "roster", "sign", change, "--key", key, "--yes")
}

func TestAnOfflineKeyDoesNotSignTwoDraftsOfOneRosterInSilence(t *testing.T) {
	u := newUser(t)
	first, second, key := u.file("first.json"), u.file("second.json"), u.holdOfflineKey(t.TempDir())
	u.want(exitOK, "roster", "amend", "--claim-bytes", "100000", "--out", first)
	u.want(exitOK, "roster", "amend", "--claim-bytes", "200000", "--out", second)
	sign := func(draft string, more ...string) []string {
		return append([]string{"roster", "sign", draft, "--key", key, "--yes"}, more...)
	}
	u.want(exitOK, sign(first)...)
	u.want(exitOK, sign(first)...)

	// The key on its stick is taken to a machine that keeps nothing, and then a copy of the key alone to the first machine.
	live := &user{T: t, home: t.TempDir(), opened: u.opened}
	must(0, os.WriteFile(live.file("genesis.json"), must(os.ReadFile(u.file("genesis.json"))), 0o644))
	live.refusesToSign(exitRefused, second, sign(second)...)
	key = u.holdOfflineKey(t.TempDir())
	output := u.refusesToSign(exitRefused, second, sign(second)...)

	dropped := regexp.MustCompile(`--instead-of ([0-9a-f]{16})\.`).FindStringSubmatch(output)[1]
	u.refusesToSign(exitRefused, second, sign(second, "--instead-of", dropped[:1])...)
	u.refusesToSign(exitRefused, second, sign(second, "--instead-of", strings.Repeat("0", 16))...)
	u.want(exitOK, sign(second, "--instead-of", dropped)...)
	u.want(exitOK, sign(second)...)
	u.refusesToSign(exitRefused, first, sign(first)...)
}
