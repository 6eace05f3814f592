package dnstest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/miekg/dns"
)

// RareRecords are the type and the value of sound records that few zones have.
var RareRecords = []string{
	"AFSDB 1 afs.example.", "AMTRELAY 1 0 1 192.0.2.1", "AMTRELAY 1 0 3 relay.example.", "APL 1:192.0.2.0/24 !2:2001:db8::/32", "AVC app-name:a",
	"CERT 1 2 13 AQID", "CSYNC 1 3 A NS AAAA", "DHCID AAIBY2/AuCccgoJbsaxcQc9TUapptP69lOjxfNuVAA2kjEA=", "EID 12ab", "EUI48 00-00-5e-00-53-2a",
	"EUI64 00-00-5e-ef-10-00-00-2a", "GPOS -32.6 116.8 10.0", "HIP 2 200100107B1A74DF365639CC39F1D578 AwEAAbdx rvs.example.",
	"IPSECKEY 10 1 2 192.0.2.38 AQNRU3mG", "IPSECKEY 10 3 2 gw.example. AQNRU3mG", "IPSECKEY 10 0 2 . AQNRU3mG", "ISDN 150862028003217 004",
	"KX 1 kx.example.", "L32 1 10.1.2.0", "L64 1 2001:0db8:1140:1000", "LOC 52 22 23 N 4 53 32 E 0m", "LOC 90 0 0 S 180 0 0 W 0m 0m 0m 0m",
	"LP 1 l.example.", "MB m.example.", "MG m.example.", "MINFO a.example. b.example.", "MR m.example.", "NID 1 0014:4fff:ff20:ee64", "NIMLOC 12ab",
	"NINFO a b", "NSAP-PTR h.example.", "PX 1 a.example. b.example.", `RP first\.last.example. info.example.`,
	"RT 1 r.example.", "TALINK a.example. b.example.", "X25 311061700956", "KEY 512 3 15 YWJj", "TA 1 8 1 abababababababababababababababababababab",
	"DLV 1 8 1 abababababababababababababababababababab", `TYPE34 \# 5 0131383030`, `TYPE38 \# 5 7d07016100`,
	`TYPE11 \# 6 c00002010640`, `TYPE22 \# 2 4700`, `TYPE40 \# 4 01020304`, `TYPE66 \# 8 003b010035016100`, `TYPE67 \# 2 0102`, `TYPE68 \# 2 0102`,
	`TYPE259 \# 12 000000000000000102016101`, `TYPE262 \# 4 01610162`, `TYPE263 \# 2 0161`, `TYPE264 \# 8 0000000100000002`,
	`NAPTR 1 1 "u" "E2U+sip" "!^.*$!sip:a@example.org!" .`, `NAPTR 1 1 "u" "E2U+sip" "!^\\+44(1|20)([0-9]{2,9})$!sip:\\1\\2@example.org!i" .`,
	`NAPTR 1 1 "" "" "!^urn:cid:.+@([^\\.]+\\.)(.*)$!\\2!i" .`, `NAPTR 1 1 "s" "SIP+D2U" "" _sip._udp.example.`,
	"HTTPS 1 . alpn=h2 no-default-alpn", "HTTPS 1 . mandatory=alpn,port alpn=h3 port=8443", "HTTPS 1 . ohttp key9=ab key65280=a",
	"SVCB 1 doh.example. alpn=h2 dohpath=/dns-query{?dns}", "SVCB 1 dot.example. alpn=dot",
}

// mangled adds two types that some server cannot hold.
var mangled = slices.Concat(RareRecords, []string{"RESINFO qnamemin exterr=15", `TYPE10 \# 1 0a`})

// MangledRecord returns a line of a name's data: a rare record, at an odd host, with up to three of its bytes changed, added or cut.
func MangledRecord(random *rand.Rand) string {
	rr, err := dns.NewRR(". " + mangled[random.IntN(len(mangled))])
	if err != nil {
		panic(err)
	}
	wire := make([]byte, 512)
	end, _ := dns.PackRR(rr, wire, 0, nil, false)
	data := wire[end-int(rr.Header().Rdlength) : end]
	for edits := random.IntN(4); edits > 0 && len(data) > 0; edits-- {
		const odd = "\x00\x00\x01\x02\x03\x7f\x80\xc0\xfd\xfe\xff_-.*\\ A()[]{}|+?^$!,09"
		at, b := random.IntN(len(data)), odd[random.IntN(len(odd))]
		switch random.IntN(8) {
		case 0:
			data = data[:at]
		case 1:
			data = slices.Insert(data, at+1, b)
		case 2, 3:
			data[at] = byte(random.Uint32())
		default:
			data[at] = b
		}
	}
	hosts := []string{"@", "x", "_x", "*", "_dns", "_853._dns", "y._x", `a\032b`}
	return fmt.Sprintf("%s TYPE%d \\# %d %x\n", hosts[random.IntN(len(hosts))], rr.Header().Rrtype, len(data), data)
}
