package slots

import (
	"errors"
	"fmt"

	"github.com/ark-registry/ark/internal/core/lanes"
	"github.com/ark-registry/ark/roster"
)

// Check recounts what the Table counts by hand, and tests what the rest of the package relies on. The simulator calls it
// after every turn.
func (t *Table) Check() error {
	return errors.Join(t.checkSlots(), t.checkBundles())
}

func (t *Table) checkSlots() error {
	open, unlisted := 0, 0
	for _, s := range t.all {
		if s.gone {
			continue // until the next sweep
		}
		open++
		if t.slots.Get(s.ID) != s {
			return fmt.Errorf("slot %v is listed, but not in the table", s.ID)
		}
		if s.winner != nil {
			unlisted++
		}
		if err := t.checkSlot(s); err != nil {
			return fmt.Errorf("slot %v: %w", s.ID, err)
		}
	}
	if gone := len(t.all) - open; gone != t.unswept {
		return fmt.Errorf("%d slots that are gone are listed, and %d have gone since the last sweep", gone, t.unswept)
	}
	if unlisted != t.unlisted || open != t.slots.Len() {
		return fmt.Errorf("%d slots, %d of them decided, are counted as %d and %d", open, unlisted, t.slots.Len(), t.unlisted)
	}
	return nil
}

func (t *Table) checkSlot(s *slot) error {
	switch {
	case (len(s.Said()) > 0 || s.winner != nil) && !t.Signer.Keeps(s.since):
		return errors.New("the log has been trimmed of what was said in it")
	case s.lulled.bundle != nil && !s.lulled.bundle.released && (!s.lulled.spot().lull.on || !s.Quiet()):
		return errors.New("it is lulled, and has something to do")
	case len(s.fetches) > maxFetches:
		return fmt.Errorf("%d bodies are being fetched", len(s.fetches))
	}
	for _, o := range s.offers {
		switch {
		case (o.state == valid) != s.Holds(o.digest):
			return errors.New("the rules and the table differ on whether a record is valid")
		case len(o.spellings) > int(t.Size):
			return fmt.Errorf("a record has %d spellings", len(o.spellings))
		}
		for _, at := range o.spellings {
			if !at.bundle.released && at.spot().offer != o {
				return errors.New("a spelling is of another record")
			}
		}
	}
	return nil
}

func (t *Table) checkBundles() error {
	var held, waiting [roster.MaxSeats]int
	for _, b := range t.bundles.all {
		if b.released || t.bundles.byRoot[b.Root()] != b {
			return errors.New("a bundle is listed, but not held")
		}
		held[b.Seat] += b.bytes
	}
	for seat, line := range t.intake.lines {
		for _, a := range line.waiting {
			if a.bundle != nil {
				held[seat] += a.load.Bytes
			}
		}
	}
	for _, m := range t.bundles.missing {
		for _, r := range m.runs {
			waiting[r.batch.Header.Seat] += r.weight()
		}
	}
	for seat := range int(t.Size) {
		switch {
		case held[seat] != t.Lanes[seat].Held() || held[seat] > 3*lanes.MaxHeld:
			return fmt.Errorf("seat %d has %d bytes of bundles, counted as %d", seat, held[seat], t.Lanes[seat].Held())
		case waiting[seat] != t.bundles.waiting[seat] || waiting[seat] > maxWaiting:
			return fmt.Errorf("seat %d has %d runs waiting, counted as %d", seat, waiting[seat], t.bundles.waiting[seat])
		}
	}
	return nil
}
