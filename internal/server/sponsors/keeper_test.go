package sponsors

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/desk"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

var (
	acme     = Sponsor{"acme", record.PublicKey{1}, 50}
	midnight = time.Date(2030, 2, 1, 0, 0, 0, 0, time.UTC)
)

// flaky reports an error for renames that it has carried out, as a disk does whose sync fails.
type flaky struct {
	disk.FS
	failure error
	renames int
}

func (f *flaky) Rename(from, to string) error {
	f.renames++
	return errors.Join(f.FS.Rename(from, to), f.failure)
}

func newDir(t *testing.T) (*flaky, string) {
	path := t.TempDir()
	dir, err := disk.OpenDir(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dir.Close() })
	return &flaky{FS: dir}, path
}

// use records that acme has made so many claims in this run, by some time after midnight.
func use(k *Keeper, after time.Duration, claims uint64) error {
	account := desk.Account{Sponsor: desk.Sponsor(acme.Key), Listed: true, Owed: 7 * claims, Use: desk.Use{Claims: claims, Units: 2 * claims}}
	state := Saved{List{Sponsors: []Sponsor{acme}}, desk.Books{Filled: 99, Accounts: []desk.Account{account}}}
	return k.Record(midnight.Add(after), state, func(desk.Sponsor) string { return acme.Name })
}

func expect(t *testing.T, dir disk.FS, from, to time.Duration, claims uint64, damaged ...string) {
	t.Helper()
	s, err := ReadStatement(dir, midnight.Add(from), midnight.Add(to))
	if err != nil || !slices.Equal(s.Lines, []Line{{acme.Name, acme.Key, claims, 2 * claims}}) || !slices.Equal(s.Damaged, damaged) {
		t.Errorf("from %v to %v the statement is %+v (%v), and should have %d claims", from, to, s, err, claims)
	}
}

func TestPeriodsThatMeetShareNoClaim(t *testing.T) {
	dir, _ := newDir(t)
	first, second := NewKeeper(dir), NewKeeper(dir)
	if err := errors.Join(use(first, -time.Second, 1), use(first, 0, 11), use(second, time.Hour, 100), use(second, -time.Minute, 1100)); err != nil {
		t.Fatal(err)
	}
	expect(t, dir, -24*time.Hour, 0, 1001) // The second run's clock was set back.
	expect(t, dir, 0, time.Hour, 10)
	expect(t, dir, time.Hour, 48*time.Hour, 100)
	saved, err := Load(dir)
	if err != nil || saved.List.Sponsors[0] != acme || saved.Books.Filled != 99 || saved.Books.Accounts[0].Owed != 7700 {
		t.Fatalf("the quotas came back as %+v (%v)", saved, err)
	}
	if before := dir.renames; use(second, 5*time.Hour, 1100) != nil || dir.renames != before {
		t.Fatal("an idle seat wrote to its keep")
	}
}

func TestAFailedWriteNeitherLosesNorDoublesUse(t *testing.T) {
	dir, _ := newDir(t)
	k := NewKeeper(dir)
	dir.failure = errors.New("the disk is full")
	if use(k, -time.Hour, 3) == nil || use(k, time.Hour, 5) == nil {
		t.Fatal("the failure was not reported")
	}
	if dir.failure = nil; use(k, time.Hour, 5) != nil {
		t.Fatal("the keeper did not recover")
	}
	expect(t, dir, -time.Hour, 0, 3)
	expect(t, dir, 0, 2*time.Hour, 2)
}

func TestAStatementNamesTheDaysThatAreDamaged(t *testing.T) {
	dir, path := newDir(t)
	k := NewKeeper(dir)
	if err := errors.Join(use(k, -time.Hour, 1), use(k, 0, 10), os.Truncate(filepath.Join(path, "use-2030-02-01"), 80)); err != nil {
		t.Fatal(err)
	}
	expect(t, dir, -time.Hour, 0, 1)
	expect(t, dir, -time.Hour, time.Hour, 1, "use-2030-02-01")
	if err := use(NewKeeper(dir), 0, 4); err != nil {
		t.Fatal(err)
	}
	expect(t, dir, -time.Hour, time.Hour, 5, "damaged-1-use-2030-02-01")
}

// The backup is of a keep that has been lost, or is an older copy of the file that it replaces.
func TestADayThatIsPutBackUnderARunningOperatorIsNotWrittenOver(t *testing.T) {
	for _, c := range []struct{ backedUp, since, want uint64 }{{100, 1, 101}, {2, 5, 6}} {
		lost, lostPath := newDir(t)
		dir, path := newDir(t)
		k := NewKeeper(dir)
		const file = "use-2030-02-01"
		err := errors.Join(use(NewKeeper(lost), 0, c.backedUp), use(k, 0, c.since),
			os.Rename(filepath.Join(lostPath, file), filepath.Join(path, file)), use(k, 0, c.since+1))
		if err != nil {
			t.Fatal(err)
		}
		expect(t, dir, 0, time.Hour, c.want)
	}
}
