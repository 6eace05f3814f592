package zone

import (
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/record"
)

// Text returns the start of the zone's file. Its serial grows with any shard's checkpoint.
func (t Top) Text(registry record.Digest, checkpoints []*cert.CertifiedCheckpoint) []byte {
	text := fmt.Appendf(nil, "; registry %v\n", registry)
	var serial uint32
	for _, k := range checkpoints {
		text = fmt.Appendf(text, "; shard %d, checkpoint %d: %d names, root %v\n", k.Shard, k.Number, k.Names, k.Root)
		serial += uint32(k.Number)
	}
	for _, rr := range t.Records(serial, DefaultTTL) {
		text = fmt.Appendln(text, rr)
	}
	return text
}

// Exported returns the records of a name that go to other servers, and whether those are all that its data and the text that it includes say.
// lapsed has the name servers to leave out.
func Exported(name string, data, included []byte, lapsed ...string) (_ Records, whole bool) {
	if name == record.RosterName {
		return nil, true
	}
	own := read(name, data)
	records, err := own.merge(name, included)
	all := len(records)
	records = records.WithoutServers(lapsed).exportable()
	return records, len(own.problems) == 0 && err == nil && len(records) == all
}

// exportable deletes the records that other servers are not given.
func (rs Records) exportable() Records {
	size := 0
	return withFewTypes(slices.DeleteFunc(rs, func(rr dns.RR) bool {
		size += dns.Len(rr)
		return size > maxExportedBytes || !portable(rr)
	}))
}

// AppendName adds a name's lines to the zone's file. It writes what it has parsed, and never the owner's own text.
func AppendName(text []byte, name string, data, included []byte, lapsed ...string) []byte {
	records, whole := Exported(name, data, included, lapsed...)
	if !whole {
		text = fmt.Appendf(text, "; %s has data that is left out\n", name)
	}
	for _, rr := range records {
		text = append(append(text, Line(rr)...), '\n')
	}
	return text
}
