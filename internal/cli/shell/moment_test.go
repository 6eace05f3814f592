package shell

import (
	"strings"
	"testing"
	"time"
)

func TestATimeIsReadAsPeopleTypeIt(t *testing.T) {
	noon := time.Date(2030, 7, 1, 12, 0, 0, 0, time.UTC)
	for _, text := range []string{
		"2030-07-01T12:00:00Z", "2030-07-01t12:00z", " 2030-07-01\u00a0 12:00 utc\n", "2030-07-01 12:00:00 GMT", "2030-07-01T14:00+02:00",
		"2030-07-01 17:30 +0530", "2030-07-01 7:00 -05", "2030-07-01 14:00 Europe/Zurich", "2030-07-02 00:00 Pacific/Auckland",
		"2030-07-01T12:00:00.000Z", DescribeMoment(noon), "+36h", "+1d12h",
	} {
		if got, err := ParseMoment(text, noon.Add(-36*time.Hour)); err != nil || !got.Equal(noon) {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
}

func TestATimeThatCouldMeanTwoMomentsIsRefused(t *testing.T) {
	for cause, texts := range map[string][]string{
		"with its zone": {"", "+", "+-1s", "+7", "+1w", "2030-07-01", "2030-07-01 12:00", "2030-07-01T12:00:00", "2030-07-01 12:00 IST", "2030-07-01 12:00 EST",
			"2030-07-01 12:00 Local", "01/07/2030 12:00 UTC", "1909137600", "2030-07-01 12:00 Europe/Nowhere", "2030-07-01 1:00 pm UTC"},
		"no such date":   {"2030-02-30 12:00 UTC", "2030-13-01 12:00 UTC", "2030-07-01 24:00 UTC"},
		"twice or never": {"2030-03-31 02:30 Europe/Zurich", "2030-10-27 02:30 Europe/Zurich"},
	} {
		for _, text := range texts {
			if got, err := ParseMoment(text, time.Now()); err == nil || !strings.Contains(err.Error(), cause) {
				t.Errorf("%q gives %v, %v", text, got, err)
			}
		}
	}
}
