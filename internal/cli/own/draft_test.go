package own

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/store/files"
	"github.com/ark-registry/ark/record"
)

func TestADraftedClaimIsNotCalledSavedForAnOldTwinOfANameThatHasGone(t *testing.T) {
	u := clitest.NewUser(t)
	draft := func(name, file string) string {
		u.Want(exit.OK, "claim", name, "--key", u.File("owner.key"), "--propose", u.File(file))
		return u.File(file)
	}
	for name, c := range map[string]struct {
		giveUp  []string
		warning string
	}{
		"released":    {[]string{"release"}, "has no owner now"},
		"transferred": {[]string{"transfer", "--unproven", "--to", record.GenerateKey().Public().Checksummed()}, "has another owner now"},
	} {
		first, twin := draft(name, name+"-first.json"), draft(name, name+"-twin.json")
		u.Want(exit.OK, "submit", first)
		u.Want(exit.OK, "submit", twin) // The name is as it asks.
		u.Want(exit.OK, append(c.giveUp, name, "--yes")...)
		for path, code := range map[string]exit.Code{first: exit.OK, twin: exit.Lost} {
			output := u.Want(code, "submit", path)
			showsHolder := code == exit.Lost && strings.Contains(output, "another record holds transferred.ark version 2")
			if !strings.Contains(output, c.warning) && !showsHolder {
				t.Errorf("%s does not say %q:\n%s", path, c.warning, output)
			}
		}
		u.LeavePending("submit", twin)
		u.Want(exit.Lost, "submit", twin)
	}
}

func TestADraftedClaimIsNotCalledSavedForAnOldTwinOfANameThatHasOtherData(t *testing.T) {
	u := clitest.NewUser(t)
	first, twin := u.File("first.json"), u.File("twin.json")
	for _, path := range []string{first, twin} {
		u.Want(exit.OK, "claim", "shop", "@ A 192.0.2.1", "--key", u.File("owner.key"), "--propose", path)
	}
	u.Want(exit.OK, "submit", first)
	u.Want(exit.OK, "set", "shop", "@ A 192.0.2.2")
	for path, code := range map[string]exit.Code{first: exit.OK, twin: exit.Lost} {
		if output := u.Want(code, "submit", path); !strings.Contains(output, "has other data now") {
			t.Errorf("%s does not warn of the other data:\n%s", path, output)
		}
	}
}

func TestASavedDraftIsStillItsOwnWhenALateKeyHasSignedIt(t *testing.T) {
	u := clitest.NewUser(t)
	keys := []string{"a", "b", "c"}
	for _, key := range keys {
		u.Want(exit.OK, "keygen", u.File(key+".key"))
	}
	owner := strings.Join([]string{u.File("a.pub"), u.File("b.pub"), u.File("c.pub")}, ",")
	for i, late := range keys {
		name, path := "shop-"+late, u.File(late+".json")
		prompt := []string{"--key", u.File(keys[(i+1)%3] + ".key"), "--key", u.File(keys[(i+2)%3] + ".key")}
		u.Want(exit.OK, append([]string{"claim", name, "--owner", owner, "--threshold", "2", "--propose", path}, prompt...)...)
		u.Want(exit.OK, "submit", path)
		u.Want(exit.OK, append([]string{"add", name, "www A 192.0.2.1"}, prompt...)...)
		u.Want(exit.OK, "sign", path, "--yes", "--key", u.File(late+".key"))
		u.Want(exit.OK, "submit", path)
	}
}

func TestASavedDraftIsItsOwnBesideACopyThatTheSameKeyHasSignedAgain(t *testing.T) {
	u := clitest.NewUser(t)
	saved, again := u.File("saved.json"), u.File("again.json")
	u.Want(exit.OK, "claim", "shop", "--owner", u.File("owner.pub"), "--propose", saved)
	for _, path := range []string{writeText(again, textOf(saved)), saved} {
		u.Want(exit.OK, "sign", path, "--yes")
	}
	u.Want(exit.OK, "submit", saved)
	u.Want(exit.OK, "add", "shop", "www A 192.0.2.1")
	u.Want(exit.OK, "submit", saved, again)
	u.Want(exit.OK, "submit", again, saved)
}

// The command is held up between the claim's certificate and its lookup, and meanwhile a rescue gives the claim up.
func TestADraftedClaimThatItsLookupShowsToBeGivenUpIsNotCalledSaved(t *testing.T) {
	u := clitest.NewUser(t)
	path := u.File("draft.json")
	u.Want(exit.OK, "claim", "shop", "--key", u.File("owner.key"), "--propose", path)
	d := clitest.Must(ReadDrafts(u.Cluster.Genesis.ID(), path))
	signed := clitest.Must(d.Signed())
	u.Cluster.Stop(0)

	var output strings.Builder
	a := New(&home.Home{Dir: u.Dir, Timeout: time.Minute, Shell: &shell.Shell{Stdout: &output, Stderr: &output}})
	err := a.writing(t.Context(), signed.Name, &writeFlags{}, func(w *writer) error {
		result := clitest.Must(w.turn.Send(w.ctx, nil, signed, false))
		u.Rescued("another")
		return w.finishFirstClaim(d, result)
	})
	if exit.Of(err) != exit.Unknown || strings.Contains(output.String(), "Saved") {
		t.Fatalf("the name has no owner, and the command ends with %v:\n%s", err, &output)
	}
	u.Want(exit.OK, "submit", path)
	u.Want(exit.OK, "lookup", "shop")
}

func TestAClaimThatPosesAsAnEditIsNotSigned(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	c := u.Cluster.Client()
	held := clitest.Must(c.Lookup(u.Context(), "shop")).Record
	next := clitest.Must(client.DraftSet(held, []byte("@ A 192.0.2.1\n")))
	asClaim := next
	asClaim.Tenure, asClaim.Since = record.Tenure{}, 1<<40
	for code, content := range map[exit.Code]record.Content{exit.OK: next, exit.Invalid: asClaim} {
		d := draft{Format: draftFormat, Registry: c.Verifier().ID(), Previous: held.Bytes(), Unsigned: clitest.Must(content.With(nil)).Bytes()}
		path := u.File(fmt.Sprint(code, ".json"))
		clitest.Must(0, files.WriteJSON(files.Create, path, d))
		u.Want(code, "sign", path, "--yes")
	}
}
