package own

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

// wasShown leaves the home as a lookup would that retired keys had answered, with a version of shop.ark that they made up.
func wasShown(u *clitest.User, version uint64) {
	a := New(&home.Home{Dir: u.Dir, Shell: &shell.Shell{}})
	forged := record.Content{Name: "shop.ark", Version: version, Prev: record.Digest{1}, Owner: record.Sole(record.GenerateKey().Public())}
	a.NoteSeen(clitest.Must(a.Verifier()), clitest.Must(forged.With(nil)))
}

// newShopkeeper returns a user whose name is at version 3. The last two versions have not been seen in its home.
func newShopkeeper(t *testing.T) *clitest.User {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	c, keys := u.Cluster.Client(), clitest.Must(New(&home.Home{Dir: u.Dir, Shell: &shell.Shell{}}).Keys(nil))
	for _, data := range []string{"www A 192.0.2.1\n", "mail A 192.0.2.2\n"} {
		clitest.Must(c.Set(t.Context(), clitest.Must(c.Lookup(t.Context(), "shop")).Record, []byte(data), keys...))
	}
	return u
}

func TestAVersionThatRetiredKeysMadeUpDoesNotCountAsSeen(t *testing.T) {
	u := newShopkeeper(t)
	for _, version := range []uint64{2, 3, 1000} {
		wasShown(u, version)
		output := u.WatchOnce("shop")
		for _, want := range []string{fmt.Sprintf("version %d: given up", version), "version 2: data set", "version 3: data set"} {
			if !strings.Contains(output, want) {
				t.Errorf("after a forged version %d, the watch does not say %q:\n%s", version, want, output)
			}
		}
	}
	u.Want(exit.OK, "lookup", "shop")
	if output := u.WatchOnce("shop"); strings.Contains(output, "version") {
		t.Errorf("the true version has been seen now:\n%s", output)
	}
}

func TestSetReplacesNoDataInWhosePlaceAForgeryWasSeen(t *testing.T) {
	u := newShopkeeper(t)
	for _, version := range []uint64{3, 1000} {
		wasShown(u, version)
		if output := u.Want(exit.OK, "list"); !strings.Contains(output, "not seen here") {
			t.Errorf("after a forged version %d, the list says:\n%s", version, output)
		}
		u.Want(exit.Lost, "set", "shop", "@ A 192.0.2.3")
	}
	u.Want(exit.OK, "lookup", "shop")
	u.Want(exit.OK, "set", "shop", "@ A 192.0.2.3")
}

func TestANoteWithNoDigestStillCounts(t *testing.T) {
	u := newShopkeeper(t)
	a := New(&home.Home{Dir: u.Dir, Shell: &shell.Shell{}})
	clitest.Must(0, home.WriteNote(a.NamePath(clitest.Must(a.Verifier()), "shop.ark", "seen"), "ark/seen/1", []byte("3\n")))
	if output := u.WatchOnce("shop"); strings.Contains(output, "version") {
		t.Errorf("nothing has changed, and the watch says:\n%s", output)
	}
	u.Want(exit.OK, "set", "shop", "@ A 192.0.2.3")
}
