// Package sponsors holds the list of the parties to whom an operator gives parts of its seat's allowance. It stores
// their quotas, and makes the statements by which they are billed. The executor does the counting, in package bills.
// See docs/sponsors.md and journal/sponsors.md.
package sponsors

import (
	"slices"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/admission"
	"github.com/ark-registry/ark/record"
)

const (
	// Public is the name of all who are not sponsors, in statements and metrics.
	Public = "public"
	// Most bounds a List, and MaxName the bytes of a name.
	Most, MaxName = 1000, 100
)

// A Sponsor is a party, such as a registrar, for which a seat keeps a part of its allowance.
type Sponsor struct {
	Name         string
	Key          record.PublicKey
	ClaimsPerDay int
}

// A List is how a seat divides its allowance in one shard. The zero List leaves all of it to the public.
type List struct {
	Sponsors []Sponsor
	// The public has PublicPerDay if Capped is set, and otherwise whatever the sponsors' quotas leave.
	Capped       bool
	PublicPerDay int
}

// Equal reports whether two lists say the same.
func (l List) Equal(other List) bool {
	return l.Capped == other.Capped && l.PublicPerDay == other.PublicPerDay && slices.Equal(l.Sponsors, other.Sponsors)
}

// Quotas converts the list to the quotas that the admission controller enforces.
func (l List) Quotas() (quotas []admission.Quota) {
	for _, s := range l.Sponsors {
		quotas = append(quotas, admission.Quota{Sponsor: admission.Sponsor(s.Key), PerDay: s.ClaimsPerDay})
	}
	if l.Capped {
		quotas = append(quotas, admission.Quota{PerDay: l.PublicPerDay})
	}
	return quotas
}

// Total returns the claims a day that the list promises.
func (l List) Total() (total int64) {
	for _, q := range l.Quotas() {
		total += int64(q.PerDay)
	}
	return total
}

func (l List) nameIn(names map[record.PublicKey]string) {
	for _, s := range l.Sponsors {
		names[s.Key] = s.Name
	}
}

func (l *List) code(c *codec.Codec) {
	codec.List(c, &l.Sponsors, Most, func(s *Sponsor, c *codec.Codec) {
		c.String(&s.Name, MaxName)
		c.Fixed(s.Key[:])
		c.Int(&s.ClaimsPerDay)
	})
	c.Bool(&l.Capped)
	c.Int(&l.PublicPerDay)
}
