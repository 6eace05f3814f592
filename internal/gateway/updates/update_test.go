package updates

import (
	"slices"
	"testing"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// FuzzGrants checks that no message, applied to any data, changes what is served beyond its secret's grants.
func FuzzGrants(f *testing.F) {
	removal := adding()
	removal.RemoveRRset([]dns.RR{must(dns.NewRR("lan.a.ark. A 192.0.2.1"))})
	f.Add(must(removal.Pack()), "lan A 192.0.2.1\nlan CNAME comes.into.force.")
	f.Add(must(removal.Pack()), "lan A 192.0.2.1\n  TXT inherits")
	f.Add(must(adding(`_acme-challenge.a.ark. TXT "\"\010www A 192.0.2.6"`).Pack()), "$ORIGIN x.a.ark.\nwww A 192.0.2.1")
	f.Add(must(adding(`lan.a.ark. AAAA ::1`).Pack()), "@ TXT ( open")
	f.Add(must(adding(`x.a.ark. HTTPS 1 . alpn=h2`, `x.a.ark. NAPTR 1 1 "" "" "" .`, `x.a.ark. LOC 1 N 1 E 0m`).Pack()), "x MX 1 x")
	secret := must(ParseSecrets(testSecrets + "\ngrant acme name x.a.ark ANY;"))["acme."]
	forbidden := func(data []byte) (lines []string) {
		records, _ := zone.Parse("a.ark", data)
		for _, rr := range records {
			if !secret.allows(rr.Header().Name, rr.Header().Rrtype) {
				lines = append(lines, rr.String())
			}
		}
		slices.Sort(lines)
		return lines
	}
	f.Fuzz(func(t *testing.T, wire []byte, data string) {
		var m dns.Msg
		if m.Unpack(wire) != nil || len(m.Question) != 1 {
			return
		}
		u, err := parseUpdate(&m, secret)
		if err != nil || u.name != "a.ark" {
			return
		}
		after, _, err := u.apply(target{own: &record.Record{Content: record.Content{Name: u.name, Data: []byte(data)}}, data: []byte(data)})
		if err == nil && !slices.Equal(forbidden([]byte(data)), forbidden(after)) {
			t.Errorf("%q became %q", data, after)
		}
	})
}
