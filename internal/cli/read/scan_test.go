package read

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/files"
)

// A hidingConn is that of a mirror which says that no key has a name, and leaves the first page out of the ledger.
type hidingConn struct{ transport.Conn }

func (c hidingConn) Send(m wire.Message) {
	switch reply := m.(type) {
	case *wire.Names:
		m = &wire.Names{ID: reply.ID}
	case *wire.Pages:
		m = &wire.Pages{ID: reply.ID, Pages: reply.Pages[min(1, len(reply.Pages)):], Proof: reply.Proof}
	}
	c.Conn.Send(m)
}

func TestALyingMirrorHidesNoNameOfAKey(t *testing.T) {
	t.Parallel()
	hiding := func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
		if s.Seat >= 0 {
			return nil
		}
		return func(conn transport.Conn) transport.Conn { return hidingConn{conn} }
	}
	u := &clitest.User{T: t, Dir: t.TempDir()}
	u.Cluster = inproc.Start(t, inproc.Options{Mirrors: 1, IndexDir: t.TempDir(), Wrap: hiding})
	clitest.Must(0, files.WriteJSON(files.Create, u.File("genesis.json"), u.Cluster.Genesis))
	u.Want(exit.OK, "keygen")
	u.Want(exit.OK, "claim", "first")

	other := u.Elsewhere()
	list := func(names ...string) {
		t.Helper()
		output := other.Want(exit.OK, "list", "--key", u.File("owner.pub"), "--json")
		for _, want := range append(names, `"complete": true`) {
			if !strings.Contains(output, want) {
				t.Fatalf("%s is missing:\n%s", want, output)
			}
		}
	}
	list("first.ark")
	u.Want(exit.OK, "claim", "second")
	list("first.ark", "second.ark")

	saved := clitest.Must(filepath.Glob(other.File("*/scan-*")))[0]
	damaged := strings.Replace(string(clitest.Must(os.ReadFile(saved))), "first", "fjrst", 1)
	clitest.Must(0, os.WriteFile(saved, []byte(damaged), 0o600))
	list("first.ark", "second.ark")
}

func TestAScanBeginsAgainAfterARescue(t *testing.T) {
	u := clitest.NewUser(t)
	u.Cluster.Stop(0)
	u.Want(exit.OK, "claim", "shop")
	other := u.Elsewhere()
	other.Want(exit.OK, "list", "--key", u.File("owner.pub"))
	u.Rescued("shop")
	u.Want(exit.OK, "claim", "later")
	output := other.Want(exit.OK, "list", "--key", u.File("owner.pub"))
	if strings.Contains(output, "shop.ark") || !strings.Contains(output, "later.ark") {
		t.Errorf("the list is:\n%s", output)
	}
}
