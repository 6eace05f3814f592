package executor

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

const (
	usualWindow = roster.DefaultDrawCheckpoints
	everyone    = roster.Set(1<<13 - 1)
	eight       = roster.Set(1<<8 - 1) // the honest operators that stay. Seat 8 is the ninth, and the rest lie.
)

// A spell is what the log takes between each two checkpoints.
type spell struct {
	away      roster.Set // who do not tick
	lanes     roster.Set // that each have a new bundle of claims
	good, bad roster.Set // who give it receipts
}

func newDraws(t *testing.T) *log {
	l := newLog(t)
	l.Roster.Rules.Opening = roster.Opening{DrawUntil: 1, DrawCheckpoints: usualWindow, ClaimsPerDay: 1, ClaimsBurst: 10_000}
	l.turnGate(l.Roster)
	return &l
}

// live ends one checkpoint, restarts from it, and reports whether a window has ended there.
func (l *log) live(t *testing.T, s spell) (drawn bool) {
	for lane := range s.lanes.Seats() {
		key := bundle(lane, byte(l.Ended))
		key.Price = key.Count
		for seat := range (s.good | s.bad).Seats() {
			l.receipt(seat, key, 0b11*uint64(s.good>>seat&1))
		}
	}
	next, began, extended := l.Ended+1, l.Gate.Began, l.Gate.extended
	for seat := range (everyone &^ s.away).Seats() {
		l.decide(seat, wire.Report{Tick: next})
	}
	encoded, k := codec.Append(nil, l.State), &cert.Checkpoint{Number: l.Ended}
	Bind(k, encoded)
	var err error
	if l.State, err = Restore(k, encoded, l.Verifier); err != nil {
		t.Fatal(err)
	}
	return l.Gate.Phase != Drawing || l.Gate.Began-l.Gate.extended != began-extended
}

// window returns how many more checkpoints the present one lasts.
func (l *log) window(t *testing.T, s spell) int {
	for length := 1; length < 1000; length++ {
		if l.live(t, s) {
			return length
		}
	}
	t.Fatal("the window does not end")
	return 0
}

func TestAWindowWaitsOnlyForASeatThatIsMissed(t *testing.T) {
	const longest, ninth, liars = usualWindow + roster.MostExtension, roster.Set(1 << 8), roster.Set(0b1111 << 9)
	for name, c := range map[string]struct {
		spell
		want int
	}{
		"liars withhold their receipts":             {spell{away: ninth, lanes: 1, good: eight}, longest},
		"liars mark the claims bad":                 {spell{away: ninth, lanes: 1, good: eight, bad: liars}, longest},
		"a leader leaves out eight seats' reports":  {spell{away: everyone &^ liars &^ 1, lanes: 1, good: 1}, longest},
		"a seat ticks, and gives no receipts":       {spell{lanes: 0b11111, good: eight, bad: liars}, longest},
		"nobody needs the seats that are away":      {spell{away: liars, lanes: eight, good: eight | ninth}, usualWindow},
		"the claims are spoilt beyond help":         {spell{away: ninth, lanes: eight, good: eight &^ 1, bad: liars | 1}, usualWindow},
		"the seat that is away would not be enough": {spell{away: ninth, lanes: 1, good: eight &^ 1}, usualWindow},
		"a dead seat's bundles are half sent":       {spell{away: ninth, lanes: ninth, good: eight}, usualWindow},
		"liars keep their bundles from a seat":      {spell{lanes: liars, good: eight}, usualWindow},
		"liars make up receipts in every lane":      {spell{lanes: everyone, good: liars}, usualWindow},
	} {
		if got := newDraws(t).window(t, c.spell); got != c.want {
			t.Errorf("%s: the window has lasted %d checkpoints, and not %d", name, got, c.want)
		}
	}
}

func TestAWholeWindowFollowsTheLastStuckClaim(t *testing.T) {
	l := newDraws(t)
	l.live(t, spell{lanes: 1, good: eight})
	for range l.TallyLife - 1 {
		l.live(t, spell{away: 1 << 8})
	}
	if rest := l.window(t, spell{}); rest != usualWindow {
		t.Errorf("the window has lasted %d checkpoints since the operator came back", rest)
	}
}

func TestALiarUsesUpOnlyTheWaitForItsOwnSeat(t *testing.T) {
	l, feint := newDraws(t), spell{away: 1 << 12, lanes: 1 << 11, good: eight}
	l.window(t, feint)
	if again := l.window(t, feint); again != usualWindow+1 {
		t.Errorf("the liar has made a second window last %d checkpoints", again)
	}
	if needed := l.window(t, spell{away: 1 << 8, lanes: 1, good: eight}); needed != usualWindow+roster.MostExtension {
		t.Errorf("a window that needs an honest operator has lasted %d checkpoints", needed)
	}
}

func TestAWindowWaitsForNobodyOnceTheRosterHasChanged(t *testing.T) {
	l := newDraws(t)
	for seat := range l.Size.OneHonest() {
		l.decide(seat, wire.Report{Change: true})
	}
	if length := l.window(t, spell{away: 1 << 12, lanes: 1 << 11, good: eight}); length != usualWindow {
		t.Errorf("liars have kept the new roster waiting for %d checkpoints", length)
	}
}

func TestInLegacyBlocksAWindowIsAdjournedOnlyAsItBeginsAgainForASeatThatIsRejoining(t *testing.T) {
	stuck := spell{away: 1 << 8, lanes: 1, good: eight}
	for name, c := range map[string]struct {
		rejoining roster.Set
		due       bool
		awaited   uint64
		want      bool
	}{
		"the seat is missed":             {1 << 8, true, 0, true},
		"another seat is rejoining":      {1 << 9, true, 0, false},
		"its rejoin is not due":          {1 << 8, false, 0, false},
		"it has nearly used up its wait": {1 << 8, true, roster.MostExtension - 1, false},
	} {
		l := newDraws(t)
		l.Gate.awaited[8], l.legacy = c.awaited, true
		for range stuckAfter - 1 {
			l.live(t, stuck)
		}
		l.Epoch.Rejoining, l.Epoch.Due = c.rejoining, c.due
		l.Ended++
		if l.turnGate(l.Roster); l.Gate.adjourned() != c.want || l.Epoch.Closing(l.Size) != c.want {
			t.Errorf("%s: the phase is %v", name, l.Gate.Phase)
		}
	}
}
