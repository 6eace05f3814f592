package cert

import (
	"bytes"

	"github.com/ark-registry/ark/record"
)

// A lossCase is a Loss for the last of three envelopes, and what a claimant holds beside it.
type lossCase struct {
	*Loss
	list     Losses
	envelope record.Digest
	newest   *record.Record
	changes  int
	version  uint64 // of the roster that vouches
}

func (w *world) lossVectors() (vectors vectorList) {
	envelopes, newest := make([]record.Digest, MaxLosses+1), make([]Leaf, MaxLosses+1)
	for i := range envelopes {
		envelopes[i], newest[i] = record.Digest{byte(i + 1)}, leafOf(w.chain[0])
	}
	vouch := func(c *lossCase, seat int, leftOut uint32, edits ...func(*Header)) {
		c.Vouchers[seat] = Voucher{leftOut, w.say(c.version, seat, c.list.Entry(c.Height, c.List, leftOut), edits...).Member}
	}
	among := func(c *lossCase, count int) {
		c.list, c.Vouchers = NewLosses(envelopes[:count], newest[:count]), make([]Voucher, 9)
		c.Place = Place{Count: count, Index: 2, Path: c.list.Path(2)}
		for seat := range c.Vouchers {
			vouch(c, seat, 0)
		}
	}
	for _, test := range []struct {
		name, verdict string
		edit          func(*lossCase)
	}{
		{"nine vouch", ok, func(*lossCase) {}},
		{"the longest list", ok, func(c *lossCase) { among(c, MaxLosses) }},
		{"the last list of a block", ok, func(c *lossCase) { c.List = 1<<20 - 1; among(c, 3) }},
		{"one leaves all the others out", ok, func(c *lossCase) { vouch(c, 4, ^uint32(0b100)) }},
		{"too long a list", invalid, func(c *lossCase) { among(c, MaxLosses+1) }},
		{"a list beyond the last", malformed, func(c *lossCase) { c.List = 1 << 20 }},
		{"one leaves it out", invalid, func(c *lossCase) { vouch(c, 4, 0b100) }},
		{"that is hidden", invalid, func(c *lossCase) { vouch(c, 4, 0b100); c.Vouchers[4].LeftOut = 0 }},
		{"its path is read as another index's", invalid, func(c *lossCase) { vouch(c, 4, 0b100); c.Place.Index, c.Place.Count = 1, 2 }},
		{"a path that is too short", invalid, func(c *lossCase) { c.Place.Path = nil }},
		{"another envelope", invalid, func(c *lossCase) { c.envelope = envelopes[0] }},
		{"another version", invalid, func(c *lossCase) { c.newest = w.chain[1] }},
		{"eight operators", invalid, func(c *lossCase) { c.Vouchers = c.Vouchers[1:] }},
		{"seventeen", malformed, func(c *lossCase) { c.Vouchers = append(c.Vouchers, c.Vouchers[1:]...) }},
		{"the first of them twice", invalid, func(c *lossCase) { c.Vouchers[1] = c.Vouchers[0] }},
		{"a forged signature", invalid, func(c *lossCase) { c.Vouchers[4].Header.Signature[40] ^= 1 }},
		{"an operator of another shard", invalid, func(c *lossCase) { vouch(c, 4, 0, func(h *Header) { h.Shard = 1 }) }},
		{"nine who are still seated, under a roster that is replaced", invalid, func(c *lossCase) {
			c.Vouchers = append(c.Vouchers, Voucher{})
			vouch(c, 9, 0)
			c.Vouchers, c.changes = c.Vouchers[1:], 1
		}},
		{"after a rescue", ok, func(c *lossCase) { c.version, c.changes = 8, 7; among(c, 3) }},
		{"after a rescue, with an epoch from before it", rescued, func(c *lossCase) {
			c.version, c.changes = 8, 7
			among(c, 3)
			vouch(c, 4, 0, func(h *Header) { h.Epoch = 0 })
		}},
	} {
		c := &lossCase{Loss: &Loss{Height: 9, List: 1}, envelope: envelopes[2], newest: w.chain[0], version: 1}
		among(c, 3)
		test.edit(c)
		vec := vectors.add("loss", test.name, test.verdict, 0, c.Loss)
		vec.Message, vec.Previous, vec.Follow = c.envelope[:], c.newest.Bytes(), c.changes
	}
	beyond := vectors[3]
	beyond.Name, beyond.Verdict = "a bit beyond the last", malformed
	beyond.Bytes = bytes.Replace(beyond.Bytes, unhex("fbffffff0f"), unhex("8080808010"), 1)
	return append(vectors, beyond)
}
