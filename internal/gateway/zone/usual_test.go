package zone

import (
	"reflect"
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/zonetext"
)

// readBothWays returns how many entries of some data the quick path has read.
func readBothWays(t *testing.T, data string) (quick int) {
	p := newParser("a.ark")
	for _, text := range zonetext.Entries([]byte(data)) {
		p.entry(text)
		first, rest := zonetext.CutWord(text)
		if rr := p.usual(rest); rr != nil && !strings.HasPrefix(first, "$") {
			quick++
			want := p.record(rest)
			if want.rr != nil {
				want.rr.Header().Rdlength = 0 // Encoding a record sets that.
			}
			if !reflect.DeepEqual(reading{rr: rr}, want) {
				t.Fatalf("%q in %q is read as %v, and by the general path as %+v", text, data, rr, want)
			}
		}
	}
	return quick
}

func TestUsualRecordsAreReadAsByTheGeneralPath(t *testing.T) {
	quick := 0
	for _, data := range hostileData() {
		quick += readBothWays(t, data)
	}
	values := append([]string{"1.2.3.4", "01.2.3.4", "::1", "::ffff:1.2.3.4", "fe80::1%a", "a", "in", "ns", "mx", "type1", "class1", "typex", "classx", "A.b.", "a..b", "a b"}, oddNames...)
	for _, start := range []string{"", "0", "007 IN", "IN", "IN 5", "2147483648", "4294967296", "1h"} {
		for _, rrtype := range []string{"A", "AAAA", "NS", "CNAME", "MX 0", "MX 65536", "MX +1", "MX"} {
			for _, value := range values {
				quick += readBothWays(t, "x "+start+" "+rrtype+" "+value)
			}
		}
	}
	if quick < 1000 {
		t.Errorf("only %d records have taken the quick path", quick)
	}
}

func FuzzUsual(f *testing.F) {
	f.Add("$TTL 5\n@ 60 IN MX 10 mail\n A 192.0.2.1\nwww CNAME @\nsub NS ns.example.net.\nx AAAA ::1")
	f.Fuzz(func(t *testing.T, data string) { readBothWays(t, data) })
}
