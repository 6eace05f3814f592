package rrtext

import (
	"strings"
	"testing"

	"github.com/miekg/dns"
)

func FuzzFromRdata(f *testing.F) {
	f.Add(uint8(0), []byte("\x00\x01a\\b"))
	f.Add(uint8(2), []byte("\x0a\x83\x01a\x00"))
	f.Add(uint8(4), []byte("\x00\x01\x00\x00\x06\x00\x10\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\xff\xff\xc0\x00\x02\x01"))
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		rr := FromRdata(dns.RR_Header{Name: "a.ark.", Rrtype: Fragile[int(kind)%len(Fragile)], Class: dns.ClassINET}, data)
		if rr != nil && (!strings.EqualFold(string(Rdata(rr)), string(data)) || ValueOf(rr) == "") {
			t.Errorf("%x is read as %v", data, rr)
		}
	})
}
