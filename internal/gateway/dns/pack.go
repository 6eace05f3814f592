package dns

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// paddingBlock is what encrypted replies are padded to a multiple of (RFC 8467).
const paddingBlock = 468

// pack encodes the reply, in buf if that has room. Nothing in a reply is optional, glue included, so one that does not fit is sent empty
// and truncated.
func (s *server) pack(q *query, buf []byte) []byte {
	for _, section := range [][]dns.RR{q.reply.Answer, q.reply.Ns, q.reply.Extra} {
		for _, rr := range section {
			q.made += dns.Len(rr)
		}
	}
	packet, err := q.encode(buf)
	if err == nil {
		if q.denials[0] != nil {
			packet = s.appendDenials(packet, q)
		}
		s.remember(q, packet)
		packet = q.address(packet)
	}
	switch {
	case err != nil || q.from.transport != overUDP && len(packet) > q.room:
		q.fail(dns.RcodeServerFailure, dns.ExtendedErrorCodeOther, "the answer does not fit in a message")
	case len(packet) > q.room:
		q.clear()
		q.reply.Truncated = true
	default:
		return packet
	}
	if packet, err = q.encode(buf); err != nil {
		return nil
	}
	return q.address(packet)
}

// encode returns the part of the reply that is the same for all who ask its question.
func (q *query) encode(buf []byte) ([]byte, error) {
	if q.recalled != nil {
		return append(buf[:0], q.recalled...), nil
	}
	shared := q.reply
	if q.hasOPT {
		shared.Rcode &= 0xf // The rest goes in the OPT record.
	}
	if q.memorable && q.hasCapitals { // Compression must not point into the question here, since the next query that gets this answer may spell it in another case.
		shared.Question = slices.Clone(shared.Question)
		shared.Question[0].Name = strings.ToUpper(shared.Question[0].Name)
	}
	return shared.PackBuffer(buf[:cap(buf)])
}

// address fills in the parts of an encoded reply that belong to q alone: its id, the case of its question, and its OPT
// record.
func (q *query) address(packet []byte) []byte {
	binary.BigEndian.PutUint16(packet, q.reply.Id)
	if q.hasCapitals {
		dns.PackDomainName(q.reply.Question[0].Name, packet, headerSize, nil, false)
	}
	if !q.hasOPT {
		return packet
	}
	const doBit, optionHead = 0x80, 4
	var flags byte
	if q.wantsDNSSEC {
		flags = doBit
	}
	// These are the owner, type, size, rest of the code, version, flags and length of RFC 6891, section 6.1.
	packet = append(packet, 0, 0, byte(dns.TypeOPT), maxUDP>>8, maxUDP&0xff, byte(q.reply.Rcode>>4), 0, flags, 0, 0, 0)
	start := len(packet)
	add := func(code uint16, data []byte) {
		if data != nil {
			packet = append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(packet, code), uint16(len(data))), data...)
		}
	}
	add(dns.EDNS0EDE, q.reason)
	add(dns.EDNS0COOKIE, q.cookie)
	if q.padded && len(packet) <= q.room-2*paddingBlock {
		add(dns.EDNS0PADDING, make([]byte, paddingBlock-1-(len(packet)+optionHead-1)%paddingBlock))
	}
	binary.BigEndian.PutUint16(packet[start-2:], uint16(len(packet)-start))
	increment(packet[headerSize-2:])
	return packet
}

// increment adds one to a count in a message's header.
func increment(count []byte) { binary.BigEndian.PutUint16(count, binary.BigEndian.Uint16(count)+1) }
