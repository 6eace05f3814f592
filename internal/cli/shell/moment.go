package shell

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // The container's image has no zones, and nor has Windows.
)

var (
	dateAndTime = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[Tt ](\d?\d:\d\d)(:\d\d(?:[.,]\d+)?)? ?(\S+)$`)
	span        = regexp.MustCompile(`^\+(?:(\d{1,4})d)?(\d.*)?$`)

	errMoment = errors.New(`give a time with its zone, as in 2030-01-01T12:00:00Z, "2030-01-01 13:00 +01:00" or "2030-01-01 13:00 Europe/Zurich", or a span, as in +90s or +7d`)
)

// IsSpan reports whether ParseMoment would count a text from another time.
func IsSpan(text string) bool { return strings.HasPrefix(strings.TrimSpace(text), "+") }

// ParseMoment reads a time that a person has typed, or a span such as +90s, which counts from start. People in several countries must
// all get the same moment from one text. So it refuses a time with no zone, and an abbreviation such as IST, which several zones share.
func ParseMoment(text string, start time.Time) (time.Time, error) {
	text = strings.Join(strings.Fields(text), " ")
	if parts := span.FindStringSubmatch(text); parts != nil && text != "+" {
		days, _ := strconv.Atoi(parts[1])
		rest, err := time.ParseDuration("0s" + parts[2])
		if err != nil && parts[2] != "0" {
			return time.Time{}, errMoment
		}
		return start.Add(time.Duration(days) * 24 * time.Hour).Add(rest).Round(0), nil // Round(0) drops the monotonic reading, so that the time is compared by the wall clock, as any other is.
	}
	parts := dateAndTime.FindStringSubmatch(text)
	if parts == nil {
		return time.Time{}, errMoment
	}
	if parts[3] == "" {
		parts[3] = ":00"
	}
	onTheClock, err := time.Parse(time.DateTime, parts[1]+" "+parts[2]+parts[3])
	if err != nil {
		return time.Time{}, errors.New("there is no such date or time of day; the order is year, month, day")
	}
	zone := strings.ToUpper(parts[4])
	if zone == "UTC" || zone == "GMT" {
		return onTheClock, nil
	}
	for _, layout := range []string{"Z07:00", "Z0700", "Z07"} {
		if in, err := time.Parse(layout, zone); err == nil {
			return lessOffset(onTheClock, in), nil
		}
	}
	place, err := time.LoadLocation(parts[4])
	if err != nil || !strings.Contains(zone, "/") {
		return time.Time{}, errMoment
	}
	return momentIn(onTheClock, place)
}

func lessOffset(onTheClock, in time.Time) time.Time {
	_, offset := in.Zone()
	return onTheClock.Add(-time.Duration(offset) * time.Second)
}

// momentIn returns the moment at which a place's clocks show a time. It fails if a change of the clocks makes them show
// it twice, or never.
func momentIn(onTheClock time.Time, place *time.Location) (time.Time, error) {
	moments := map[int64]bool{}
	var found time.Time
	for _, days := range []int{-1, 1} {
		if at := lessOffset(onTheClock, onTheClock.AddDate(0, 0, days).In(place)); lessOffset(onTheClock, at.In(place)).Equal(at) {
			found, moments[at.Unix()] = at, true
		}
	}
	if len(moments) != 1 {
		return time.Time{}, fmt.Errorf("the clocks of %v change then, and show that time twice or never; give it in UTC", place)
	}
	return found, nil
}

// DescribeMoment spells a time to the second, in a way that ParseMoment reads.
func DescribeMoment(t time.Time) string { return t.UTC().Format(time.DateTime) + " UTC" }
