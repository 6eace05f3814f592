package epp

import (
	"cmp"
	"strings"
	"time"
)

// Names do not expire. But billing software fails without an <exDate>, and bills again unless a renewal moves it. So a domain has a
// nominal one, which moves on by itself once it has passed, as it would in a registry that renews automatically.

// maxYears is the longest period of RFC 5731, and also bounds how far off the date can be.
const maxYears = 99

// firstExpiry stands in for the dates of a domain that was not created or transferred here.
var firstExpiry = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// expiry returns the domain's nominal date, which is always in the future.
func (d *domain) expiry(now time.Time) time.Time {
	at := cmp.Or(d.Expires, d.Created, firstExpiry).UTC()
	years := max(0, now.UTC().Year()-at.Year())
	if !at.AddDate(years, 0, 0).After(now) {
		years++
	}
	return at.AddDate(years, 0, 0)
}

// months reads a <period>. Net::EPP sends one of 0 if its caller has given none.
func (f *field) months(byDefault int) int {
	count, unit := 0, f.choice("unit", "y", "y", "m")
	if f.token() != "" {
		count = int(f.number(16))
	}
	switch {
	case count == 0:
		return byDefault
	case count > maxYears:
		f.reject(outOfRange, "must be from 1 to %d", maxYears)
	case unit == "y":
		return 12 * count
	}
	return count
}

// renewDomain moves the nominal date of expiry. If the command names another date than the current one, it succeeds and
// moves nothing. It may be a repeat, and nothing depends on the date.
func (c *command) renewDomain() (*reply, error) {
	name, months := c.object.one("name").domainName(), c.object.maybe("period").months(12)
	current := c.object.maybe("curExpDate").token()
	if err := c.check(); err != nil {
		return nil, err
	}
	return c.write(subject{Name: name}, func(v *view) (*write, error) {
		if err := v.refuseStranger(); err != nil {
			return nil, err
		}
		d, detail := v.domain.clone(), ".ark names do not expire, so the date is only nominal"
		if d.Expires = d.expiry(c.now); strings.HasPrefix(current, d.Expires.Format(time.DateOnly)) {
			d.Expires = d.Expires.AddDate(0, months, 0)
		} else {
			detail += ". It has not moved, since <curExpDate> gave another day"
		}
		if d.Expires.After(c.now.AddDate(maxYears, 0, 0)) {
			return nil, refuse(againstPolicy, "the nominal date can be %d years away at most", maxYears)
		}
		r := &reply{Code: completed, Detail: detail, Data: element("domain:renData", leaf("name", name), date("exDate", d.Expires))}
		return &write{After: d, Reply: r}, d.unless(clientRenewProhibited)
	})
}
