package dnstest

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/edns"
)

// ExpectEDNSIsRead sends a server a query that it answers, with one OPT record after another. The server must ignore every option but the
// cookie, whatever its data, and must give the errors of RFC 6891 with the question and an OPT record. If the name and base64 secret of an
// hmac-sha256 key are given, the queries are signed.
func ExpectEDNSIsRead(t *testing.T, addr, name string, qtype uint16, key, secret string) {
	t.Helper()
	expect := func(network string, version uint32, options []byte, rcode int) {
		t.Helper()
		m := new(dns.Msg).SetQuestion(name, qtype)
		m.Extra = []dns.RR{&dns.RFC3597{Hdr: dns.RR_Header{Name: ".", Rrtype: dns.TypeReserved, Class: 1232, Ttl: version << 16}, Rdata: hex.EncodeToString(options)}}
		packet, err := m.Pack()
		edns.Mask(packet) // The library writes only options that it has parsed, so the record gets its type here.
		if key != "" {
			packet, _, err = dns.TsigGenerateWithProvider(m.SetTsig(key, dns.HmacSHA256, 300, 0), rawSigner(secret), "", false)
			edns.Mask(packet)
		}
		if err != nil {
			t.Fatal(err)
		}
		reply := exchangeRaw(t, network, addr, packet)
		if reply.Rcode != rcode || len(reply.Question) != 1 || reply.IsEdns0() == nil || (len(reply.Answer) > 0) != (rcode == dns.RcodeSuccess) {
			t.Errorf("over %s, version %d with the options %x should get the code %d:\n%v", network, version, options, rcode, reply)
		}
	}
	for _, code := range append(optionCodes(), dns.EDNS0LOCALSTART, dns.TypeReserved) {
		for _, size := range []int{0, 1, 7} {
			option := binary.BigEndian.AppendUint32(nil, uint32(code)<<16|uint32(size))
			expect("udp", 0, append(option, "garbage"[:size]...), dns.RcodeSuccess)
		}
	}
	for _, network := range []string{"udp", "tcp"} {
		expect(network, 0, []byte{0, dns.EDNS0ZONEVERSION, 0, 0}, dns.RcodeSuccess)
		expect(network, 0, []byte{0, dns.EDNS0ZONEVERSION, 0, 9, 1}, dns.RcodeFormatError)
		expect(network, 0, []byte{0}, dns.RcodeFormatError)
		expect(network, 1, nil, dns.RcodeBadVers)
		expect(network, 1, []byte{0}, dns.RcodeBadVers)
	}
}

// optionCodes returns all that have been assigned, and a few more, but for the cookie's.
func optionCodes() (codes []uint16) {
	for code := range uint16(32) {
		if code != dns.EDNS0COOKIE {
			codes = append(codes, code)
		}
	}
	return codes
}

// A rawSigner is a secret in base64. It signs a message as it will be once its OPT record has its type.
type rawSigner string

func (s rawSigner) Generate(message []byte, _ *dns.TSIG) ([]byte, error) {
	secret, err := base64.StdEncoding.DecodeString(string(s))
	mac, message := hmac.New(sha256.New, secret), bytes.Clone(message)
	edns.Mask(message)
	mac.Write(message)
	return mac.Sum(nil), err
}

func (rawSigner) Verify([]byte, *dns.TSIG) error { return dns.ErrSig }
