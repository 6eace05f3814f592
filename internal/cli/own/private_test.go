package own

import (
	"crypto/ed25519"
	"strings"
	"sync"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/keyfile"
	"github.com/ark-registry/ark/record"
)

func TestAWriteDoesNotGiveAFreeNameAway(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	var commands sync.WaitGroup
	for command, want := range map[string]exit.Code{
		"set wanted --empty": exit.NoOwner, "add wanted www A 192.0.2.1": exit.NoOwner, "remove wanted www": exit.NoOwner,
		"edit wanted": exit.NoOwner, "revert wanted": exit.NoOwner, "release wanted --yes": exit.NoOwner,
		"transfer wanted --yes --unproven --to " + record.GenerateKey().Public().Checksummed(): exit.NoOwner,
		"claim wanted --from 2": exit.NoOwner, "set wanted --empty --propose " + u.File("draft.json"): exit.NoOwner,
		"add shop sub NS ns.wanted.ark.": exit.Usage, "add shop sub NS ns.wanted.ark. --propose " + u.File("other.json"): exit.Usage,
	} {
		home := u.Elsewhere()
		commands.Go(func() {
			if code, output := home.Ark(strings.Fields(command)...); code != want {
				t.Errorf("ark %s: exit code %d, want %d:\n%s", command, code, want, output)
			}
		})
	}
	commands.Wait()
	if _, told := u.Asked.Load(record.HashName("wanted.ark")); told {
		t.Error("a server has been told the hash of the free name")
	}
}

func TestAHomeThatKnowsANameAsksForNoOther(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
	for hash := range u.Asked.Range {
		// A client tries its servers out with a hash that no name has.
		if hash != (record.NameHash{1}) && hash != record.HashName("shop.ark") && hash != record.HashName(record.RosterName) {
			t.Fatalf("it has asked for %v", hash)
		}
	}
}

func TestANameThatWasClaimedElsewhereAMomentAgoCanBeWrittenTo(t *testing.T) {
	u := clitest.NewUser(t)
	other := u.Elsewhere()
	for _, name := range []string{"one", "two", "three"} {
		u.Want(exit.OK, "claim", name)
		other.Want(exit.OK, "add", name, "www A 192.0.2.1")
	}
}

func TestOfTwoWritersWithOneKeyInAnAgentOnlyOneIsToldSaved(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	rival, seed := u.Elsewhere(), clitest.Must(keyfile.Read(u.File("owner.key"))).Seed()
	for _, home := range []*clitest.User{u, rival} {
		home.Opened = map[string]record.Signer{home.File("owner.key"): clitest.Must(record.NewSigner(ed25519.NewKeyFromSeed(seed[:])))}
	}
	lock := []string{"set", "shop", "; locked", "--from", "1"}
	output := &clitest.TriggeredOutput{Text: "+ ; locked", Act: func() { rival.Want(exit.OK, lock...) }}
	if err := u.Run(t.Context(), output, lock...); exit.Of(err) != exit.Duplicate || strings.Contains(output.String(), "Saved:") {
		t.Errorf("the second writer ends with %v:\n%s", err, output)
	}

	// A run that was cut short is told that it has saved the change only if its own record has won, and only once.
	lock = []string{"add", "shop", "www A 192.0.2.1", "--from", "2"}
	u.LeavePending(lock...)
	rival.Want(exit.OK, lock...)
	u.Want(exit.Duplicate, lock...)
	lock = []string{"set", "shop", "; locked again", "--from", "3"}
	u.LeavePending(lock...)
	u.Want(exit.OK, lock...)
	u.Want(exit.Duplicate, lock...)
	rival.Want(exit.Duplicate, lock...)
	rival.Want(exit.Lost, "set", "shop", "; another change", "--from", "3")

	// The data is saved just as it is given.
	c := u.Cluster.Client()
	data := func() string { return string(clitest.Must(c.Lookup(t.Context(), "shop")).Record.Data) }
	u.Want(exit.OK, "set", "shop", "; locked again", "--from", "4")
	u.WantVersion(c, 4)
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.1", "--from", "4")
	if strings.Contains(data(), "; write ") {
		t.Errorf("the data is %q", data())
	}
	if u.Want(exit.OK, "set", "shop", "--raw", "bytes", "--from", "5"); data() != "bytes\n" {
		t.Errorf("the raw data is %q", data())
	}
	if u.Want(exit.OK, "set", "shop", "--empty", "--from", "6"); data() != "" {
		t.Errorf("the emptied data is %q", data())
	}
	if u.Want(exit.OK, "revert", "shop", "--from", "7"); data() != "bytes\n" {
		t.Errorf("the data that was brought back is %q", data())
	}
}

func TestRacingRunsOfOneRawChangeMakeOneVersion(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	rival, seed := u.Elsewhere(), clitest.Must(keyfile.Read(u.File("owner.key"))).Seed()
	for _, home := range []*clitest.User{u, rival} {
		home.Opened = map[string]record.Signer{home.File("owner.key"): clitest.Must(record.NewSigner(ed25519.NewKeyFromSeed(seed[:])))}
	}
	change := []string{"set", "shop", "--raw", "bytes", "--from", "1"}
	output := &clitest.TriggeredOutput{Text: "+ bytes", Act: func() { rival.Want(exit.OK, change...) }}
	if err := u.Run(t.Context(), output, change...); exit.Of(err) != exit.Duplicate || !strings.Contains(output.String(), "+ bytes") {
		t.Errorf("the second run ends with %v:\n%s", err, output)
	}
	u.WantVersion(u.Cluster.Client(), 2)
	u.Want(exit.Duplicate, change...) // A run that begins afterwards has signed nothing.
	rival.Want(exit.Duplicate, change...)
}
