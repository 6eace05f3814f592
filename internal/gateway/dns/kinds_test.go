package dns

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
)

// A validator puts the names in some types' data in lower case before it checks a signature, and a compressed name takes the case of the
// question that it points to. Over UDP a reply is also encoded where an earlier one lay, so a byte that the library skips would be stale.
func TestEveryKindOfRecordValidatesInAnyCaseOfItsQuestion(t *testing.T) {
	values := []string{
		"PTR T", "MB T", "MD T", "MF T", "MG T", "MR T", "MINFO T T", "MX 1 T", "RP T T", "AFSDB 1 T", "RT 1 T", "PX 1 T T", "KX 1 T", "LP 1 T",
		"SRV 1 2 3 T", `NAPTR 1 2 "U" "E2U" "" T`, "DNAME T", "CNAME T", "NSAP-PTR T", "TALINK T T", "HTTPS 1 T alpn=h2 no-default-alpn port=1",
		"SVCB 1 T mandatory=ipv6hint ipv6hint=2001:db8::1", "IPSECKEY 1 3 2 T AQNR", "IPSECKEY 1 0 2 . AQNR", "AMTRELAY 1 0 3 T", "AMTRELAY 1 0 0 .",
		"HIP 2 2001 AwEA T", "CSYNC 1 3 A AAAA CAA", "APL 1:192.0.0.0/24 !2:ff00::/8", "LOC 52 N 4 E 0m", `TXT ""`, `TXT "\255\000" ""`,
		`CAA 0 issue ""`, `URI 1 2 "HTTP://A"`, `HINFO "" ""`, `TYPE65280 \# 0`, "EUI48 00-00-00-00-00-01", "CERT PGP 0 0 AAAA",
	}
	registry, key := &fake{more: map[string]string{}}, newKey(t)
	for i, value := range values {
		target := fmt.Sprintf(" Host.KIND%d.ARK.", i)
		registry.more[fmt.Sprintf("kind%d.ark", i)] = "www " + strings.ReplaceAll(value, " T", target)
	}
	addr := start(t, Config{Client: registry, Key: key, MaxTTL: DefaultMaxTTL})
	for name, data := range registry.more {
		records, err := zone.Parse(name, []byte(data))
		if len(records) != 1 {
			t.Errorf("%s: %v", data, err)
			continue
		}
		for _, asked := range []string{"WWW." + strings.ToUpper(name), "Www." + name, "www." + name, "www." + name} {
			for qtype, answers := range map[uint16]int{records[0].Header().Rrtype: 2, dns.TypeANY: 2, dns.TypeSSHFP: 0} {
				reply := exchange(t, "udp", addr, request(asked+".", qtype).SetEdns0(maxUDP, true))
				err := errors.Join(verify(key, reply.Answer), verify(key, reply.Ns))
				if err != nil || reply.Question[0].Name != asked+"." || len(reply.Answer) < answers || answers == 0 && len(reply.Ns) < 4 ||
					answers > 0 && !dns.IsDuplicate(reply.Answer[0], records[0]) {
					t.Errorf("%s: %v\n%v", data, err, reply)
				}
			}
		}
	}
}
