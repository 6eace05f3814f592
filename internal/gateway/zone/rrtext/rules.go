package rrtext

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net"
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

// The rules here are as strict as those of BIND, NSD and Knot at their defaults, since each of them refuses a whole zone
// for one record that it dislikes.

// maxRdata bounds one record, since 4 KiB of text can stand for 21 KiB. Given a record of over 16 KiB, NSD answers every
// request for a transfer with empty messages, for ever.
const maxRdata = 4096

var (
	caaTag   = regexp.MustCompile(`^[a-z0-9]{1,255}$`)
	caaValue = regexp.MustCompile(`^[ !#-\[\]-~]{0,255}$`) // printable, with nothing to escape

	// OfZones are the types that make a zone or sign it, which for .ark the gateway does.
	OfZones = []uint16{
		dns.TypeSOA, dns.TypeDNSKEY, dns.TypeCDS, dns.TypeCDNSKEY, dns.TypeRRSIG, dns.TypeNSEC, dns.TypeNSEC3, dns.TypeNSEC3PARAM,
		dns.TypeSIG, dns.TypeNXT,
	}

	// Hexadecimal digits, by digest type. Types 3, 5 and 6 are those of RFC 5933, 9558 and 9563.
	dsDigits    = map[uint8]int{dns.SHA1: 40, dns.SHA256: 64, 3: 64, dns.SHA384: 96, 5: 64, 6: 64}
	sshfpDigits = map[uint8]int{1: 40, 2: 64}
)

// Normalize checks one record, and puts it in the form that DNSSEC signs.
func Normalize(rr dns.RR) error {
	h, ok, validNames := rr.Header(), true, true
	for _, name := range append(NamesIn(rr), &h.Name) {
		var valid bool
		*name, valid = Canonical(*name)
		validNames = validNames && valid
	}
	if slices.Contains(OfZones, h.Rrtype) {
		return fmt.Errorf("a %v record belongs to a zone's own servers: delegate the name with NS records to have one, or move a provider's file with --import", dns.Type(h.Rrtype))
	}
	switch rr := rr.(type) {
	case *dns.A:
		ok = rr.A != nil
	case *dns.AAAA:
		ok = rr.AAAA != nil
	case *dns.NS:
		ok = rr.Ns != "." && !strings.HasPrefix(h.Name, "*.")
	case *dns.DNAME:
		ok = rr.Target != "." && !strings.HasPrefix(h.Name, "*.")
	case *dns.TXT:
		ok = len(rr.Txt) > 0
	case *dns.TLSA:
		ok = rr.Certificate != ""
	case *dns.CAA:
		rr.Tag = strings.ToLower(rr.Tag) // tags are compared without case, and NSD reads only this one
		ok = caaTag.MatchString(rr.Tag) && isUsualCAA(rr)
	case *dns.DS:
		ok = isDigest(rr.Digest, rr.DigestType, dsDigits)
	case *dns.SSHFP:
		ok = isDigest(rr.FingerPrint, rr.Type, sshfpDigits)
	case *dns.HTTPS:
		ok = lawfulParameters(&rr.SVCB)
	case *dns.SVCB:
		ok = lawfulParameters(rr)
	case *dns.CSYNC: // The types may be listed in any order (RFC 7477), and the library encodes only one.
		slices.Sort(rr.TypeBitMap)
	case *dns.URI: // In one that came as bytes, the library takes a backslash for an escape, and drops it.
		given := int(h.Rdlength)
		ok = given == 0 || given == len(Rdata(rr))
	case *dns.AMTRELAY: // The library takes the D bit for a part of the relay's type, and then leaves the relay out.
		ok = rr.GatewayType <= discoveryOptional
	case *dns.RFC3597:
		lowerPrefixName(rr)
	}
	switch {
	case h.Class != dns.ClassINET:
		return errors.New("the class must be IN")
	case h.Ttl > math.MaxInt32:
		return errors.New("the TTL is too large")
	case h.Rrtype == 0 || h.Rrtype == dns.TypeOPT || h.Rrtype >= 128 && h.Rrtype <= dns.TypeANY:
		return fmt.Errorf("%v is a part of DNS messages, and not a type of record", dns.Type(h.Rrtype))
	case !ok || !validNames || !ThroughWire(rr):
		return fmt.Errorf("not a valid %v record", dns.Type(h.Rrtype))
	case dns.Len(rr) > maxRdata && len(Rdata(rr)) > maxRdata:
		return fmt.Errorf("a record can hold at most %d bytes", maxRdata)
	}
	for _, name := range hosts(rr) {
		if !IsHost(name) {
			return fmt.Errorf("%s is a host in this %v record, so it can have only letters, digits and inner hyphens", name, dns.Type(h.Rrtype))
		}
	}
	return nil
}

// lowerPrefixName puts the name in an A6 record in lower case. DNSSEC signs the names in some types in lower case (RFC
// 4034, section 6.2), and A6 is the only one of those that is kept as bytes. A label's length byte is never so large
// that it could be mistaken for a letter.
func lowerPrefixName(rr *dns.RFC3597) {
	if rr.Hdr.Rrtype != typeA6 {
		return
	}
	data, err := hex.DecodeString(rr.Rdata)
	if err != nil || len(data) == 0 || data[0] > 128 {
		return
	}
	for at := 1 + net.IPv6len - int(data[0])/8; at < len(data); at++ {
		if 'A' <= data[at] && data[at] <= 'Z' {
			data[at] += 'a' - 'A'
		}
	}
	rr.Rdata = hex.EncodeToString(data)
}

// maxUsualTag is the longest tag of a CAA record that RFC 6844 allowed, and that NSD reads. RFC 8659 has no such limit.
const maxUsualTag = 15

// isUsualCAA reports whether a CAA record is one of the basic records. Any other is kept as bytes.
func isUsualCAA(rr *dns.CAA) bool {
	return len(rr.Tag) <= maxUsualTag && caaValue.MatchString(rr.Value)
}

// isDigest reports whether a digest has the length of its type. Type 0 is reserved, and one that is assigned later may have any length.
func isDigest(digest string, digestType uint8, digits map[uint8]int) bool {
	want, known := digits[digestType]
	return digest != "" && digestType != 0 && (!known || len(digest) == want)
}

// hosts returns the names in a record that BIND's check-names requires to be host names.
func hosts(rr dns.RR) []string {
	owner := strings.TrimPrefix(rr.Header().Name, "*.")
	switch rr := rr.(type) {
	case *dns.A, *dns.AAAA:
		return []string{owner}
	case *dns.MX:
		return []string{owner, rr.Mx}
	case *dns.NS:
		return []string{rr.Ns}
	case *dns.SRV:
		return []string{rr.Target}
	case *dns.HTTPS:
		return hosts(&rr.SVCB)
	case *dns.SVCB:
		if rr.Priority > 0 {
			return []string{rr.Target}
		}
	}
	return nil
}

// IsHost reports whether a canonical name, or the root, is a host name (RFC 1123, section 2.1).
func IsHost(name string) bool {
	return (name == "." || IsPlain(name)) && !strings.ContainsAny(name, "_*") && !strings.Contains("."+name, ".-") && !strings.Contains(name, "-.")
}

// ThroughWire reports whether rr has data, which can be encoded, and decoded again to the same.
func ThroughWire(rr dns.RR) bool {
	if service := ServiceOf(rr); service != nil && slices.ContainsFunc(service.Value, isMappedHint) {
		rr = dns.Copy(rr) // The library cannot decode such a hint, so the rest of the record is checked without it.
		for i, p := range service.Value {
			if isMappedHint(p) {
				ServiceOf(rr).Value[i] = &dns.SVCBIPv6Hint{Hint: []net.IP{net.IPv6loopback}}
			}
		}
	}
	raw, mayBeEmpty := rr.(*dns.RFC3597)
	if mayBeEmpty && slices.Contains(Fragile, raw.Hdr.Rrtype) {
		data, err := hex.DecodeString(raw.Rdata)
		return err == nil && FromRdata(raw.Hdr, data) != nil
	}
	defer HideOwner(rr)()
	wire := make([]byte, dns.Len(rr)+1)
	n, err := dns.PackRR(rr, wire, 0, nil, false)
	if err != nil || rr.Header().Rdlength == 0 && !mayBeEmpty {
		return false
	}
	again, _, err := dns.UnpackRR(wire[:n], 0)
	return err == nil && bytes.Equal(Rdata(again), wire[n-int(rr.Header().Rdlength):n])
}

// HideOwner sets a record's owner to the root until restore is called, so no other goroutine may be using the record.
// The library cannot encode a record's data without its owner, and a long owner may double the cost.
func HideOwner(rr dns.RR) (restore func()) {
	h := rr.Header()
	owner := h.Name
	h.Name = "."
	return func() { h.Name = owner }
}

// lawfulParameters checks the rules of RFC 9460 that concern more than one part of the record.
func lawfulParameters(rr *dns.SVCB) bool {
	has := func(key dns.SVCBKey) bool {
		return slices.ContainsFunc(rr.Value, func(p dns.SVCBKeyValue) bool { return p.Key() == key })
	}
	for _, p := range rr.Value {
		if mandatory, ok := p.(*dns.SVCBMandatory); ok && slices.ContainsFunc(mandatory.Code, func(key dns.SVCBKey) bool { return !has(key) }) {
			return false
		}
	}
	return rr.Priority > 0 || len(rr.Value) == 0
}

// Rdata returns the uncompressed encoding of a valid record's data.
func Rdata(rr dns.RR) []byte {
	wire := make([]byte, dns.Len(rr)+1)
	end, _ := dns.PackRR(rr, wire, 0, nil, false)
	return wire[end-int(rr.Header().Rdlength) : end]
}
