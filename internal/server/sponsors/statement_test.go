package sponsors

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

var (
	acme     = Sponsor{"acme", record.PublicKey{1}, 50}
	midnight = time.Date(2030, 2, 1, 0, 0, 0, 0, time.UTC)
	thatDay  = Query{From: midnight, To: midnight.AddDate(0, 0, 1), Seat: OwnSeat}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// guardOf returns a copy of a rollback guard in testdata, and its path.
func guardOf(t *testing.T, name string) (disk.FS, string) {
	path := t.TempDir()
	must(0, os.CopyFS(path, os.DirFS(filepath.Join("testdata", name))))
	dir := must(disk.OpenDir(path))
	t.Cleanup(func() { dir.Close() })
	return dir, path
}

// Release 691265f4 wrote quotas-1, with 3 claims of acme's. Release 95d457b7 wrote quotas-2: it has 3 in the day's
// file, one more that a crash kept from that, and two that wait for a draw, beside a repeat and a claim that was never
// paid for.
func TestTheBooksOfEarlierReleasesStayWhole(t *testing.T) {
	for name, claims := range map[string]uint64{"quotas-1": 3, "quotas-2": 6} {
		dir, _ := guardOf(t, name)
		for _, when := range []string{"before the upgrade", "after it"} {
			s := must(ReadStatement(dir, thatDay))
			if want := (Line{Name: acme.Name, Key: acme.Key, Earlier: claims, Units: 2 * claims}); !slices.Equal(s.Lines, []Line{want}) {
				t.Errorf("%s, %s, has %+v", name, when, s)
			}
			saved := must(Load(dir))
			if saved.List.Sponsors[0] != acme || saved.Books.Filled == 0 || saved.Books.Accounts[0].Owed != 21 {
				t.Fatalf("the quotas of %s, %s, are %+v", name, when, saved)
			}
			k := NewKeeper(dir, *saved)
			must(0, errors.Join(k.CopyBills(Source{Seat: 2}), k.StoreQuotas(saved.List, saved.Books)))
		}
		if s := must(ReadStatement(dir, Query{To: thatDay.To, Seat: 3})); len(s.Lines) > 0 {
			t.Errorf("%s gives another seat %+v", name, s.Lines)
		}
		if s := must(ReadStatement(dir, Query{From: thatDay.To, To: thatDay.To.Add(time.Hour), Seat: OwnSeat})); len(s.Lines) > 0 {
			t.Errorf("%s has %+v on the next day", name, s.Lines)
		}
	}
}

func TestAStatementNamesTheDaysThatAreDamaged(t *testing.T) {
	dir, path := guardOf(t, "quotas-1")
	must(0, os.WriteFile(filepath.Join(path, "use-2030-02-01"), []byte("rot"), 0o600))
	if s := must(ReadStatement(dir, thatDay)); len(s.Lines) > 0 || !slices.Equal(s.Damaged, []string{"use-2030-02-01"}) {
		t.Errorf("the statement is %+v", s)
	}
}

func TestAKeepThatLacksBillsDoesNotPassForOneWithoutUse(t *testing.T) {
	dir := faultfs.NewMemory()
	if s := must(ReadStatement(dir, thatDay)); !s.Behind {
		t.Error("an empty rollback guard is not behind")
	}
	k := NewKeeper(dir, Saved{})
	must(0, errors.Join(k.CopyBills(Source{}), k.StoreQuotas(List{}, admission.Books{})))
	if s := must(ReadStatement(dir, thatDay)); !s.Behind {
		t.Error("an operator that has had no checkpoint is not behind")
	}
	must(0, dir.Remove(headFormat.Kind))
	if _, err := ReadStatement(dir, thatDay); !errors.Is(err, ErrIncomplete) {
		t.Errorf("without the copy, a statement gets %v", err)
	}
}

func TestASponsorThatIsDroppedKeepsItsName(t *testing.T) {
	dir, _ := guardOf(t, "quotas-1")
	must(0, NewKeeper(dir, *must(Load(dir))).StoreQuotas(List{}, admission.Books{}))
	if saved := must(Load(dir)); len(saved.List.Sponsors) > 0 || saved.Names[acme.Key] != acme.Name {
		t.Errorf("the rollback guard has %+v", saved)
	}
}
