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

// hasCapitals reports whether the name that was asked for has any, as it does from resolvers that draw the case at random.
func (q *query) hasCapitals() bool {
	return len(q.reply.Question) > 0 && strings.ContainsFunc(q.reply.Question[0].Name, func(r rune) bool { return 'A' <= r && r <= 'Z' })
}

// encode returns the part of the reply that is the same for all who ask its question.
func (q *query) encode(buf []byte) ([]byte, error) {
	if q.recalled != "" {
		return append(buf[:0], q.recalled...), nil
	}
	shared := q.reply
	if q.opt != nil {
		shared.Rcode &= 0xf // The rest goes in the OPT record.
	}
	if q.memorable && q.hasCapitals() { // No record's name may be compressed to a part of the question that the next query has in another case.
		shared.Question = slices.Clone(shared.Question)
		shared.Question[0].Name = strings.ToUpper(shared.Question[0].Name)
	}
	return shared.PackBuffer(buf[:cap(buf)])
}

// address gives an encoded reply what is q's own: its id, the case of its question, and its OPT record.
func (q *query) address(packet []byte) []byte {
	binary.BigEndian.PutUint16(packet, q.reply.Id)
	if q.hasCapitals() {
		dns.PackDomainName(q.reply.Question[0].Name, packet, headerSize, nil, false)
	}
	if q.opt == nil {
		return packet
	}
	defer func(own []dns.EDNS0) { q.opt.Option = own }(q.opt.Option) // A reply may be packed twice.
	q.opt.SetExtendedRcode(uint16(q.reply.Rcode))
	if q.cookie != nil {
		q.opt.Option = append(q.opt.Option, cookieOption(q.cookie))
	}
	if size := len(packet) + dns.Len(q.opt); q.padded && size <= q.room-2*paddingBlock {
		const optionHeader = 4
		q.opt.Option = append(q.opt.Option, &dns.EDNS0_PADDING{Padding: make([]byte, paddingBlock-1-(size+optionHeader-1)%paddingBlock)})
	}
	start := len(packet)
	packet = append(packet, make([]byte, dns.Len(q.opt))...)
	dns.PackRR(q.opt, packet, start, nil, false)
	additional := packet[headerSize-2:]
	binary.BigEndian.PutUint16(additional, binary.BigEndian.Uint16(additional)+1)
	return packet
}
