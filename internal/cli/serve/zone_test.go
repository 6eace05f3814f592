package serve

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
)

// Whatever is there while the command runs is what a kill would leave, and a name server loads the first part of a zone.
func TestAZoneFileIsNotThereUntilItIsWhole(t *testing.T) {
	u := clitest.NewUser(t)
	path := u.File("ark.zone")
	var looks, found atomic.Int64
	ctx := lookingContext{t.Context(), func() {
		looks.Add(1)
		if info, err := os.Stat(path); err == nil && info.Size() == 0 {
			found.Add(1)
		}
	}}
	clitest.Must(0, u.Run(ctx, new(strings.Builder), "zone", "--out", path))
	if looks.Load() == 0 || found.Load() > 0 {
		t.Errorf("the file was there, unfinished, at %d of %d looks", found.Load(), looks.Load())
	}
	if len(clitest.Must(os.ReadFile(path))) == 0 {
		t.Error("the file is empty")
	}
}

// A lookingContext calls look whenever a command checks whether it has been interrupted.
type lookingContext struct {
	context.Context
	look func()
}

func (c lookingContext) Done() <-chan struct{} {
	c.look()
	return c.Context.Done()
}
