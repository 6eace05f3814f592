// Package pointers keeps a DNS message from taking far more memory and work to unpack than it took to send.
//
// A name in a message can be a compression pointer (RFC 1035, section 4.1.4): two bytes that stand for an earlier name. The library
// makes a new string for each, of up to 1 kB, and it does so before anybody has asked who the sender is. A list of tiny
// items grows too, if less. So each message from a stranger
// is measured here first, in its raw form and with no allocation.
package pointers

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"time"

	"github.com/miekg/dns"
)

const (
	// maxGrowth bounds the memory for all the names and lists in a message, as a multiple of the message's size. An honest record reaches it if it
	// takes 14 bytes, and both its owner and its target are as long as names can be.
	maxGrowth = 37
	// maxMemory bounds the memory for the names and lists of a large request. The 300 records of the largest update,
	// with two such names each, need 150 KiB.
	maxMemory = 256 << 10
	// itemSize is the memory for a string in a list, even an empty one. No byte of any other list stands for more.
	itemSize = 16
	// recordSize is about the memory for a record or a question, without its names and data.
	recordSize = 64
)

const (
	headerSize   = 12
	questionTail = 4  // the type and class that follow a question's name
	recordTail   = 10 // the type, class, TTL and length that follow a record's name
	maxLabel     = 63
	pointerBits  = 0xc0
)

var (
	errTooLarge  = errors.New("the message would take too much memory to unpack")
	errMalformed = errors.New("the message is malformed")
)

// StrictGuard is the DecorateReader of a dns.Server. If a message is not safe to unpack, or the library cannot read it,
// StrictGuard passes on only its header, so the handler gets a request with no question. Otherwise the library would
// answer an unreadable message by itself, as if it had been a query. The price is that each message is unpacked twice.
// If a record is at fault, the request has an empty answer of that record's type.
func StrictGuard(r dns.Reader) dns.Reader { return guard{r} }

type guard struct{ inner dns.Reader }

func (g guard) ReadTCP(conn net.Conn, timeout time.Duration) ([]byte, error) {
	packet, err := g.inner.ReadTCP(conn, timeout)
	return g.safePartOf(packet), err
}

func (g guard) ReadUDP(conn *net.UDPConn, timeout time.Duration) ([]byte, *dns.SessionUDP, error) {
	packet, session, err := g.inner.ReadUDP(conn, timeout)
	return g.safePartOf(packet), session, err
}

func (g guard) safePartOf(packet []byte) []byte {
	if check(packet) != nil {
		return headerOf(packet)
	} else if new(dns.Msg).Unpack(packet) == nil {
		return packet
	}
	rrtype, found := unreadableType(packet)
	if !found {
		return headerOf(packet)
	}
	notice, _ := (&dns.Msg{Answer: []dns.RR{&dns.RFC3597{Hdr: dns.RR_Header{Name: ".", Rrtype: rrtype}}}}).Pack()
	copy(notice, packet[:4]) // the id and the flags
	return notice
}

// unreadableType returns the type of the first record that the library cannot read, in a message that is safe to unpack.
func unreadableType(packet []byte) (rrtype uint16, found bool) {
	w := walker{packet: packet, memoryLeft: memoryAllowed(packet)}
	w.visit = func(recordAt, typeAt int) {
		if _, _, err := dns.UnpackRR(packet, recordAt); err != nil && !found {
			rrtype, found = uint16(uint16At(packet, typeAt)), true
		}
	}
	w.message()
	return rrtype, found
}

func headerOf(packet []byte) []byte { return packet[:min(len(packet), headerSize)] }

// memoryAllowed returns how many bytes the names and lists in a message may take.
func memoryAllowed(packet []byte) int { return min(maxGrowth*len(packet), maxMemory) }

// check returns nil if a request is safe to unpack.
func check(packet []byte) error {
	w := walker{packet: packet, memoryLeft: memoryAllowed(packet)}
	_, err := w.message()
	return err
}

// Measure returns about how much memory a whole message takes once it is unpacked, for a caller that has one budget for many messages.
// If it refuses the message, it returns what it had counted by then. It gives up once the names and lists alone pass limit.
func Measure(packet []byte, limit int) (memory int, err error) {
	allowed := min(maxGrowth*len(packet), limit)
	w := walker{packet: packet, memoryLeft: allowed}
	entries, err := w.message()
	return len(packet) + entries*recordSize + allowed - w.memoryLeft, err
}

// Retype gives each record of a request the type that change returns for it, unless the request is not safe to unpack. Its bytes may be
// followed by others.
func Retype(packet []byte, change func(rrtype uint16) uint16) {
	if check(packet) == nil {
		w := walker{packet: packet, memoryLeft: memoryAllowed(packet)}
		w.visit = func(_, typeAt int) {
			binary.BigEndian.PutUint16(packet[typeAt:], change(uint16(uint16At(packet, typeAt))))
		}
		w.message()
	}
}

// A walker goes through the names in a message. Its methods take the offset at which a part begins.
type walker struct {
	packet     []byte
	memoryLeft int
	visit      func(recordAt, typeAt int) // is given the offsets of each record and its type; may be nil
}

// message charges the budget for the names and lists in the whole message, and returns how many questions and records
// it has. It refuses whatever it cannot follow, since the library might read further. Like the library, it accepts a
// message that ends before its header's counts are reached.
func (w *walker) message() (entries int, err error) {
	if len(w.packet) < headerSize {
		return 0, errMalformed
	}
	count := func(section int) int { return uint16At(w.packet, 4+2*section) }
	questions, records := count(0), count(1)+count(2)+count(3)
	for at := headerSize; entries < questions+records && at < len(w.packet) && err == nil; entries++ {
		if entries < questions {
			at, err = w.name(at)
			at += questionTail
		} else {
			at, err = w.record(at)
		}
	}
	return entries, err
}

// record counts the memory of the names and lists in a record, and returns the offset after it.
func (w *walker) record(at int) (end int, err error) {
	recordAt := at
	if at, err = w.name(at); err != nil {
		return 0, err
	}
	start := at + recordTail
	if start > len(w.packet) {
		return 0, errMalformed
	}
	if end = start + uint16At(w.packet, start-2); end > len(w.packet) {
		return 0, errMalformed
	}
	rrtype := uint16(uint16At(w.packet, at))
	if w.visit != nil {
		w.visit(recordAt, at)
	}
	if w.memoryLeft -= itemSize * itemsIn(rrtype, w.packet[start:end]); w.memoryLeft < 0 {
		return 0, errTooLarge
	}
	offset, names := namesIn(rrtype, w.packet[start:end])
	for at = start + offset; names > 0 && at < end && err == nil; names-- {
		// Only HIP has a list of names, so only there could one record hold thousands of pointers. RFC 8005, section 5.6, allows none.
		if rrtype == dns.TypeHIP && w.isCompressed(at) {
			return 0, errMalformed
		}
		at, err = w.name(at)
	}
	return end, err
}

// name counts the memory of a name's text, and returns the offset after it. Each pointer counts as a byte as well, so a
// loop of pointers runs out of memory allowed.
func (w *walker) name(at int) (end int, err error) {
	for ; w.memoryLeft > 0; w.memoryLeft-- {
		if at >= len(w.packet) {
			return 0, errMalformed
		}
		switch first := int(w.packet[at]); {
		case first == 0:
			return cmp.Or(end, at+1), nil
		case first <= maxLabel && at+first < len(w.packet):
			w.memoryLeft -= textSize(w.packet[at+1:][:first])
			at += 1 + first
		case first >= pointerBits && at+1 < len(w.packet):
			end, at = cmp.Or(end, at+2), uint16At(w.packet, at)&^(pointerBits<<8)
		default:
			return 0, errMalformed
		}
	}
	return 0, errTooLarge
}

// isCompressed reports whether a name ends in a pointer.
func (w *walker) isCompressed(at int) bool {
	for ; at < len(w.packet) && w.packet[at] != 0; at += 1 + int(w.packet[at]) {
		if w.packet[at] >= pointerBits {
			return true
		}
	}
	return false
}

// textSize returns the length of a label with its escapes.
func textSize(label []byte) (size int) {
	for _, b := range label {
		switch {
		case b < ' ' || b > '~':
			size += len(`\000`)
		case b == '.', b == ' ', b == '\'', b == '@', b == ';', b == '(', b == ')', b == '"', b == '\\':
			size += len(`\.`)
		default:
			size++
		}
	}
	return size
}

// namesIn returns the offset of the first name in a record's data, and the most names that stand there in a row. It knows every type in
// which the library follows pointers. The data may be cut short anywhere.
func namesIn(rrtype uint16, data []byte) (offset, names int) {
	const gatewayIsName = 3
	switch rrtype {
	case dns.TypeNS, dns.TypeMD, dns.TypeMF, dns.TypeCNAME, dns.TypeMB, dns.TypeMG, dns.TypeMR, dns.TypePTR, dns.TypeNSAPPTR,
		dns.TypeNXT, dns.TypeDNAME, dns.TypeNSEC, dns.TypeTKEY, dns.TypeTSIG:
		return 0, 1
	case dns.TypeSOA, dns.TypeMINFO, dns.TypeRP, dns.TypeTALINK:
		return 0, 2
	case dns.TypeMX, dns.TypeAFSDB, dns.TypeRT, dns.TypeKX, dns.TypeSVCB, dns.TypeHTTPS, dns.TypeLP:
		return 2, 1
	case dns.TypePX:
		return 2, 2
	case dns.TypeSRV:
		return 6, 1
	case dns.TypeSIG, dns.TypeRRSIG:
		return 18, 1
	case dns.TypeNAPTR: // two numbers and three strings come first
		offset = 4
		for i := 0; i < 3 && offset < len(data); i++ {
			offset += 1 + int(data[offset])
		}
		return offset, 1
	case dns.TypeIPSECKEY:
		if len(data) > 1 && data[1] == gatewayIsName {
			return 3, 1
		}
	case dns.TypeAMTRELAY:
		if len(data) > 1 && data[1]&0x7f == gatewayIsName {
			return 2, 1
		}
	case dns.TypeHIP: // a tag and a key come first, after their lengths
		if len(data) >= 4 {
			return 4 + int(data[0]) + uint16At(data, 2), len(data)
		}
	}
	return 0, 0
}

// itemsIn returns an upper bound on the items in the lists of a record's data. It knows every type in which the library
// makes a list.
func itemsIn(rrtype uint16, data []byte) (items int) {
	switch rrtype {
	case dns.TypeTXT, dns.TypeSPF, dns.TypeAVC, dns.TypeNINFO, dns.TypeRESINFO:
		for at := 0; at < len(data); at += 1 + int(data[at]) {
			items++
		}
	case dns.TypeHIP, dns.TypeAPL, dns.TypeOPT, dns.TypeSVCB, dns.TypeHTTPS, dns.TypeNSEC, dns.TypeNSEC3, dns.TypeNXT, dns.TypeCSYNC:
		items = len(data) // An honest message has little of these, so they are not worth reading.
	}
	return items
}

func uint16At(b []byte, at int) int { return int(binary.BigEndian.Uint16(b[at:])) }
