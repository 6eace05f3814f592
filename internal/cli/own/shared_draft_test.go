package own

import (
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestACopyThatSharesASignatureWithTheSavedClaimIsItsOwn(t *testing.T) {
	u := clitest.NewUser(t)
	saved, late := u.File("saved.json"), u.File("late.json")
	u.Want(exit.OK, "keygen", u.File("b.key"))
	u.Want(exit.OK, "keygen", u.File("c.key"))
	owner := strings.Join([]string{u.File("owner.pub"), u.File("b.pub"), u.File("c.pub")}, ",")
	u.Want(exit.OK, "claim", "shop", "--owner", owner, "--threshold", "2", "--key", u.File("owner.key"), "--propose", saved)
	u.Want(exit.OK, "sign", writeText(late, textOf(saved)), "--yes", "--key", u.File("c.key"))
	u.Want(exit.OK, "sign", saved, "--yes", "--key", u.File("b.key"))
	u.Want(exit.OK, "submit", saved)
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.1", "--key", u.File("b.key"), "--key", u.File("c.key"))
	u.Want(exit.OK, "submit", late)
}

func TestAnAgentsDraftThatEqualsAnOldClaimIsNotCalledSaved(t *testing.T) {
	u := clitest.NewUser(t)
	keepKeyInAgent(u)
	u.Want(exit.OK, "claim", "shop")
	u.Want(exit.OK, "claim", "shop", "--key", u.File("owner.key"), "--propose", u.File("draft.json"))
	u.Want(exit.OK, "submit", u.File("draft.json")) // The name is as it asks.
	u.Want(exit.OK, "release", "shop", "--yes")
	u.Want(exit.Lost, "submit", u.File("draft.json"))
}

func TestADraftDelegatesToNobodyWhoHasClaimedItsServersNameSince(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "host", "ns A 192.0.2.1")
	for _, name := range []string{"early", "late"} {
		u.Want(exit.OK, "claim", name, "@ NS ns.host.ark.", "--key", u.File("owner.key"), "--propose", u.File(name))
	}
	u.Want(exit.OK, "submit", u.File("early"))
	u.Want(exit.OK, "release", "host", "--yes")
	u.Want(exit.Usage, "claim", "never", "@ NS ns.host.ark.", "--key", u.File("owner.key"), "--propose", u.File("never"))
	u.Want(exit.OK, "claim", "host", "ns A 192.0.2.66")
	u.Want(exit.OK, "submit", u.File("late"))
	if shown := u.Want(exit.OK, "lookup", "late"); !strings.Contains(shown, "has lapsed") {
		t.Errorf("the server is served:\n%s", shown)
	}
	u.Want(exit.OK, "submit", u.File("early")) // It is saved, and must not be told that nothing was written.
}

func TestASignerKeepsWhatWasWrittenToTheDraftWhileItWasShown(t *testing.T) {
	u := clitest.NewUser(t)
	draft, other := u.File("draft.json"), u.File("other.key")
	u.Want(exit.OK, "keygen", other)
	propose := func(data string) {
		u.Want(exit.OK, "claim", "shop", data, "--owner", u.File("owner.pub")+","+u.File("other.pub"), "--threshold", "2", "--propose", draft)
	}
	signWhile := func(meanwhile func()) (review string, _ error) {
		err := u.Run(t.Context(), &clitest.TriggeredOutput{Text: "Draft of", Act: meanwhile}, "sign", draft, "--yes")
		return u.Want(exit.OK, "sign", draft, "--review"), err
	}
	propose("; first")
	if review, err := signWhile(func() { u.Want(exit.OK, "sign", draft, "--yes", "--key", other) }); err != nil || !strings.Contains(review, "2 of the 2") {
		t.Errorf("a signature is gone: %v\n%s", err, review)
	}
	review, err := signWhile(func() { clitest.Must(0, os.Remove(draft)); propose("; corrected") })
	if exit.Of(err) != exit.Refused || !strings.Contains(review, "; corrected") || !strings.Contains(review, "0 of the 2") {
		t.Errorf("the corrected draft is gone, or has been signed unseen: %v\n%s", err, review)
	}
}
