package resolve

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"
)

func TestAnOwnersServerCannotDenyItsOwnDSRecordThroughAnAlias(t *testing.T) {
	isOwners := func(name string) bool { return dns.IsSubDomain("a.ark.", name) }
	for target, isBelieved := range map[string]bool{"a.ark.": false, "sub.a.ark.": true} {
		reply := &dns.Msg{
			Answer: []dns.RR{&dns.CNAME{Hdr: header("www.a.ark.", dns.TypeCNAME), Target: target}},
			Ns:     []dns.RR{&dns.SOA{Hdr: header("a.ark.", dns.TypeSOA)}},
		}
		if _, end, complete := follow(reply, Question{Name: "www.a.ark.", Type: dns.TypeDS}, isOwners); end != target || complete != isBelieved {
			t.Errorf("an alias of %s ends at %s, and the denial is believed: %t", target, end, complete)
		}
	}
}

func TestAnOwnerCannotAimQueriesAtTheResolversOwnNetwork(t *testing.T) {
	for address, asked := range map[string]bool{
		"A 192.0.2.1": true, "AAAA 2001:db8::1": true,
		"A 127.0.0.1": false, "A 169.254.169.254": false, "A 10.0.0.1": false, "A 172.16.0.1": false, "A 192.168.1.1": false,
		"A 100.100.100.100": false, "AAAA fd00::1": false, "AAAA ::ffff:10.0.0.1": false,
		"A 0.1.2.3": false, "A 198.18.0.1": false, "A 240.0.0.1": false, "AAAA fec0::1": false,
		"AAAA 64:ff9b::10.0.0.1": false, "AAAA 64:ff9b::192.0.2.1": true,
	} {
		glue, err := dns.NewRR(fmt.Sprint("ns.a.ark. ", address))
		if err != nil {
			t.Fatal(err)
		}
		if got := servers([]dns.RR{glue}); (len(got) == 1) != asked {
			t.Errorf("the glue %s gives the servers %v", address, got)
		}
	}
}
