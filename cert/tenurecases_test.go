package cert

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

// format2Vectors are the records of format 2, and the rule by which one carries on the tenure of the version before.
func (w *world) format2Vectors() (vectors []vector) {
	addRaw := func(name, verdict string, previous *record.Record, raw []byte) *record.Record {
		vec := vector{Type: "record", Name: "format 2: " + name, Verdict: verdict, Bytes: raw}
		r, _ := record.Parse(raw)
		if previous != nil {
			vec.Previous = previous.Bytes()
		}
		if verdict == ok {
			vec.Value = r.Version
		}
		vectors = append(vectors, vec)
		return r
	}
	add := func(name, verdict string, previous *record.Record, edit func(*record.Content)) *record.Record {
		content := record.After(w.chain[0].Name, previous, record.Format2)
		content.Request, content.Owner = record.RequestID{1, 2, 3, 4, 5, 6, 7, 8}, w.chain[0].Owner
		edit(&content)
		return addRaw(name, verdict, previous, forge(w.id(), content, signer{0, "alice"}))
	}
	same := func(*record.Content) {}
	release := func(c *record.Content) { c.Give(record.Owner{}) }
	under := func(t record.Tenure) func(*record.Content) { return func(c *record.Content) { c.Tenure = t } }
	inFormat1 := func(c *record.Content) { c.Format = record.Format1 }

	claim := add("a claim", ok, nil, func(c *record.Content) { c.Data, c.Memo = []byte("; data"), []byte("memo") })
	update := add("an update of a claim", ok, claim, same)
	add("an update of an update", ok, update, same)
	undated := add("a release", ok, update, release)
	released := undated.Dated(300)
	again := add("a claim after a release", ok, released, same)
	add("an update of that", ok, again, same)
	upgraded := add("an update of format 1", ok, w.chain[0], same)
	add("the update after that", ok, upgraded, same)
	oldRelease := add("a release in format 1", ok, w.chain[0], func(c *record.Content) { release(c); inFormat1(c) })
	add("a claim after a release in format 1", ok, oldRelease, same)
	add("a claim after a release in format 1 that has a date", ok, oldRelease.Dated(7), same)

	since := func(checkpoint uint64) func(*record.Content) { return func(c *record.Content) { c.Since = checkpoint } }
	freed := func(checkpoint uint64) func(*record.Content) { return func(c *record.Content) { c.Freed = checkpoint } }
	blind := add("a claim that names a checkpoint", ok, nil, since(301))
	moved := addRaw("that claim, moved after an older release", ok, released, blind.PlacedAfter(released).Bytes())
	add("an update of the moved claim", ok, moved, same)
	last := add("a release of the moved claim", ok, moved, release)
	later := last.Dated(300)
	// No signature covers a date, so only a later version or a certificate proves it.
	whole := history{claim, update, released, moved, later, add("a claim after two releases in one checkpoint", ok, later, same)}
	vectors = append(vectors, vector{Type: "history", Name: "format 2: two dated releases", Verdict: ok, Value: 6, Bytes: codec.Append(nil, &whole)})
	addRaw("the moved claim, played again after its own release", invalid, later, blind.PlacedAfter(later).Bytes())
	addRaw("a claim that names no checkpoint, moved after a release with no date", invalid, oldRelease, claim.PlacedAfter(oldRelease).Bytes())
	add("a claim as old as its release", invalid, released, since(300))
	add("a claim with another date of its release", invalid, released, freed(299))
	add("an update with another date of the release", invalid, moved, freed(0))
	add("an update with the tenure that its claim would have as version 1", invalid, moved, under(blind.HeldUnder()))
	add("version 1 with the date of a release", malformed, nil, freed(1))
	addRaw("a release whose date is 0", malformed, update, append(slices.Clone(undated.Bytes()), 0))
	addRaw("a release with the date of the one before", malformed, moved, binary.AppendUvarint(slices.Clone(last.Bytes()), 300))
	addRaw("a claim with a date", malformed, nil, append(slices.Clone(claim.Bytes()), 9))
	addRaw("an update with a date", malformed, claim, append(slices.Clone(update.Bytes()), 9))

	add("a first claim with a tenure", invalid, nil, under(record.Format1Tenure()))
	add("a claim with the tenure that was released", invalid, released, under(claim.HeldUnder()))
	add("a claim with the tenure of format 1", invalid, oldRelease, under(record.Format1Tenure()))
	add("an update with the tenure before the release", invalid, again, under(claim.HeldUnder()))
	add("an update with the tenure of format 1", invalid, claim, under(record.Format1Tenure()))
	add("an update with no tenure", invalid, update, under(record.Tenure{}))
	add("an update of format 1 with no tenure", invalid, w.chain[0], under(record.Tenure{}))
	add("an update in format 1", invalid, update, inFormat1)
	add("a claim in format 1", invalid, released, inFormat1)

	sized := func(data, memo int) func(*record.Content) {
		return func(c *record.Content) { c.Data, c.Memo = make([]byte, data), make([]byte, memo) }
	}
	extended := func(bytes int) func(*record.Content) {
		return func(c *record.Content) {
			c.Extensions = c.Extensions.With(101, []byte{1}).With(103, make([]byte, bytes-1))
		}
	}
	add("4096 bytes of data and memo", ok, claim, sized(96, 4000))
	add("4097 bytes of data and memo", malformed, claim, sized(97, 4000))
	add("1024 bytes of extensions", ok, claim, extended(record.MaxExtensionBytes))
	add("1025 bytes of extensions", malformed, claim, extended(record.MaxExtensionBytes+1))
	add("a release with a memo", malformed, claim, func(c *record.Content) { release(c); c.Memo = []byte{1} })
	add("a release with an extension", malformed, claim, func(c *record.Content) { release(c); extended(2)(c) })
	add("@roster", malformed, nil, func(c *record.Content) { c.Name = record.RosterName })
	for _, e := range extensionCases(malformed) {
		add(e.name, e.verdict, claim, func(c *record.Content) { c.Extensions = e.list })
	}
	add("extension 2147483647", ok, claim, func(c *record.Content) { c.Extensions = c.Extensions.With(1<<31-1, []byte{1}) })
	tenureAt := bytes.LastIndex(update.Bytes(), update.Tenure[:])
	replaced := func(at int, with ...byte) []byte {
		return slices.Replace(slices.Clone(update.Bytes()), at, at+len(with), with...)
	}
	addRaw("a tenure of zeros", malformed, claim, replaced(tenureAt, make([]byte, len(update.Tenure))...))
	asClaim := slices.Insert(replaced(tenureAt, make([]byte, len(update.Tenure))...), tenureAt, 0)
	addRaw("a tenure of zeros, and a checkpoint", malformed, claim, asClaim)
	addRaw("a tenure whose flag is 2", malformed, claim, replaced(tenureAt-1, 2))
	return vectors
}
