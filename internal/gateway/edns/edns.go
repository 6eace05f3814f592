// Package edns reads a request without parsing the EDNS options that no server here uses.
//
// A server must ignore an option that it does not know (RFC 6891, section 6.1.2). The DNS library parses every option that it has heard
// of, and fails the whole message over one that it dislikes, such as the empty ZONEVERSION that RFC 9660 demands of a query. So the
// library is shown the OPT record under another type, whose data it keeps as bytes.
package edns

import (
	"encoding/binary"
	"encoding/hex"
	"errors"

	"github.com/miekg/dns"
)

// MaxUDP is the size of the largest datagram that is sent or offered. It avoids fragments on nearly every path.
const MaxUDP = 1232

const (
	headerSize   = 12
	questionTail = 4  // the type and class that follow a question's name
	recordTail   = 10 // the type, class, TTL and length that follow a record's name
	optionHead   = 4  // an option's code and length
	// masked is the type that stands for OPT. It is reserved, so no honest message has a record of it.
	masked = dns.TypeReserved
)

// Mask hides the OPT record in a packet from the library. A second call gives the original back, which is what a TSIG signature covers.
func Mask(packet []byte) {
	if len(packet) < headerSize {
		return
	}
	number := func(at int) int { return int(binary.BigEndian.Uint16(packet[at:])) }
	at, others := headerSize, number(6)+number(8)
	for left := number(4); left > 0 && at < len(packet); left-- {
		at = afterName(packet, at) + questionTail
	}
	for i := range others + number(10) {
		if at = afterName(packet, at); at+recordTail > len(packet) {
			return
		}
		if rrtype := uint16(number(at)); i >= others && (rrtype == dns.TypeOPT || rrtype == masked) {
			binary.BigEndian.PutUint16(packet[at:], rrtype^dns.TypeOPT^masked)
		}
		at += recordTail + number(at+recordTail-2)
	}
}

func afterName(packet []byte, at int) int {
	const pointerBits = 0xc0
	for ; at < len(packet) && packet[at] != 0; at += 1 + int(packet[at]) {
		if packet[at] >= pointerBits {
			return at + 2
		}
	}
	return at + 1
}

// ErrMalformed means that the reply is FORMERR.
var ErrMalformed = errors.New("the OPT record is malformed, or there is more than one")

// Unmask gives its OPT record back to a message that was unpacked from a masked packet. Of the options it keeps the cookie and the padding.
// After an error the message still has an OPT record, since a FORMERR without one says that the server has no EDNS (RFC 6891, section 7).
func Unmask(m *dns.Msg) (err error) {
	found := false
	for i, rr := range m.Extra {
		raw, ok := rr.(*dns.RFC3597)
		if !ok || raw.Hdr.Rrtype != masked {
			continue
		}
		opt := &dns.OPT{Hdr: raw.Hdr}
		opt.Hdr.Rrtype = dns.TypeOPT
		data, _ := hex.DecodeString(raw.Rdata)
		if opt.Option, ok = usedOptions(data); !ok || found || raw.Hdr.Name != "." {
			err = ErrMalformed
		}
		m.Extra[i], found = opt, true
	}
	return err
}

func usedOptions(data []byte) (options []dns.EDNS0, wellFormed bool) {
	used, wellFormed := ReadOptions(data)
	if used.Cookie != nil {
		options = append(options, &dns.EDNS0_COOKIE{Code: dns.EDNS0COOKIE, Cookie: hex.EncodeToString(used.Cookie)})
	}
	if used.Padding {
		options = append(options, new(dns.EDNS0_PADDING))
	}
	return options, wellFormed
}

// Options are those of a request that a server here uses.
type Options struct {
	Cookie  []byte // a part of the request; nil if there is none
	Padding bool
}

// ReadOptions reads the data of an OPT record.
func ReadOptions(data []byte) (used Options, wellFormed bool) {
	for len(data) >= optionHead {
		end := optionHead + int(binary.BigEndian.Uint16(data[2:]))
		if end > len(data) {
			return Options{}, false
		}
		switch binary.BigEndian.Uint16(data) {
		case dns.EDNS0COOKIE:
			if used.Cookie == nil { // Any but the first is ignored (RFC 7873, section 5.2).
				used.Cookie = data[optionHead:end]
			}
		case dns.EDNS0PADDING:
			used.Padding = true
		}
		data = data[end:]
	}
	return used, len(data) == 0
}
