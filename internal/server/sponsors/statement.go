package sponsors

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/bills"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// OwnSeat stands for the seat of the operator whose rollback guard is read.
const OwnSeat = -1

// A Query says which statement is wanted.
type Query struct {
	From, To time.Time // It covers the hours that begin at or after From, and before To.
	Seat     int
	Listed   List // names sponsors that the rollback guard may not know
}

// A Line is what one sponsor has used. The key is zero for the public, and for a sponsor of which only the tag is
// known.
type Line struct {
	Name       string
	Key        record.PublicKey
	Won, Units uint64 // as in bills.Line
	Earlier    uint64 // the claims that an earlier release has billed, whether or not they won
}

// Claims returns how many the sponsor is to be billed for.
func (l Line) Claims() uint64 { return l.Won + l.Earlier }

// A Statement is the use in a period.
type Statement struct {
	Lines []Line // by name, for those who have used anything
	// Behind is set if the copy of the bills ends before the period does. It is whole up to Until, which is zero if the
	// operator has yet to have a checkpoint.
	Behind  bool
	Until   time.Time
	Damaged []string // an earlier release's files of that period which cannot be read, so that their use is left out
}

// totals adds lines up by their names and keys.
type totals map[Line]Line

func (t totals) add(l Line) {
	party := Line{Name: l.Name, Key: l.Key}
	sum := t[party]
	t[party] = Line{l.Name, l.Key, sum.Won + l.Won, sum.Units + l.Units, sum.Earlier + l.Earlier}
}

// ErrIncomplete means that a rollback guard's copy of the bills has a hole.
var ErrIncomplete = errors.New("the copy of the bills is damaged; restart the operator, which makes it again")

// ReadStatement reads a statement from an operator's rollback guard, to which the operator may be writing.
func ReadStatement(dir disk.FS, q Query) (s Statement, err error) {
	sums := totals{}
	var h head
	found, err := headFormat.Read(dir, &h)
	if errors.Is(err, disk.ErrDamaged) {
		return s, fmt.Errorf("%w (%w)", ErrIncomplete, err)
	} else if err != nil {
		return s, err
	}
	if q.Seat == OwnSeat {
		q.Seat = h.seat
	}
	if h.time != 0 {
		s.Until = time.UnixMilli(int64(h.time)).UTC()
	}
	switch {
	case found:
		s.Behind, err = s.Until.Before(q.To), q.addBills(dir, &h, sums)
	case has(dir, savedFormat):
		err = ErrIncomplete
	default: // Only an earlier release has run with this directory, or none has.
		s.Behind = !has(dir, quotasFormat)
	}
	if err == nil && q.Seat == h.seat {
		s.Damaged, err = q.addEarlier(dir, sums)
	}
	s.Lines = slices.SortedFunc(maps.Values(sums), func(a, b Line) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), bytes.Compare(a.Key[:], b.Key[:]))
	})
	return s, err
}

func has(dir disk.FS, file disk.Format) bool {
	names, _ := dir.List() // addEarlier reports a directory that cannot be listed.
	return slices.Contains(names, file.Kind)
}

func (q Query) covers(hour time.Time) bool { return !hour.Before(q.From) && hour.Before(q.To) }

func (q Query) addBills(dir disk.FS, h *head, sums totals) error {
	parties := q.parties(dir)
	add := func(sheet bills.Sheet) {
		if !q.covers(time.Unix(int64(sheet.Begins), 0)) {
			return
		}
		for _, l := range sheet.Seats[q.Seat] {
			party := cmp.Or(parties[l.Tag], Line{Name: fmt.Sprintf("#%x", l.Tag)})
			party.Won, party.Units = l.Won, l.Units
			sums.add(party)
		}
	}
	for first := uint64(0); first < h.versions; first += volumeSize {
		var v volume
		format, count := volumeFormat(first/volumeSize), int(min(volumeSize, h.versions-first))
		if _, err := format.Read(dir, &v); err != nil && !errors.Is(err, disk.ErrDamaged) {
			return err
		} else if len(v) < count {
			return fmt.Errorf("%s: %w", format.Kind, ErrIncomplete)
		}
		for _, data := range v[:count] { // The operator may have added more since the head was read.
			sheet, err := bills.Parse(data)
			if err != nil {
				return fmt.Errorf("%s: %w", format.Kind, err)
			}
			add(sheet)
		}
	}
	add(h.open)
	return nil
}

// parties returns whom each of the seat's tags stands for, as far as that is known.
func (q Query) parties(dir disk.FS) map[wire.Tag]Line {
	saved := Saved{Names: map[record.PublicKey]string{}}
	_, _ = savedFormat.Read(dir, &saved) // Without that file, sponsors that have been dropped are shown by their tags.
	q.Listed.nameIn(saved.Names)
	parties := map[wire.Tag]Line{{}: {Name: Public}}
	for key, name := range saved.Names {
		parties[bills.TagOf(q.Seat, key)] = Line{Name: name, Key: key}
	}
	return parties
}
