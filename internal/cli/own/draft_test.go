package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/record"
)

func TestADraftedClaimIsNotCalledSavedForAnOldTwinOfANameThatHasGone(t *testing.T) {
	u := newUser(t)
	draft := func(name, file string) string {
		u.want(exitOK, "claim", name, "--key", u.file("owner.key"), "--propose", u.file(file))
		return u.file(file)
	}
	for name, c := range map[string]struct {
		giveUp  []string
		warning string
	}{
		"released":    {[]string{"release"}, "has no owner now"},
		"transferred": {[]string{"transfer", "--unproven", "--to", record.GenerateKey().Public().Checksummed()}, "has another owner now"},
	} {
		first, twin := draft(name, name+"-first.json"), draft(name, name+"-twin.json")
		u.want(exitOK, "submit", first)
		u.want(exitOK, "submit", twin) // The name is as it asks.
		u.want(exitOK, append(c.giveUp, name, "--yes")...)
		for path, code := range map[string]exit{first: exitOK, twin: exitLost} {
			if output := u.want(code, "submit", path); !strings.Contains(output, c.warning) {
				t.Errorf("%s does not say %q:\n%s", path, c.warning, output)
			}
		}
		u.leavePending("submit", twin)
		u.want(exitLost, "submit", twin)
	}
}

func TestADraftedClaimIsNotCalledSavedForAnOldTwinOfANameThatHasOtherData(t *testing.T) {
	u := newUser(t)
	first, twin := u.file("first.json"), u.file("twin.json")
	for _, path := range []string{first, twin} {
		u.want(exitOK, "claim", "shop", "@ A 192.0.2.1", "--key", u.file("owner.key"), "--propose", path)
	}
	u.want(exitOK, "submit", first)
	u.want(exitOK, "set", "shop", "@ A 192.0.2.2")
	for path, code := range map[string]exit{first: exitOK, twin: exitLost} {
		if output := u.want(code, "submit", path); !strings.Contains(output, "has other data now") {
			t.Errorf("%s does not warn of the other data:\n%s", path, output)
		}
	}
}

func TestASavedDraftIsStillItsOwnWhenALateKeyHasSignedIt(t *testing.T) {
	u := newUser(t)
	keys := []string{"a", "b", "c"}
	for _, key := range keys {
		u.want(exitOK, "keygen", u.file(key+".key"))
	}
	owner := strings.Join([]string{u.file("a.pub"), u.file("b.pub"), u.file("c.pub")}, ",")
	for i, late := range keys {
		name, path := "shop-"+late, u.file(late+".json")
		prompt := []string{"--key", u.file(keys[(i+1)%3] + ".key"), "--key", u.file(keys[(i+2)%3] + ".key")}
		u.want(exitOK, append([]string{"claim", name, "--owner", owner, "--threshold", "2", "--propose", path}, prompt...)...)
		u.want(exitOK, "submit", path)
		u.want(exitOK, append([]string{"add", name, "www A 192.0.2.1"}, prompt...)...)
		u.want(exitOK, "sign", path, "--yes", "--key", u.file(late+".key"))
		u.want(exitOK, "submit", path)
	}
}

func TestASavedDraftIsItsOwnBesideACopyThatTheSameKeyHasSignedAgain(t *testing.T) {
	u := newUser(t)
	saved, again := u.file("saved.json"), u.file("again.json")
	for _, path := range []string{saved, again} {
		u.want(exitOK, "claim", "shop", "--key", u.file("owner.key"), "--propose", path)
	}
	u.want(exitOK, "submit", saved)
	u.want(exitOK, "add", "shop", "www A 192.0.2.1")
	u.want(exitOK, "submit", saved, again)
	u.want(exitOK, "submit", again, saved)
}

// The command is held up between the claim's certificate and its lookup, and meanwhile a rescue gives the claim up.
func TestADraftedClaimThatItsLookupShowsToBeGivenUpIsNotCalledSaved(t *testing.T) {
	u := newUser(t)
	path := u.file("draft.json")
	u.want(exitOK, "claim", "shop", "--key", u.file("owner.key"), "--propose", path)
	d := must(readDrafts(u.cluster.Genesis.ID(), path))
	signed := must(d.signed())
	u.cluster.Stop(0)

	var output strings.Builder
	a := &app{home: u.home, timeout: time.Minute, stdout: &output, stderr: &output}
	err := a.writing(t.Context(), signed.Name, &writeFlags{}, func(w *writer) error {
		result := must(w.turn.Send(w.ctx, nil, signed))
		u.rescued("another")
		return w.finishFirstClaim(d, result)
	})
	if exitCode(err) != exitUnknown || strings.Contains(output.String(), "Saved") {
		t.Fatalf("the name has no owner, and the command ends with %v:\n%s", err, &output)
	}
	u.want(exitOK, "submit", path)
	u.want(exitOK, "lookup", "shop")
}
