package dns

import (
	"crypto/sha1"
	"encoding/base32"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

// A denial is one record of a negative answer, already encoded and signed. Most negative answers are never repeated,
// but the records about the apex are in nearly all of them. So those are cached in this form, and a reply only copies
// them. Queries share a denial, so none may change it.
type denial struct {
	header    dns.RR_Header
	wire      []byte // uncompressed, which is also the form that is signed
	signature atomic.Pointer[rrsigData]
}

// maxDenials is how many a reply has at most: the SOA record, and three NSEC3 records.
const maxDenials = 4

func newDenial(rr dns.RR) *denial {
	wire := make([]byte, dns.Len(rr))
	end, _ := dns.PackRR(rr, wire, 0, nil, false)
	return &denial{header: *rr.Header(), wire: wire[:end]}
}

// deny adds a record to the reply. Nothing else may follow it in the authority section or the additional one.
func (q *query) deny(d *denial) { q.denials[slices.Index(q.denials[:], nil)] = d }

// appendDenials adds q's denials to an encoded reply, each with its signature if q wants those.
func (s *server) appendDenials(packet []byte, q *query) []byte {
	const pointerBits, authorities = 0xc000, 8
	apexAt := 0 // where the packet has the apex's name, for later owners to point to
	add := func(d *denial, rrtype uint16, data []byte) {
		owner := d.wire[:len(d.wire)-int(d.header.Rdlength)-recordTail]
		if packet = append(packet, owner...); apexAt == 0 || apexAt&pointerBits != 0 {
			apexAt = len(packet) - len(wireApex)
		} else {
			packet = binary.BigEndian.AppendUint16(packet[:len(packet)-len(wireApex)], pointerBits|uint16(apexAt))
		}
		classAndTTL := d.wire[len(owner)+2:][:6]
		packet = append(binary.BigEndian.AppendUint16(packet, rrtype), classAndTTL...)
		packet = append(binary.BigEndian.AppendUint16(packet, uint16(len(data))), data...)
		increment(packet[authorities:])
		q.made += len(owner) + recordTail + len(data)
	}
	now := time.Now()
	for _, d := range q.denials {
		if d == nil {
			break
		}
		if add(d, d.header.Rrtype, d.wire[len(d.wire)-int(d.header.Rdlength):]); !q.wantsDNSSEC {
			continue
		}
		sig := d.signature.Load()
		if sig == nil || !sig.term().includes(now) {
			sig = s.signer.signCanonical(&d.header, d.wire, now)
			d.signature.Store(sig)
		}
		add(d, dns.TypeRRSIG, sig[:])
		q.term = q.term.orSooner(sig.term())
	}
	return packet
}

// Denials are NSEC3 records that are made for each query (RFC 7129, appendix B). Each spans just one hash. With a wider
// span, a resolver could use it to deny other names, of which the gateway has proven nothing.

// matching returns an NSEC3 record which says that name exists, with just these types.
func matching(name string, types []uint16, ttl uint32) dns.RR {
	unsignedCut := name != zone.Apex && slices.Contains(types, dns.TypeNS) && !slices.Contains(types, dns.TypeDS)
	if len(types) > 0 && !unsignedCut {
		types = append(slices.Clip(types), dns.TypeRRSIG)
		slices.Sort(types)
	}
	hash := sha1.Sum(wireName(name))
	return nsec3(hash, neighbour(hash, +1), types, ttl)
}

// covering returns an NSEC3 record which says that name does not exist.
func covering(name string, ttl uint32) dns.RR {
	hash := sha1.Sum(wireName(name))
	return nsec3(neighbour(hash, -1), neighbour(hash, +1), nil, ttl)
}

func nsec3(from, to [sha1.Size]byte, types []uint16, ttl uint32) dns.RR {
	owner := strings.ToLower(base32.HexEncoding.EncodeToString(from[:])) + "." + zone.Apex
	return &dns.NSEC3{
		Hdr:  header(owner, dns.TypeNSEC3, ttl),
		Hash: dns.SHA1, HashLength: sha1.Size, NextDomain: base32.HexEncoding.EncodeToString(to[:]), TypeBitMap: types,
	}
}

// neighbour adds step, which is 1 or -1, to a big-endian number.
func neighbour(hash [sha1.Size]byte, step int) [sha1.Size]byte {
	for i := len(hash) - 1; i >= 0 && step != 0; i-- {
		sum := int(hash[i]) + step
		hash[i], step = byte(sum), sum>>8
	}
	return hash
}
