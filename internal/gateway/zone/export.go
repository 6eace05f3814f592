package zone

import (
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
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

// Exported returns the records of a name that are given to other DNS servers. whole is false if any record of its data,
// or of the included text, has been left out. lapsed lists the name servers to leave out.
func Exported(name string, data, included []byte, lapsed ...string) (_ Records, whole bool) {
	if name == record.RosterName {
		return nil, true
	}
	s := serve(name, data, included, lapsed, Records.Exportable)
	return s.Records, len(s.own.problems) == 0 && s.LeftOut == nil && !s.trimmed
}

// Exportable deletes the records that other servers are not given.
func (rs Records) Exportable() Records {
	size := 0
	return withFewTypes(slices.DeleteFunc(rs, func(rr dns.RR) bool {
		size += dns.Len(rr)
		return size > MaxExportedBytes || !rrtext.IsPortable(rr)
	}))
}

// AppendName adds a name's lines to the zone's file. It writes what it has parsed, and never the owner's own text.
func AppendName(text []byte, name string, data, included []byte, lapsed ...string) []byte {
	records, whole := Exported(name, data, included, lapsed...)
	if !whole {
		text = fmt.Appendf(text, "; %s has data that is left out\n", name)
	}
	for _, rr := range records {
		text = append(append(text, rrtext.Line(rr)...), '\n')
	}
	return text
}

// withFewTypes keeps each host's first MaxRareTypes rare types. An owner's records come before a manager's.
func withFewTypes(records Records) Records {
	kept := map[string][]uint16{}
	return slices.DeleteFunc(records, func(rr dns.RR) bool {
		h := rr.Header()
		if !rrtext.IsRare(h.Rrtype) || slices.Contains(kept[h.Name], h.Rrtype) {
			return false
		} else if len(kept[h.Name]) == MaxRareTypes {
			return true
		}
		kept[h.Name] = append(kept[h.Name], h.Rrtype)
		return false
	})
}

// MaxRareTypes is how many rare types of record a host is exported with. BIND refuses a whole zone in which one host
// has over 100 types, and in a signed zone each type's signatures count as another. So there is room for 50: NSEC, the
// 21 other portable types, and this many.
const MaxRareTypes = 28

// MaxExportedBytes bounds a name's records, uncompressed. BIND refuses a zone with a set of over 64 KiB, and Knot cannot digest one of 32.
const MaxExportedBytes = 32_000

// ErrUnportable refuses a record that a gateway could serve, but that the zone's secondaries would not be given.
var ErrUnportable = errors.New("the zone's secondary servers would not be given it, since one that dislikes its type or value refuses the whole zone")
