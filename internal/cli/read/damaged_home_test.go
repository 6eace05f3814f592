package read

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/cli/exit"
)

func TestWatchDoesNotStartFromAHomeThatCannotBeRead(t *testing.T) {
	u := clitest.NewUser(t)
	u.Want(exit.OK, "claim", "loose")
	clitest.Must(0, os.WriteFile(u.File("names"), []byte("shop\n"), 0o600))
	u.Want(exit.OK, "bulk", "claim", u.File("names"))
	u.SetElsewhere("@ A 192.0.2.66")
	database := clitest.Must(filepath.Glob(u.File("*/packed/files.db")))[0]
	clitest.Must(0, os.WriteFile(database, make([]byte, 1<<16), 0o600))

	for _, args := range [][]string{{"watch"}, {"watch", "shop"}} {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		output := &clitest.TriggeredOutput{Text: "watching", Act: stop}
		if err := u.Run(ctx, output, args...); ctx.Err() != nil || !strings.Contains(fmt.Sprint(err), database) {
			t.Errorf("ark %s passes over a change, ends with %v, and says:\n%s", args, err, output)
		}
	}
}
