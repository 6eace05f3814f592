package own

import (
	"os"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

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
