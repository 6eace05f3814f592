//go:build unix

package govern

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/ark-registry/ark/internal/cli/clitest"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/disk"
)

// A plan is made, as root, from copies of ledgers that may be anyone's. A liar's archive can hold symbolic links.
func TestALiarsCopyOfALedgerCannotWriteOutsideItsDirectory(t *testing.T) {
	const mine = "the only copy of this operator's log"
	c, copied, victim := clitest.NewCeremony(), t.TempDir(), filepath.Join(t.TempDir(), "wal-0000000000000000")
	clitest.Must(0, os.WriteFile(victim, []byte(mine), 0o600))
	line := disk.Format{Kind: "ledger-pages", Version: 2}.Line()
	clitest.Must(0, os.WriteFile(filepath.Join(copied, "ledger-pages"), append(line, "\x00\x00\x00\x00 whatever the liar likes, at any length"...), 0o600))
	clitest.Must(0, os.Symlink(victim, filepath.Join(copied, "damaged-1-ledger-pages-from-0.new")))

	dir := clitest.Must(openExisting(copied))
	defer dir.Close()
	_, _ = rescue.NewPlan(c.V, rescue.Sources{Ledgers: []disk.FS{dir}, Operators: c.V.Roster().Operators})
	if now := clitest.Must(os.ReadFile(victim)); string(now) != mine {
		t.Errorf("a file outside the copy now holds %q", now)
	}
}

// An archive can hold a file of any length at no cost, if that is all zeros.
func TestALiarsCopyOfALedgerCannotFillThePlannersMemory(t *testing.T) {
	const huge = 1 << 30
	c, copied := clitest.NewCeremony(), t.TempDir()
	for _, name := range []string{"ledger-checkpoint", "rosters", "ledger-pages"} {
		clitest.Must(0, os.WriteFile(filepath.Join(copied, name), nil, 0o600))
		clitest.Must(0, os.Truncate(filepath.Join(copied, name), huge))
	}
	dir := clitest.Must(openExisting(copied))
	defer dir.Close()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _ = rescue.NewPlan(c.V, rescue.Sources{Ledgers: []disk.FS{dir}, Operators: c.V.Roster().Operators})
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc >= huge {
		t.Errorf("the plan took %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}
