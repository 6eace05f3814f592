package sponsors

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Before protocol 5 each seat kept its own bills, in a file for each day and one of quotas. Those are read, and never
// written.

// A day is the use in each hour of one day of UTC.
type day [24][]Line

func dayFormat(date time.Time) disk.Format {
	return disk.Format{Kind: "use-" + date.Format(time.DateOnly), Version: 1, Dispensable: true}
}

func (d *day) Code(c *codec.Codec) {
	for hour := range d {
		codec.List(c, &d[hour], math.MaxInt32, func(l *Line, c *codec.Codec) {
			c.String(&l.Name, MaxName)
			c.Fixed(l.Key[:])
			c.Uint64(&l.Earlier)
			c.Uint64(&l.Units)
		})
	}
}

// raiseTo takes each line of another copy of the day that has more claims. The two may count the same claims.
func (d *day) raiseTo(other *day) {
	for hour, lines := range other {
		for _, total := range lines {
			at := slices.IndexFunc(d[hour], func(l Line) bool { return l.Name == total.Name && l.Key == total.Key })
			if at < 0 {
				d[hour] = append(d[hour], total)
			} else if d[hour][at].Earlier < total.Earlier {
				d[hour][at] = total
			}
		}
	}
}

var quotasFormat = disk.Format{Kind: "quotas", Version: 2, Alike: 1, Dispensable: true}

// A quotasFile is an earlier release's file of quotas. It was written before the day's file, so it may have totals that
// a crash kept from that one.
type quotasFile struct {
	Saved
	tabs   []tab
	date   uint64 // of latest, in seconds
	latest day
	first  bool // the day has no file without it
}

// A tab is an earlier release's note of whose envelopes were in one of the seat's bundles.
type tab struct {
	key     wire.BundleKey
	charges []charge
	paid    bool
	repeats wire.Selection // that another seat had entered first
	waits   uint64         // is 0 once the tab is in a day's totals
}

type charge struct {
	payer    record.PublicKey
	price    int
	envelope [8]byte
}

// Code only reads. Version 1 ends after the accounts, and version 2 may end before the payments or the names.
func (f *quotasFile) Code(c *codec.Codec) {
	f.List.code(c)
	f.Names = map[record.PublicKey]string{}
	f.List.nameIn(f.Names)
	c.Uint64(&f.Books.Filled)
	codec.List(c, &f.Books.Accounts, math.MaxInt32, func(a *admission.Account, c *codec.Codec) {
		c.Fixed(a.Sponsor[:])
		c.Uint64(&a.Owed)
		a.Size = math.MaxInt32 // It was not stored, and the bucket must not seem to grow.
	})
	if !c.More() {
		return
	}
	for range 4 {
		c.Uint64(new(uint64))
	}
	codec.List(c, &f.tabs, math.MaxInt32, (*tab).code)
	c.Uint64(&f.date)
	f.latest.Code(c)
	if c.Bool(&f.first); !c.More() {
		return
	}
	for range roster.MaxSeats { // Each seat's last payments.
		codec.List(c, new([][8]byte), math.MaxInt32, func(id *[8]byte, c *codec.Codec) { c.Fixed(id[:]) })
	}
	for i := range f.tabs {
		f.tabs[i].repeats.CodeFor(c, f.tabs[i].key.Count)
		c.Uint64(&f.tabs[i].waits)
	}
	named := map[record.PublicKey]bool{{}: true}
	for _, t := range f.tabs {
		for _, charge := range t.charges {
			if name := ""; !named[charge.payer] && c.More() {
				c.String(&name, MaxName)
				f.Names[charge.payer], named[charge.payer] = name, true
			}
		}
	}
	for c.More() { // The rest served only to recognise repeats.
		c.Fixed(make([]byte, 1))
	}
}

func (t *tab) code(c *codec.Codec) {
	t.key.Code(c)
	c.Bool(&t.paid)
	var payer record.PublicKey
	codec.List(c, &t.charges, wire.MaxBundle, func(charge *charge, c *codec.Codec) {
		var another bool
		if c.Bool(&another); another {
			c.Fixed(payer[:])
		}
		charge.payer = payer
		c.Int(&charge.price)
		c.Fixed(charge.envelope[:])
	})
}

// undrawn returns the claims that the seat had paid for, and would have billed at the end of their draw. Their bundles
// have no tags, so the executor does not count them.
func (f *quotasFile) undrawn() (lines []Line) {
	seen := map[[8]byte]bool{}
	for _, t := range f.tabs { // Those that are billed come first.
		for i, c := range t.charges {
			if t.paid && t.waits != 0 && !t.repeats.Has(i) && !seen[c.envelope] {
				name := cmp.Or(f.Names[c.payer], Public)
				lines = append(lines, Line{Name: name, Key: c.payer, Earlier: 1, Units: uint64(c.price)})
			}
			seen[c.envelope] = seen[c.envelope] || t.paid
		}
	}
	return lines
}

func loadEarlier(dir disk.FS) (*Saved, error) {
	var f quotasFile
	found, err := quotasFormat.Read(dir, &f)
	if errors.Is(err, disk.ErrDamaged) || !found && err == nil {
		return nil, nil
	}
	return &f.Saved, err
}

// addEarlier adds the period's use from those files, and returns the ones that are damaged.
func (q Query) addEarlier(dir disk.FS, sums totals) (damaged []string, _ error) {
	var last quotasFile
	if _, err := quotasFormat.Read(dir, &last); err != nil && !errors.Is(err, disk.ErrDamaged) {
		return nil, err
	}
	if q.covers(time.Unix(int64(last.Books.Filled), 0)) {
		for _, l := range last.undrawn() {
			sums.add(l)
		}
	}
	names, err := dir.List()
	if err != nil {
		return nil, err
	}
	latest := dayFormat(time.Unix(int64(last.date), 0).UTC()).Kind
	if last.first && !slices.Contains(names, latest) {
		names = append(names, latest)
	}
	for _, name := range names {
		date, err := time.Parse("use-"+time.DateOnly, disk.OriginalName(name))
		isAside := disk.OriginalName(name) != name
		if err != nil || !date.Before(q.To) || !date.AddDate(0, 0, 1).After(q.From) {
			continue
		}
		var d day
		if !isAside {
			_, err = dayFormat(date).Read(dir, &d)
		}
		if isAside || errors.Is(err, disk.ErrDamaged) {
			damaged = append(damaged, name)
		} else if err != nil {
			return nil, err
		} else if name == latest {
			d.raiseTo(&last.latest)
		}
		for hour, lines := range d {
			for i := 0; i < len(lines) && q.covers(date.Add(time.Duration(hour)*time.Hour)); i++ {
				sums.add(lines[i])
			}
		}
	}
	return damaged, nil
}
