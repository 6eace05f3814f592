package send

import (
	"context"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/record"
)

// A released name has true certificates, so a seat can answer a sealed claim with one as a guess at its name. If only a
// right guess made the Client do something, the seat would learn the name in time to take it.
//
// So an outcome that has neither the claim's own record nor a proof of its loss ends no claim that may follow a
// release. If it shows a release that the claim can follow, it is ignored. If it shows an owner, its name is looked up,
// whether or not this Client is claiming that. The claim ends only if the answer leaves it nothing to win.

// A showing is one seat's outcome.
type showing struct {
	seat      int
	certified *cert.Certified
}

// guesses holds the outcomes that may be guesses. It is guarded by the lock of writes.
type guesses struct {
	// waiting has an entry for each slot whose name is being looked up, with the outcomes that came since that began.
	// A seat may send no more outcomes than it was sent writes.
	waiting map[record.Slot][]showing

	// A claim's other seats send their outcomes after the first has ended it. Those need no lookup, so the slots of the
	// claims that ended in this period and in the last are kept.
	decided [2]map[record.Slot]bool
	turned  time.Time
}

func (g *guesses) noteDecided(slot record.Slot, now time.Time) {
	if g.decided[0] == nil || now.Sub(g.turned) >= limits.HoldLimit {
		g.decided, g.turned = [2]map[record.Slot]bool{{}, g.decided[0]}, now
	}
	g.decided[0][slot] = true
}

// isSettledBy reports whether a certificate of any age may end a write.
func (w *write) isSettledBy(shown *cert.Certified) bool {
	return !w.mayMove() || shown.Record.SameRequest(w.record)
}

// mayMove reports whether the write is a claim that operators would place after a release.
func (w *write) mayMove() bool { return w.isClaim && w.record.Version == 1 && w.record.Since != 0 }

// isIdle reports whether a slot has lately been decided, and no write waits for it.
func (ws *writes) isIdle(slot record.Slot) bool {
	return (ws.guesses.decided[0][slot] || ws.guesses.decided[1][slot]) && len(ws.bySlot[slot]) == 0
}

// isWrongGuess reports whether an outcome that nobody waits for would be looked up if it were for a claim's name.
func (ws *writes) isWrongGuess(slot record.Slot, shown *record.Record) bool {
	return ws.sealsMovable && slot.Version == 1 && !shown.Released() && len(ws.bySlot[slot]) == 0 && !ws.isIdle(slot)
}

// checkGuess has the name of an outcome looked up.
func (ws *writes) checkGuess(slot record.Slot, s showing) {
	if ws.guesses.waiting == nil {
		ws.guesses.waiting = map[record.Slot][]showing{}
	}
	others, isUnderWay := ws.guesses.waiting[slot]
	if ws.guesses.waiting[slot] = append(others, s); !isUnderWay {
		ws.Spawn(func() {
			for ws.checkGuesses(slot) {
			}
		})
	}
}

// checkGuesses judges the outcomes that wait for a slot by one lookup, and reports false if there were none.
func (ws *writes) checkGuesses(slot record.Slot) bool {
	var shown []showing
	var claims []*write // The answer is fresh only for those that began before the lookup.
	ws.locked(func(*async.Callbacks) {
		shown, claims = ws.guesses.waiting[slot], slices.Clone(ws.bySlot[slot])
		if ws.guesses.waiting[slot] = nil; len(shown) == 0 || ws.isIdle(slot) {
			shown = nil
			delete(ws.guesses.waiting, slot)
		}
	})
	if shown == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ws.Ctx, limits.HoldLimit)
	defer cancel()
	under := ws.Verifier.Roster()
	now, err := ws.sender.reader.LookupPatiently(ctx, shown[0].certified.Record.Name)
	if err != nil || now.Record == nil {
		return true
	}
	ws.locked(func(then *async.Callbacks) {
		for _, w := range claims {
			if w.record.MayFollow(now.Record) {
				continue
			}
			ws.showNewest(w, now.Certified(), under)
			for _, s := range shown {
				ws.settle(w, s, then)
			}
		}
	})
	return true
}
