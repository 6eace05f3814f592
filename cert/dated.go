package cert

import (
	"encoding/binary"
	"fmt"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/record"
)

// A Dated proves what a name was at some past time, by the operators' agreed clock. It has the ledger's page of the version that
// held then, and shows that the next version came later, or had not come by a later checkpoint.
type Dated struct {
	Name       string
	At         uint64 // in milliseconds since 1970
	Version    uint64 // the one that held, or 0 if the name had never been claimed
	Checkpoint *CertifiedCheckpoint
	Path       Path  // to the name's newest version in the checkpoint
	Held, Next *Page // each is nil if the checkpoint has no such version
}

// A Page is one page of the ledger, with its path to a checkpoint's LogRoot.
type Page struct {
	Number uint64
	Rows   []byte
	Path   []record.Digest // lowest first
}

// Code reads or writes the binary layout.
func (d *Dated) Code(c *codec.Codec) {
	c.String(&d.Name, 255)
	c.Uint64(&d.At)
	c.Uint64(&d.Version)
	codec.Pointer(&d.Checkpoint, c)
	d.Path.Code(c)
	codec.Optional(&d.Held, c)
	codec.Optional(&d.Next, c)
}

// Code reads or writes the binary layout.
func (p *Page) Code(c *codec.Codec) {
	c.Uint64(&p.Number)
	c.Bytes(&p.Rows, 256<<10)
	codec.List(c, &p.Path, 64, (*record.Digest).Code)
}

// Dated checks d, and returns the record that held at its time, or nil if the name had never been claimed. An error that wraps
// ErrRetired is returned only if all else is in order, and comes with the record.
func (v *Verifier) Dated(d *Dated) (held *record.Record, err error) {
	if !record.WellSpelt(d.Name) || d.Checkpoint == nil {
		return nil, fmt.Errorf("%w: a dated proof needs a canonical name, and a checkpoint", ErrInvalid)
	}
	k, name := &d.Checkpoint.Checkpoint, record.HashName(d.Name)
	leaf, err := d.Path.Check(k.Root, name)
	if err != nil {
		return nil, err
	}
	newest := leaf.Slot.Version
	hasItsPages := (d.Held != nil) == (d.Version > 0) && (d.Next != nil) == (d.Version < newest)
	if d.Version > newest || !hasItsPages || k.Time <= d.At {
		return nil, fmt.Errorf("%w: checkpoint %d does not show what followed version %d", ErrInvalid, k.Number, d.Version)
	}
	if d.Held != nil {
		var at uint64
		if held, at, err = d.Held.find(k, record.Slot{Name: name, Version: d.Version}); err != nil {
			return nil, err
		} else if at > d.At {
			return nil, fmt.Errorf("%w: version %d came after that time", ErrInvalid, d.Version)
		}
	}
	if d.Next != nil {
		if _, at, err := d.Next.find(k, record.Slot{Name: name, Version: d.Version + 1}); err != nil {
			return nil, err
		} else if at <= d.At {
			return nil, fmt.Errorf("%w: version %d had come by that time", ErrInvalid, d.Version+1)
		}
	}
	return held, v.Checkpoint(d.Checkpoint, name.Shard(v.Shards()))
}

// find checks the page, and returns its record of a slot and its time. A page is a series of rows, each a number and some bytes.
// Those are a record, or else they are empty and the number is the time.
func (p *Page) find(k *Checkpoint, slot record.Slot) (_ *record.Record, at uint64, _ error) {
	if !merkle.Check(k.LogRoot, merkle.Leaf(p.Rows), int(p.Number), int(k.Pages), p.Path) {
		return nil, 0, fmt.Errorf("%w: page %d is not that of checkpoint %d", ErrInvalid, p.Number, k.Number)
	}
	for rows := p.Rows; len(rows) > 0; {
		number, size := binary.Uvarint(rows)
		length, more := binary.Uvarint(rows[max(0, size):])
		if size <= 0 || more <= 0 || length > uint64(len(rows)-size-more) {
			break
		}
		raw := rows[size+more:][:length]
		if length == 0 && len(rows) == len(p.Rows) {
			at = number
		} else if found, _ := record.SlotOf(raw); found == slot && at > 0 {
			r, err := record.Parse(raw)
			return r, at, err
		}
		rows = rows[size+more+len(raw):]
	}
	return nil, 0, fmt.Errorf("%w: page %d gives version %d no date", ErrInvalid, p.Number, slot.Version)
}
