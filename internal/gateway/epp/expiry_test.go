package epp

import (
	"testing"
	"time"
)

func TestANominalExpiryNeverPasses(t *testing.T) {
	day := func(text string) time.Time { at, _ := time.Parse(time.DateOnly, text); return at }
	for now, want := range map[string]string{"2027-06-01": "2030-03-05", "2030-03-05": "2031-03-05", "2040-01-01": "2040-03-05", "2040-12-31": "2041-03-05"} {
		if got := (&domain{Expires: day("2030-03-05")}).expiry(day(now)); !got.Equal(day(want)) {
			t.Errorf("on %s the date is %v, and not %s", now, got, want)
		}
	}
}
