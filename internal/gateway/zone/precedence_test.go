package zone

import (
	"strings"
	"testing"
)

func TestAnExtendedRecordNeverDisplacesABasicOne(t *testing.T) {
	const alias, served = "www CNAME example.net.", "www.a.ark. 300 CNAME example.net."
	for _, c := range [][3]string{
		{"www WALLET BTC bc1q", alias, served},
		{"www CLA x", alias, served},
		{`www DSYNC \# 1 00`, alias, served},
		{`www TYPE4000 \# 0`, alias, served},
		{`www PTR a\032b.example.`, alias, served},
		{`www CNAME \101xample.org.`, alias, served},
		{"www SSHFP 1 9 abcd", alias, served},
		{"www DS 1 13 9 abcd", alias, served},
		{"www CSYNC 1 0 CAA A", alias, served},
		{"www HTTPS 1 . ipv6hint=::ffff:192.0.2.1", alias, served},
		{`www CNAME a\032b.example.`, "www A 192.0.2.1", "www.a.ark. 300 A 192.0.2.1"},
		{`@ NS \110s.example.`, alias, served},
		{`@ DNAME a\032b.example.`, alias, served},
	} {
		if alone, _ := Parse("a.ark", []byte(c[0])); len(alone) != 1 && !strings.Contains(c[0], " DS ") {
			t.Errorf("%s is not read at all", c[0])
		}
		records, err := Parse("a.ark", []byte(c[0]+"\n"+c[1]))
		if text(records) != c[2] || err == nil || !strings.HasPrefix(err.Error(), "line 1:") {
			t.Errorf("%s: served as %q, %v", c[0], text(records), err)
		}
	}
}

func TestAnExtendedRecordDoesNotChangeTheTTLOfABasicOne(t *testing.T) {
	records, err := Parse("a.ark", []byte(`x 5 PTR a\032b.example.`+"\nx 60 PTR c.example."))
	if err != nil || len(records) != 2 || records[0].Header().Ttl != 60 || records[1].Header().Ttl != 60 {
		t.Errorf("served as %q, %v", text(records), err)
	}
}
