// Package bills counts what each seat's sponsors have entered and won, and keeps those counts in the ledger.
//
// The executor does the counting, so it is the same at every operator, and no seat has to remember anything. The open hour
// is a Sheet in the executor's state. When the agreed hour turns, that becomes the next versions of one name, which nobody
// can claim or update. So whoever has the ledger has every bill. See docs/sponsors.md and journal/sponsors.md.
package bills

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// TagOf returns the tag with which a seat marks a sponsor's envelopes. The tag is derived from the sponsor's key, so a
// seat that has lost all its files can still tell whose a tag is. The public's key and tag are zero.
func TagOf(seat int, sponsor record.PublicKey) wire.Tag {
	if sponsor == (record.PublicKey{}) {
		return wire.Tag{}
	}
	sum := sha256.Sum256(append(append([]byte("ark/sponsor\x00"), byte(seat)), sponsor[:]...))
	return wire.Tag(sum[:])
}

// MostTags bounds the sponsors of one seat on a sheet, so that a liar cannot swell the state. Any more count as its
// public.
const MostTags = 1024

// A Line is what has come through one seat under one tag.
type Line struct {
	Tag   wire.Tag
	Units uint64 // the price of the envelopes that have been opened, whatever became of them
	Won   uint64 // how many of those have won their names. A slot has one winner, so no claim is counted twice.
}

// A Sheet has the counts of one hour.
type Sheet struct {
	// Begins is that hour, in seconds of the agreed time. It is 0 until a checkpoint has dated the first counts.
	Begins uint64
	Seats  [roster.MaxSeats][]Line // each by tag
}

// IsEmpty reports whether nothing has been counted.
func (s *Sheet) IsEmpty() bool {
	return !slices.ContainsFunc(s.Seats[:], func(lines []Line) bool { return len(lines) > 0 })
}

// Clone returns a copy that later counts do not change.
func (s *Sheet) Clone() Sheet {
	clone := *s
	for seat, lines := range s.Seats {
		clone.Seats[seat] = slices.Clone(lines)
	}
	return clone
}

// billedTo returns the tag under which an envelope is counted, if it is, by some revision of the rules.
//
// Protocol 4 stored priced bundles without tags, and an upgraded operator must turn those into the state that it has
// signed. From revision 3 on only a liar sends one, to keep claims off its statement, so they count as its public's.
func billedTo(b *wire.Bundle, index, revision int) (tag wire.Tag, isCounted bool) {
	if b.Tags != nil {
		return b.Tags[index], true
	}
	return wire.Tag{}, b.Priced && revision >= roster.Revision3
}

// Enter counts an envelope that has been opened.
func (s *Sheet) Enter(b *wire.Bundle, index, revision int) {
	if tag, isCounted := billedTo(b, index, revision); isCounted {
		s.line(b.Seat, tag).Units += uint64(wire.PriceOf(b.Envelopes[index]))
	}
}

// Win counts an envelope whose claim has won.
func (s *Sheet) Win(b *wire.Bundle, index, revision int) {
	if tag, isCounted := billedTo(b, index, revision); isCounted {
		s.line(b.Seat, tag).Won++
	}
}

func (s *Sheet) line(seat int, tag wire.Tag) *Line {
	lines := &s.Seats[seat]
	byTag := func(l Line, tag wire.Tag) int { return bytes.Compare(l.Tag[:], tag[:]) }
	at, found := slices.BinarySearchFunc(*lines, tag, byTag)
	switch {
	case found:
	case len(*lines) >= MostTags && tag != wire.Tag{}:
		return s.line(seat, wire.Tag{})
	default:
		*lines = slices.Insert(*lines, at, Line{Tag: tag})
	}
	return &(*lines)[at]
}

// Code reads or writes a Sheet, as it is laid out in the executor's state.
func (s *Sheet) Code(c *codec.Codec) {
	c.Uint64(&s.Begins)
	for seat := range s.Seats {
		codec.List(c, &s.Seats[seat], MostTags+1, func(l *Line, c *codec.Codec) {
			c.Fixed(l.Tag[:])
			c.Uint64(&l.Units)
			c.Uint64(&l.Won)
		})
	}
}

// A record's data is text. Every line is a comment, so that no gateway takes it for DNS records.
const heading, row = "; bills %d\n", "; %d %x %d %d\n"

// parts returns the sheet as the data of one or more records.
func (s *Sheet) parts() (parts [][]byte) {
	for seat, lines := range s.Seats {
		for _, l := range lines {
			text := fmt.Appendf(nil, row, seat, l.Tag[:], l.Units, l.Won)
			if len(parts) == 0 || len(parts[len(parts)-1])+len(text) > record.MaxData {
				parts = append(parts, fmt.Appendf(nil, heading, s.Begins))
			}
			parts[len(parts)-1] = append(parts[len(parts)-1], text...)
		}
	}
	return parts
}

// Parse returns the part of a sheet that one record's data has.
func Parse(data []byte) (s Sheet, _ error) {
	text := bytes.NewReader(data)
	_, err := fmt.Fscanf(text, heading, &s.Begins)
	for err == nil && text.Len() > 0 {
		var seat uint8
		var tag []byte
		var l Line
		_, err = fmt.Fscanf(text, row, &seat, &tag, &l.Units, &l.Won)
		if seat >= roster.MaxSeats || len(tag) != len(l.Tag) {
			return s, fmt.Errorf("a sheet of bills has the seat %d and the tag %x", seat, tag)
		}
		l.Tag = wire.Tag(tag)
		s.Seats[seat] = append(s.Seats[seat], l)
	}
	return s, err
}
