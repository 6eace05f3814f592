package desk

import (
	"slices"

	"github.com/ark-registry/ark/internal/core/hashed"
	"github.com/ark-registry/ark/record"
)

// fewTickets is how many of a vigil's tickets are searched one by one.
const fewTickets = 4

// vigils is the clients' tickets that have not ended, by their slots.
type vigils struct {
	bySlot  hashed.Map[record.Slot, *vigil]
	tickets int
}

// A vigil is the tickets that wait for one slot.
type vigil struct {
	slot    record.Slot
	tickets []*ticket             // some of which may have ended
	byKey   map[ticketKey]*ticket // those that have not, once there have been more than a few
	waiting int
	flagged bool // the peers have been told that the name is out
	inline  [1]*ticket
}

// Key implements hashed.Keyed.
func (v *vigil) Key() record.Slot { return v.slot }

// find returns a ticket that has not ended, or nil.
func (v *vigil) find(key ticketKey) *ticket {
	if v.byKey != nil {
		return v.byKey[key]
	}
	for _, t := range v.tickets {
		if !t.ended && t.ticketKey == key {
			return t
		}
	}
	return nil
}

// join adds a ticket to its slot's vigil, which is nil if there is none yet.
func (vs *vigils) join(v *vigil, t *ticket) {
	if v == nil {
		v = &vigil{slot: t.slot}
		v.tickets = v.inline[:0]
		vs.bySlot.Add(v)
	}
	t.vigil, v.tickets = v, append(v.tickets, t)
	v.waiting++
	vs.tickets++
	switch {
	case v.byKey != nil:
		v.byKey[t.ticketKey] = t
	case len(v.tickets) > fewTickets:
		v.byKey = map[ticketKey]*ticket{}
		for _, t := range v.tickets {
			if !t.ended {
				v.byKey[t.ticketKey] = t
			}
		}
	}
}

// leave stops counting a ticket that has ended.
func (vs *vigils) leave(t *ticket) {
	v := t.vigil
	delete(v.byKey, t.ticketKey)
	v.waiting--
	vs.tickets--
	if v.waiting == 0 {
		vs.bySlot.Remove(v.slot)
	} else if v.waiting < len(v.tickets)/2 {
		v.tickets = slices.DeleteFunc(v.tickets, func(t *ticket) bool { return t.ended })
	}
}

// disband returns all the tickets, for the caller to end.
func (v *vigil) disband() (tickets []*ticket) {
	tickets, v.tickets, v.byKey = v.tickets, nil, nil
	return tickets
}
