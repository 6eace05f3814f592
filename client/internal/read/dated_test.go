package read

import "testing"

// Version n has the date 10n, unless it has none.
func TestOnlyATimeNextToAnUndatedVersionCannotBeProven(t *testing.T) {
	const versions = 8
	for undated := range uint64(1 << versions) {
		isUndated := func(version uint64) bool { return undated<<1>>version&1 == 1 }
		for want := range uint64(versions + 1) {
			got, err := versionAt(10*want+5, versions, func(version uint64) (uint64, error) {
				if isUndated(version) {
					return 0, nil
				}
				return 10 * version, nil
			})
			if canBe := !isUndated(want) && !isUndated(want+1); canBe != (err == nil) || canBe && got != want {
				t.Fatalf("with the undated versions %08b, the time of version %d gives %d, %v", undated, want, got, err)
			}
		}
	}
}

func TestALongImportIsPassedOverInAFewSteps(t *testing.T) {
	pages := 0
	got, err := versionAt(99_015, 10_000, func(version uint64) (uint64, error) {
		if pages++; version <= 9900 {
			return 0, nil
		}
		return 10 * version, nil
	})
	if got != 9901 || err != nil || pages > 100 {
		t.Errorf("got version %d, %v, after %d pages", got, err, pages)
	}
}
