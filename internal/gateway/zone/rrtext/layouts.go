package rrtext

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// layouts check the bytes of the rare types, as strictly as BIND, Knot and NSD together. The library checks far less.
//
// A secondary also writes the zone as text, and reads that when it restarts. Knot cannot read NULL, and BIND takes only one RESINFO
// record for a host, so those types are not here.
var layouts = map[uint16]func(*fields){
	dns.TypeAFSDB:    func(f *fields) { f.take(2); f.host() },
	dns.TypeAMTRELAY: func(f *fields) { f.gateway(f.take(2)[1] &^ discoveryOptional) },
	dns.TypeAPL:      (*fields).prefixes,
	dns.TypeAVC:      (*fields).strings,
	dns.TypeCERT:     func(f *fields) { f.require(f.take(5)[4] < dns.PRIVATEDNS); f.rest() },
	dns.TypeCSYNC:    func(f *fields) { f.take(6); f.types() },
	dns.TypeDHCID:    func(f *fields) { f.take(3); f.rest() },
	dns.TypeDLV:      (*fields).digest,
	dns.TypeEID:      (*fields).rest,
	dns.TypeEUI48:    func(f *fields) { f.take(6) },
	dns.TypeEUI64:    func(f *fields) { f.take(8) },
	dns.TypeGPOS:     func(f *fields) { f.string(); f.string(); f.string() },
	dns.TypeHIP:      (*fields).identity,
	dns.TypeIPSECKEY: func(f *fields) { h := f.take(3); f.require(h[2] != 0); f.gateway(h[1]); f.rest() },
	dns.TypeISDN:     func(f *fields) { f.string(); f.require(f.done() || f.string() != nil) },
	dns.TypeKEY:      (*fields).key,
	dns.TypeKX:       func(f *fields) { f.take(2); f.name() },
	dns.TypeL32:      func(f *fields) { f.take(6) },
	dns.TypeL64:      func(f *fields) { f.take(10) },
	dns.TypeLOC:      (*fields).location,
	dns.TypeLP:       func(f *fields) { f.take(2); f.name() },
	dns.TypeMB:       (*fields).host,
	dns.TypeMG:       (*fields).mailbox,
	dns.TypeMINFO:    func(f *fields) { f.mailbox(); f.mailbox() },
	dns.TypeMR:       (*fields).mailbox,
	dns.TypeNID:      func(f *fields) { f.take(10) },
	dns.TypeNIMLOC:   (*fields).rest,
	dns.TypeNINFO:    (*fields).strings,
	dns.TypeNSAPPTR:  (*fields).host,
	dns.TypePX:       func(f *fields) { f.take(2); f.name(); f.name() },
	dns.TypeRP:       func(f *fields) { f.mailbox(); f.name() },
	dns.TypeRT:       func(f *fields) { f.take(2); f.host() },
	dns.TypeTA:       (*fields).digest,
	dns.TypeTALINK:   func(f *fields) { f.name(); f.name() },
	dns.TypeX25:      func(f *fields) { f.require(dialled.Match(f.string())) },
	typeA6:           (*fields).a6,
	typeATMA:         (*fields).atma,
	typeBRID:         (*fields).rest,
	typeCLA:          (*fields).strings,
	typeDOA:          func(f *fields) { f.take(9); f.string(); f.take(len(f.data)) },
	typeDSYNC:        func(f *fields) { f.take(5); f.host() },
	typeHHIT:         (*fields).rest,
	typeIPN:          func(f *fields) { f.take(8) },
	typeNSAP:         (*fields).rest,
	typeSINK:         func(f *fields) { f.take(2); f.rest() },
	typeWALLET:       (*fields).strings,
	typeWKS: func(f *fields) {
		f.require(slices.Contains([]byte{6, 17, 132}, f.take(5)[4]))
		f.bits(max(len(f.data), 1))
	},
}

// fields are the bytes of a record that have yet to be checked. After a fault they read as zeros.
type fields struct {
	data []byte
	bad  bool
}

func fits(layout func(*fields), data []byte) bool {
	f := &fields{data: data}
	layout(f)
	return !f.bad && f.done() && len(data) > 0
}

func (f *fields) require(ok bool) {
	if !ok {
		f.data, f.bad = nil, true
	}
}

func (f *fields) done() bool { return len(f.data) == 0 }

func (f *fields) take(n int) (taken []byte) {
	if f.require(n <= len(f.data)); f.bad {
		return make([]byte, n)
	}
	taken, f.data = f.data[:n], f.data[n:]
	return taken
}

// rest takes all the bytes that are left, of which there must be some.
func (f *fields) rest() { f.take(max(len(f.data), 1)) }

func (f *fields) string() []byte { return f.take(int(f.take(1)[0])) }

func (f *fields) strings() {
	for !f.done() {
		f.string()
	}
}

func (f *fields) name() string {
	name, end, err := dns.UnpackDomainName(f.data, 0)
	f.require(err == nil && !strings.Contains(name, `\\`)) // NSD misreads a backslash that it has written.
	f.take(end)
	return name
}

func (f *fields) host() { f.require(IsHost(f.name())) }

func (f *fields) mailbox() { f.require(isMailboxName(f.name())) }

// bits takes a bitmap, which may not end in a zero byte.
func (f *fields) bits(n int) { f.require(n == 0 || f.take(n)[n-1] != 0) }

// gateway takes nothing, an IPv4 address, an IPv6 address or a name, as in RFC 4025 and RFC 8777.
func (f *fields) gateway(kind byte) {
	if kind == dns.IPSECGatewayHost {
		f.host()
	} else if f.require(kind < dns.IPSECGatewayHost); !f.bad {
		f.take([]int{0, 4, 16}[kind])
	}
}

// prefixes takes the items of RFC 3123.
func (f *fields) prefixes() {
	for left := maxItems; left > 0 && !f.done(); left-- {
		item := f.take(4)
		size, given := map[uint16]int{1: 4, 2: 16}[binary.BigEndian.Uint16(item)], int(item[3]&0x7f)
		f.require(size > 0 && int(item[2]) <= 8*size && given <= size)
		f.bits(given)
	}
}

// types takes a bitmap (RFC 4034, section 4.1.2) of A, NS and AAAA, which are all that RFC 7477 gives a meaning.
func (f *fields) types() {
	window, known := f.take(2), []byte{0x60, 0, 0, 0x08}
	f.require(window[0] == 0 && window[1] > 0 && len(f.data) <= len(known))
	for i, bits := range f.data {
		f.require(bits&^known[i] == 0)
	}
	f.bits(int(window[1]))
}

// digest takes the fields of a DS record.
func (f *fields) digest() {
	digestType := f.take(4)[3]
	f.require(slices.Contains(usualDigests, digestType))
	f.take(dsDigits[digestType] / 2)
}

// key takes the fields of a KEY record whose flags do not say that it has no key (RFC 2535, section 3.1.2).
func (f *fields) key() {
	header := f.take(4)
	f.require(header[0]>>6 != 3 && header[3] > dns.RSAMD5 && header[3] < dns.PRIVATEDNS)
	f.rest()
}

// a6 takes a prefix's length, the rest of the address, and the prefix's name (RFC 2874).
func (f *fields) a6() {
	prefix := int(f.take(1)[0])
	if f.require(prefix <= 128); prefix < 128 {
		f.require(f.take(16 - prefix/8)[0] <= 0xff>>(prefix%8))
	}
	if prefix > 0 {
		f.host()
	}
}

// atma takes an address in bytes, or a telephone number.
func (f *fields) atma() {
	format := f.take(1)[0]
	f.require(format == 0 || format == 1 && dialled.Match(f.data))
	f.rest()
}

// identity takes the tag, the key and the servers of RFC 8005.
func (f *fields) identity() {
	header := f.take(4)
	tag, key := int(header[0]), int(binary.BigEndian.Uint16(header[2:]))
	f.require(tag > 0 && key > 0)
	for f.take(tag + key); !f.done(); {
		f.name()
	}
}

// location takes version 0 of RFC 1876: three sizes, each a digit and a power of ten, and then a place on the globe.
func (f *fields) location() {
	const equator, degree = 1 << 31, 3_600_000
	f.require(f.take(1)[0] == 0)
	f.require(!slices.ContainsFunc(f.take(3), func(size byte) bool { return size != 0 && (size>>4 == 0 || size>>4 > 9 || size&15 > 9) }))
	for _, most := range []uint32{90 * degree, 180 * degree} {
		angle := binary.BigEndian.Uint32(f.take(4))
		f.require(equator-most <= angle && angle <= equator+most)
	}
	f.take(4)
}
