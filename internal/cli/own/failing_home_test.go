package own

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

// A directory with something in it can be neither replaced nor removed.
func TestAWriteIsCalledSavedThoughTheHomeFailsAfterwards(t *testing.T) {
	for _, file := range []string{"2.cert", "2.untold"} {
		t.Run(file, func(t *testing.T) {
			u := clitest.NewUser(t)
			u.Want(exit.OK, "claim", "shop")
			clitest.Must(0, os.MkdirAll(filepath.Join(clitest.Must(filepath.Glob(u.File("*/shop.ark")))[0], file, "inner"), 0o700))
			if output := u.Want(exit.Error, "add", "shop", "www A 192.0.2.1"); !strings.Contains(output, "the write was saved") {
				t.Errorf("the error does not say what became of the write:\n%s", output)
			}
			u.WantVersion(u.Cluster.Client(), 2)
		})
	}
}
