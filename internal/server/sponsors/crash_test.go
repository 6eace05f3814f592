package sponsors

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/store/disk"
)

// mortal carries out only so many renames.
type mortal struct {
	disk.FS
	renames int
}

func (m *mortal) Rename(from, to string) error {
	if m.renames--; m.renames < 0 {
		return errors.New("killed")
	}
	return m.FS.Rename(from, to)
}

func TestACrashBetweenTwoFilesLeavesTheBillAsTheQuotas(t *testing.T) {
	for renames, claims := range map[int]uint64{1: 3, 2: 3, 3: 5, 4: 5} {
		dir, _ := newDir(t)
		k := NewKeeper(&mortal{dir, renames})
		_, _ = use(k, 0, 3), use(k, 0, 5)
		for range 2 {
			if saved, err := Load(dir); err != nil || saved.Books.Accounts[0].Owed != 7*claims {
				t.Fatalf("after %d renames the quotas are %+v (%v)", renames, saved, err)
			}
			expect(t, dir, 0, time.Hour, claims)
		}
	}
}

// The release 691265f4 wrote those files, with 3 claims of acme's.
func TestTheFirstFormatOfQuotasAndItsBillsOpenWhole(t *testing.T) {
	dir, path := newDir(t)
	if err := os.CopyFS(path, os.DirFS("testdata/quotas-1")); err != nil {
		t.Fatal(err)
	}
	if saved, err := Load(dir); err != nil || saved.List.Sponsors[0] != acme || saved.Books.Filled != 99 || saved.Books.Accounts[0].Owed != 21 {
		t.Fatalf("the quotas came back as %+v (%v)", saved, err)
	}
	if err := use(NewKeeper(dir), 0, 4); err != nil {
		t.Fatal(err)
	}
	expect(t, dir, 0, time.Hour, 7)
}
