package sponsors

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// A Line is what one key has used, under the name that it had then. The public's key is zero.
type Line struct {
	Name          string
	Key           record.PublicKey
	Claims, Units uint64 // as in desk.Use
}

func (l Line) party() Line { return Line{Name: l.Name, Key: l.Key} }

func (l Line) plus(more Line) Line {
	return Line{l.Name, l.Key, l.Claims + more.Claims, l.Units + more.Units}
}

// A day is the use in each hour of one day of UTC. Each has a file.
type day struct {
	date  time.Time
	hours [24][]Line
}

const dayPrefix = "use-"

func (d *day) format() disk.Format {
	return disk.Format{Kind: dayPrefix + d.date.Format(time.DateOnly), Version: 1, Dispensable: true}
}

func (d *day) Code(c *codec.Codec) {
	for hour := range d.hours {
		codec.List(c, &d.hours[hour], math.MaxInt32, func(l *Line, c *codec.Codec) {
			c.String(&l.Name, MaxName)
			c.Fixed(l.Key[:])
			c.Uint64(&l.Claims)
			c.Uint64(&l.Units)
		})
	}
}

// line returns the one that an hour has for the party of another. It adds an empty one if there is none.
func (d *day) line(hour int, of Line) *Line {
	at := slices.IndexFunc(d.hours[hour], func(l Line) bool { return l.party() == of.party() })
	if at < 0 {
		at, d.hours[hour] = len(d.hours[hour]), append(d.hours[hour], of.party())
	}
	return &d.hours[hour][at]
}

// raiseTo takes each line of another copy of the day that has more claims, and reports whether any has. The two may count the same claims, so
// they are never added up.
func (d *day) raiseTo(other *day) (raised bool) {
	for hour, lines := range other.hours {
		for _, total := range lines {
			if line := d.line(hour, total); line.Claims < total.Claims {
				*line, raised = total, true
			}
		}
	}
	return raised
}

// A Statement is the use in a period.
type Statement struct {
	Lines   []Line   // by name, for those who have used anything
	Damaged []string // files of that period which cannot be read, so that their use is left out
}

// ReadStatement adds up the hours that begin at or after from, and before to. An operator may be writing to the directory.
func ReadStatement(dir disk.FS, from, to time.Time) (s Statement, _ error) {
	names, err := dir.List()
	if err != nil {
		return s, err
	}
	sums := map[Line]Line{}
	for _, name := range names {
		setAside, text, _ := strings.Cut(name, dayPrefix)
		date, err := time.Parse(time.DateOnly, text)
		if err != nil || !date.Before(to) || !date.AddDate(0, 0, 1).After(from) {
			continue
		}
		d := &day{date: date}
		if setAside == "" {
			_, err = d.format().Read(dir, d)
		}
		if setAside != "" || errors.Is(err, disk.ErrDamaged) {
			s.Damaged = append(s.Damaged, name)
		} else if err != nil {
			return s, err
		}
		for hour, lines := range d.hours {
			if at := date.Add(time.Duration(hour) * time.Hour); at.Before(from) || !at.Before(to) {
				continue
			}
			for _, l := range lines {
				sums[l.party()] = l.plus(sums[l.party()])
			}
		}
	}
	s.Lines = slices.SortedFunc(maps.Values(sums), func(a, b Line) int { return cmp.Or(cmp.Compare(a.Name, b.Name), bytes.Compare(a.Key[:], b.Key[:])) })
	return s, nil
}
