package zonetext

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// A record's data can refer to other .ark names, and anybody can claim one of those once it has been released. So the
// record pins each name that it refers to, by listing that name's tenure, and the reference lapses when that tenure
// ends. See journal/references.md.

// pinsTag is the extension that holds the pins: for each name in turn, its length, its bytes and its tenure.
const pinsTag = 1

// ListedPin returns the tenure that r lists for target, or zero.
func ListedPin(r *record.Record, target string) record.Tenure {
	for rest := r.Extensions.Get(pinsTag); len(rest) > 0; {
		var p pin
		var err error
		if rest, err = codec.DecodePrefix(rest, &p); err == nil && p.target == target {
			return p.tenure
		}
	}
	return record.Tenure{}
}

// ServerPin returns the tenure that target must have for r's name servers in it to be served. r may list none, since a
// record of format 1 cannot and a writer may leave one out. The pin is then the tenure that all claims of format 1
// share, so that the server does not pass to a later claim.
func ServerPin(r *record.Record, target string) record.Tenure {
	return cmp.Or(ListedPin(r, target), record.Format1Tenure())
}

// HasNewPins reports whether a draft's extensions list pins that are not those of the version before. Other extensions
// do not count, or a program that sets one would get no pin for a new name server, which would then not be served.
func HasNewPins(draft, before record.Extensions) bool {
	pins := draft.Get(pinsTag)
	return len(pins) > 0 && !bytes.Equal(pins, before.Get(pinsTag))
}

type pin struct {
	target string
	tenure record.Tenure
}

func (p *pin) Code(c *codec.Codec) {
	c.String(&p.target, 127) // so that its length is one byte
	c.Fixed(p.tenure[:])
}

// An UnownedError means that a new reference cannot be pinned. Either its target has no owner, or an older reference to
// the same target has lapsed. A record has one pin for each target, so a new pin would bring that lapsed reference
// back.
type UnownedError struct {
	Reference
	Lapsed string // the Text of that older reference, or ""
}

func (e *UnownedError) Error() string {
	if e.Lapsed != "" {
		return fmt.Sprintf("%q has lapsed, since %s has been released, and adding %q would bring it back: remove it first",
			e.Lapsed, e.Target, e.Text)
	}
	return fmt.Sprintf("%q leads to %s, which has no owner, and whoever claimed that could answer in its place",
		e.Text, e.Target)
}

// hasLapsed reports whether a reference in a record is pinned to another tenure than its target has.
func (r Reference) hasLapsed(in, target *record.Record) bool {
	pin := ServerPin(in, r.Target)
	if r.isInclude() {
		pin = ListedPin(in, r.Target)
	}
	return !pin.IsZero() && pin != target.HeldUnder()
}

// Pin sets the pins of next, whose data must be final. from is the record that the data was edited from, or nil.
//
// A reference that is also in from keeps its pin, even if that has lapsed. So an edit never hands a name to whoever has
// claimed its target since. For a name that is newly referred to, Pin calls lookUp, which returns the newest record or
// nil. An error of lookUp is passed on. Pin does nothing in format 1.
func Pin(next *record.Content, from *record.Record, lookUp func(name string) (*record.Record, error)) error {
	if next.Format == record.Format1 {
		return nil
	}
	var kept []Reference
	if from.Held() {
		kept = References(from.Name, from.Data)
	}
	pins, renewed := map[string]record.Tenure{}, map[string]bool{}
	all := References(next.Name, next.Data)
	for _, r := range all {
		switch {
		case renewed[r.Target]:
		case slices.Contains(kept, r) && next.Name == from.Name:
			pins[r.Target] = ListedPin(from, r.Target)
		case slices.Contains(kept, r): // The text moves to another name, which may have to list what from did not.
			pins[r.Target] = ServerPin(from, r.Target)
		default:
			target, err := lookUp(r.Target)
			if err != nil {
				return fmt.Errorf("%s, which %s refers to, cannot be read: %w", r.Target, next.Name, err)
			} else if target.Free() {
				return &UnownedError{Reference: r}
			}
			for _, old := range all {
				if old.Target == r.Target && slices.Contains(kept, old) && old.hasLapsed(from, target) {
					return &UnownedError{r, old.Text}
				}
			}
			pins[r.Target], renewed[r.Target] = target.HeldUnder(), true
		}
	}
	var value []byte
	for _, target := range slices.Sorted(maps.Keys(pins)) {
		if !pins[target].IsZero() {
			value = codec.Append(value, &pin{target, pins[target]})
		}
	}
	if len(value) > record.MaxExtensionBytes {
		return fmt.Errorf("%w: it refers to %d other .ark names, and has no room to pin so many",
			record.ErrTooLarge, len(pins))
	}
	next.Extensions = next.Extensions.With(pinsTag, value)
	return nil
}

// Repinned returns the names that both from and next refer to, but with different pins. The text does not show that
// change, so those who sign a draft must be told.
func Repinned(from, next *record.Record) (targets []string) {
	if from.Free() {
		return nil
	}
	kept := References(from.Name, from.Data)
	for _, r := range References(next.Name, next.Data) {
		isRepinned := slices.Contains(kept, r) && ServerPin(from, r.Target) != ServerPin(next, r.Target)
		if isRepinned && !slices.Contains(targets, r.Target) {
			targets = append(targets, r.Target)
		}
	}
	return targets
}
