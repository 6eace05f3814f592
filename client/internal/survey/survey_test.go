package survey

import (
	"slices"
	"testing"

	"github.com/ark-registry/ark/roster"
)

func TestAnOperatorThatHearsFromNoQuorumOfThoseWhoAreLiveIsCutOff(t *testing.T) {
	for name, test := range map[string]struct {
		present []roster.Set // by seat, and empty for one that is down
		want    []string
	}{
		"all is well":    {[]roster.Set{0b1111, 0b1111, 0b1111, 0b1111}, []string{"live", "live", "live", "live"}},
		"one is cut off": {[]roster.Set{0b0111, 0b0111, 0b0111, 0b1000}, []string{"live", "live", "live", "cut off"}},
		"two halves":     {[]roster.Set{0b0011, 0b0011, 0b1100, 0b1100}, []string{"cut off", "cut off", "cut off", "cut off"}},
		"two are down":   {[]roster.Set{0b0011, 0b0011, 0, 0}, []string{"live", "live", "", ""}},
	} {
		accounts := make([]Status, len(test.present))
		for seat, present := range test.present {
			if present != 0 {
				accounts[seat] = Status{Seat: seat, State: "live", Present: present}
			}
		}
		markCutOff(accounts, 4)
		if !slices.EqualFunc(accounts, test.want, func(a Status, state string) bool { return a.State == state }) {
			t.Errorf("%s: %+v", name, accounts)
		}
	}
}
