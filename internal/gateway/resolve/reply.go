package resolve

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/pointers"
)

// maxMemory bounds the memory of all the unpacked replies to one query, nested lookups included. That also bounds the
// query's work, since it keeps nothing else from other servers and goes through each record a fixed number of times. It
// admits the largest reply of addresses: over 4,000 of them, at a name of 75 characters.
const maxMemory = 640 << 10

// A thousand queries may wait at once, and their budgets of memory would add up to 640 MiB. So only maxLarge of them
// may take more than usualMemory.
const (
	usualMemory = 64 << 10
	maxLarge    = 128
)

const headerSize = 12

var (
	errTooLarge = errors.New("its replies take too much memory")
	errCutShort = errors.New("the reply is cut short")
)

// A budget counts one query's replies against maxMemory. Nothing is given back. It is safe for concurrent use.
type budget struct {
	spent atomic.Int64

	large   *atomic.Int32 // counts the queries that have passed usualMemory; nil if this is the only query
	growing sync.Once
	isLarge bool // this query is among those
}

// pay counts some bytes, and reports whether the query may keep them.
func (b *budget) pay(size int) bool {
	spent := b.spent.Add(int64(size))
	if spent <= usualMemory || spent > maxMemory || b.large == nil {
		return spent <= maxMemory
	}
	b.growing.Do(func() {
		if b.isLarge = b.large.Add(1) <= maxLarge; !b.isLarge {
			b.large.Add(-1)
		}
	})
	return b.isLarge
}

// close gives up the query's place among the large ones, and keeps a late reply from taking one.
func (b *budget) close() {
	if b.growing.Do(func() {}); b.isLarge {
		b.large.Add(-1)
	}
}

// readFramed reads a reply from a TCP connection. It charges the budget first, since a server may announce 64 KiB and
// never send the last byte.
func (b *budget) readFramed(conn io.Reader) ([]byte, error) {
	var size uint16
	if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return nil, err
	} else if !b.pay(int(size)) {
		return nil, errTooLarge
	}
	packet := make([]byte, size)
	_, err := io.ReadFull(conn, packet)
	return packet, err
}

// unpacking lets one reply be unpacked for each processor. A large reply grows tenfold when it is unpacked, so while
// the processors are busy, replies wait in their raw form.
var unpacking = make(chan struct{}, runtime.GOMAXPROCS(0))

// unpack pays for a reply, less what is paid already, and reads it. It returns the header even beside an error.
func (b *budget) unpack(packet []byte, paid int) (*dns.Msg, error) {
	unpacking <- struct{}{}
	defer func() { <-unpacking }()
	memory, err := pointers.Measure(packet, maxMemory-int(b.spent.Load())+paid)
	if !b.pay(memory - paid) {
		err = errTooLarge
	}
	if err != nil {
		return headerOf(packet), err
	}
	return UnpackVerbatim(packet)
}

func headerOf(packet []byte) *dns.Msg {
	m := new(dns.Msg)
	m.Unpack(packet[:min(len(packet), headerSize)])
	return m
}

// UnpackVerbatim reads a reply whose records are to be passed on. The library refuses some lawful data and alters other, so it parses
// only what has to be parsed, and the rest is kept as bytes (RFC 3597). It returns the header even beside an error.
func UnpackVerbatim(packet []byte) (*dns.Msg, error) {
	m := headerOf(packet)
	if len(packet) < headerSize {
		return m, errCutShort
	}
	// Like the library, this forgives a message that ends before its header's counts are reached.
	at := headerSize
	for left := uint16At(packet, 4); left > 0 && at < len(packet); left-- {
		name, tail, err := dns.UnpackDomainName(packet, at)
		if at = tail + 4; err != nil || at > len(packet) {
			return m, errCutShort
		}
		m.Question = append(m.Question, dns.Question{Name: name, Qtype: uint16At(packet, tail), Qclass: uint16At(packet, tail+2)})
	}
	for i, section := range []*[]dns.RR{&m.Answer, &m.Ns, &m.Extra} {
		for left := uint16At(packet, 6+2*i); left > 0 && at < len(packet); left-- {
			rr, end, err := unpackRecord(packet, at)
			switch {
			case err == nil:
				*section = append(*section, rr)
			case end == 0 || section == &m.Answer: // The answer does not depend on a bad record in another section.
				return m, err
			}
			at = end
		}
	}
	if opt := m.IsEdns0(); opt != nil {
		m.Rcode |= opt.ExtendedRcode()
	}
	return m, nil
}

// unpackRecord returns the record at an offset, and the offset after it. It gives that offset beside an error too, if it is known.
func unpackRecord(packet []byte, at int) (_ dns.RR, end int, err error) {
	name, tail, err := dns.UnpackDomainName(packet, at)
	start := tail + 10
	if err != nil || start > len(packet) {
		return nil, 0, errCutShort
	}
	header := dns.RR_Header{
		Name: name, Rrtype: uint16At(packet, tail), Class: uint16At(packet, tail+2),
		Ttl: binary.BigEndian.Uint32(packet[tail+4:]), Rdlength: uint16At(packet, tail+8),
	}
	if end = start + int(header.Rdlength); end > len(packet) {
		return nil, 0, errCutShort
	}
	data := packet[start:end]
	switch header.Rrtype {
	case dns.TypeOPT: // No option is used.
		return &dns.OPT{Hdr: header}, end, nil
	case dns.TypeA, dns.TypeAAAA, dns.TypeRRSIG,
		// The names in these may be compressed (RFC 3597, section 4), and a pointer would mean something else in another message.
		dns.TypeNS, dns.TypeMD, dns.TypeMF, dns.TypeCNAME, dns.TypeSOA, dns.TypeMB, dns.TypeMG, dns.TypeMR, dns.TypePTR, dns.TypeMINFO, dns.TypeMX,
		dns.TypeRP, dns.TypeAFSDB, dns.TypeRT, dns.TypeSIG, dns.TypePX, dns.TypeNXT, dns.TypeNAPTR, dns.TypeSRV, dns.TypeDNAME, dns.TypeKX:
		rr, _, err := dns.UnpackRRWithHeader(header, packet[:end], start)
		return rr, end, err
	case dns.TypeSVCB, dns.TypeHTTPS: // The name in these must not be compressed, but some servers do.
		data, err = withWholeName(packet[:end], start, start+2)
	case dns.TypeNSEC:
		data, err = withWholeName(packet[:end], start, start)
	}
	return &dns.RFC3597{Hdr: header, Rdata: hex.EncodeToString(data)}, end, err
}

// withWholeName returns the packet from start on, with no compression in the name at an offset.
func withWholeName(packet []byte, start, at int) ([]byte, error) {
	name, rest, err := dns.UnpackDomainName(packet, at)
	if err != nil {
		return nil, err
	}
	whole := make([]byte, len(name)+1)
	size, err := dns.PackDomainName(name, whole, 0, nil, false)
	return slices.Concat(packet[start:at], whole[:size], packet[rest:]), err
}

func uint16At(packet []byte, at int) uint16 { return binary.BigEndian.Uint16(packet[at:]) }
