package fitness

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/roster"
)

func TestTheCheckAsksForAWindowsMemoryWhileThereAreDraws(t *testing.T) {
	s, err := newSample(13, world.Curves{})
	if err != nil {
		t.Fatal(err)
	}
	plain, now := NeedsOf(s.roster, Ledger{}).Memory, time.Now().Unix()
	for _, c := range []struct {
		until int64
		burst int
		more  uint64
	}{{now + 3600, 1_000_000, 2_400_000_000}, {now + 3600, 1000, 78_000_000}, {now - 3600, 1_000_000, 0}} {
		s.roster.Rules.Opening = roster.Opening{DrawUntil: c.until, DrawCheckpoints: 12, ClaimsPerDay: c.burst, ClaimsBurst: c.burst}
		if more := NeedsOf(s.roster, Ledger{}).Memory - plain; more != c.more {
			t.Errorf("%+v: the check asks for %d bytes more", c, more)
		}
	}
}
