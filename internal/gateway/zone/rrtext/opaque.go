package rrtext

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/zonetext"
)

// Some lawful records do not survive the library's types. It loses a backslash in a CAA or URI value and cannot hold a long one, leaves out
// an AMTRELAY's relay if the D bit is set, and takes an empty APL or NULL for a record with no data. For some rare types it has no parser.
// Such records are encoded here, and kept as a *dns.RFC3597 of their own type, whose bytes the library passes on untouched.

const (
	typeWKS, typeNSAP, typeATMA, typeA6, typeSINK   = 11, 22, 34, 38, 40
	typeDSYNC, typeHHIT, typeBRID, typeDOA, typeIPN = 66, 67, 68, 259, 264

	// discoveryOptional is the D bit of an AMTRELAY record, which shares a byte with the type of its relay (RFC 8777).
	discoveryOptional = 0x80
)

// encoders turn the words of a record's value into its bytes.
var encoders = map[uint16]func(*encoder){
	dns.TypeAPL: func(*encoder) {}, // The library reads any list but the empty one.
	dns.TypeCAA: func(e *encoder) { e.number(8, nil); e.counted([]byte(e.word())); e.add(e.text()...) },
	dns.TypeURI: func(e *encoder) { e.number(16, nil); e.number(16, nil); e.add(e.text()...) },
	dns.TypeISDN: func(e *encoder) {
		if e.counted(e.text()); len(e.words) > 0 {
			e.counted(e.text())
		}
	},
	dns.TypeAMTRELAY: func(e *encoder) {
		e.number(8, nil)
		optional, relay := e.parse(e.word(), 1, nil), e.parse(e.word(), 2, nil)
		switch e.add(byte(optional*discoveryOptional | relay)); relay {
		case 0:
			e.require(e.word() == ".")
		case 1:
			e.add(e.address(32)...)
		case 2:
			e.add(e.address(128)...)
		case 3:
			e.name()
		}
	},
	typeWKS: (*encoder).wks,
	typeNSAP: func(e *encoder) {
		digits, ok := strings.CutPrefix(strings.ToLower(e.word()), "0x")
		e.require(ok)
		e.decoded(hex.DecodeString(strings.ReplaceAll(digits, ".", "")))
	},
	typeATMA: func(e *encoder) {
		digits, isE164 := strings.CutPrefix(strings.ReplaceAll(e.word(), ".", ""), "+")
		if isE164 {
			e.require(digits != "" && strings.Trim(digits, "0123456789") == "")
			e.add(append([]byte{1}, digits...)...)
		} else {
			e.add(0)
			e.decoded(hex.DecodeString(digits))
		}
	},
	typeA6: func(e *encoder) {
		prefix := e.parse(e.word(), 8, nil)
		e.require(prefix <= 128)
		if e.add(byte(prefix)); prefix < 128 {
			suffix := e.address(128)[prefix/8:]
			suffix[0] &= 0xff >> (prefix % 8)
			e.add(suffix...)
		}
		if prefix > 0 {
			e.name()
		}
	},
	typeSINK: func(e *encoder) {
		e.number(8, nil)
		e.number(8, nil)
		if e.number(8, nil); len(e.words) > 0 {
			e.base64()
		}
	},
	typeDSYNC: func(e *encoder) {
		word := e.word()
		rrtype := TypeNumber(word)
		if rrtype == 0 {
			rrtype = uint16(e.parse(word, 16, nil))
		}
		e.data = binary.BigEndian.AppendUint16(e.data, rrtype)
		e.number(8, map[string]uint64{"notify": 1})
		e.number(16, nil)
		e.name()
	},
	typeHHIT: (*encoder).base64,
	typeBRID: (*encoder).base64,
	typeDOA: func(e *encoder) {
		e.number(32, nil)
		e.number(32, nil)
		e.number(8, nil)
		if e.counted(e.text()); slices.Equal(e.words, []string{"-"}) {
			e.word()
		} else {
			e.base64()
		}
	},
	typeIPN: func(e *encoder) {
		if e.words = strings.Split(strings.Join(e.words, " "), "."); len(e.words) == 1 {
			e.number(64, nil)
		} else {
			e.number(32, nil)
			e.number(32, nil)
		}
	},
}

// An encoder takes words and adds bytes. After a bad word it goes on, and its result is not used.
type encoder struct {
	words  []string
	origin string
	data   []byte
	bad    bool
}

func (e *encoder) require(ok bool) { e.bad = e.bad || !ok }

func (e *encoder) add(data ...byte) { e.data = append(e.data, data...) }

func (e *encoder) word() (word string) {
	if e.require(len(e.words) > 0); len(e.words) > 0 {
		word, e.words = e.words[0], e.words[1:]
	}
	return word
}

func (e *encoder) parse(word string, bits int, names map[string]uint64) uint64 {
	if number, ok := names[strings.ToLower(word)]; ok {
		return number
	}
	number, err := strconv.ParseUint(word, 10, bits)
	e.require(err == nil)
	return number
}

func (e *encoder) number(bits int, names map[string]uint64) {
	e.add(binary.BigEndian.AppendUint64(nil, e.parse(e.word(), bits, names))[8-bits/8:]...)
}

func (e *encoder) address(bits int) []byte {
	addr, err := netip.ParseAddr(e.word())
	e.require(err == nil && addr.BitLen() == bits && addr.Zone() == "")
	whole := addr.As16()
	return whole[16-bits/8:]
}

func (e *encoder) name() {
	name, wire := Absolute(e.word(), e.origin), make([]byte, 255)
	end, err := dns.PackDomainName(name, wire, 0, nil, false)
	if e.require(err == nil && end <= len(wire) && IsSpelled(name)); !e.bad {
		name, _ = Canonical(name)
		end, _ = dns.PackDomainName(name, wire, 0, nil, false)
		e.add(wire[:end]...)
	}
}

// text reads a string of any length, which the library cuts into pieces if it stands in a TXT record.
func (e *encoder) text() (text []byte) {
	rr, err := ScanBasic(`TXT "" `+e.word(), ".", 0)
	if e.require(err == nil && ThroughWire(rr)); e.bad {
		return nil
	}
	for rest := Rdata(rr); len(rest) > 0; rest = rest[1+int(rest[0]):] {
		text = append(text, rest[1:][:rest[0]]...)
	}
	return text
}

func (e *encoder) counted(text []byte) {
	e.require(len(text) <= 255)
	e.add(append([]byte{byte(len(text))}, text...)...)
}

func (e *encoder) decoded(data []byte, err error) {
	e.require(err == nil && len(data) > 0)
	e.add(data...)
}

func (e *encoder) base64() {
	e.decoded(base64.StdEncoding.DecodeString(strings.Join(e.words, "")))
	e.words = nil
}

// ScanOpaque reads all of a record but its owner, if it is a sound one of the types above. Otherwise it returns nil.
func ScanOpaque(text, origin string, ttl uint32) dns.RR {
	words := zonetext.Words(text)
	at := TypeIndex(words)
	if at == len(words) {
		return nil
	}
	rrtype, e := TypeNumber(words[at]), &encoder{words: words[at+1:], origin: origin}
	switch encode := encoders[rrtype]; {
	case len(e.words) > 0 && e.words[0] == `\#` && (MayBeEmpty(rrtype) || slices.Contains(Fragile, rrtype)):
		e.word()
		length := e.parse(e.word(), 16, nil)
		data, err := hex.DecodeString(strings.Join(e.words, ""))
		e.require(err == nil && len(data) == int(length))
		e.data, e.words = data, nil
	case encode != nil:
		encode(e)
	default:
		return nil
	}
	start, err := ScanBasic(strings.Join(words[:at], " ")+" A 0.0.0.0", origin, ttl) // for the TTL and the class
	if err != nil || e.bad || len(e.words) > 0 {
		return nil
	}
	start.Header().Rrtype = rrtype
	return FromRdata(*start.Header(), e.data)
}

// Fragile are the types of which the library misreads some lawful records in a message. FromRdata reads them.
var Fragile = []uint16{dns.TypeCAA, dns.TypeURI, dns.TypeAMTRELAY, dns.TypeSVCB, dns.TypeHTTPS, dns.TypeISDN}

// MayBeEmpty reports whether a type that the library knows has a lawful record with no data.
func MayBeEmpty(rrtype uint16) bool { return rrtype == dns.TypeAPL || rrtype == dns.TypeNULL }

// FromRdata returns the record that has exactly these bytes, in the library's own type if that can hold it. It returns nil if the bytes
// are no record of the header's type.
func FromRdata(h dns.RR_Header, data []byte) dns.RR {
	h.Rdlength = uint16(len(data))
	isExact := func(rr dns.RR) bool { return ThroughWire(rr) && bytes.Equal(Rdata(rr), data) }
	readable, hint := withoutMappedHint(h.Rrtype, data)
	if rr, _, err := dns.UnpackRRWithHeader(h, readable, 0); err == nil {
		if hint != nil {
			parameters := ServiceOf(rr).Value
			parameters[slices.IndexFunc(parameters, func(p dns.SVCBKeyValue) bool { return p.Key() == dns.SVCB_IPV6HINT })] = *hint
		}
		caa, isCAA := rr.(*dns.CAA)
		relay, isRelay := rr.(*dns.AMTRELAY)
		if (!isCAA || isUsualCAA(caa)) && (!isRelay || relay.GatewayType <= discoveryOptional) && isExact(rr) {
			return rr
		}
	}
	lawful := false
	switch h.Rrtype {
	case dns.TypeCAA:
		if lawful = len(data) > 2 && len(data) >= 2+int(data[1]); lawful {
			tag := bytes.ToLower(data[2:][:data[1]])
			lawful, data = len(tag) == int(data[1]) && caaTag.Match(tag), slices.Concat(data[:2], tag, data[2+int(data[1]):])
		}
	case dns.TypeURI:
		lawful = len(data) > 4
	case dns.TypeISDN:
		lawful = len(data) > 0 && len(data) == 1+int(data[0])
	case dns.TypeAMTRELAY:
		if len(data) >= 2 && data[1]&^discoveryOptional > dns.AMTRELAYHost {
			lawful = true // It has a relay of a type that is yet to be assigned.
		} else if len(data) > 2 && data[1] > discoveryOptional {
			lawful = FromRdata(h, slices.Concat(data[:1], []byte{data[1] - discoveryOptional}, data[2:])) != nil
		}
	default:
		lawful = MayBeEmpty(h.Rrtype) && len(data) == 0
	}
	if !lawful {
		return nil
	}
	return &dns.RFC3597{Hdr: h, Rdata: hex.EncodeToString(data)}
}

// withoutMappedHint is takeMappedHint for a record's bytes. It returns them with zeros for the hint's addresses.
func withoutMappedHint(rrtype uint16, data []byte) ([]byte, *mappedHint) {
	if rrtype != dns.TypeSVCB && rrtype != dns.TypeHTTPS {
		return data, nil
	}
	_, at, err := dns.UnpackDomainName(data, 2)
	for err == nil && at+4 <= len(data) {
		key, start := dns.SVCBKey(binary.BigEndian.Uint16(data[at:])), at+4
		if at = start + int(binary.BigEndian.Uint16(data[at+2:])); key != dns.SVCB_IPV6HINT || at > len(data) {
			continue
		}
		var addresses []string
		for raw := range slices.Chunk(data[start:at], 16) {
			addr, _ := netip.AddrFromSlice(raw)
			addresses = append(addresses, addr.String())
		}
		if hint, found := takeMappedHint([]string{"ipv6hint=" + strings.Join(addresses, ",")}); found {
			return slices.Concat(data[:start], make([]byte, at-start), data[at:]), &hint
		}
	}
	return data, nil
}

// opaqueValue returns the usual text of a record that is kept as bytes, for the types that people edit and those whose target an import
// must move. Otherwise it returns "".
func opaqueValue(rr *dns.RFC3597) string {
	data, _ := hex.DecodeString(rr.Rdata)
	quoted := func(value []byte) string {
		var text []byte
		for _, b := range value {
			switch {
			case b < ' ' || b > '~':
				text = fmt.Appendf(text, `\%03d`, b)
			case b == '"' || b == '\\':
				text = append(text, '\\', b)
			default:
				text = append(text, b)
			}
		}
		return `"` + string(text) + `"`
	}
	switch number := binary.BigEndian.Uint16; {
	case rr.Hdr.Rrtype == dns.TypeCAA:
		return fmt.Sprintf("%d %s %s", data[0], data[2:][:data[1]], quoted(data[2+int(data[1]):]))
	case rr.Hdr.Rrtype == dns.TypeURI:
		return fmt.Sprintf("%d %d %s", number(data), number(data[2:]), quoted(data[4:]))
	case rr.Hdr.Rrtype == typeDSYNC && finalName(data, 5) != "":
		return fmt.Sprintf("%s %d %d %s", TypeName(number(data)), data[2], number(data[3:]), finalName(data, 5))
	case rr.Hdr.Rrtype == dns.TypeAMTRELAY && finalName(data, 2) != "" && data[1] == discoveryOptional|dns.AMTRELAYHost:
		return fmt.Sprintf("%d 1 3 %s", data[0], finalName(data, 2))
	case rr.Hdr.Rrtype == typeA6 && len(data) > 0 && data[0] > 0 && data[0] <= 128:
		var suffix [16]byte
		switch prefix := finalName(data, 1+copy(suffix[data[0]/8:], data[1:])); {
		case prefix != "" && data[0] == 128:
			return "128 " + prefix
		case prefix != "":
			return fmt.Sprintf("%d %v %s", data[0], netip.AddrFrom16(suffix), prefix)
		}
	}
	return ""
}

// finalName returns the uncompressed name that takes up a record's data from an offset on, or "" if there is none.
func finalName(data []byte, at int) string {
	data = data[min(at, len(data)):]
	name, _, err := dns.UnpackDomainName(data, 0)
	again := make([]byte, 256)
	if end, _ := dns.PackDomainName(name, again, 0, nil, false); err != nil || !bytes.Equal(again[:end], data) {
		return ""
	}
	return Spell(strings.ToLower(name))
}
