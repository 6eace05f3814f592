package shell

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/ark-registry/ark/roster"
)

func applyFlags(t *testing.T, before roster.Opening, now time.Time, args string) (roster.Opening, error) {
	var f OpeningFlags
	flags, rules := pflag.NewFlagSet("", pflag.ContinueOnError), roster.DefaultRules()
	f.Register(flags)
	if err := flags.Parse(strings.Fields(args)); err != nil {
		t.Fatal(err)
	}
	rules.Opening = before
	rules, err := f.Apply(rules, now)
	return rules.Opening, err
}

func TestTheFlagsOfAnOpeningSetAndRemoveItsRules(t *testing.T) {
	opening := func(opens, until int64, window, perDay, burst int) roster.Opening {
		return roster.Opening{OpensAt: opens, DrawUntil: until, DrawCheckpoints: window, ClaimsPerDay: perDay, ClaimsBurst: burst}
	}
	usual := opening(1060, 1180, 12, 500, 500)
	for args, c := range map[string]struct{ before, after roster.Opening }{
		"": {},
		"--opens-at +1m --draw-until +2m --claims-per-day 500":    {after: usual},
		"--opens-at none --draw-until none --claims-per-day none": {before: opening(1, 2, 3, 4, 5)},
		"--opens-at none --draw-until none":                       {usual, opening(0, 0, 0, 500, 500)},
		"--draw-until +1s":                                        {opening(1, 2, 3, 4, 5), opening(1, 1001, 3, 4, 5)},
		"--claims-per-day 7":                                      {usual, opening(1060, 1180, 12, 7, 7)},
		"--claims-per-day 8":                                      {opening(0, 0, 0, 4, 5), opening(0, 0, 0, 8, 5)},
		"--claims-burst 9 --draw-checkpoints 60":                  {usual, opening(1060, 1180, 60, 500, 9)},
	} {
		if got, err := applyFlags(t, c.before, time.Unix(1000, 0), args); err != nil || got != c.after {
			t.Errorf("%q gives %+v, %v", args, got, err)
		}
	}
	for args, cause := range map[string]string{
		"--opens-at 2030-01-01T12:00Z":   "Give a --draw-until",
		"--draw-until 2030-01-01T12:00Z": "--claims-per-day",
		"--opens-at +1h":                 "each party another genesis file",
		"--opens-at 1970-01-01T00:00Z":   "after 1970",
		"--claims-per-day 0":             "above 0",
		"--claims-per-day 1,000":         "digits alone",
		"--claims-burst 5":               "needs both",
		"--draw-checkpoints 5":           "need both",
	} {
		if got, err := applyFlags(t, roster.Opening{}, time.Time{}, args); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %+v, %v", args, got, err)
		}
	}
}
