package own

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

// A directory with something in it can be neither replaced nor removed.
func TestAWriteIsCalledSavedThoughTheHomeFailsAfterwards(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "shop")
	id := func() string { return pendingRecord(u).Request.String() }
	for i, file := range []func() string{func() string { return "2.cert" }, func() string { return id() + ".entry" }} {
		var obstacle string
		u.Dropping.Store(new(sync.OnceValue(func() bool {
			obstacle = filepath.Join(clitest.Must(filepath.Glob(u.File("*/shop.ark")))[0], file())
			clitest.Must(0, os.MkdirAll(filepath.Join(obstacle, "inner"), 0o700))
			return false
		})))
		if output := u.Want(exit.Error, "add", "shop", fmt.Sprint("www A 192.0.2.", i)); !strings.Contains(output, "the write was saved") {
			t.Errorf("the error does not say what became of the write:\n%s", output)
		}
		u.WantVersion(u.Cluster.Client(), uint64(2+i))
		clitest.Must(0, os.RemoveAll(obstacle))
	}
}
