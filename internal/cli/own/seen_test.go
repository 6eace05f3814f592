package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ark-registry/ark/record"
)

// wasShown leaves the home as a lookup would that retired keys had answered, with a version of shop.ark that they made up.
func (u *user) wasShown(version uint64) {
	a := &app{home: u.home}
	forged := record.Content{Name: "shop.ark", Version: version, Prev: record.Digest{1}, Owner: record.Sole(record.GenerateKey().Public())}
	a.noteSeen(must(a.verifier()), must(forged.With(nil)))
}

// newShopkeeper returns a user whose name is at version 3. The last two versions have not been seen in its home.
func newShopkeeper(t *testing.T) *user {
	u := newUser(t)
	u.want(exitOK, "claim", "shop")
	c, keys := u.cluster.Client(), must((&app{home: u.home, opened: map[string]record.Signer{}}).keys(nil))
	for _, data := range []string{"www A 192.0.2.1\n", "mail A 192.0.2.2\n"} {
		must(c.Set(t.Context(), must(c.Lookup(t.Context(), "shop")).Record, []byte(data), keys...))
	}
	return u
}

func TestAVersionThatRetiredKeysMadeUpDoesNotCountAsSeen(t *testing.T) {
	u := newShopkeeper(t)
	for _, version := range []uint64{2, 3, 1000} {
		u.wasShown(version)
		output := u.watchOnce("shop")
		for _, want := range []string{fmt.Sprintf("version %d: given up", version), "version 2: data set", "version 3: data set"} {
			if !strings.Contains(output, want) {
				t.Errorf("after a forged version %d, the watch does not say %q:\n%s", version, want, output)
			}
		}
	}
	u.want(exitOK, "lookup", "shop")
	if output := u.watchOnce("shop"); strings.Contains(output, "version") {
		t.Errorf("the true version has been seen now:\n%s", output)
	}
}

func TestSetReplacesNoDataInWhosePlaceAForgeryWasSeen(t *testing.T) {
	u := newShopkeeper(t)
	for _, version := range []uint64{3, 1000} {
		u.wasShown(version)
		if output := u.want(exitOK, "list"); !strings.Contains(output, "not seen here") {
			t.Errorf("after a forged version %d, the list says:\n%s", version, output)
		}
		u.want(exitLost, "set", "shop", "@ A 192.0.2.3")
	}
	u.want(exitOK, "lookup", "shop")
	u.want(exitOK, "set", "shop", "@ A 192.0.2.3")
}

func TestANoteWithNoDigestStillCounts(t *testing.T) {
	u := newShopkeeper(t)
	a := &app{home: u.home}
	must(0, writeNote(a.namePath(must(a.verifier()), "shop.ark", seenFile(0)), seenFormat, []byte("3\n")))
	if output := u.watchOnce("shop"); strings.Contains(output, "version") {
		t.Errorf("nothing has changed, and the watch says:\n%s", output)
	}
	u.want(exitOK, "set", "shop", "@ A 192.0.2.3")
}
