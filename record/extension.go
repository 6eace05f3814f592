package record

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/ark-registry/ark/internal/codec"
)

// An Extension is a field that was added to records or rosters after their layout was fixed. Its tag says what the value
// means, and what a reader that does not know the tag must do: it may skip an odd one, and must understand an even one.
// So a new field locks installed readers out only if they would give wrong answers without it.
type Extension struct {
	Tag   int    `json:"tag"`
	Value []byte `json:"value"`
}

// Skippable reports whether a reader that does not know the tag may go on without the value.
func (e Extension) Skippable() bool { return e.Tag%2 == 1 }

// Extensions are in ascending order of their tags, so that a set of them has one encoding.
type Extensions []Extension

const maxExtensions = 16

// Code is the binary layout. No even tag has a meaning yet, so reading one fails with ErrUnsupported.
func (x *Extensions) Code(c *codec.Codec) {
	last := -1
	codec.List(c, (*[]Extension)(x), maxExtensions, func(e *Extension, c *codec.Codec) {
		c.Int(&e.Tag)
		c.Bytes(&e.Value, MaxSize)
		if e.Tag <= last {
			c.Fail(errors.New("extensions are out of order"))
		}
		if !e.Skippable() {
			c.Fail(fmt.Errorf("extension %d is %w", e.Tag, ErrUnsupported))
		}
		last = e.Tag
	})
}

// Get returns the value with that tag, or nil.
func (x Extensions) Get(tag int) []byte {
	if at, found := x.search(tag); found {
		return x[at].Value
	}
	return nil
}

// With returns a copy in which tag has that value. An empty value removes the tag.
func (x Extensions) With(tag int, value []byte) Extensions {
	x = slices.DeleteFunc(slices.Clone(x), func(e Extension) bool { return e.Tag == tag })
	if len(value) == 0 {
		return x
	}
	at, _ := x.search(tag)
	return slices.Insert(x, at, Extension{tag, value})
}

// Equal reports whether the two have the same tags and values.
func (x Extensions) Equal(y Extensions) bool {
	return slices.EqualFunc(x, y, func(e, f Extension) bool { return e.Tag == f.Tag && bytes.Equal(e.Value, f.Value) })
}

func (x Extensions) size() (total int) {
	for _, e := range x {
		total += len(e.Value)
	}
	return total
}

func (x Extensions) search(tag int) (at int, found bool) {
	return slices.BinarySearchFunc(x, tag, func(e Extension, tag int) int { return e.Tag - tag })
}
