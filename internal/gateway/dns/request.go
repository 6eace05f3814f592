package dns

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/edns"
	"github.com/ark-registry/ark/internal/gateway/pointers"
)

const (
	questionTail = 4  // the type and class that follow a question's name
	recordTail   = 10 // the type, class, TTL and length that follow a record's name
)

// open reads the request. If it returns false, the reply is already complete.
func (q *query) open(packet []byte, offerRecursion bool) bool {
	const recursionBit, checkingBit, authenticBit = 0x01, 0x10, 0x20
	h := &q.reply.MsgHdr
	if h.Id, h.Response, h.Opcode = binary.BigEndian.Uint16(packet), true, int(packet[2]>>3&0xf); h.Opcode == dns.OpcodeQuery {
		h.RecursionDesired, h.CheckingDisabled = packet[2]&recursionBit != 0, packet[3]&checkingBit != 0
		q.wantsAD = packet[3]&authenticBit != 0
	}
	q.reply.Compress, q.reply.RecursionAvailable, q.room = true, offerRecursion, dns.MinMsgSize
	parts, wellFormed := split(packet)
	if wellFormed {
		q.question[0], q.reply.Question = parts.question, q.question[:parts.questions]
		wellFormed = parts.opts == 0 || q.readOPT(parts) && parts.opts == 1 && parts.opt.Hdr.Name == "."
	}
	if q.from.transport != overUDP {
		q.room = dns.MaxMsgSize
	}
	switch {
	case h.Opcode != dns.OpcodeQuery:
		q.reply.Rcode = dns.RcodeNotImplemented
	case q.hasOPT && parts.opt.Version() != 0: // A later version may have other rules for its options.
		q.reply.Rcode = dns.RcodeBadVers
	case wellFormed && parts.questions == 0 && q.cookie != nil: // It asks only for a cookie (RFC 7873, section 5.4).
		return false
	case !wellFormed || parts.questions == 0:
		q.reply.Rcode = dns.RcodeFormatError
	default:
		q.admit(parts.question)
	}
	return q.reply.Rcode == dns.RcodeSuccess
}

// requestParts are all that the gateway uses of a request, after its header.
type requestParts struct {
	questions int // one at most
	question  dns.Question
	opts      int     // how many OPT records it has
	opt       dns.OPT // the last of those, without its options
	options   []byte
}

// split finds the parts of a request, and reports whether it is well formed. It skips any record but the question and
// OPT, such as a transfer's SOA. Msg.Unpack is not used, because it would decode those, at a cost that the sender
// chooses, and would accept a message that ends early.
func split(packet []byte) (parts requestParts, wellFormed bool) {
	number := func(at int) uint16 { return binary.BigEndian.Uint16(packet[at:]) }
	questions, answers, authorities, additional := number(4), number(6), number(8), number(10)
	if len(packet) > maxQuery || questions > 1 || answers > 0 || authorities > 1 || additional > 2 {
		return parts, false
	}
	next := headerSize
	if questions == 1 {
		name, at, err := dns.UnpackDomainName(packet, next)
		if next = at + questionTail; err != nil || next > len(packet) || number(at+2) == 0 {
			return parts, false
		}
		parts.questions, parts.question = 1, dns.Question{Name: name, Qtype: number(at), Qclass: number(at + 2)}
	}
	for i := range authorities + additional {
		name, at, err := dns.UnpackDomainName(packet, next)
		if err != nil || at+recordTail > len(packet) {
			return parts, false
		}
		if next = at + recordTail + int(number(at+8)); next > len(packet) {
			return parts, false
		}
		if i >= authorities && number(at) == dns.TypeOPT {
			parts.opt.Hdr = dns.RR_Header{Name: name, Class: number(at + 2), Ttl: binary.BigEndian.Uint32(packet[at+4:])}
			parts.opts, parts.options = parts.opts+1, packet[at+recordTail:next]
		} else if _, err := pointers.Measure(packet, math.MaxInt); err != nil {
			return parts, false
		}
	}
	return parts, true
}

// readOPT takes in a request's OPT record, and reports whether its options are well formed.
func (q *query) readOPT(parts requestParts) bool {
	q.hasOPT, q.wantsDNSSEC = true, parts.opt.Do()
	q.room = min(max(int(parts.opt.UDPSize()), dns.MinMsgSize), maxUDP)
	used, wellFormed := edns.ReadOptions(parts.options)
	if !wellFormed || used.Cookie != nil && !isCookie(used.Cookie) {
		return false
	}
	q.cookie, q.padded = bytes.Clone(used.Cookie), used.Padding && (q.from.transport == overTLS || q.from.transport == overHTTPS)
	return true
}
