package custody

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
)

// A start may fail just after the stamp, and that is when its party goes back to the build before. That build would leave the guard's
// note to go out of date, and the note would then accuse a sound directory.
func TestADirectoryThatTheGuardKnowsIsRefusedByABuildWithoutGuards(t *testing.T) {
	for name, step := range map[string]func(*Dir) error{"a start": (*Dir).Begin, "a move out": (*Dir).MoveOut, "a move in": (*Dir).MoveIn} {
		m, earlier := newMachine(t), disk.Format{Kind: "evidence", Version: 2}
		m.check(m.do(step))
		if _, err := earlier.Read(disk.ReadOnly(m.Data), codec.Func(func(*codec.Codec) {})); !errors.Is(err, disk.ErrUnknownFormat) {
			t.Errorf("after %s, an earlier build would run on it: %v", name, err)
		}
	}
}
